package io.crosswind.planner.estimation;

/** A budget that refills at a rate. Spending may overdraw it; the debt is repaid first. */
public final class TokenBucket {
  private final double capacity;
  private double balance;
  private double updateSeconds = Double.NaN;

  public TokenBucket(double capacity) {
    this.capacity = capacity;
    balance = capacity;
  }

  /** Adds the tokens earned since the last call and returns the balance. */
  public double refillTokens(double nowSeconds, double tokensPerSecond) {
    if (!Double.isNaN(updateSeconds)) {
      balance = Math.min(capacity, balance + (nowSeconds - updateSeconds) * tokensPerSecond);
    }
    updateSeconds = nowSeconds;
    return balance;
  }

  public void spendTokens(double tokenCount) {
    balance -= tokenCount;
  }
}
