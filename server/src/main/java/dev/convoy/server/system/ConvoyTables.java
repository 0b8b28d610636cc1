package dev.convoy.server.system;

import static dev.convoy.types.SqlType.BIGINT;
import static dev.convoy.types.SqlType.BOOLEAN;
import static dev.convoy.types.SqlType.INTEGER;
import static dev.convoy.types.SqlType.TEXT;

import dev.convoy.cluster.ClusterStatus;
import dev.convoy.cluster.HorizonStatus;
import dev.convoy.cluster.ReshardStatus;
import dev.convoy.cluster.Zones;
import dev.convoy.cluster.schema.LossReport;
import dev.convoy.plan.catalog.Catalog;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.server.activity.TemporarySchema;
import dev.convoy.types.SqlType;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/** The tables of the schema {@code convoy}. */
final class ConvoyTables {
  private static final String SCHEMA = "convoy";

  private record NodeRow(ClusterStatus.NodeStatus status, ClusterStatus cluster) {
    int getNodeId() {
      return status.node().nodeId();
    }
  }

  private record ShardRow(ClusterStatus.ShardStatus status, Zones zones) {}

  private ConvoyTables() {}

  static List<VirtualTable<?>> createTables() {
    return List.of(
        createNodeTable(),
        StorageTables.createIndexTable(),
        IndexSuggestions.createTable(),
        SubscriptionTables.createTable(),
        StorageTables.createSizeTable(),
        new VirtualTable<>(SCHEMA, "temporary_tables", ConvoyTables::listTemporaryTables)
            .addColumn("node_id", INTEGER, table -> TemporarySchema.getNodeId(table.schema()))
            .addColumn("schema_name", TEXT, TableDescriptor::schema)
            .addColumn("name", TEXT, TableDescriptor::name),
        createShardTable(),
        createReshardingTable(),
        new VirtualTable<>(
                SCHEMA, "zones", context -> context.cluster().getStatus().describeZones())
            .addColumn("zone", TEXT, ClusterStatus.ZoneStatus::name)
            .addColumn("node_ids", SqlType.createArray(INTEGER), ClusterStatus.ZoneStatus::nodeIds)
            .addColumn("is_safe_to_stop", BOOLEAN, ClusterStatus.ZoneStatus::isSafeToStop),
        new VirtualTable<>(SCHEMA, "definitions", SystemContext::listDefinitionRows)
            .addColumn("creation_order", INTEGER, Definition::creationOrder)
            .addColumn("kind", TEXT, Definition::kind)
            .addColumn("name", TEXT, Definition::name)
            .addColumn("definition", TEXT, Definition::sql)
            .addColumn("schema_name", TEXT, Definition::schema),
        createLossTable(),
        OutdatedDefinitionTable.createTable(SCHEMA),
        ObjectTable.createTable(SCHEMA),
        createHorizonTable());
  }

  private static VirtualTable<HorizonStatus> createHorizonTable() {
    return new VirtualTable<>(
            SCHEMA, "horizon", context -> List.of(context.cluster().describeHorizon()))
        .addColumn("version", BIGINT, HorizonStatus::version)
        .addColumn("age_ms", BIGINT, HorizonStatus::ageMillis)
        .addColumn("holder", TEXT, row -> row.holder().name().toLowerCase(Locale.ROOT))
        .addColumn("node_id", INTEGER, row -> row.nodeId() == 0 ? null : row.nodeId())
        .addColumn("pid", INTEGER, row -> row.processId() == 0 ? null : row.processId());
  }

  private static VirtualTable<ShardRow> createShardTable() {
    return new VirtualTable<>(SCHEMA, "shards", ConvoyTables::listShards)
        .addColumn("shard_id", INTEGER, row -> row.status().shardId())
        .addColumn(
            "replica_node_ids", SqlType.createArray(INTEGER), row -> row.status().replicaNodeIds())
        .addColumn(
            "leader_node_id",
            INTEGER,
            row -> row.status().leaderNodeId() == 0 ? null : row.status().leaderNodeId())
        .addColumn(
            "survives_zone_loss",
            BOOLEAN,
            row -> row.zones().survivesZoneLoss(row.status().replicaNodeIds()));
  }

