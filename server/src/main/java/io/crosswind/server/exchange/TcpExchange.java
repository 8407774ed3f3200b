package io.crosswind.server.exchange;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.server.concurrent.Timeouts;
import io.crosswind.server.concurrent.UrgentThreads;
import io.crosswind.server.config.ClusterConfig;
import io.crosswind.server.config.NodeConfig;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The {@link Exchange} of a node: dispatches messages to handlers and matches calls to replies. */
public final class TcpExchange implements Exchange, AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(TcpExchange.class);

  private static final int MAX_URGENT_THREAD_COUNT = 1_024;

  private record Handler(Class<?> type, BiFunction<String, Object, Object> function) {}

  private record CallKey(String sender, long callId) {}

  private record PendingCall(String node, CompletableFuture<Envelope> response) {
    void failResponse() {
      failResponse("is unreachable");
    }

    void failResponse(String problem) {
      response.completeExceptionally(new QueryException(createNodeError(node, problem)));
    }
  }

  private final Transport transport;
  private final Map<Integer, Handler> handlers = new ConcurrentHashMap<>();
  private final Map<Long, PendingCall> pendingCalls = new ConcurrentHashMap<>();
  private final LostCallDetector lostCalls = new LostCallDetector(this);
  // A random start keeps a response to an earlier process from matching a new call.
  private final AtomicLong lastCallId =
      new AtomicLong(ThreadLocalRandom.current().nextLong(1L << 48));
  private final Executor urgentExecutor =
      UrgentThreads.createExecutor("urgent-call-", MAX_URGENT_THREAD_COUNT);
  private volatile Router router = (_, _) -> null;
  private volatile CopyRouter copyRouter = (_, _) -> Optional.empty();

  /** A copy that arrives later is served again, and the caller ignores its response. */
  private final Cache<CallKey, Boolean> recentRedundantCalls =
      Caffeine.newBuilder().expireAfterWrite(Duration.ofSeconds(5)).executor(Runnable::run).build();

  public TcpExchange(ClusterConfig config, String nodeId) {
    transport = new Transport(config, nodeId, this::receiveEnvelope, this::createRelayTransmission);
    transport.addReachabilityListener(this::failUnreachableCalls);
    transport.setLinkFailureListener(lostCalls::handleLinkFailure);
    registerCallHandler(LostCallDetector.Inquiry.class, lostCalls::answerInquiry);
  }

  /** Listens on {@code cluster_port} and starts to connect to the other nodes. */
  public void start() {
    transport.start();
  }

  public void updateNodes(List<NodeConfig> nodes) {
    transport.updateNodes(nodes);
  }

  /** Returns a random positive number that identifies this process. */
  public long getIncarnation() {
    return transport.getIncarnation();
  }

  /** Returns whether this node hears {@code node}, or hears another node that does. */
  public boolean isReachable(String node) {
    return transport.isReachable(node);
  }

  public FailureDetector.Verdict getVerdict() {
    return transport.getVerdict();
  }

  /**
   * Returns whether this process has just resumed from a pause, and some node that it reached
   * before has not answered since or fails {@code isNodeUp}. That lasts a few seconds at most.
   */
  public boolean isResuming(Predicate<String> isNodeUp) {
    return transport.isResuming(isNodeUp);
  }

  /** Returns whether {@code node} has closed its connections, as a process that exits does. */
  public boolean hasPeerClosed(String node) {
    Link link = transport.findLink(node);
    return link != null && link.hasPeerClosed();
  }

  /** Returns whether this node has recently sent or received a message of a query. */
  public boolean isBusy() {
    return transport.isBusy();
  }

  /** While suspended, this node has no connections, so the others count it as failed. */
  public void setSuspended(boolean isSuspended) {
    transport.setSuspended(isSuspended);
  }

  /** Returns the recent minimum round trip; Integer.MAX_VALUE if the direct link is down. */
  public int getMinRttMillis(String node) {
    Link link = transport.findLink(node);
    return isLocal(node) ? 0 : link == null ? Integer.MAX_VALUE : link.getMinRttMillis();
  }

  /**
   * {@code listener} runs on the event loop after {@link #isReachable} or {@link #getVerdict}
   * changes.
   */
  public void addReachabilityListener(Runnable listener) {
    transport.addReachabilityListener(listener);
  }

  @Override
  public <M> void registerHandler(Class<M> type, BiConsumer<String, M> handler) {
    registerCallHandler(
        type,
        (sender, message) -> {
          handler.accept(sender, message);
          return true;
        });
  }

  @Override
  public <Q, R> void registerCallHandler(Class<Q> type, BiFunction<String, Q, R> handler) {
    for (Class<?> concreteType : listConcreteTypes(type)) {
      Handler entry =
          new Handler(concreteType, (sender, request) -> handler.apply(sender, type.cast(request)));
      if (handlers.putIfAbsent(Envelope.getTypeId(concreteType), entry) != null) {
        throw new IllegalStateException("a handler is already registered for " + concreteType);
      }
    }
  }

  @Override
  public Transmission send(String node, Object message, Priority priority) {
    return isLocal(node)
        ? sendThrough(node, null, message, priority)
        : sendEnvelope(node, Envelope.wrapMessage(message, 0, priority), new Transmission());
  }

  @Override
  public Transmission sendThrough(
      String node, @Nullable String relay, Object message, Priority priority) {
    var transmission = new Transmission();
    if (isLocal(node)) {
      transmission.tryStart();
      transmission.markDelivered();
      deliverLocally(message);
    } else {
      Envelope envelope = Envelope.wrapMessage(message, 0, priority);
      transport.runOnEventLoop(() -> transport.sendThrough(node, relay, envelope, transmission));
    }
    return transmission;
  }

  @Override
  public boolean isRouteSilent(String node, @Nullable String relay) {
    Link firstLink = transport.findLink(relay == null ? node : relay);
    return firstLink == null
        || (relay == null ? firstLink.isSilent() : !firstLink.canRelayTo(node));
  }

  @Override
  public int getBaseRttMillis(String node) {
    Link link = transport.findLink(node);
    return link == null ? 0 : link.getLastMinRttMillis();
  }

  @Override
  public <R> CompletableFuture<R> call(
      String node, Object request, Class<R> type, Duration timeout) {
    CompletableFuture<R> result =
        isLocal(node) ? callLocally(request, type) : callRemotely(node, request, type);
    // A successful response also passes through the executor of exceptionallyAsync.
    return Timeouts.failOnTimeout(result, timeout)
        .exceptionallyAsync(
            failure -> {
              throw new QueryException(
                  failure instanceof TimeoutException
                      ? createNodeError(
                          node, "did not answer within %d ms".formatted(timeout.toMillis()))
                      : QueryError.fromThrowable(failure),
                  failure);
            },
            chooseExecutor(request.getClass()));
  }

  @Override
  public @Nullable String findRelay(String node, long byteCount) {
    return isLocal(node) ? null : transport.resolveRelay(node, router.chooseRelay(node, byteCount));
  }

  @Override
  public @Nullable String findRouterRelay(String node, long byteCount) {
    return router.chooseRelay(node, byteCount);
  }

  @Override
  public boolean isLinkSilent(String node) {
    Link link = transport.findLink(node);
    return link != null && link.isSilent();
  }

  @Override
  public long getLinkSilenceNanos(String node) {
    Link link = transport.findLink(node);
    return isLocal(node) ? 0 : link == null ? Long.MAX_VALUE : link.getSilenceNanos();
  }

  @Override
  public void setRouter(Router newRouter) {
    router = newRouter;
  }

  @Override
  public void setCopyRouter(CopyRouter newRouter) {
    copyRouter = newRouter;
  }

  @Override
  public void setLinkObserver(LinkObserver observer) {
    transport.setObserver(observer);
  }

  @Override
  public void restartRateSearch(String node) {
    Link link = transport.findLink(node);
    if (link != null) {
      transport.runOnEventLoop(link::restartRateSearch);
    }
  }

  @Override
  public LinkCounters getLinkCounters(String node) {
    Link link = transport.findLink(node);
    return link == null ? LinkCounters.DISCONNECTED : link.getCounters();
  }

  @Override
  public long getBulkSilenceNanos(String node) {
    Link link = transport.findLink(node);
    return link == null ? Long.MAX_VALUE : link.getBulkSilenceNanos();
  }

  @Override
  public void close() {
    transport.close();
  }

  private Executor chooseExecutor(Class<?> requestType) {
    return UrgentRequest.class.isAssignableFrom(requestType)
        ? urgentExecutor
        : Thread::startVirtualThread;
  }

  private boolean isLocal(String node) {
    return node.equals(transport.getLocalNode());
  }

  private void deliverLocally(Object message) {
    transport.recordActivity();
    Handler handler = handlers.get(Envelope.getTypeId(message.getClass()));
    if (handler != null) {
      var _ = handler.function().apply(transport.getLocalNode(), message);
    }
  }

  private <R> CompletableFuture<R> callLocally(Object request, Class<R> type) {
    return CompletableFuture.supplyAsync(
        () -> {
          Handler handler = getCallHandler(Envelope.getTypeId(request.getClass()));
          return type.cast(handler.function().apply(transport.getLocalNode(), request));
        },
        chooseExecutor(request.getClass()));
  }

  private <R> CompletableFuture<R> callRemotely(String node, Object request, Class<R> type) {
    long callId = lastCallId.incrementAndGet();
    Envelope envelope = Envelope.wrapMessage(request, callId, Priority.CONTROL);
    CompletableFuture<Envelope> response = new CompletableFuture<>();
    var call = new PendingCall(node, response);
    pendingCalls.put(callId, call);
    CompletableFuture<R> result =
        response.thenApplyAsync(
            reply -> decodeResponse(reply, type), chooseExecutor(request.getClass()));
    Transmission transmission =
        createCallTransmission(() -> call.failResponse("did not acknowledge the request"));
    if (!LostCallDetector.isInquiryTraffic(envelope)) {
      lostCalls.addOutgoingCall(
          callId, node, transmission, () -> call.failResponse("lost the request or its response"));
    }
    sendEnvelope(node, envelope, transmission);
    if (request instanceof RedundantRequest) {
      sendCopy(node, envelope);
    }
    if (!isReachable(node)) {
      // No change of reachability would end this call.
      var _ =
          Timeouts.scheduleTask(
              Transport.ROUTE_TIMEOUT,
              () -> {
                if (!isReachable(node) || transmission.getState() == Transmission.State.LOST) {
                  call.failResponse();
                }
              });
    }
    var _ =
        result.whenComplete((_, _) -> {
          pendingCalls.remove(callId);
          lostCalls.removeOutgoingCall(callId);
          transmission.tryWithdraw();
        });
    return result;
  }

  /**
   * Runs {@code lossHandler} {@code ROUTE_TIMEOUT} after a loss. Until then the route can change,
   * and a message can still arrive if the closed connection carried no part of it.
   */
  private static Transmission createCallTransmission(Runnable lossHandler) {
    return new Transmission(() -> {
      var _ =
          Timeouts.scheduleTask(
              Transport.ROUTE_TIMEOUT, () -> Thread.startVirtualThread(lossHandler));
    });
  }

  /**
   * The sender tracks only the first link, so a relay that loses a request or a response sends the
   * caller a failure. The caller ignores it if the response has arrived.
   */
  private Transmission createRelayTransmission(Envelope.Route route, long callId) {
    if (callId == 0) {
      return new Transmission();
    }
    return createCallTransmission(() -> {
      QueryError error =
          createNodeError(
              transport.getLocalNode(), "could not relay a message to node " + route.target());
      sendResponse(
          callId > 0 ? route.origin() : route.target(),
          Envelope.wrapMessage(new CallFailure(error), -Math.abs(callId), Priority.CONTROL));
    });
  }

  /** Resends a lost {@code response} once. The caller ignores a duplicate. */
  private void sendResponse(String node, Envelope response) {
    sendEnvelope(
        node,
        response,
        createCallTransmission(() -> sendEnvelope(node, response, new Transmission())));
  }

  /** Answers on another thread. Like {@link #sendResponse}, it resends a lost response once. */
  private void serveCall(String sender, Envelope request) {
    Handler handler = handlers.get(request.typeId());
    Class<?> requestType = handler == null ? Object.class : handler.type();
    boolean isRedundant = RedundantRequest.class.isAssignableFrom(requestType);
    if (isRedundant
        && recentRedundantCalls.asMap().putIfAbsent(new CallKey(sender, request.callId()), true)
            != null) {
      return;
    }
    var response = new CompletableFuture<Envelope>();
    Transmission transmission =
        createCallTransmission(() -> {
          var copy = new Transmission();
          lostCalls.addServedCall(sender, request.callId(), copy);
          sendEnvelope(sender, response.resultNow(), copy);
        });
    lostCalls.addServedCall(sender, request.callId(), transmission);
    chooseExecutor(requestType)
        .execute(() -> {
          response.complete(answerCall(sender, request));
          sendEnvelope(sender, response.resultNow(), transmission);
          if (isRedundant) {
            sendCopy(sender, response.resultNow());
          }
        });
  }

  private void sendCopy(String node, Envelope envelope) {
    Link link = transport.findLink(node);
    if (link == null || !link.isLong()) {
      return;
    }
    copyRouter
        .findCopyHop(node, findRelay(node, envelope.payload().bytes().length))
        .ifPresent(hop -> {
          String relay = hop.equals(node) ? null : hop;
          if (!isRouteSilent(node, relay)) {
            transport.runOnEventLoop(
                () -> transport.sendThrough(node, relay, envelope, new Transmission()));
          }
        });
  }

  private Transmission sendEnvelope(String node, Envelope envelope, Transmission transmission) {
    // The router may still prefer the relay whose failure an inquiry is about.
    String relay =
        LostCallDetector.isInquiryTraffic(envelope)
            ? null
            : router.chooseRelay(node, envelope.payload().bytes().length);
    transport.runOnEventLoop(() -> transport.routeEnvelope(node, relay, envelope, transmission, 0));
    return transmission;
  }

  private void receiveEnvelope(String sender, Envelope envelope) {
    if (envelope.callId() > 0) {
      serveCall(sender, envelope);
    } else if (envelope.callId() < 0) {
      PendingCall call = pendingCalls.get(-envelope.callId());
      if (call != null) {
        call.response().complete(envelope);
      }
    } else {
      Handler handler = handlers.get(envelope.typeId());
      if (handler != null) {
        var _ = handler.function().apply(sender, envelope.unwrapMessage(handler.type()));
      }
    }
  }

  private Envelope answerCall(String sender, Envelope request) {
    try {
      Handler handler = getCallHandler(request.typeId());
      Object response = handler.function().apply(sender, request.unwrapMessage(handler.type()));
      return Envelope.wrapMessage(response, -request.callId(), Priority.CONTROL);
    } catch (RuntimeException failure) {
      QueryError error = QueryError.fromThrowable(failure);
      if (error.sqlState().equals(SqlState.INTERNAL_ERROR)) {
        LOGGER.error("a call from node {} failed", sender, failure);
      }
      return Envelope.wrapMessage(new CallFailure(error), -request.callId(), Priority.CONTROL);
    }
  }

  private record CallFailure(QueryError error) {}

  private static <R> R decodeResponse(Envelope response, Class<R> type) {
    for (Class<?> candidate : listConcreteTypes(type)) {
      if (Envelope.getTypeId(candidate) == response.typeId()) {
        return type.cast(response.unwrapMessage(candidate));
      }
    }
    if (response.typeId() == Envelope.getTypeId(CallFailure.class)) {
      throw new QueryException(response.unwrapMessage(CallFailure.class).error());
    }
    throw new IllegalStateException("the response is not a " + type.getName());
  }

  private Handler getCallHandler(int typeId) {
    Handler handler = handlers.get(typeId);
    if (handler == null) {
      throw new QueryException(
          createNodeError(transport.getLocalNode(), "has no handler for the request"));
    }
    return handler;
  }

  private void failUnreachableCalls() {
    for (PendingCall call : pendingCalls.values()) {
      if (!isReachable(call.node())) {
        call.failResponse();
      }
    }
  }

  private static QueryError createNodeError(String node, String problem) {
    return QueryError.of(SqlState.CONNECTION_FAILURE, "node %s %s".formatted(node, problem))
        .withKind(QueryError.Kind.TRANSIENT);
  }

  private static List<Class<?>> listConcreteTypes(Class<?> type) {
    return type.isSealed()
        ? Stream.of(type.getPermittedSubclasses())
            .flatMap(subtype -> listConcreteTypes(subtype).stream())
            .distinct()
            .toList()
        : List.of(type);
  }
}
