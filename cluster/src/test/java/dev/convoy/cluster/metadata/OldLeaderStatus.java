package dev.convoy.cluster.metadata;

import com.google.common.reflect.Reflection;
import dev.convoy.cluster.ClusterStatus;
import dev.convoy.cluster.NodeBuild;
import dev.convoy.transport.Transport;
import dev.convoy.types.io.ClusterVersion;
import dev.convoy.types.io.RecordCodec;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** Makes the metadata leader appear to run release 0.3.0 in the status that a node reads. */
public final class OldLeaderStatus {
  private static final NodeBuild OLD_BUILD = new NodeBuild("0.3.0", ClusterVersion.V4);

  private OldLeaderStatus() {}

  public static Transport decorateTransport(Transport transport, BooleanSupplier isEnabled) {
    return Reflection.newProxy(
        Transport.class,
        (_, method, arguments) -> {
          Object result = method.invoke(transport, arguments);
          return isEnabled.getAsBoolean()
                  && method.getName().equals("call")
                  && arguments[1].equals(MetadataProtocol.STATUS.endpoint())
              ? ((CompletableFuture<?>) result)
                  .thenApply(reply -> replaceBuild((MetadataProtocol.Marked) reply))
              : result;
        });
  }

  private static MetadataProtocol.Marked replaceBuild(MetadataProtocol.Marked reply) {
    ClusterStatus status = RecordCodec.decode(reply.body(), ClusterStatus.class);
    ClusterStatus changed =
        new ClusterStatus(
            status.nodes().stream()
                .map(
                    node ->
                        node.node().nodeId() == status.metadataLeaderId()
                            ? new ClusterStatus.NodeStatus(
                                node.node(), node.state(), node.isLeaving(), OLD_BUILD)
                            : node)
                .toList(),
            status.metadataNodeIds(),
            status.metadataLeaderId(),
            status.shards(),
            status.inactiveShards());
    return new MetadataProtocol.Marked(reply.nodeId(), reply.mark(), RecordCodec.encode(changed));
  }
}
