package dev.convoy.cli.transfer.backup;

import com.google.common.graph.Traverser;
import dev.convoy.cli.transfer.client.TableLabel;
import dev.convoy.repository.ObjectGraph;
import dev.convoy.repository.ObjectGraph.Node;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** Selects the objects of a partial restore by the dependencies that the backup holds. */
final class DefinitionSelector {
  private final ObjectIndex backup;
  private final Set<Node> selectedNodes = new LinkedHashSet<>();
  private final Set<String> selectedLabels;

  /** Selects {@code labels}, and the types, functions and sequences that they need at any depth. */
  DefinitionSelector(ObjectGraph graph, List<String> labels) {
    backup = new ObjectIndex(graph);
    Traverser.forGraph(backup::listRequirements)
        .breadthFirst(labels.stream().flatMap(label -> backup.findByLabel(label).stream()).toList())
        .forEach(selectedNodes::add);
    selectedLabels = new LinkedHashSet<>(labels);
    selectedNodes.forEach(node -> selectedLabels.add(ObjectIndex.getLabel(node)));
  }

  static DefinitionSelector selectAll() {
    return new DefinitionSelector(ObjectGraph.EMPTY, List.of());
  }

  ObjectIndex getBackupObjects() {
    return backup;
  }

  /** Empty if the whole backup is restored. */
  Set<String> getSelectedLabels() {
    return selectedLabels;
  }

  List<Node> listSelectedNodes() {
    return List.copyOf(selectedNodes);
  }

  /** Returns the users of {@code node} in the backup that are not restored. */
  List<Node> listOtherUsers(Node node) {
    return backup.listUsers(node).stream().filter(user -> !selectedNodes.contains(user)).toList();
  }

  boolean hasSelectedOwner(Node sequence) {
    return backup.findOwningTable(sequence).filter(selectedNodes::contains).isPresent();
  }

  /** An owned sequence is part of its table, unless the backup has another user of it. */
  boolean isShared(Node node) {
    return ObjectIndex.isSharedKind(node.kind())
        && (!hasSelectedOwner(node) || !listOtherUsers(node).isEmpty());
  }

  /**
   * Describes what the untracked references of the selection may lack in {@code cluster}, which is
   * any type, function or sequence that only the backup has.
   */
  Optional<String> describeMissingObjects(ObjectGraph cluster) {
    List<String> callers =
        selectedNodes.stream()
            .filter(Node::hasUntrackedReferences)
            .map(node -> node.kind() + " " + ObjectIndex.getLabel(node))
            .toList();
    Set<String> identities =
        cluster.nodes().stream().map(Node::identity).collect(Collectors.toSet());
    List<String> options =
        backup.listNodes().stream()
            .filter(node -> ObjectIndex.isSharedKind(node.kind()))
            .filter(node -> !identities.contains(node.identity()) && !selectedNodes.contains(node))
            .map(ObjectIndex::getLabel)
            .sorted(Comparator.comparing(label -> TableLabel.parse(label).schema()))
            .map(label -> "\n  --object='" + label.replace("'", "'\\''") + "'")
            .toList();
    return callers.isEmpty() || options.isEmpty()
        ? Optional.empty()
        : Optional.of(
            "what these objects look up by name at each call, which no backup tracks: %s. The cluster lacks the following objects of the backup. If one is needed, run restore with its option, and then add any definition that is left out above:%s"
                .formatted(String.join(", ", callers), String.join("", options)));
  }
}
