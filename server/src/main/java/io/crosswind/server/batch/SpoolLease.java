package io.crosswind.server.batch;

import java.util.BitSet;

/** One reader's claim on the batches of a spool that it has not read. Guarded by the spool. */
public final class SpoolLease implements AutoCloseable {
  private final Spool spool;
  private final BitSet readIndexes = new BitSet();
  private int firstUnreadIndex;
  private boolean isReading;
  private boolean isSuspended;

  SpoolLease(Spool spool, int startIndex) {
    this.spool = spool;
    firstUnreadIndex = startIndex;
  }

  public Spool getSpool() {
    return spool;
  }

  /**
   * Lets the spool's writer wait for this reader. Until the lease is closed, the reader must wait
   * only for this input and for its own consumers, which rules out a deadlock.
   */
  public void startReading() {
    synchronized (spool) {
      isReading = true;
    }
  }

  /** Declares that this reader no longer needs the batch at {@code index}. */
  public void markRead(int index) {
    synchronized (spool) {
      readIndexes.set(index);
      firstUnreadIndex = readIndexes.nextClearBit(firstUnreadIndex);
      spool.releaseUnneededBatches();
    }
  }

  /** A suspended lease neither keeps batches nor makes the writer wait. */
  public void setSuspended(boolean isNowSuspended) {
    synchronized (spool) {
      isSuspended = isNowSuspended;
      spool.releaseUnneededBatches();
    }
  }

  /** May be called again. */
  @Override
  public void close() {
    spool.removeLease(this);
  }

  int getFirstNeededIndex() {
    return isSuspended ? Integer.MAX_VALUE : firstUnreadIndex;
  }

  /** Returns the index after the last batch that was read; beyond all if no writer may wait. */
  int getBacklogStartIndex() {
    return isSuspended || !isReading
        ? Integer.MAX_VALUE
        : Math.max(firstUnreadIndex, readIndexes.length());
  }
}
