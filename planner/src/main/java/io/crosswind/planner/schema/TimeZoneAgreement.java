package io.crosswind.planner.schema;

import java.util.List;

/**
 * Says whether sources have the private PostgreSQL's rules for a time zone. Each server has its own
 * release of the time zone database, so one instant may have another local time at each.
 */
@FunctionalInterface
public interface TimeZoneAgreement {
  /** For servers that are known to share one time zone database. */
  TimeZoneAgreement ALWAYS = (_, _) -> true;

  /**
   * Returns true only if {@code zone} has the same UTC offset at every instant on all {@code
   * sources} and in the private PostgreSQL. The first call for a source and a zone may block for a
   * round trip.
   */
  boolean agreeOn(List<String> sources, String zone);
}
