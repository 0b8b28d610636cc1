package dev.convoy.optimizer.index;

import dev.convoy.optimizer.binder.IndexBinder;
import dev.convoy.optimizer.cost.EstimateCorrections;
import dev.convoy.optimizer.migration.ChangedPredicates;
import dev.convoy.optimizer.rewrite.Implication;
import dev.convoy.plan.catalog.Catalog;
import dev.convoy.plan.catalog.IndexDescriptor;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.catalog.TableDistribution;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.expression.IdAllocator;
import dev.convoy.plan.node.Scan;
import dev.convoy.plan.template.ParameterValues;
import dev.convoy.types.ImmutableLists;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.time.EvaluationContext;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Finds the indexes that hold all rows and columns of a scan, for one query. */
public final class IndexMatcher {
  /** A scan of {@code index} that returns the same rows as a scan of {@code table}. */
  public record Match(TableDescriptor table, IndexDescriptor index, Scan scan) {
    /**
     * Returns the column by which the index is partitioned, or null if the scan does not read it.
     */
    public @Nullable Column findKeyColumn() {
      return findColumn(0);
    }

    /**
     * Returns the column by which the rows of a key are ordered, or null if the scan does not read
     * it.
     */
    public @Nullable Column findSortColumn() {
      return findColumn(index.storage().sortKey().getFirst());
    }

    private @Nullable Column findColumn(int ordinal) {
      int columnIndex = scan.ordinals().indexOf(ordinal);
      return columnIndex < 0 ? null : scan.columns().get(columnIndex);
    }
  }

  private final Catalog catalog;
  private final boolean isEnabled;
  // The maps are keyed by the table id of an index's storage.
  private final Map<Long, Expression> predicates = new HashMap<>();
  private final Map<Long, Match> matched = new HashMap<>();
  private final Map<Long, Set<Constant>> spreadKeys = new HashMap<>();

  private final Set<IndexAssumption> assumptions = new LinkedHashSet<>();
  private List<Constant> parameterValues = List.of();
  private EvaluationContext context = EvaluationContext.DEFAULT;

  public IndexMatcher(Catalog catalog, boolean isEnabled) {
    this.catalog = catalog;
    this.isEnabled = isEnabled;
  }

  /** Matches partial indexes as if the parameters had {@code values}. */
  public void assumeValues(List<Constant> values, EvaluationContext valueContext) {
    parameterValues = values;
    context = valueContext;
  }

  /** Returns what the matches so far have concluded from the values of {@link #assumeValues}. */
  public List<IndexAssumption> getAssumptions() {
    return List.copyOf(assumptions);
  }

  public boolean hasIndexes(TableDescriptor table) {
    return isEnabled
        && table.distribution() == TableDistribution.SHARDED
        && !catalog.getIndexes(table.tableId()).isEmpty();
  }

  /**
   * Returns the replacements for {@code scan}, whose consumers read only {@code usedColumns} of the
   * rows that satisfy {@code laterConjuncts}.
   */
  public List<Match> findMatches(
      Scan scan, List<Expression> laterConjuncts, Set<Column> usedColumns) {
    if (!hasIndexes(scan.table())) {
      return List.of();
    }
    List<Match> matches = new ArrayList<>();
    for (IndexDescriptor index : catalog.getIndexes(scan.table().tableId())) {
      Scan replacement =
          index.isReady() ? replaceScan(scan, laterConjuncts, usedColumns, index) : null;
      if (replacement != null) {
        matches.add(new Match(scan.table(), index, replacement));
        matched.put(index.storage().tableId(), matches.getLast());
      }
    }
    return matches;
  }

  /** Returns the partial indexes that hold all rows of {@code scan} that satisfy {@code filter}. */
  public List<Long> listImpliedIndexIds(Scan scan, Expression filter) {
    List<Long> indexIds = new ArrayList<>();
    for (IndexDescriptor index : catalog.getIndexes(scan.table().tableId())) {
      Expression predicate =
          isEnabled && index.predicateSql() != null ? bindPredicate(scan, index) : null;
      if (predicate != null && isImplied(predicate, Expressions.getConjuncts(filter))) {
        indexIds.add(index.storage().tableId());
      }
    }
    return indexIds;
  }

  /** Returns the spread keys of {@code table}; none unless it stores an index that has matched. */
  public Set<Constant> getSpreadKeys(TableDescriptor table) {
    Match match = matched.get(table.tableId());
    return match == null
        ? Set.of()
        : spreadKeys.computeIfAbsent(
            table.tableId(),
            _ ->
                match.index().spreadKeys().stream()
                    .map(value -> new Constant(table.columns().getFirst().type(), value))
                    .collect(Collectors.toCollection(LinkedHashSet::new)));
  }

