package io.crosswind.testbed.differential;

import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicNode;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.TestFactory;

/** Runs the case files of {@link CaseComparison} on servers of one PostgreSQL version. */
@Tag("slow")
class CasesTest {
  @TestFactory
  Stream<DynamicNode> serversOfOneVersion() {
    return CaseComparison.listTests(PostgresVersions.SAME);
  }
}
