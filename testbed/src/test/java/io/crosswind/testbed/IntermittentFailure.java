package io.crosswind.testbed;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.TestExecutionExceptionHandler;
import org.opentest4j.TestAbortedException;

/**
 * Marks the test of a known issue that depends on timing. An {@link AssertionError} aborts the test
 * instead of failing it. Unlike with {@code ExpectedToFail}, the test may also pass.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(IntermittentFailure.Handler.class)
public @interface IntermittentFailure {
  /** Returns the cause of the failure. */
  String value();

  /** Converts a failed assertion into an abort, and rethrows any other exception. */
  final class Handler implements TestExecutionExceptionHandler {
    @Override
    public void handleTestExecutionException(ExtensionContext context, Throwable failure)
        throws Throwable {
      String cause =
          context.getRequiredTestMethod().getAnnotation(IntermittentFailure.class).value();
      throw failure instanceof AssertionError ? new TestAbortedException(cause, failure) : failure;
    }
  }
}
