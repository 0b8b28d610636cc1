package dev.convoy.cli;

import dev.convoy.cluster.NodeDescriptor;
import dev.convoy.cluster.NodeRole;
import dev.convoy.server.NodePorts;
import dev.convoy.server.warmup.WarmUp;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The syntax of a list of nodes: entries {@code ID=HOST[:PORT][/ROLE][@ZONE]}, separated by commas
 * or white space.
 */
final class PeerList {
  /** What a node stores. */
  enum Role {
    ALL,
    DATA,
    METADATA,
    GATEWAY;

    List<NodeRole> toNodeRoles() {
      return switch (this) {
        case ALL -> List.of(NodeRole.DATA, NodeRole.METADATA);
        case DATA -> List.of(NodeRole.DATA);
        case METADATA -> List.of(NodeRole.METADATA);
        case GATEWAY -> List.of();
      };
    }
  }

  private static final Pattern ENTRY =
      Pattern.compile(
          "(\\d{1,5})=(?:\\[([\\p{XDigit}:.]+)]|([\\w.-]+))(?::(\\d{1,5}))?(?:/(all|data|metadata|gateway))?(?:@(.*))?");
  private static final Pattern ZONE = Pattern.compile("[\\w.-]{1,63}");

  private PeerList() {}

  /** Returns the nodes in the order of their ids. {@code #} starts a comment. */
  static List<NodeDescriptor> parse(String text) {
    Map<Integer, NodeDescriptor> nodes = new TreeMap<>();
    Pattern.compile("[,\\s]+")
        .splitAsStream(text.replaceAll("#.*", ""))
        .filter(entry -> !entry.isEmpty())
        .map(PeerList::parseEntry)
        .forEach(
            node -> {
              if (nodes.put(node.nodeId(), node) != null) {
                throw new IllegalArgumentException("node id " + node.nodeId() + " is listed twice");
              }
            });
    return List.copyOf(nodes.values());
  }

  static NodeDescriptor createNode(int nodeId, String host, NodePorts ports, Role role) {
    if (nodeId < 1 || nodeId > WarmUp.MAX_REAL_NODE_ID) {
      throw new IllegalArgumentException(
          "node id " + nodeId + " is not between 1 and " + WarmUp.MAX_REAL_NODE_ID);
    }
    return new NodeDescriptor(nodeId, host, ports.getClusterPort(), role.toNodeRoles());
  }

  static String parseZone(String name) {
    if (!ZONE.matcher(name).matches()) {
      throw new IllegalArgumentException(
          "invalid zone \"" + name + "\": expected 1 to 63 letters, digits, '.', '_' or '-'");
    }
    return name;
  }

  private static NodeDescriptor parseEntry(String entry) {
    Matcher matcher = ENTRY.matcher(entry);
    if (!matcher.matches()) {
      throw new IllegalArgumentException(
          "invalid peer \""
              + entry
              + "\": expected ID=HOST[:PORT][/all|data|metadata|gateway][@ZONE]");
    }
    return createNode(
            Integer.parseInt(matcher.group(1)),
            matcher.group(2) != null ? matcher.group(2) : matcher.group(3),
            new NodePorts(
                matcher.group(4) == null
                    ? NodePorts.DEFAULT_SQL_PORT
                    : Integer.parseInt(matcher.group(4))),
            matcher.group(5) == null
                ? Role.ALL
                : Role.valueOf(matcher.group(5).toUpperCase(Locale.ROOT)))
        .withZone(matcher.group(6) == null ? null : parseZone(matcher.group(6)));
  }
}
