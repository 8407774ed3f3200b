package io.crosswind.server.source;

import io.crosswind.server.concurrent.CancellationToken;
import io.crosswind.server.exchange.Exchange;
import java.time.Duration;
import java.util.List;

/** Asks a server, through its gateway, for its plan of a statement. */
public final class SourcePlans {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(5);
  private static final double IDLE_SECONDS = 0.005;

  record PlanRequest(String server, String sql) {}

  record PlanLines(List<String> lines) {}

  private SourcePlans() {}

  public static void servePlans(Exchange exchange, SourceGateway gateway) {
    exchange.registerCallHandler(
        PlanRequest.class,
        (_, request) ->
            new PlanLines(
                gateway.readSchema(
                    request.server(),
                    IDLE_SECONDS,
                    reader -> reader.explainStatement(request.sql()),
                    new CancellationToken())));
  }

  /** Blocks. See {@link SchemaReader#explainStatement}. */
  public static List<String> fetchPlan(
      Exchange exchange,
      String gatewayNode,
      String server,
      String sql,
      CancellationToken cancellation) {
    return cancellation
        .await(
            exchange.call(gatewayNode, new PlanRequest(server, sql), PlanLines.class, CALL_TIMEOUT))
        .lines();
  }
}