  private static VirtualTable<ReshardStatus> createReshardingTable() {
    return new VirtualTable<>(
            SCHEMA,
            "resharding",
            context -> context.cluster().getResharding().findStatus().stream().toList())
        .addColumn("state", TEXT, status -> status.state().name().toLowerCase(Locale.ROOT))
        .addColumn("old_shard_count", INTEGER, status -> status.source().shardCount())
        .addColumn("new_shard_count", INTEGER, status -> status.target().shardCount())
        .addColumn("copied_row_count", BIGINT, ReshardStatus::copiedRowCount)
        .addColumn("total_row_count", BIGINT, ReshardStatus::totalRowCount)
        .addColumn("pass_count", BIGINT, ReshardStatus::passCount)
        .addColumn("last_error", TEXT, ReshardStatus::lastError);
  }

  private static List<ShardRow> listShards(SystemContext context) {
    ClusterStatus cluster = context.cluster().getStatus();
    Zones zones = cluster.createZones();
    return cluster.shards().stream().map(status -> new ShardRow(status, zones)).toList();
  }

  private static VirtualTable<LossReport.Item> createLossTable() {
    return new VirtualTable<>(
            SCHEMA,
            "data_loss",
            context -> LossReport.readFrom(context.snapshot().getContents()).items())
        .addColumn("kind", TEXT, item -> item.kind().name().toLowerCase(Locale.ROOT))
        .addColumn("table_name", TEXT, LossReport.Item::tableName)
        .addColumn("source_name", TEXT, LossReport.Item::sourceName)
        .addColumn("shard_ids", SqlType.createArray(INTEGER), LossReport.Item::shardIds)
        .addColumn("row_count", BIGINT, LossReport.Item::rowCount)
        .addColumn("detail", TEXT, LossReport.Item::detail);
  }

  private static VirtualTable<NodeRow> createNodeTable() {
    return new VirtualTable<>(SCHEMA, "nodes", ConvoyTables::listNodes)
        .addColumn("node_id", INTEGER, NodeRow::getNodeId)
        .addColumn("host", TEXT, row -> row.status().node().host())
        .addColumn("cluster_port", INTEGER, row -> row.status().node().port())
        .addColumn(
            "roles",
            SqlType.createArray(TEXT),
            row ->
                row.status().node().roles().stream()
                    .map(role -> role.name().toLowerCase(Locale.ROOT))
                    .toList())
        .addColumn("state", TEXT, row -> row.status().state().name().toLowerCase(Locale.ROOT))
        .addColumn("is_leaving", BOOLEAN, row -> row.status().isLeaving())
        .addColumn(
            "is_metadata_member",
            BOOLEAN,
            row -> row.cluster().metadataNodeIds().contains(row.getNodeId()))
        .addColumn(
            "is_metadata_leader",
            BOOLEAN,
            row -> row.cluster().metadataLeaderId() == row.getNodeId())
        .addColumn(
            "replica_count",
            BIGINT,
            row ->
                row.cluster().shards().stream()
                    .filter(shard -> shard.replicaNodeIds().contains(row.getNodeId()))
                    .count())
        .addColumn("zone", TEXT, row -> row.status().node().zone())
        .addColumn("build_version", TEXT, row -> row.status().findBuildVersion().orElse(null))
        .addColumn(
            "is_safe_to_stop",
            BOOLEAN,
            row -> row.cluster().listGroupsDependingOn(Set.of(row.getNodeId())).isEmpty());
  }

  private static List<TableDescriptor> listTemporaryTables(SystemContext context) {
    Catalog catalog =
        context.authorizer().isSuperuser() ? context.snapshot().getCatalog() : context.getCatalog();
    return catalog.getTables().stream()
        .filter(table -> TemporarySchema.isTemporary(table.schema()))
        .toList();
  }

  private static List<NodeRow> listNodes(SystemContext context) {
    ClusterStatus cluster = context.cluster().getStatus();
    return cluster.nodes().stream().map(status -> new NodeRow(status, cluster)).toList();
  }
}
