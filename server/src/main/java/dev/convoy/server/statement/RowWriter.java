package dev.convoy.server.statement;

import dev.convoy.optimizer.binder.BoundQuery;
import dev.convoy.optimizer.binder.BoundStatement;
import dev.convoy.plan.catalog.TableConstraint;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.runtime.QueryResources;
import dev.convoy.server.activity.Canceller;
import dev.convoy.server.copy.CopyLoader;
import dev.convoy.server.copy.NotNullConstraint;
import dev.convoy.server.local.LocalPlan;
import dev.convoy.server.settings.RowSizeLimit;
import dev.convoy.server.settings.Setting;
import dev.convoy.types.ConflictReason;
import dev.convoy.types.MemoryReservation;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.time.TimeRanges;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchSizes;
import dev.convoy.types.vector.BatchSource;
import dev.convoy.types.vector.RowSelector;
import dev.convoy.types.vector.Vector;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Runs INSERT, UPDATE, DELETE and COPY FROM. {@code computedRows} are those of the write's query,
 * if that has run.
 */
public record RowWriter(StatementContext context, @Nullable BatchSource computedRows) {

  private static final Set<SqlState> NODE_LOSS_STATES =
      Set.of(SqlState.CONNECTION_FAILURE, SqlState.CANNOT_CONNECT_NOW, SqlState.ADMIN_SHUTDOWN);

  public RowWriter(StatementContext context) {
    this(context, null);
  }

  public StatementResult runWrite(BoundStatement.Write write) {
    UpsertDeferral deferral =
        computedRows == null ? UpsertDeferral.tryCreate(context, write) : null;
    StatementResult deferred = deferral == null ? null : deferral.tryDefer();
    if (deferred != null) {
      return deferred;
    }
    TimeRangeDelete range = computedRows == null ? TimeRangeDelete.find(write, context) : null;
    if (range != null) {
      prepareToWrite();
      OptionalLong rowCount = WriteTarget.open(context, write.table()).tryDeleteRange(range);
      if (rowCount.isPresent()) {
        context.trace().setRowCount(rowCount.getAsLong());
        return new StatementResult.Command("DELETE " + rowCount.getAsLong());
      }
    }
    QueryResources resources = context.node().resources().openQuery(0);
    try {
      return runWrite(write, resources);
    } catch (RuntimeException | Error failure) {
      resources.close();
      throw failure;
    }
  }

  /** {@code resources} covers the rows of RETURNING until their source is closed. */
  private StatementResult runWrite(BoundStatement.Write write, QueryResources resources) {
    ReturningBuffer returning = new ReturningBuffer(write, resources.createReservation());
    DeferredRows updatedRows = new DeferredRows(resources);
    TableDescriptor table = write.table();
    WriteTarget target = WriteTarget.open(context, table);
    if (write.kind() != BoundStatement.WriteKind.DELETE) {
      target.setChecks(listChecks(table));
    }
    if (write.deletesRows() && !(target instanceof ResidentTarget)) {
      context.transaction().deferDuplicates();
    }
    int keyCount = write.getAddressColumnCount();
    int[] keyColumns = IntStream.range(0, keyCount).toArray();
    int rowEnd =
        keyCount + (write.kind() == BoundStatement.WriteKind.DELETE ? 0 : table.columns().size());
    int[] rowColumns = IntStream.range(keyCount, rowEnd).toArray();

    long rowCount =
        consumeWrittenRows(
            write,
            returning,
            target,
            resources,
            batch -> {
              boolean replacesRows =
                  write.deletesRows()
                      && write.keepsKeys()
                      && write.kind() != BoundStatement.WriteKind.DELETE;
              if (write.deletesRows() && !replacesRows) {
                deleteRows(target, batch.selectColumns(keyColumns));
              }
              if (replacesRows) {
                Batch written = batch;
                if (write.kind() == BoundStatement.WriteKind.MERGE) {
                  IntPredicate isInserted =
                      row -> Boolean.TRUE.equals(batch.getVector(rowEnd).getValue(row));
                  deleteRows(
                      target, selectRows(batch.selectColumns(keyColumns), isInserted.negate()));
                  written = selectRows(batch, isInserted);
                }
                updateRows(
                    target, written.selectColumns(keyColumns), written.selectColumns(rowColumns));
              } else if (write.kind() == BoundStatement.WriteKind.UPDATE) {
                // A later batch can delete the row that holds a new key.
                updatedRows.addRows(batch.selectColumns(rowColumns));
              } else if (write.hasConflictClause() && !write.keepsKeys()) {
                // The duplicate of an assigned key is no conflict, so UpsertChecks must not see it.
                IntPredicate isNew = batch.getVector(0)::isNull;
                insertSelectedRows(target, batch.selectColumns(rowColumns), isNew);
                updatedRows.addRows(selectRows(batch.selectColumns(rowColumns), isNew.negate()));
              } else if (write.kind() == BoundStatement.WriteKind.MERGE) {
                Vector flags = batch.getVector(rowEnd);
                IntPredicate isInserted = row -> Boolean.TRUE.equals(flags.getValue(row));
                updatedRows.addRows(selectRows(batch.selectColumns(rowColumns), isInserted));
              } else if (write.kind() != BoundStatement.WriteKind.DELETE) {
                insertRows(target, batch.selectColumns(rowColumns));
              }
            });
    updatedRows.drainBatches(rows -> insertRows(target, rows));
    target.finish();
    String tagPrefix =
        write.kind() + (write.kind() == BoundStatement.WriteKind.INSERT ? " 0 " : " ");
    return write.returningNames().isEmpty()
        ? new StatementResult.Command(tagPrefix + rowCount)
        : new StatementResult.Rows(
            new ResultColumns(
                write.returningNames(),
                write.getReturningTypes(),
                write.getDeclaredReturningTypes()),
            returning.openRows(),
            context.getObjectNames(),
            sentCount -> tagPrefix + sentCount);
  }

