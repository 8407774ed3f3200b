package io.crosswind.testbed.fleet;

import io.crosswind.testbed.wan.Site;
import java.sql.Connection;
import java.sql.SQLException;

/** A database server of any product. */
public interface SourceServer {
  String getName();

  Site getSite();

  /** Returns the {@code url} of the server's entry in the configuration file. */
  String getReaderUrl();

  /** Opens an administrator's connection whose traffic crosses no link. */
  Connection openAdminConnection() throws SQLException;

  /** Executes one or more statements as the administrator. */
  void executeSql(String sql);

  /** Starts the server unless it runs, and waits until it accepts connections. */
  void start();

  /** Ends the server so that its next start runs crash recovery. */
  void crash();

  /** Stops or continues the server, whose connections stay open. */
  void setPaused(boolean isPaused);

  double readCpuSeconds();

  /** Runs enough background queries that another query takes {@code factor} times as long. */
  void setSlowdown(double factor);

  /** Runs {@code action} at a fixed rate until the writer or the fleet is closed. */
  BackgroundClient startWriter(double actionsPerSecond, BackgroundClient.Action action);
}
