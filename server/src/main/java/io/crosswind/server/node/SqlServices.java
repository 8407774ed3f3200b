package io.crosswind.server.node;

import io.crosswind.server.batch.SpoolFactory;
import io.crosswind.server.cluster.view.ViewStore;
import io.crosswind.server.config.ClusterConfig;
import io.crosswind.server.config.SourceConfig;
import io.crosswind.server.local.LocalDatabase;
import io.crosswind.server.query.AnalysisServices;
import io.crosswind.server.security.AccessControl;
import io.crosswind.server.sql.session.RequestFactory;
import io.crosswind.server.sql.view.ViewCatalog;
import io.crosswind.server.telemetry.ClusterStatus;
import java.nio.file.Path;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** What a node needs to analyze and authorize queries, for its clients and for takeovers. */
record SqlServices(AccessControl accessControl, ViewCatalog views, RequestFactory requests) {
  /** Reads the users file. */
  static SqlServices create(
      Supplier<ClusterConfig> config,
      Path dataDirectory,
      AnalysisServices analysisServices,
      LocalDatabase localDatabase,
      ViewStore viewStore,
      SpoolFactory spoolFactory,
      Supplier<ClusterStatus> clusterStatus) {
    var accessControl =
        new AccessControl(
            config.get().security(),
            dataDirectory.resolve("audit.log"),
            () -> listSourceNames(config.get()));
    var views = new ViewCatalog(config, localDatabase, viewStore, accessControl);
    return new SqlServices(
        accessControl,
        views,
        new RequestFactory(
            config,
            analysisServices,
            localDatabase,
            views,
            accessControl,
            spoolFactory,
            clusterStatus));
  }

  /** Throws ConfigException if {@link #create} would refuse the users file or a provider's file. */
  static void checkSecurityFiles(ClusterConfig config) {
    AccessControl.checkFiles(config.security(), listSourceNames(config));
  }

  private static Set<String> listSourceNames(ClusterConfig config) {
    return config.sources().stream().map(SourceConfig::name).collect(Collectors.toSet());
  }
}
