package io.crosswind.testbed.experiment;

import io.crosswind.testbed.fleet.CrosswindNode;
import io.crosswind.testbed.process.TestbedException;
import java.io.IOException;
import java.io.OutputStream;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.concurrent.CompletableFuture;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;

/** A query that runs in the background on its own connection. Closing it drops the connection. */
final class OpenQuery implements AutoCloseable {
  private final Connection connection;
  private final CompletableFuture<String> outcome = new CompletableFuture<>();

  /** Connects, and applies {@code timeoutMillis} as the statement timeout; 0 is none. */
  OpenQuery(CrosswindNode node, String user, long timeoutMillis) {
    try {
      connection = Session.openConnection(node, user);
      try (var statement = connection.createStatement()) {
        statement.execute("SET statement_timeout = " + timeoutMillis);
      }
    } catch (SQLException failure) {
      throw new TestbedException("cannot connect to node " + node.getId(), failure);
    }
  }

  /** Submits {@code sql}. The client discards the rows or, unless {@code readsRows}, reads none. */
  OpenQuery start(String sql, boolean readsRows) {
    String copySql = "COPY (%s) TO STDOUT".formatted(sql);
    Thread.ofPlatform()
        .daemon()
        .start(() -> {
          try {
            CopyManager copyManager = connection.unwrap(PGConnection.class).getCopyAPI();
            if (readsRows) {
              outcome.complete(
                  copyManager.copyOut(copySql, OutputStream.nullOutputStream()) + " rows");
            } else {
              copyManager.copyOut(copySql);
            }
          } catch (SQLException failure) {
            outcome.complete("SQLSTATE " + failure.getSQLState());
          } catch (IOException failure) {
            outcome.complete(failure.toString());
          }
        });
    return this;
  }

  /** Returns the row count or the error, or "unfinished". */
  String formatOutcome() {
    return outcome.getNow("unfinished");
  }

  void cancel() {
    try {
      connection.unwrap(PGConnection.class).cancelQuery();
    } catch (SQLException failure) {
      throw new TestbedException("cannot send a cancel request", failure);
    }
  }

  @Override
  public void close() {
    try {
      connection.abort(Runnable::run);
    } catch (SQLException failure) {
      throw new TestbedException("cannot drop a connection", failure);
    }
  }
}
