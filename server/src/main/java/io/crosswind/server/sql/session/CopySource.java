package io.crosswind.server.sql.session;

import io.crosswind.server.concurrent.CancellationToken;
import java.io.InputStream;

/** The client's side of COPY FROM STDIN. */
public interface CopySource {
  /** Asks the client for the data, and returns it up to its end or {@code cancellation}. */
  InputStream openData(int columnCount, boolean isBinary, CancellationToken cancellation);
}
