package io.crosswind.testbed.differential;

import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicNode;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.TestFactory;

/** Runs the case files of {@link CaseComparison} on servers of several PostgreSQL versions. */
@Tag("slow")
class MixedVersionCasesTest {
  @TestFactory
  Stream<DynamicNode> serversOfSeveralVersions() {
    return CaseComparison.listTests(PostgresVersions.MIXED);
  }
}
