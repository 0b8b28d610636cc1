package dev.convoy.server.statement;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Streams;
import dev.convoy.cluster.KeyedRead;
import dev.convoy.cluster.LockedRows;
import dev.convoy.cluster.raft.Futures;
import dev.convoy.execution.ColumnLayout;
import dev.convoy.optimizer.binder.BoundQuery;
import dev.convoy.optimizer.binder.BoundStatement;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.catalog.TableDistribution;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Comparison;
import dev.convoy.plan.expression.ComparisonOperator;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.expression.IdAllocator;
import dev.convoy.plan.expression.InList;
import dev.convoy.plan.node.Assignment;
import dev.convoy.plan.node.Filter;
import dev.convoy.plan.node.Join;
import dev.convoy.plan.node.JoinKind;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Project;
import dev.convoy.plan.node.Scan;
import dev.convoy.plan.node.Values;
import dev.convoy.runtime.QueryResources;
import dev.convoy.server.local.LocalEnvironment;
import dev.convoy.server.local.LocalPlan;
import dev.convoy.server.local.LocalResult;
import dev.convoy.server.local.ResidentRows;
import dev.convoy.types.Cancellation;
import dev.convoy.types.ConflictReason;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.SqlType;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchBuilder;
import dev.convoy.types.vector.BatchSource;
import dev.convoy.types.vector.FlatVector;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads rows by primary key for a local plan, and locks those of the target of {@code write}. One
 * query reads the shards whose direct lookup fails.
 */
