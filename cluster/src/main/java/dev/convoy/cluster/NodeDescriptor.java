package dev.convoy.cluster;

import dev.convoy.types.Tag;
import dev.convoy.types.io.Appended;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A node and the advertised address of its cluster port. {@code nodeId} is positive.
 *
 * @param zone the failure domain, or null if the operator has named none
 */
@Tag("NodeDescriptor")
public record NodeDescriptor(
    int nodeId, String host, int port, List<NodeRole> roles, @Appended @Nullable String zone) {
  public NodeDescriptor(int nodeId, String host, int port, List<NodeRole> roles) {
    this(nodeId, host, port, roles, null);
  }

  public NodeDescriptor withZone(@Nullable String newZone) {
    return new NodeDescriptor(nodeId, host, port, roles, newZone);
  }

  public boolean hasRole(NodeRole role) {
    return roles.contains(role);
  }
}
