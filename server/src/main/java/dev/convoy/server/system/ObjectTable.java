package dev.convoy.server.system;

import static dev.convoy.types.SqlType.BIGINT;
import static dev.convoy.types.SqlType.BOOLEAN;
import static dev.convoy.types.SqlType.TEXT;

import dev.convoy.cluster.Snapshot;
import dev.convoy.optimizer.binder.BoundReferences;
import dev.convoy.plan.catalog.Catalog;
import dev.convoy.plan.catalog.RelationDescriptor;
import dev.convoy.repository.ObjectGraph;
import dev.convoy.server.security.Securable;
import dev.convoy.types.IdentityKind;
import dev.convoy.types.SqlType;
import java.util.List;

/** {@code convoy.objects}, which is the {@link ObjectGraph} of a snapshot. */
final class ObjectTable {
  private ObjectTable() {}

  record Row(long clusterId, ObjectGraph.Node node) {}

  static VirtualTable<Row> createTable(String schema) {
    return new VirtualTable<>(schema, "objects", ObjectTable::listRows)
        .addColumn("object_id", BIGINT, row -> row.node().id())
        .addColumn("kind", TEXT, row -> row.node().kind())
        .addColumn("schema_name", TEXT, row -> row.node().schema())
        .addColumn("name", TEXT, row -> row.node().name())
        .addColumn("identity", TEXT, row -> row.node().identity())
        .addColumn("dependency_ids", SqlType.createArray(BIGINT), row -> row.node().dependencyIds())
        .addColumn("owning_table_id", BIGINT, row -> row.node().owningTableId())
        .addColumn("has_untracked_references", BOOLEAN, row -> row.node().hasUntrackedReferences())
        .addColumn("cluster_id", BIGINT, Row::clusterId);
  }

  private static List<Row> listRows(SystemContext context) {
    ObjectGraph graph = createGraph(context.snapshot());
    return graph.nodes().stream().map(node -> new Row(graph.clusterId(), node)).toList();
  }

  static ObjectGraph createGraph(Snapshot snapshot) {
    Catalog catalog = snapshot.getCatalog();
    return new ObjectGraph(
        snapshot.getClusterId(),
        Securable.listOwnableObjects(catalog).stream()
            .filter(object -> !(object instanceof RelationDescriptor.Schema))
            .map(object -> createNode(catalog, object))
            .toList());
  }

  private static ObjectGraph.Node createNode(Catalog catalog, RelationDescriptor object) {
    BoundReferences references = new BoundReferences(catalog, object);
    RelationDescriptor.Sequence sequence =
        object instanceof RelationDescriptor.Sequence found ? found : null;
    return new ObjectGraph.Node(
        object.relationId(),
        sequence != null && sequence.identity() != IdentityKind.NONE
            ? ObjectGraph.Node.IDENTITY_KIND
            : object.getKind().toString(),
        object.schema(),
        object.name(),
        new TypeFormatter(catalog).formatIdentity(object),
        references.listObjectIds(),
        sequence == null || sequence.ownerColumn() == null
            ? null
            : Long.valueOf(sequence.ownerColumn().relationId()),
        references.hasUntrackedReferences());
  }
}
