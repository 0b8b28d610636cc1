package dev.convoy.cli.transfer.backup;

import com.google.common.base.Splitter;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import dev.convoy.cli.transfer.client.Client;
import dev.convoy.cli.transfer.client.TableLabel;
import dev.convoy.repository.ObjectGraph;
import dev.convoy.repository.ObjectGraph.Node;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** Searches the {@link ObjectGraph} of a backup or a cluster by id, by label and by edge. */
final class ObjectIndex {
  private static final Set<String> SHARED_KINDS =
      Set.of("type", "domain", "function", Node.SEQUENCE_KIND);

  private final ObjectGraph graph;
  private final Map<Long, Node> nodesById;
  private final Map<String, Node> nodesByLabel;
  private final ListMultimap<Long, Node> usersById = ArrayListMultimap.create();
  private final ListMultimap<Long, Node> sequencesByTableId = ArrayListMultimap.create();

  ObjectIndex(ObjectGraph graph) {
    this.graph = graph;
    nodesById = Maps.uniqueIndex(graph.nodes(), Node::id);
    nodesByLabel = Maps.uniqueIndex(graph.nodes(), ObjectIndex::getLabel);
    for (Node node : graph.nodes()) {
      node.dependencyIds().forEach(id -> usersById.put(id, node));
      if (node.owningTableId() != null) {
        sequencesByTableId.put(node.owningTableId(), node);
      }
    }
  }

  static ObjectGraph readGraph(Client client) throws SQLException {
    List<List<String>> rows =
        client.queryRows(
            """
            SELECT object_id, kind, schema_name, name, identity, dependency_ids, owning_table_id, has_untracked_references, cluster_id
            FROM convoy.objects ORDER BY object_id""");
    return new ObjectGraph(
        rows.isEmpty() ? ObjectGraph.UNKNOWN_CLUSTER_ID : Long.parseLong(rows.getFirst().getLast()),
        rows.stream().map(ObjectIndex::parseNode).toList());
  }

  private static Node parseNode(List<String> row) {
    return new Node(
        Long.parseLong(row.get(0)),
        row.get(1),
        row.get(2),
        row.get(3),
        row.get(4),
        Splitter.onPattern("[{,}]")
            .omitEmptyStrings()
            .splitToStream(row.get(5))
            .map(Long::valueOf)
            .toList(),
        row.get(6).isEmpty() ? null : Long.valueOf(row.get(6)),
        row.get(7).equals("t"));
  }

  static String getLabel(Node node) {
    return new TableLabel(node.schema(), node.name()).toString();
  }

  /** Returns whether objects of {@code kind} exist apart from the tables that use them. */
  static boolean isSharedKind(String kind) {
    return SHARED_KINDS.contains(kind);
  }

  List<Node> listNodes() {
    return graph.nodes();
  }

  Optional<Node> findByLabel(String label) {
    return Optional.ofNullable(nodesByLabel.get(label));
  }

  /** Returns the object that {@code node} of {@code other} is, whatever its name is here. */
  Optional<Node> findSameObject(ObjectIndex other, Node node) {
    return Optional.ofNullable(nodesById.get(node.id()))
        .filter(found -> hasIdsOf(other) && found.kind().equals(node.kind()));
  }

  boolean hasIdsOf(ObjectIndex other) {
    return graph.clusterId() != ObjectGraph.UNKNOWN_CLUSTER_ID
        && graph.clusterId() == other.graph.clusterId();
  }

  Optional<Node> findOwningTable(Node sequence) {
    return Optional.ofNullable(sequence.owningTableId()).map(nodesById::get);
  }

  /** Returns the objects that are bound to {@code node}, except for the table that owns it. */
  List<Node> listUsers(Node node) {
    return usersById.get(node.id()).stream()
        .filter(user -> !Long.valueOf(user.id()).equals(node.owningTableId()))
        .toList();
  }

  /** Returns the types, functions and sequences that {@code node} is bound to or owns. */
  List<Node> listRequirements(Node node) {
    return Stream.concat(
            node.dependencyIds().stream()
                .flatMap(id -> Stream.ofNullable(nodesById.get(id)))
                .filter(used -> isSharedKind(used.kind())),
            sequencesByTableId.get(node.id()).stream())
        .toList();
  }
}
