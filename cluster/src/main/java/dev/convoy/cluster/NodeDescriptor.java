package dev.convoy.cluster;

import dev.convoy.types.Tag;
import java.util.List;

/** A node and the advertised address of its cluster port. {@code nodeId} is positive. */
@Tag("NodeDescriptor")
public record NodeDescriptor(int nodeId, String host, int port, List<NodeRole> roles) {
  public boolean hasRole(NodeRole role) {
    return roles.contains(role);
  }
}