  public StatementResult runCopy(BoundStatement.CopyFrom copy) {
    new SchemaWriter(context).prepareCopy(copy.table());
    WriteTarget target = WriteTarget.open(context, copy.table());
    if (!(target instanceof ResidentTarget) && context.snapshot().hasOwnWrites()) {
      // The threads of the loader would otherwise compare their keys with the write buffer.
      prepareToWrite();
      context.transaction().flush();
    }
    // The COPY that marks a table has no rows, and a restored check may call an invalid function.
    target.setChecks(
        context.settings().isEnabled(Setting.RESTORE_MARKS_TABLES)
            ? List.of()
            : listChecks(copy.table()),
        new RestoredDomains(context, copy.table())::isChecked);
    CopyLoader loader =
        new CopyLoader(
            copy,
            context.getObjectNames(),
            context
                .evaluation()
                .withOutOfRangeTimes(
                    context.settings().isEnabled(Setting.ALLOW_OUT_OF_RANGE_TIMES)),
            context.node().resources(),
            batch -> insertRows(target, batch));
    if (context.settings().isEnabled(Setting.ALLOW_LARGE_ROWS)) {
      loader.allowDeepDocuments();
    }
    try {
      long rowCount =
          loader.loadRows(
              context.client().openCopyInput(copy.ordinals().size(), loader.isBinary()),
              RowSizeLimit.getLimit(context.settings()));
      context.trace().setRowCount(rowCount);
      target.finish();
      return new StatementResult.Command("COPY " + rowCount);
    } catch (IOException exception) {
      throw new SqlException(
          SqlState.CONNECTION_FAILURE, "could not receive COPY data: " + exception, exception);
    }
  }

  /** Inserts the rows of {@code query}, and returns their count. */
  long insertQuery(
      TableDescriptor table,
      BoundQuery query,
      List<TableConstraint.Check> checks,
      IntPredicate checksDomain) {
    WriteTarget target = WriteTarget.open(context, table);
    target.setChecks(checks, checksDomain);
    long rowCount = consumeRows(query, batch -> insertRows(target, batch));
    target.finish();
    return rowCount;
  }

  List<TableConstraint.Check> listChecks(TableDescriptor table) {
    return context.snapshot().getCatalog().listConstraints(table, TableConstraint.Check.class);
  }

  private long consumeWrittenRows(
      BoundStatement.Write write,
      ReturningBuffer returning,
      WriteTarget target,
      QueryResources resources,
      Consumer<Batch> consumer) {
    if (!write.hasConflictClause()) {
      return writeRows(write, returning, _ -> UnaryOperator.identity(), consumer);
    }
    try (MemoryReservation reservation =
        write.mayRepeatKeys() ? resources.createReservation() : null) {
      UpsertChecks checks =
          new UpsertChecks(
              context,
              write,
              target,
              reservation == null ? null : new WrittenKeys(write.conflictKeys(), reservation));
      return checks.detectConflicts(
          () ->
              writeRows(
                  write,
                  returning,
                  source ->
                      batch -> {
                        prepareToWrite();
                        return checks.removeSkippedRows(
                            batch, source instanceof LocalWrite local && local.isLocked());
                      },
                  consumer));
    }
  }

  private long consumeRows(BoundQuery query, Consumer<Batch> consumer) {
    try (BatchSource source = openQuery(query, null)) {
      return consumeRows(source, UnaryOperator.identity(), consumer);
    }
  }

