package io.crosswind.server.source.mysql;

import org.mariadb.jdbc.BasePreparedStatement;
import org.mariadb.jdbc.client.Client;
import org.mariadb.jdbc.client.ColumnDecoder;
import org.mariadb.jdbc.export.Prepare;

/** A prepared statement that no server has, whose closing therefore has no effect. */
final class UnknownPrepare implements Prepare {
  /** A server numbers its statements from 1. */
  @Override
  public int getStatementId() {
    return 0;
  }

  @Override
  public void close(Client client) {}

  @Override
  public void decrementUse(Client client, BasePreparedStatement statement) {}

  @Override
  public ColumnDecoder[] getParameters() {
    return new ColumnDecoder[0];
  }

  @Override
  public ColumnDecoder[] getColumns() {
    return new ColumnDecoder[0];
  }

  @Override
  public void setColumns(ColumnDecoder[] columns) {}
}
