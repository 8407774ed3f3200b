package io.crosswind.server.config;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.AbstractList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.RandomAccess;

/** The sources of a configuration, with indexes, so that no lookup is linear in their number. */
final class SourceList extends AbstractList<SourceConfig> implements RandomAccess {
  final List<ServerConfig> servers;
  final Map<String, SourceConfig> sourcesByName = new HashMap<>();
  final Map<String, ServerConfig> serversByName = new HashMap<>();
  final Map<String, String> sourcesByServer;
  final Multiset<String> endpoints = HashMultiset.create();
  private final List<SourceConfig> sources;

  SourceList(List<SourceConfig> sources) {
    this.sources = List.copyOf(sources);
    servers = sources.stream().flatMap(source -> source.servers().stream()).toList();
    sources.forEach(source -> sourcesByName.putIfAbsent(source.name(), source));
    Map<String, String> sourceNames = new LinkedHashMap<>();
    for (ServerConfig server : servers) {
      serversByName.putIfAbsent(server.name(), server);
      endpoints.add(server.formatEndpoint());
      sourceNames.putIfAbsent(server.name(), server.source());
    }
    sourcesByServer = Collections.unmodifiableMap(sourceNames);
  }

  @Override
  public SourceConfig get(int index) {
    return sources.get(index);
  }

  @Override
  public int size() {
    return sources.size();
  }
}
