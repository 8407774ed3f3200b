package io.crosswind.testbed.process;

/** A failure of the testbed's own infrastructure, as opposed to the system under test. */
public final class TestbedException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  public TestbedException(String message) {
    super(message);
  }

  public TestbedException(String message, Throwable cause) {
    super(message + ": " + cause.getMessage(), cause);
  }
}
