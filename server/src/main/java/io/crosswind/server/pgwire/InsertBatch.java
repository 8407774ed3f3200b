package io.crosswind.server.pgwire;

import io.crosswind.planner.error.QueryException;
import io.crosswind.server.sql.parser.Statement;
import io.crosswind.server.sql.session.Portal;
import io.crosswind.server.sql.session.Session;
import java.util.ArrayList;
import java.util.List;

/**
 * Defers the pipelined executions of INSERT that drivers send for a batch, and the responses
 * between them, so that the table is copied once for many rows. The client sees what it would
 * without it.
 */
final class InsertBatch {
  private static final int MAX_RESPONSE_COUNT = 3000;
  private static final int MAX_CHARACTER_COUNT = 64 * 1024;

  private final Session session;
  private final BackendWriter writer;
  private final List<Portal> portals = new ArrayList<>();

  /** For each portal, the messages that follow its CommandComplete. */
  private final List<List<Runnable>> responses = new ArrayList<>();

  private int responseCount;
  private long characterCount;

  InsertBatch(Session session, BackendWriter writer) {
    this.session = session;
    this.writer = writer;
  }

  /** Executes the deferred portals, unless {@code statement} may join them. */
  void flushUnlessExtendedBy(Statement statement) {
    if (!portals.isEmpty() && !portals.getFirst().getStatement().equals(statement)) {
      flush();
    }
  }

  /** Returns whether the portal was deferred. */
  boolean tryDefer(Portal portal) {
    flushUnlessExtendedBy(portal.getStatement());
    if (!(portal.getStatement() instanceof Statement.ChangeTable change
        && change.command().equals("INSERT"))) {
      return false;
    }
    portals.add(portal);
    responses.add(new ArrayList<>());
    characterCount += change.text().sql().length() + portal.countParameterCharacters();
    countResponse();
    return true;
  }

  void writeResponse(Runnable response) {
    if (portals.isEmpty()) {
      response.run();
    } else {
      responses.getLast().add(response);
      countResponse();
    }
  }

  /**
   * Executes the deferred portals, and throws the first error after the responses that precede it.
   */
  void flush() {
    if (portals.isEmpty()) {
      return;
    }
    try {
      List<String> tags = portals.size() == 1 ? List.of() : tryExecuteTogether();
      for (int index = 0; index < portals.size(); index++) {
        writer.writeCommandComplete(
            tags.isEmpty()
                ? session.executeInserts(List.of(portals.get(index))).getFirst()
                : tags.get(index));
        responses.get(index).forEach(Runnable::run);
      }
    } finally {
      portals.clear();
      responses.clear();
      responseCount = 0;
      characterCount = 0;
    }
  }

  /**
   * Returns no tags after an error, which has changed nothing. Single executions then locate it.
   */
  private List<String> tryExecuteTogether() {
    try {
      return session.executeInserts(portals);
    } catch (QueryException _) {
      return List.of();
    }
  }

  private void countResponse() {
    if (++responseCount >= MAX_RESPONSE_COUNT || characterCount >= MAX_CHARACTER_COUNT) {
      flush();
    }
  }
}