  /**
   * Returns the table column that {@code scan} reads at {@code columnIndex}, perhaps from an index.
   */
  public EstimateCorrections.TableColumn getTableColumn(Scan scan, int columnIndex) {
    Match match = matched.get(scan.table().tableId());
    int ordinal = scan.ordinals().get(columnIndex);
    return match == null
        ? new EstimateCorrections.TableColumn(scan.table().tableId(), ordinal)
        : new EstimateCorrections.TableColumn(
            match.table().tableId(), match.index().tableOrdinals().get(ordinal));
  }

  private boolean isImplied(Expression predicate, List<Expression> conjuncts) {
    boolean isAlwaysImplied = Implication.isImplied(predicate, conjuncts);
    if (isAlwaysImplied || parameterValues.isEmpty()) {
      return isAlwaysImplied;
    }
    Set<Column> columns = Expressions.getColumns(predicate);
    List<Expression> related =
        conjuncts.stream()
            .filter(conjunct -> !Collections.disjoint(Expressions.getColumns(conjunct), columns))
            .toList();
    if (related.stream().noneMatch(ParameterValues::hasParameter)) {
      return false;
    }
    boolean isImplied =
        IndexAssumption.testImplication(predicate, related, parameterValues, context);
    assumptions.add(new IndexAssumption(predicate, related, isImplied));
    return isImplied;
  }

  private @Nullable Scan replaceScan(
      Scan scan, List<Expression> laterConjuncts, Set<Column> usedColumns, IndexDescriptor index) {
    Function<Column, Integer> findOrdinal =
        column ->
            index.tableOrdinals().indexOf(scan.ordinals().get(scan.columns().indexOf(column)));
    if (scan.columns().stream()
        .filter(usedColumns::contains)
        .map(findOrdinal)
        .toList()
        .contains(-1)) {
      return null;
    }
    List<Expression> conjuncts = Expressions.getConjuncts(scan.filter());
    if (index.predicateSql() != null) {
      Expression predicate = bindPredicate(scan, index);
      if (predicate == null
          || !isImplied(predicate, ImmutableLists.concatenate(conjuncts, laterConjuncts))) {
        return null;
      }
      conjuncts =
          conjuncts.stream()
              .filter(
                  conjunct -> !Implication.isImplied(conjunct, Expressions.getConjuncts(predicate)))
              .toList();
    }
    Expression filter = Expressions.createConjunction(conjuncts);
    Set<Column> filterColumns = Expressions.getColumns(filter);
    List<Column> columns =
        scan.columns().stream()
            .filter(column -> usedColumns.contains(column) || filterColumns.contains(column))
            .toList();
    List<Integer> ordinals = columns.stream().map(findOrdinal).toList();
    return ordinals.contains(-1)
        ? null
        : new Scan(index.storage(), columns, ordinals, columns.size(), filter, List.of());
  }

  /**
   * Returns the predicate of {@code index} over the columns of {@code scan}, or null if it reads
   * others or may not describe the stored rows.
   */
  private @Nullable Expression bindPredicate(Scan scan, IndexDescriptor index) {
    if (ChangedPredicates.mayHaveChanged(index)) {
      return null;
    }
    // Each column's id is its ordinal.
    Expression predicate =
        predicates.computeIfAbsent(index.getIndexId(), _ -> findPredicate(scan.table(), index));
    if (predicate == null) {
      return null;
    }
    Map<Column, Column> columns = new HashMap<>();
    for (Column column : Expressions.getColumns(predicate)) {
      int columnIndex = scan.ordinals().indexOf(column.id());
      if (columnIndex < 0) {
        return null;
      }
      columns.put(column, scan.columns().get(columnIndex));
    }
    return Expressions.substitute(predicate, columns);
  }

  private static @Nullable Expression findPredicate(TableDescriptor table, IndexDescriptor index) {
    IdAllocator ids = new IdAllocator();
    List<Column> columns =
        table.columns().stream()
            .map(column -> ids.createColumn(column.name(), column.type()))
            .toList();
    try {
      return Implication.normalizePredicate(IndexBinder.bindStoredPredicate(table, index, columns));
    } catch (SqlException failure) {
      if (failure.getState() != SqlState.INVALID_OBJECT_DEFINITION) {
        throw failure;
      }
      return null;
    }
  }
}
