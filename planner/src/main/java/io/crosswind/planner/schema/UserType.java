package io.crosswind.planner.schema;

import java.util.Map;

/**
 * An enum, domain, composite or range type imported from sources.
 *
 * @param name the quoted, qualified name in the logical schema
 * @param definition the CREATE statement for the private PostgreSQL
 * @param sourceNames by source, the quoted, qualified name of an identical type there. SQL that
 *     mentions this type can run only at these sources.
 */
public record UserType(String name, String definition, Map<String, String> sourceNames) {}
