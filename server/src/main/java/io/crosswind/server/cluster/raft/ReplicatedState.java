package io.crosswind.server.cluster.raft;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;

/** A deterministic state machine. One thread at a time calls these methods. */
public interface ReplicatedState {
  /** Applies a committed command and returns its result. */
  byte[] applyCommand(byte[] command);

  void writeSnapshot(DataOutputStream output) throws IOException;

  /** Replaces the whole state. */
  void readSnapshot(DataInputStream input) throws IOException;

  /** Returns to the initial state. */
  void clear();
}
