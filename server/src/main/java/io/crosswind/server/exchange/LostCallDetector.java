package io.crosswind.server.exchange;

import io.crosswind.server.concurrent.Timeouts;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;

/**
 * Ends the calls whose request or response was lost where no acknowledgement shows it: in a closed
 * connection's buffers, or at a relay that has stopped. After a link has failed anywhere, a caller
 * asks its callees which calls they still serve. A healthy cluster sends no such message.
 * Thread-safe.
 */
final class LostCallDetector {
  private static final Duration INQUIRY_INTERVAL = Duration.ofMillis(600);
  private static final Duration INQUIRY_TIMEOUT = Duration.ofSeconds(2);

  /** A message on another route can be overtaken by one inquiry. */
  private static final int MAX_MISS_COUNT = 2;

  private static final int MIN_PRUNE_SIZE = 64;

  record Inquiry(List<Long> callIds) implements Exchange.UrgentRequest {}

  record ServedCalls(Set<Long> callIds) {}

  private record ServedCall(String caller, long callId) {}

  /** Apart from {@code isInDoubt}, used by one inquiry at a time. */
  private static final class OutgoingCall {
    final String node;
    final Transmission request;
    final Runnable lossHandler;
    volatile boolean isInDoubt;
    int missCount;

    OutgoingCall(String node, Transmission request, Runnable lossHandler) {
      this.node = node;
      this.request = request;
      this.lossHandler = lossHandler;
    }
  }

  private final Exchange exchange;
  private final Map<Long, OutgoingCall> outgoingCalls = new ConcurrentHashMap<>();

  /** Each call's response, which is queued until the handler returns. */
  private final Map<ServedCall, Transmission> servedCalls = new ConcurrentHashMap<>();

  private final Set<String> inquiredNodes = ConcurrentHashMap.newKeySet();
  private final AtomicBoolean isInquiryScheduled = new AtomicBoolean();
  private volatile int pruneSize = MIN_PRUNE_SIZE;

  LostCallDetector(Exchange exchange) {
    this.exchange = exchange;
  }

  static boolean isInquiryTraffic(Envelope envelope) {
    return envelope.typeId() == Envelope.getTypeId(Inquiry.class)
        || envelope.typeId() == Envelope.getTypeId(ServedCalls.class);
  }

  void addOutgoingCall(long callId, String node, Transmission request, Runnable lossHandler) {
    outgoingCalls.put(callId, new OutgoingCall(node, request, lossHandler));
  }

  void removeOutgoingCall(long callId) {
    outgoingCalls.remove(callId);
  }

  /** The call counts as served while {@code response} is in transit. */
  void addServedCall(String caller, long callId, Transmission response) {
    servedCalls.put(new ServedCall(caller, callId), response);
    if (servedCalls.size() > pruneSize) {
      removeFinishedCalls();
    }
  }

  private void removeFinishedCalls() {
    servedCalls.values().removeIf(response -> !response.isInTransit());
    pruneSize = MIN_PRUNE_SIZE + 2 * servedCalls.size();
  }

  ServedCalls answerInquiry(String caller, Inquiry inquiry) {
    removeFinishedCalls();
    return new ServedCalls(
        Set.copyOf(
            inquiry.callIds().stream()
                .filter(callId -> servedCalls.containsKey(new ServedCall(caller, callId)))
                .toList()));
  }

  /** Does not block. */
  void handleLinkFailure() {
    outgoingCalls.values().forEach(call -> call.isInDoubt = true);
    scheduleInquiries();
  }

  private void scheduleInquiries() {
    if (outgoingCalls.values().stream().anyMatch(call -> call.isInDoubt)
        && !isInquiryScheduled.getAndSet(true)) {
      var _ =
          Timeouts.scheduleTask(
              INQUIRY_INTERVAL, () -> Thread.startVirtualThread(this::sendInquiries));
    }
  }

  private void sendInquiries() {
    isInquiryScheduled.set(false);
    outgoingCalls.entrySet().stream()
        .filter(entry -> entry.getValue().isInDoubt && !entry.getValue().request.isInTransit())
        .collect(
            Collectors.groupingBy(
                entry -> entry.getValue().node,
                Collectors.mapping(Map.Entry::getKey, Collectors.toList())))
        .forEach(this::sendInquiry);
    scheduleInquiries();
  }

  private void sendInquiry(String node, List<Long> callIds) {
    if (inquiredNodes.add(node)) {
      var _ =
          exchange
              .call(node, new Inquiry(callIds), ServedCalls.class, INQUIRY_TIMEOUT)
              .thenAccept(served ->
                  callIds.forEach(callId -> applyAnswer(callId, served.callIds().contains(callId))))
              .whenComplete((_, _) -> inquiredNodes.remove(node));
    }
  }

  private void applyAnswer(long callId, boolean isServed) {
    OutgoingCall call = outgoingCalls.get(callId);
    if (call != null) {
      call.missCount = isServed ? 0 : call.missCount + 1;
      call.isInDoubt = !isServed;
      if (call.missCount >= MAX_MISS_COUNT) {
        call.lossHandler.run();
      }
    }
  }
}
