package dev.convoy.server.system;

import static dev.convoy.types.SqlType.BIGINT;
import static dev.convoy.types.SqlType.DOUBLE;
import static dev.convoy.types.SqlType.INTEGER;
import static dev.convoy.types.SqlType.TEXT;
import static dev.convoy.types.SqlType.TIMESTAMPTZ;

import dev.convoy.distributed.coordinator.QueryStatistics;
import dev.convoy.server.activity.Phase;
import dev.convoy.server.activity.StatementRecord;
import dev.convoy.server.activity.StatementTrace;
import dev.convoy.types.SqlType;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;

/** The tables of the schema {@code convoy} that describe finished statements. */
final class StatementTables {
  private static final int MAX_SLOW_QUERY_COUNT = 500;

  private StatementTables() {}

  static List<VirtualTable<?>> createTables() {
    return List.of(
        createTable("last_query", StatementTables::getLastQuery),
        createTable(
            "query_log",
            context ->
                context.queryLog().getLocalLog().listRecentTraces(null).stream()
                    .filter(
                        trace ->
                            trace.belongsTo(context.getVisibleOwner())
                                || context.isOwnStatement(trace))
                    .map(trace -> trace.toRecord(false))
                    .toList()),
        createTable(
            "slow_queries",
            context ->
                context
                    .queryLog()
                    .rankStatements(
                        context.cluster().getStatus().listNodeIds(),
                        context.getVisibleOwner(),
                        MAX_SLOW_QUERY_COUNT)
                    .statements()));
  }

  private static List<StatementRecord> getLastQuery(SystemContext context) {
    context.trace().markReadOfLastQuery();
    StatementTrace trace = context.session().getPreviousTrace();
    if (trace == null) {
      return List.of();
    }
    var _ = trace.awaitStatistics();
    return List.of(trace.toRecord(false));
  }

  private static VirtualTable<StatementRecord> createTable(
      String name, Function<SystemContext, List<StatementRecord>> source) {
    VirtualTable<StatementRecord> table =
        new VirtualTable<>("convoy", name, source)
            .addColumn("snapshot_version", BIGINT, StatementRecord::snapshotVersion)
            .addColumn("commit_version", BIGINT, StatementRecord::commitVersion)
            .addColumn("round_trip_count", BIGINT, row -> row.statistics().roundTripCount())
            .addColumn("round_trip_bound", BIGINT, row -> row.statistics().roundTripBound())
            .addColumn("attempt_count", INTEGER, StatementRecord::attemptCount)
            .addColumn("replan_count", INTEGER, row -> row.statistics().replanCount())
            .addColumn(
                "cached_subplan_count", INTEGER, row -> row.statistics().cachedSubplanCount())
            .addColumn("frame_count", BIGINT, row -> row.statistics().frameCount())
            .addColumn("network_bytes", BIGINT, row -> row.statistics().networkBytes())
            .addColumn("planning_ms", DOUBLE, row -> toMilliseconds(row.getNanos(Phase.PLANNING)))
            .addColumn("memo_group_count", INTEGER, row -> row.plan().counters().groupCount())
            .addColumn(
                "memo_expression_count", INTEGER, row -> row.plan().counters().expressionCount())
            .addColumn("memo_task_count", INTEGER, row -> row.plan().counters().taskCount())
            .addColumn("cpu_ms", DOUBLE, row -> toMilliseconds(row.statistics().cpuNanos()))
            .addColumn(
                "max_node_cpu_ms",
                DOUBLE,
                row -> toMilliseconds(row.statistics().maxNodeCpuNanos()))
            .addColumn("peak_memory_bytes", BIGINT, row -> row.statistics().peakMemoryBytes())
            .addColumn("spilled_bytes", BIGINT, row -> row.statistics().spilledBytes())
            .addColumn("query_id", BIGINT, StatementRecord::id)
            .addColumn("pid", INTEGER, StatementRecord::processId)
            .addColumn("user_name", TEXT, StatementRecord::userName)
            .addColumn("started_at", TIMESTAMPTZ, StatementRecord::startMicroseconds)
            .addColumn("duration_ms", DOUBLE, row -> toMilliseconds(row.durationNanos()))
            .addColumn("row_count", BIGINT, StatementRecord::rowCount)
            .addColumn("sqlstate", TEXT, row -> row.state().getCode())
            .addColumn("query", TEXT, StatementRecord::sql)
            .addColumn("node_id", INTEGER, StatementRecord::getNodeId);
    for (Phase phase : EnumSet.complementOf(EnumSet.of(Phase.PLANNING))) {
      table.addColumn(
          phase.name().toLowerCase(Locale.ROOT) + "_ms",
          DOUBLE,
          row -> toMilliseconds(row.getNanos(phase)));
    }
    return table.addColumn(
        "stages",
        SqlType.createArray(TEXT),
        row -> row.statistics().stages().stream().map(StatementTables::formatStage).toList());
  }

  private static String formatStage(QueryStatistics.Stage stage) {
    return "%s: %s ms, CPU %s ms"
        .formatted(
            stage.description(),
            toMilliseconds(stage.elapsedNanos()),
            toMilliseconds(stage.cpuNanos()));
  }

  private static double toMilliseconds(long nanos) {
    return Math.round(nanos / 1e3) / 1e3;
  }
}
