package dev.convoy.server.statement;

import dev.convoy.optimizer.binder.BoundQuery;
import dev.convoy.optimizer.binder.BoundStatement;
import dev.convoy.parser.syntax.Statement;
import dev.convoy.plan.catalog.RowAddress;
import dev.convoy.plan.catalog.TableConstraint;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.node.Assignment;
import dev.convoy.plan.node.NodeExpressions;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Project;
import dev.convoy.plan.property.PlanProperties;
import dev.convoy.server.copy.NotNullConstraint;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchSource;
import dev.convoy.types.vector.Vector;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * An INSERT that has failed. ON CONFLICT DO UPDATE computes its action from the rows of the
 * snapshot, whereas PostgreSQL first locks them. So an error of the data counts only once no other
 * transaction has changed those rows.
 */
public record FailedUpsert(
    StatementContext context, Statement.Insert insert, List<Constant> parameters) {
  private static final Set<SqlState> WAIT_ERROR_STATES =
      Set.of(
          SqlState.SERIALIZATION_FAILURE,
          SqlState.LOCK_NOT_AVAILABLE,
          SqlState.QUERY_CANCELED,
          SqlState.ADMIN_SHUTDOWN);

  /**
   * Waits for the open writers of the conflicting rows, and throws 40001 if one of those rows has
   * changed since the snapshot. Returns if {@code failure} stands.
   */
  public void awaitConflictingRows(SqlException failure) {
    Statement.OnConflict onConflict = insert.onConflict();
    if (onConflict == null
        || onConflict.assignments().isEmpty()
        || !isDataError(failure)
        || failure.getState() == SqlState.UNIQUE_VIOLATION) {
      return;
    }
    try {
      // UpsertChecks has waited if that was needed.
      if (isConstraintViolation(failure) && UpsertChecks.isVolatileUpdate(bindInsert(onConflict))) {
        return;
      }
      checkProposedRows(bindInsert(null));
      checkRows(
          bindInsert(
              new Statement.OnConflict(
                  onConflict.columnNames(), onConflict.constraintName(), List.of(), null)));
    } catch (SqlException later) {
      // Any other error is one of the proposed rows, which may follow the row of the failure.
      if (WAIT_ERROR_STATES.contains(later.getState())) {
        throw later;
      }
    }
  }

  private static boolean isConstraintViolation(SqlException failure) {
    return failure.getDetail() != null
        && Set.of(SqlState.NOT_NULL_VIOLATION, SqlState.CHECK_VIOLATION)
            .contains(failure.getState());
  }

  private static boolean isDataError(SqlException failure) {
    return List.of("22", "23").contains(failure.getState().getCode().substring(0, 2));
  }

  private BoundStatement.Write bindInsert(Statement.@Nullable OnConflict onConflict) {
    return (BoundStatement.Write)
        context.bindStatement(
            new Statement.Insert(
                insert.with(),
                insert.target(),
                insert.columnNames(),
                insert.overriding(),
                insert.source(),
                onConflict,
                List.of()),
            parameters);
  }

  private void checkRows(BoundStatement.Write write) {
    if (hasSideEffect(write.query().plan())) {
      return;
    }
    WriteTarget target = WriteTarget.open(context, write.table());
    try (BatchSource rows = new QueryRunner(context).openQuery(selectRowKeys(write))) {
      context.session().getCanceller().watchWrites(context.transaction());
      for (Batch batch = rows.readBatch(); batch != null; batch = rows.readBatch()) {
        Vector rowIds = batch.getVector(0);
        target.checkRows(RowWriter.selectRows(batch, row -> !rowIds.isNull(row)));
      }
    }
    context.transaction().flush();
  }

  /** An invalid proposed row fails the statement whatever the other transactions do. */
  private void checkProposedRows(BoundStatement.Write write) {
    if (new PlanProperties().isVolatile(write.query().plan())) {
      return;
    }
    Consumer<Batch> check = createConstraintCheck(context, write);
    try (BatchSource rows = new QueryRunner(context).openQuery(write.query())) {
      for (Batch batch = rows.readBatch(); batch != null; batch = rows.readBatch()) {
        check.accept(batch);
      }
    }
  }

  /** Returns a check of the new rows in the batches of the query of {@code write}. */
  static Consumer<Batch> createConstraintCheck(
      StatementContext context, BoundStatement.Write write) {
    WriteTarget target = WriteTarget.open(context, write.table());
    target.setChecks(
        context.getCatalog().listConstraints(write.table(), TableConstraint.Check.class));
    int firstColumn = write.getAddressColumnCount();
    int[] ordinals =
        IntStream.range(firstColumn, firstColumn + write.table().columns().size()).toArray();
    return batch -> {
      Batch rows = batch.selectColumns(ordinals);
      NotNullConstraint.checkRows(write.table(), rows);
      target.enforceChecks(rows);
    };
  }

  /** Keeps the row id and the keys, so that no default is evaluated without need. */
  private static BoundQuery selectRowKeys(BoundStatement.Write write) {
    BoundQuery query = write.query();
    int count = RowAddress.countKeyColumns(write.table());
    List<Column> columns = query.plan().getOutputColumns().subList(0, count);
    return new BoundQuery(
        new Project(
            query.plan(), columns.stream().map(column -> new Assignment(column, column)).toList()),
        query.columnNames().subList(0, count),
        query.declaredTypes().subList(0, count),
        query.ids());
  }

  private static boolean hasSideEffect(PlanNode plan) {
    return NodeExpressions.getExpressions(plan).stream().anyMatch(Expressions::hasSideEffect)
        || plan.getInputs().stream().anyMatch(FailedUpsert::hasSideEffect);
  }
}
