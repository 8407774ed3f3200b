package io.crosswind.server.engine.runtime;

/** Thrown by a consumer that needs no more rows, and caught by the operator that created it. */
public final class EndOfDemand extends RuntimeException {
  private static final long serialVersionUID = 1;

  public EndOfDemand() {
    super(null, null, false, false);
  }
}
