package io.crosswind.planner.cost;

import io.crosswind.planner.cost.ClusterState.ServerState;
import java.util.AbstractMap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The reachable servers by name. The servers of a source are read at their first use and do not
 * change afterwards, so a query pays only for the sources that it reads. Thread-safe.
 */
public final class ServerStates extends AbstractMap<String, ServerState> {
  private final Map<String, String> sourcesByServer;
  private final Function<String, List<ServerState>> sourceReader;
  private final Map<String, List<ServerState>> statesBySource = new ConcurrentHashMap<>();

  /**
   * @param sourcesByServer has every server, reachable or not, in the order of iteration
   * @param sourceReader returns the reachable servers of a source
   */
  public ServerStates(
      Map<String, String> sourcesByServer, Function<String, List<ServerState>> sourceReader) {
    this.sourcesByServer = sourcesByServer;
    this.sourceReader = sourceReader;
  }

  static ServerStates copyOf(Map<String, ServerState> statesByServer) {
    Map<String, String> sourcesByServer = new LinkedHashMap<>();
    Map<String, List<ServerState>> statesBySource = new HashMap<>();
    statesByServer.forEach((server, state) -> {
      sourcesByServer.put(server, state.site().source());
      statesBySource.computeIfAbsent(state.site().source(), _ -> new ArrayList<>()).add(state);
    });
    return new ServerStates(
        sourcesByServer, source -> statesBySource.getOrDefault(source, List.of()));
  }

  List<ServerState> listServers(String source) {
    List<ServerState> states = statesBySource.get(source);
    return states != null ? states : statesBySource.computeIfAbsent(source, sourceReader);
  }

  @Override
  public @Nullable ServerState get(Object server) {
    String source = sourcesByServer.get(server);
    if (source != null) {
      for (ServerState state : listServers(source)) {
        if (state.site().server().equals(server)) {
          return state;
        }
      }
    }
    return null;
  }

  @Override
  public boolean containsKey(Object server) {
    return get(server) != null;
  }

  /** Reads every source. */
  @Override
  public Set<Entry<String, ServerState>> entrySet() {
    Map<String, ServerState> states = new LinkedHashMap<>();
    sourcesByServer.keySet().forEach(server -> states.compute(server, (_, _) -> get(server)));
    return Collections.unmodifiableMap(states).entrySet();
  }
}
