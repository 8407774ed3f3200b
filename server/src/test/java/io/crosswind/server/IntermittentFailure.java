package io.crosswind.server;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.Tag;

/**
 * Marks the test of a known issue whose outcome depends on timing. Only {@code make
 * test-intermittent} runs it, and requires the pass rate in {@code scripts/intermittent-tests.tsv}.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@Tag("intermittent")
public @interface IntermittentFailure {
  /** Returns the cause of the failure. */
  String value();
}
