package io.crosswind.server.pgwire;

import io.crosswind.server.exchange.Exchange;

/**
 * The key that a client received at start-up and presents to cancel its current statement.
 *
 * @param deliveryId equal in all repetitions of one forwarded request; 0 if it is not repeated
 */
public record CancelRequest(int processId, int secretKey, long deliveryId)
    implements Exchange.UrgentRequest {
  CancelRequest(int processId, int secretKey) {
    this(processId, secretKey, 0);
  }

  CancelRequest withDeliveryId(long newDeliveryId) {
    return new CancelRequest(processId, secretKey, newDeliveryId);
  }
}