record KeyLookup(StatementContext context, BoundStatement.@Nullable Write write)
    implements LocalEnvironment {
  private static final Duration CANCELLATION_INTERVAL = Duration.ofMillis(50);

  KeyLookup(StatementContext context) {
    this(context, null);
  }

  /** See {@link LocalPlan#tryRun}. */
  @Nullable LocalWrite tryRunPlan(LocalPlan plan, List<FlatVector> parameters) {
    QueryResources resources = context.node().resources().openQuery(Long.MAX_VALUE);
    LocalResult result = null;
    try (SessionSequences.Attempt attempt = context.sequences().startAttempt()) {
      try {
        result = plan.tryRun(this, parameters, resources.createReservation());
      } catch (SqlException failure) {
        if (failure.getConflictReason() == ConflictReason.LOCKED_ROW_CHANGED) {
          attempt.returnValues();
        }
        throw failure;
      }
      if (result == null) {
        attempt.returnValues();
      }
    } finally {
      if (result == null) {
        resources.close();
      }
    }
    return result == null ? null : new LocalWrite(result, resources);
  }

  /** Only the scan of a write's target has the row id. */
  @Override
  public Locking selectLocking(Scan scan) {
    if (write == null
        || write.table().tableId() != scan.table().tableId()
        || !scan.ordinals().contains(TableDescriptor.ROW_ID_ORDINAL)
        || context.transaction().isRepeatableRead()) {
      return Locking.NONE;
    }
    if (!write.hasConflictClause()) {
      return Locking.CHANGE;
    }
    return write.skipsConflicts() ? Locking.INSERT : Locking.UPSERT;
  }

  @Override
  public void checkProposedRows(Batch rows) {
    FailedUpsert.createConstraintCheck(context, requireNonNull(write)).accept(rows);
  }

  @Override
  public @Nullable LockedRows lockRows(
      Scan scan, Batch keys, @Nullable Supplier<Batch> neededKeys) {
    Function<Batch, List<KeyedRead>> toReads =
        batch -> List.of(new KeyedRead(scan.table(), scan.ordinals(), batch));
    context.session().getCanceller().watchWrites(context.transaction());
    context.session().getCanceller().checkCancellation();
    try {
      LockedRows rows =
          context
              .transaction()
              .lockRows(
                  context.snapshot(),
                  toReads.apply(keys),
                  neededKeys == null ? null : () -> toReads.apply(neededKeys.get()));
      context.trace().setSnapshotVersion(context.snapshot().getVersion());
      return rows;
    } catch (SqlException failure) {
      if (failure.getState() != SqlState.PROGRAM_LIMIT_EXCEEDED) {
        throw failure;
      }
      return null;
    }
  }

  @Override
  public ResidentRows getResidentRows() {
    return context.residentTables().getResidentRows();
  }

  @Override
  public <T> T callInSlices(Supplier<T> action) {
    return context.callInSlices(action);
  }

  @Override
  public void lookUpRows(Scan scan, Batch keys, Consumer<Batch> consumer) {
    context.confirmSnapshot();
    int shardCount = context.snapshot().getShardMap().shardCount();
    List<SqlType> keyTypes = keys.getTypes();
    Map<Integer, Batch> keysByShard =
        new KeyedRead(scan.table(), scan.ordinals(), keys)
            .partitionKeys(shardCount, selectReplicatedShard(scan.table(), shardCount));
    Map<Integer, CompletableFuture<Supplier<BatchSource>>> lookups = new TreeMap<>();
    context
        .session()
        .getCanceller()
        .runWatchingWrites(
            context.transaction(),
            () ->
                lookups.putAll(
                    context.snapshot().startLookups(scan.table(), scan.ordinals(), keysByShard)));
    CompletableFuture<?> allLookups =
        CompletableFuture.allOf(lookups.values().toArray(CompletableFuture<?>[]::new));
    while (!Futures.awaitCompletion(allLookups, CANCELLATION_INTERVAL)) {
      Cancellation.checkCancellation();
    }
    BatchBuilder unreadKeys = new BatchBuilder(keyTypes);
    lookups.forEach(
        (shardIndex, lookup) -> {
          if (!tryReadRows(lookup, consumer)) {
            unreadKeys.appendAll(requireNonNull(keysByShard.get(shardIndex)));
          }
        });
    if (unreadKeys.getRowCount() > 0) {
      readRows(
          new QueryRunner(context).openQuery(createQuery(scan, unreadKeys.toBatch())), consumer);
    }
  }

  /** Every shard has all rows of a replicated table. */
  private int selectReplicatedShard(TableDescriptor table, int shardCount) {
    return table.distribution() == TableDistribution.SHARDED
        ? 0
        : IntStream.range(0, shardCount).filter(this::hasLocalReplica).findFirst().orElse(0);
  }

  private boolean hasLocalReplica(int shardIndex) {
    return context.snapshot().getReplicaNodeIds(shardIndex).contains(context.node().nodeId());
  }

  private static boolean tryReadRows(
      CompletableFuture<Supplier<BatchSource>> lookup, Consumer<Batch> consumer) {

    try {
      readRows(Futures.await(lookup).get(), consumer);
      return true;
    } catch (SqlException _) {
      Cancellation.checkCancellation();
      return false;
    }
  }

  private static void readRows(BatchSource source, Consumer<Batch> consumer) {
    try (source) {
      for (Batch batch = source.readBatch(); batch != null; batch = source.readBatch()) {
        consumer.accept(batch);
      }
    }
  }

  private static BoundQuery createQuery(Scan scan, Batch keys) {
    IdAllocator ids =
        new IdAllocator(scan.columns().stream().mapToInt(Column::id).max().orElseThrow() + 1);
    List<Column> keyColumns = scan.columns().subList(0, keys.getColumnCount());
    List<List<Expression>> rows =
        IntStream.range(0, keys.getRowCount())
            .mapToObj(
                row ->
                    IntStream.range(0, keyColumns.size())
                        .<Expression>mapToObj(
                            index ->
                                new Constant(
                                    keyColumns.get(index).type(),
                                    keys.getVector(index).getValue(row)))
                        .toList())
            .toList();
    PlanNode plan =
        new Filter(
            scan,
            Expressions.createConjunction(
                IntStream.range(0, keyColumns.size())
                    .mapToObj(
                        index ->
                            new InList(
                                keyColumns.get(index),
                                rows.stream()
                                    .map(row -> (Constant) row.get(index))
                                    .distinct()
                                    .toList()))
                    .toList()));
    if (keyColumns.size() > 1 && rows.size() > 1) {
      List<Column> valueColumns =
          keyColumns.stream()
              .map(column -> ids.createColumn(column.name(), column.type()))
              .toList();
      plan =
          new Join(
              JoinKind.INNER,
              plan,
              new Values(valueColumns, rows),
              Expressions.createConjunction(
                  Streams.zip(
                          keyColumns.stream(),
                          valueColumns.stream(),
                          (key, value) -> new Comparison(ComparisonOperator.EQUAL, key, value))
                      .toList()),
              null);
    }
    return new BoundQuery(
        new Project(
            plan, scan.columns().stream().map(column -> new Assignment(column, column)).toList()),
        scan.columns().stream().map(Column::name).toList(),
        ColumnLayout.getTypes(scan.columns()),
        ids);
  }
}
