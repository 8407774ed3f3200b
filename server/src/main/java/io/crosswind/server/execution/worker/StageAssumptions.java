package io.crosswind.server.execution.worker;

import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.planner.plan.Operation;
import io.crosswind.planner.plan.Site;
import io.crosswind.planner.plan.Stage;
import io.crosswind.planner.schema.Catalog;
import io.crosswind.planner.schema.DatabaseLocale;
import io.crosswind.planner.schema.SourceProfile;
import io.crosswind.planner.schema.UserType;
import io.crosswind.server.local.LocalDatabase;
import io.crosswind.server.source.SourceIdentity;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What a stage's plan took from its coordinator's configuration and catalog. Nodes apply changes at
 * different times, and a stage must not run on a node that disagrees.
 *
 * @param sourceIdentity see {@link SourceProfile#identity}; null for a node's stage
 * @param locale null unless the stage evaluates expressions on a node
 * @param types the imported types that such a stage uses, directly or not
 * @param collationDefinitions likewise
 * @param libraryVersions those of the private PostgreSQL of the coordinator; empty if {@code
 *     locale} is null
 * @param rowTypes those of the tables and views whose whole rows such a stage uses
 */
public record StageAssumptions(
    SourceProfile.@Nullable Identity sourceIdentity,
    @Nullable DatabaseLocale locale,
    List<UserType> types,
    List<String> collationDefinitions,
    String libraryVersions,
    List<RowType> rowTypes) {

  public static StageAssumptions create(Stage stage, Catalog catalog) {
    if (stage.site() instanceof Site.Server server) {
      SourceProfile profile = catalog.sources().get(server.source());
      return new StageAssumptions(
          profile == null ? null : profile.identity(), null, List.of(), List.of(), "", List.of());
    }
    if (!(stage.operation() instanceof Operation.LocalSql
        || stage.operation() instanceof Operation.Evaluate)) {
      return new StageAssumptions(null, null, List.of(), List.of(), "", List.of());
    }
    String stageText = stage.operation() + " " + stage.inputs();
    List<RowType> rowTypes = RowType.listUsedTypes(stageText, catalog);
    if (catalog.userTypes().isEmpty() && catalog.collationDefinitions().isEmpty()) {
      return new StageAssumptions(
          null, catalog.locale(), List.of(), List.of(), describeLibraries(catalog), rowTypes);
    }
    var usedText = new StringBuilder(removeQuotes(stageText));
    List<UserType> types = new ArrayList<>();
    for (UserType type : catalog.userTypes().reversed()) {
      if (containsName(usedText, type.name())) {
        types.add(type.removeIds());
        usedText.append(' ').append(removeQuotes(type.definition()));
      }
    }
    List<String> collations =
        catalog.collationDefinitions().stream()
            .filter(definition ->
                containsName(
                    usedText,
                    definition.substring("CREATE COLLATION ".length(), definition.indexOf(" ("))))
            .toList();
    return new StageAssumptions(
        null, catalog.locale(), types, collations, describeLibraries(catalog), rowTypes);
  }

  List<String> listTypeDefinitions() {
    return rowTypes.stream()
        .filter(RowType::isTemporary)
        .map(RowType::formatCreateStatement)
        .toList();
  }

  /** Throws an error that makes the coordinator plan again, unless this node agrees. */
  void checkNode(Site site, WorkerServices services) {
    if (sourceIdentity != null && site instanceof Site.Server server) {
      SourceIdentity.checkIdentity(
          services.gateway().getConfig(), server.source(), sourceIdentity, site.node());
    }
    if (locale != null) {
      checkDatabase(site, services.localDatabase());
    }
  }

  void checkDatabase(Site site, LocalDatabase database) {
    database.listVisibleCatalogs().forEach(catalog -> checkCatalog(site, catalog));
  }

  void checkCatalog(Site site, Catalog installed) {
    String ownVersions = describeLibraries(installed);
    if (!ownVersions.equals(libraryVersions)) {
      throw new QueryException(
          createError(
                  site,
                  "%s, but the query's coordinator has %s".formatted(ownVersions, libraryVersions))
              .getError()
              .withCause(QueryError.Cause.LIBRARY_MISMATCH));
    }
    if (!installed.locale().equals(locale)) {
      throw createError(
          site,
          "another default locale than the query's coordinator; restart every node with the same postgres.locale");
    }
    for (UserType type : types) {
      if (installed.userTypes().stream().noneMatch(own -> isCompatible(own, type))) {
        throw createError(
            site,
            "another definition of type %s than the query's coordinator".formatted(type.name()));
      }
    }
    for (RowType type : rowTypes) {
      if (!type.isTemporary()
          && RowType.findType(type.relation(), installed).filter(type::equals).isEmpty()) {
        throw createError(
            site,
            "other columns in relation %s than the query's plan".formatted(type.relation().name()));
      }
    }
    if (!installed.collationDefinitions().containsAll(collationDefinitions)) {
      throw createError(site, "another definition of a collation than the query's coordinator");
    }
  }

  private static String describeLibraries(Catalog catalog) {
    SourceProfile local = catalog.localProfile();
    return local == null
        ? ""
        : "PostgreSQL "
            + local.majorVersion()
            + " (collation versions: ICU \""
            + local.environment().icuVersion()
            + "\", libc \""
            + local.environment().libcVersion()
            + "\")";
  }

  /** Added labels change neither the values of an enum nor their order. */
  private static boolean isCompatible(UserType installed, UserType assumed) {
    return installed.name().equals(assumed.name())
        && (installed.definition().equals(assumed.definition())
            || (!assumed.labels().isEmpty()
                && installed.labels().stream()
                    .filter(Set.copyOf(assumed.labels())::contains)
                    .toList()
                    .equals(assumed.labels())));
  }

  private static boolean containsName(StringBuilder text, String quotedName) {
    String name = removeQuotes(quotedName);
    return text.indexOf(name) >= 0
        && Pattern.compile(Pattern.quote(name) + "(?![\\w#])").matcher(text).find();
  }

  private static String removeQuotes(String text) {
    return text.replace("\"", "");
  }

  private static QueryException createError(Site site, String difference) {
    return new QueryException(
        QueryError.of(
                SqlState.SERIALIZATION_FAILURE,
                "node \"%s\" has %s".formatted(site.node(), difference))
            .withKind(QueryError.Kind.SCHEMA_CHANGED));
  }
}
