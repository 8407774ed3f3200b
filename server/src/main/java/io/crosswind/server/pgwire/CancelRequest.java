package io.crosswind.server.pgwire;

import io.crosswind.server.exchange.Exchange;

/** The key that a client received at start-up and presents to cancel its current statement. */
public record CancelRequest(int processId, int secretKey) implements Exchange.UrgentRequest {}
