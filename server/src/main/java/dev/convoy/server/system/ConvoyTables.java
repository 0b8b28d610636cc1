package dev.convoy.server.system;

import static dev.convoy.types.SqlType.BIGINT;
import static dev.convoy.types.SqlType.BOOLEAN;
import static dev.convoy.types.SqlType.DOUBLE;
import static dev.convoy.types.SqlType.INTEGER;
import static dev.convoy.types.SqlType.TEXT;
import static dev.convoy.types.SqlType.TIMESTAMPTZ;

import dev.convoy.cluster.ClusterStatus;
import dev.convoy.optimizer.OptimizedPlan;
import dev.convoy.plan.catalog.Catalog;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.server.activity.SessionActivity;
import dev.convoy.server.activity.StatementTrace;
import dev.convoy.server.activity.TemporarySchema;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.SqlType;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Function;

/** The tables of the schema {@code convoy}. */
final class ConvoyTables {
  private static final String SCHEMA = "convoy";

  private record NodeRow(ClusterStatus.NodeStatus status, ClusterStatus cluster) {
    int getNodeId() {
      return status.node().nodeId();
    }
  }

  private ConvoyTables() {}

  static List<VirtualTable<?>> createTables() {
    return List.of(
        createTraceTable("last_query", ConvoyTables::getLastQuery),
        createTraceTable("query_log", ConvoyTables::listRecentStatements),
        createNodeTable(),
        StorageTables.createIndexTable(),
        StorageTables.createSizeTable(),
        new VirtualTable<>(SCHEMA, "temporary_tables", ConvoyTables::listTemporaryTables)
            .addColumn("node_id", INTEGER, table -> TemporarySchema.getNodeId(table.schema()))
            .addColumn("schema_name", TEXT, TableDescriptor::schema)
            .addColumn("name", TEXT, TableDescriptor::name),
        new VirtualTable<>(SCHEMA, "shards", context -> context.cluster().getStatus().shards())
            .addColumn("shard_id", INTEGER, ClusterStatus.ShardStatus::shardId)
            .addColumn(
                "replica_node_ids",
                SqlType.createArray(INTEGER),
                ClusterStatus.ShardStatus::replicaNodeIds)
            .addColumn(
                "leader_node_id",
                INTEGER,
                shard -> shard.leaderNodeId() == 0 ? null : shard.leaderNodeId()),
        new VirtualTable<>(SCHEMA, "definitions", Definition::listAll)
            .addColumn("creation_order", INTEGER, Definition::creationOrder)
            .addColumn("kind", TEXT, Definition::kind)
            .addColumn("name", TEXT, Definition::name)
            .addColumn("definition", TEXT, Definition::sql));
  }

  private static List<StatementTrace> listRecentStatements(SystemContext context) {
    String userName = context.getVisibleUserName();
    return context.queryLog().getTraces().stream()
        .filter(trace -> userName == null || userName.equals(trace.getUserName()))
        .toList();
  }

  private static List<StatementTrace> getLastQuery(SystemContext context) {
    context.trace().markReadOfLastQuery();
    StatementTrace trace = context.session().getPreviousTrace();
    if (trace == null) {
      return List.of();
    }
    var _ = trace.awaitStatistics();
    return List.of(trace);
  }

  private static VirtualTable<StatementTrace> createTraceTable(
      String name, Function<SystemContext, List<StatementTrace>> source) {
    return new VirtualTable<>(SCHEMA, name, source)
        .addColumn("snapshot_version", BIGINT, StatementTrace::getSnapshotVersion)
        .addColumn("commit_version", BIGINT, StatementTrace::getCommitVersion)
        .addColumn("round_trip_count", BIGINT, trace -> trace.getStatistics().roundTripCount())
        .addColumn("round_trip_bound", BIGINT, trace -> trace.getStatistics().roundTripBound())
        .addColumn("attempt_count", INTEGER, StatementTrace::getAttemptCount)
        .addColumn("replan_count", INTEGER, trace -> trace.getStatistics().replanCount())
        .addColumn(
            "cached_subplan_count", INTEGER, trace -> trace.getStatistics().cachedSubplanCount())
        .addColumn("frame_count", BIGINT, trace -> trace.getStatistics().frameCount())
        .addColumn("network_bytes", BIGINT, trace -> trace.getStatistics().networkBytes())
        .addColumn("planning_ms", DOUBLE, trace -> toMilliseconds(trace.getPlanningNanos()))
        .addColumn("memo_group_count", INTEGER, trace -> getSearchCounters(trace).groupCount())
        .addColumn(
            "memo_expression_count", INTEGER, trace -> getSearchCounters(trace).expressionCount())
        .addColumn("memo_task_count", INTEGER, trace -> getSearchCounters(trace).taskCount())
        .addColumn("cpu_ms", DOUBLE, trace -> toMilliseconds(trace.getStatistics().cpuNanos()))
        .addColumn(
            "max_node_cpu_ms",
            DOUBLE,
            trace -> toMilliseconds(trace.getStatistics().maxNodeCpuNanos()))
        .addColumn("peak_memory_bytes", BIGINT, trace -> trace.getStatistics().peakMemoryBytes())
        .addColumn("spilled_bytes", BIGINT, trace -> trace.getStatistics().spilledBytes())
        .addColumn("query_id", BIGINT, StatementTrace::getId)
        .addColumn("pid", INTEGER, StatementTrace::getProcessId)
        .addColumn("user_name", TEXT, StatementTrace::getUserName)
        .addColumn(
            "started_at",
            TIMESTAMPTZ,
            trace -> SessionActivity.toMicroseconds(trace.getStartTime()))
        .addColumn("duration_ms", DOUBLE, trace -> toMilliseconds(trace.getDurationNanos()))
        .addColumn("row_count", BIGINT, StatementTrace::getRowCount)
        .addColumn(
            "sqlstate",
            TEXT,
            trace ->
                Optional.ofNullable(trace.getFailure())
                    .map(SqlException::getState)
                    .orElse(SqlState.SUCCESSFUL_COMPLETION)
                    .getCode())
        .addColumn("query", TEXT, StatementTrace::getSql);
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
                    .count());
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

  private static OptimizedPlan.SearchCounters getSearchCounters(StatementTrace trace) {
    OptimizedPlan plan = trace.getPlan();
    return plan == null ? new OptimizedPlan.SearchCounters(0, 0, 0, false) : plan.counters();
  }

  private static double toMilliseconds(long nanos) {
    return Math.round(nanos / 1e3) / 1e3;
  }
}
