package io.crosswind.server.local.schema;

import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.schema.SqlText;
import io.crosswind.planner.schema.UserType;
import io.crosswind.server.local.process.LocalServer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Gives imported domains the defaults that writes to temporary tables use. */
final class DomainDefaults {
  private static final Logger LOGGER = LoggerFactory.getLogger(DomainDefaults.class);

  private DomainDefaults() {}

  /** Unless all sources agree on one constant, the default of {@code domain} raises 0A000. */
  static void applyDefault(LocalServer server, UserType domain, String quotedSchema) {
    String prefix = "ALTER DOMAIN %s SET DEFAULT ".formatted(domain.name());
    if (domain.defaults().size() == 1 && !domain.defaults().contains(UserType.COMPUTED_DEFAULT)) {
      try {
        // The literal is a source's text, so the protocol must limit it to one statement.
        server.executeAsOwner(prefix + domain.defaults().iterator().next());
        return;
      } catch (QueryException failure) {
        LOGGER.warn("cannot set the default of {}: {}", domain.name(), failure.getMessage());
      }
    }

    String function = "%s.\"default#%08x\"()".formatted(quotedSchema, domain.name().hashCode());
    String message =
        "only its source can compute the default of domain %s; give the column a value"
            .formatted(domain.name());
    String body =
        "BEGIN RAISE feature_not_supported USING MESSAGE = %s; END"
            .formatted(SqlText.quoteLiteral(message));
    server.executeScriptAsOwner(
        "CREATE OR REPLACE FUNCTION %1$s RETURNS %2$s LANGUAGE plpgsql STABLE AS %3$s; %4$s%1$s"
            .formatted(function, domain.name(), SqlText.quoteLiteral(body), prefix));
  }
}
