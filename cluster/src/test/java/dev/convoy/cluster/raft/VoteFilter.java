package dev.convoy.cluster.raft;

import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.google.common.reflect.Reflection;
import dev.convoy.transport.Transport;
import java.util.concurrent.CompletableFuture;

/** Lets the tests of other packages decide which log wins the elections of a group. */
public final class VoteFilter {
  private final int groupId;
  private volatile long minLastLogTerm;

  public VoteFilter(int groupId) {
    this.groupId = groupId;
  }

  /** From now on, the vote requests of a candidate whose log ends before {@code term} fail. */
  public void requireLastLogTerm(long term) {
    minLastLogTerm = term;
  }

  public Transport decorateTransport(Transport transport) {
    return Reflection.newProxy(
        Transport.class,
        (_, method, arguments) ->
            method.getName().equals("call") && isBlocked(arguments[2])
                ? CompletableFuture.failedFuture(
                    Futures.createUnavailable("the candidate's last log term is too low"))
                : method.invoke(transport, arguments));
  }

  private boolean isBlocked(Object request) {
    return request instanceof RaftProtocol.Call call
        && call.groupId() == groupId
        && call.parseRequest() instanceof RequestVoteRequest vote
        && vote.getLastLogTerm() < minLastLogTerm;
  }
}
