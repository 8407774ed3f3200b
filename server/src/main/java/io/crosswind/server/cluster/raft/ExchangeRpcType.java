package io.crosswind.server.cluster.raft;

import org.apache.ratis.conf.Parameters;
import org.apache.ratis.rpc.RpcFactory;
import org.apache.ratis.rpc.RpcType;

/** The class that Ratis instantiates by name to obtain the {@link RaftTransport}. */
public final class ExchangeRpcType implements RpcType {
  static final String TRANSPORT_PARAMETER = "crosswind.transport";

  @Override
  public String name() {
    return ExchangeRpcType.class.getName();
  }

  @Override
  public RpcFactory newFactory(Parameters parameters) {
    return parameters.getNonNull(TRANSPORT_PARAMETER, RaftTransport.class);
  }
}
