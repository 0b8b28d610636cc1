package dev.convoy.cluster.node;

import com.google.common.reflect.Reflection;
import dev.convoy.cluster.shard.ShardEntry;
import dev.convoy.transport.Endpoint;
import dev.convoy.transport.Transport;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.io.RecordCodec;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.assertj.core.extractor.Extractors;

/** Blocks and observes the entries that nodes send to shards. */
final class AppendFilter {
  private final Set<Integer> answeringNodeIds = ConcurrentHashMap.newKeySet();
  private volatile Predicate<ShardEntry> blockedEntries = _ -> false;

  void blockEntries(Predicate<ShardEntry> predicate) {
    blockedEntries = predicate;
    answeringNodeIds.clear();
  }

  /** Returns whether {@code nodeId} has answered a command since {@link #blockEntries}. */
  boolean hasReplyFrom(int nodeId) {
    return answeringNodeIds.contains(nodeId);
  }

  /** {@code request} is that of the endpoint {@code shard.append}. */
  static ShardEntry decodeEntry(Object request) {
    return RecordCodec.decode((byte[]) Extractors.byName("entry").apply(request), ShardEntry.class);
  }

  Transport decorateTransport(Transport transport) {
    return Reflection.newProxy(
        Transport.class,
        (_, method, arguments) -> {
          if (!method.getName().equals("call")
              || !((Endpoint<?, ?>) arguments[1]).name().equals("shard.append")) {
            return method.invoke(transport, arguments);
          }
          ShardEntry entry = decodeEntry(arguments[2]);
          if (blockedEntries.test(entry)) {
            return CompletableFuture.failedFuture(
                new SqlException(SqlState.INTERNAL_ERROR, "the test blocks this entry"));
          }
          CompletableFuture<?> reply = (CompletableFuture<?>) method.invoke(transport, arguments);
          return entry.commands().isEmpty()
              ? reply
              : reply.whenComplete((_, _) -> answeringNodeIds.add((Integer) arguments[0]));
        });
  }
}