  private long writeRows(
      BoundStatement.Write write,
      ReturningBuffer returning,
      Function<BatchSource, UnaryOperator<Batch>> selectorFactory,
      Consumer<Batch> writer) {
    try (BatchSource source = openQuery(write.query(), write)) {
      return consumeRows(source, selectorFactory.apply(source), writer.andThen(returning::addRows));
    }
  }

  /** Passes on and counts the rows that {@code selector} returns for each batch. */
  private long consumeRows(
      BatchSource source, UnaryOperator<Batch> selector, Consumer<Batch> consumer) {
    long rowCount = 0;
    for (Batch batch = source.readBatch(); batch != null; batch = readLaterBatch(source)) {
      Batch selected = selector.apply(batch);
      if (selected.getRowCount() > 0) {
        rowCount += selected.getRowCount();
        context.trace().setRowCount(rowCount);
        consumer.accept(selected);
      }
    }
    context.trace().setRowCount(rowCount);
    return rowCount;
  }

  private BatchSource openQuery(BoundQuery query, BoundStatement.@Nullable Write write) {
    if (computedRows != null) {
      return computedRows;
    }
    LocalPlan plan =
        LiteralPlans.isLiteral(query.plan())
            ? null
            : context
                .callBinding(
                    () ->
                        Optional.ofNullable(
                            LocalPlan.tryCompile(query.plan(), List.of(), context.evaluation())))
                .orElse(null);
    BatchSource rows =
        plan == null ? null : new KeyLookup(context, write).tryRunPlan(plan, List.of());
    return rows != null ? rows : new QueryRunner(context).openQuery(query);
  }

  /**
   * A query that has returned rows cannot move to other replicas. Its write can still be rolled
   * back and run again, so the loss of a node raises 40001.
   */
  private @Nullable Batch readLaterBatch(BatchSource source) {
    try {
      return source.readBatch();
    } catch (SqlException failure) {
      if (!NODE_LOSS_STATES.contains(failure.getState())
          || context.session().getCanceller().getReason() != null) {
        throw failure;
      }
      throw SqlException.createConflict(
          ConflictReason.NODE_LOSS,
          "the statement was interrupted: " + failure.getMessage(),
          failure);
    }
  }

  void insertRows(WriteTarget target, Batch rows) {
    prepareToWrite();
    checkRows(target, rows);
    target.insertRows(rows);
  }

  private void insertSelectedRows(WriteTarget target, Batch batch, IntPredicate isSelected) {
    Batch rows = selectRows(batch, isSelected);
    if (rows.getRowCount() > 0) {
      insertRows(target, rows);
    }
  }

  static Batch selectRows(Batch batch, IntPredicate isSelected) {
    int[] rows = IntStream.range(0, batch.getRowCount()).filter(isSelected).toArray();
    return new RowSelector(batch.getTypes()).selectRows(batch, rows, rows.length);
  }

  void updateRows(WriteTarget target, Batch addresses, Batch rows) {
    prepareToWrite();
    checkRows(target, rows);
    target.updateRows(addresses, rows);
  }

  void checkRows(WriteTarget target, Batch rows) {
    TableDescriptor table = target.table;
    NotNullConstraint.checkRows(table, rows);
    target.enforceChecks(rows);
    if (!context.settings().isEnabled(Setting.ALLOW_OUT_OF_RANGE_TIMES)) {
      TimeRanges.checkRows(rows, index -> table.columns().get(index).name());
    }
    long maxRowBytes = RowSizeLimit.getNodeLimit(context.settings());
    if (rows.getRetainedBytes() <= maxRowBytes) {
      return;
    }
    for (int row = 0; row < rows.getRowCount(); row++) {
      long byteCount = BatchSizes.measureRows(rows, row, row + 1);
      if (byteCount > maxRowBytes) {
        throw new SqlException(
            SqlState.PROGRAM_LIMIT_EXCEEDED,
            "row is too big for table \"%s\": size %d, maximum size %d%s"
                .formatted(
                    table.name(),
                    byteCount,
                    maxRowBytes,
                    byteCount > RowSizeLimit.getLimit(context.settings())
                        ? ""
                        : " on this node; raise its --memory"));
      }
    }
  }

  private void prepareToWrite() {
    Canceller canceller = context.session().getCanceller();
    canceller.watchWrites(context.transaction());
    canceller.checkCancellation();
  }

  /** Deletes the rows whose id is not NULL. */
  private void deleteRows(WriteTarget target, Batch keys) {
    Vector rowIds = keys.getVector(0);
    Batch rows = selectRows(keys, row -> !rowIds.isNull(row));
    if (rows.getRowCount() > 0) {
      prepareToWrite();
      target.deleteRows(rows);
    }
  }
}
