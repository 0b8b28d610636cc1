package dev.convoy.server.statement;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Streams;
import com.google.common.graph.Traverser;
import com.google.common.primitives.Longs;
import dev.convoy.optimizer.binder.BoundQuery;
import dev.convoy.optimizer.rewrite.UnreadErrors;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Scan;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.SqlType;
import dev.convoy.types.TypeKind;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchBuilder;
import dev.convoy.types.vector.BatchSource;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Implements {@code convoy.verify_plans}, a test mode. It binds a statement again, and raises XX000
 * if a reused or remote plan differs from the result.
 */
public final class PlanVerifier {
  /** A larger result is not compared. */
  private static final int MAX_ROW_COUNT = 100_000;

  private PlanVerifier() {}

  /**
   * Returns the result of {@code select}. Unless that fails, it must have the columns and rows of
   * {@code query}, planned on this node and run without any cache.
   */
  static StatementResult.Rows verifySelect(
      StatementContext context, Supplier<BoundQuery> query, Supplier<StatementResult.Rows> select) {
    BoundQuery bound;
    try {
      bound = query.get();
    } catch (SqlException failure) {
      // A reused plan raises the error of a constant only when it runs.
      return observeRows(
          select.get(),
          _ -> {
            throw createMismatch("binding fails: " + failure.getMessage());
          });
    }
    Multiset<Long> expectedHashes = isRepeatable(bound) ? hashUncachedRows(context, bound) : null;
    StatementResult.Rows rows = select.get();
    return observeRows(
        rows,
        hashes -> {
          // A hidden value changes the derived modifiers, which no client is told.
          ResultColumns expected =
              new ResultColumns(
                  bound.columnNames(),
                  rows.columns().types(),
                  bound.declaredTypes(),
                  bound.elementOids());
          if (!rows.columns().equals(expected)) {
            throw createMismatch("its columns are " + rows.columns() + " instead of " + expected);
          }
          if (expectedHashes != null && !expectedHashes.equals(hashes)) {
            throw createMismatch(
                "its %d rows differ from the %d expected ones"
                    .formatted(hashes.size(), expectedHashes.size()));
          }
        });
  }

  /** {@code expected} is null if the statement no longer has a prepared write. */
  public static void verifyWrite(PreparedWrite reused, @Nullable PreparedWrite expected) {
    if (expected == null || !reused.hasBindingOf(expected)) {
      throw createMismatch("the write is now bound otherwise");
    }
  }

  /** System tables, which have negative ids, can change between two reads. */
  private static boolean isRepeatable(BoundQuery query) {
    return UnreadErrors.isRepeatable(query.plan())
        && Streams.stream(Traverser.forTree(PlanNode::getInputs).depthFirstPreOrder(query.plan()))
            .noneMatch(node -> node instanceof Scan scan && scan.table().tableId() < 0);
  }

  /** Returns null if {@code query} fails, as only one of two plans may for an unread row. */
  private static @Nullable Multiset<Long> hashUncachedRows(
      StatementContext context, BoundQuery query) {
    Multiset<Long> hashes = HashMultiset.create();
    try (BatchSource source = new QueryRunner(context).openWithoutCaches(query)) {
      for (Batch batch = source.readBatch(); batch != null; batch = source.readBatch()) {
        if (!tryAddHashes(batch, hashes)) {
          return null;
        }
      }
    } catch (SqlException failure) {
      if (!UnreadErrors.isDataError(failure.getState())) {
        throw failure;
      }
      return null;
    }
    return hashes;
  }

  private static boolean tryAddHashes(Batch batch, Multiset<Long> hashes) {
    if (hashes.size() <= MAX_ROW_COUNT) {
      hashes.addAll(Longs.asList(new RowHasher().hashRows(widenNumerics(batch))));
    }
    return hashes.size() <= MAX_ROW_COUNT;
  }

  /** The hash of a numeric depends on its type's precision, in which two plans can differ. */
  private static Batch widenNumerics(Batch batch) {
    List<SqlType> types =
        batch.getTypes().stream()
            .map(type -> type.kind() == TypeKind.NUMERIC ? SqlType.NUMERIC : type)
            .toList();
    if (types.equals(batch.getTypes())) {
      return batch;
    }
    BatchBuilder rows = new BatchBuilder(types);
    for (int row = 0; row < batch.getRowCount(); row++) {
      rows.appendValues(batch.getRow(row));
    }
    return rows.toBatch();
  }

  /** Passes the hashes of {@code rows} to {@code check} after the last of them. */
  private static StatementResult.Rows observeRows(
      StatementResult.Rows rows, Consumer<Multiset<Long>> check) {
    Multiset<Long> hashes = HashMultiset.create();
    return rows.withSource(
        new BatchSource() {
          @Override
          public @Nullable Batch readBatch() {
            Batch batch = rows.source().readBatch();
            if (batch == null) {
              check.accept(hashes);
            } else {
              var _ = tryAddHashes(batch, hashes);
            }
            return batch;
          }

          @Override
          public void close() {
            rows.source().close();
          }
        });
  }

  private static SqlException createMismatch(String description) {
    return new SqlException(
        SqlState.INTERNAL_ERROR, "a reused or remote plan differs from a new one: " + description);
  }
}
