package dev.convoy.optimizer.binder;

import dev.convoy.plan.evaluation.ExpressionFailures;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.expression.IdAllocator;
import dev.convoy.plan.node.Mark;
import dev.convoy.plan.node.PlanCopier;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.property.PlanProperties;
import dev.convoy.types.SqlType;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The deferred values of a statement. Binding an expression only registers them, because the
 * operator that evaluates it is not known yet: an aggregate's argument may even move to an outer
 * block. {@link PlanBuilder} adds them to a plan.
 */
final class DeferredValues {
  /**
   * Larger operands are shared instead of repeated, because nested repetition grows exponentially.
   */
  private static final int MAX_REPEATED_NODE_COUNT = 64;

  private final IdAllocator ids;
  private final PlanProperties properties;
  private Map<Column, DeferredValue> sources = new HashMap<>();
  private int subqueryCount;

  /** The alias of the innermost FROM item that has each column. */
  private final Map<Column, String> tableAliases = new HashMap<>();

  DeferredValues(IdAllocator ids, PlanProperties properties) {
    this.ids = ids;
    this.properties = properties;
  }

  @Nullable DeferredValue findSource(Column column) {
    return sources.get(column);
  }

  int getSubqueryCount() {
    return subqueryCount;
  }

  /** Registers a scalar or row subquery and returns its output columns. */
  List<Column> addSingleRowSubquery(PlanNode plan) {
    subqueryCount++;
    DeferredValue source = new DeferredValue.Subplan(plan, null);
    plan.getOutputColumns().forEach(column -> sources.put(column, source));
    return plan.getOutputColumns();
  }

  Column addMarkSubquery(PlanNode plan, Expression test) {
    subqueryCount++;
    Column output = ids.createColumn("mark", SqlType.BOOLEAN);
    sources.put(output, new DeferredValue.Subplan(plan, new Mark(output, test)));
    return output;
  }

  /** Gives the columns of the {@code oldSource} the {@code newSource}. */
  void replaceSource(DeferredValue oldSource, DeferredValue newSource) {
    sources.replaceAll((_, source) -> source.equals(oldSource) ? newSource : source);
  }

  /** Returns an expression for {@code value} that may be repeated. */
  Expression shareValue(Expression value) {
    if (!Expressions.isVolatile(value) && countNodes(value) <= MAX_REPEATED_NODE_COUNT) {
      return value;
    }
    Column column = ids.createColumn("shared", value.type());
    sources.put(column, new DeferredValue.Shared(value));
    return column;
  }

  private static int countNodes(Expression expression) {
    int count = 1;
    for (Expression operand : expression.getOperands()) {
      count += countNodes(operand);
    }
    return count;
  }

  /**
   * Runs {@code binding} so that the plans it builds treat the values registered so far as outer
   * columns.
   */
  <T> T bindIsolated(Supplier<T> binding) {
    Map<Column, DeferredValue> outerSources = sources;
    sources = new HashMap<>();
    T result = binding.get();
    outerSources.putAll(sources);
    sources = outerSources;
    return result;
  }

  void recordAlias(List<Column> columns, String tableAlias) {
    columns.forEach(column -> tableAliases.putIfAbsent(column, tableAlias));
  }

  /**
   * Returns whether two columns are the same result of subqueries that differ only in column ids.
   * As in PostgreSQL, their table aliases must be equal too.
   */
  boolean isSameSubquery(Column first, Column second) {
    return sources.get(first) instanceof DeferredValue.Subplan firstSource
        && sources.get(second) instanceof DeferredValue.Subplan secondSource
        && createCanonicalForm(first, firstSource)
            .equals(createCanonicalForm(second, secondSource));
  }

  private CanonicalSubquery createCanonicalForm(Column result, DeferredValue.Subplan source) {
    PlanCopier.Copy copy = PlanCopier.copy(source.plan(), new IdAllocator(ids.getNextId()));
    Mark mark = source.mark();
    Map<Column, String> aliases = new HashMap<>();
    copy.columns()
        .forEach(
            (original, copied) -> aliases.put(copied, tableAliases.getOrDefault(original, "")));
    return new CanonicalSubquery(
        copy.plan(),
        aliases,
        mark != null,
        Expressions.substitute(mark == null ? result : mark.test(), copy.columns()));
  }

  private record CanonicalSubquery(
      PlanNode plan, Map<Column, String> tableAliases, boolean isMark, Expression result) {}

  boolean containsDeferredValue(Expression expression) {
    return !(expression instanceof Constant) && containsSource(expression, _ -> true);
  }

  boolean containsFailingValue(Expression expression) {
    return containsSource(expression, this::canFail);
  }

  boolean containsVolatileValue(Expression expression) {
    return containsSource(
        expression,
        source ->
            getInputColumns(source).stream().anyMatch(this::containsVolatileValue)
                || switch (source) {
                  case DeferredValue.Shared(Expression shared) -> Expressions.isVolatile(shared);
                  case DeferredValue.Subplan subplan -> properties.isVolatile(subplan.plan());
                });
  }

  /** Returns whether {@code expression} or a value that it shares calls a sequence. */
  boolean containsSequenceCall(Expression expression) {
    return Expressions.usesSequence(expression)
        || containsSource(
            expression,
            source ->
                source instanceof DeferredValue.Shared(Expression shared)
                    && containsSequenceCall(shared));
  }

  /** As {@link #containsSequenceCall}, and includes the calls of subqueries. */
  boolean dependsOnSequence(Expression expression) {
    return containsSequenceCall(expression)
        || getMissingColumns(expression, Set.of()).stream()
            .anyMatch(
                column ->
                    sources.get(column) instanceof DeferredValue.Subplan source
                        && SequenceOrder.usesSequence(source.plan()));
  }

  private boolean containsSource(Expression expression, Predicate<DeferredValue> predicate) {
    return !sources.isEmpty()
        && Expressions.containsMatch(
            expression,
            node -> {
              DeferredValue source = node instanceof Column column ? sources.get(column) : null;
              return source != null && predicate.test(source);
            });
  }

  private boolean canFail(DeferredValue source) {
    boolean canFail =
        switch (source) {
          case DeferredValue.Shared(Expression expression) ->
              ExpressionFailures.canFail(expression);
          case DeferredValue.Subplan(PlanNode plan, Mark mark) ->
              properties.canFail(plan)
                  || (mark == null
                      ? !properties.isUnique(plan, Set.of())
                      : ExpressionFailures.canFail(mark.test()));
        };
    return canFail || getInputColumns(source).stream().anyMatch(this::containsFailingValue);
  }

  /**
   * Returns the columns that {@code source} reads and does not produce. Some may be deferred
   * themselves.
   */
  Set<Column> getInputColumns(DeferredValue source) {
    return switch (source) {
      case DeferredValue.Shared(Expression expression) -> Expressions.getColumns(expression);
      case DeferredValue.Subplan(PlanNode plan, Mark mark) -> {
        Set<Column> columns = new LinkedHashSet<>(properties.getFreeColumns(plan));
        if (mark != null) {
          Expressions.collectColumns(mark.test(), columns);
          plan.getOutputColumns().forEach(columns::remove);
        }
        yield columns;
      }
    };
  }

  /**
   * Returns the columns that {@code expressions} read, with each deferred column replaced by those
   * that its source reads.
   */
  Set<Column> getBaseColumns(Collection<? extends Expression> expressions) {
    Set<Column> columns = new LinkedHashSet<>();
    expressions.forEach(expression -> Expressions.collectColumns(expression, columns));
    Set<Column> baseColumns = new LinkedHashSet<>();
    for (Column column : columns) {
      DeferredValue source = sources.get(column);
      baseColumns.addAll(source == null ? Set.of(column) : getBaseColumns(getInputColumns(source)));
    }
    return baseColumns;
  }

  /**
   * Returns the deferred columns outside {@code available} that {@code expression} reads, directly
   * or through others.
   */
  Set<Column> getMissingColumns(Expression expression, Set<Column> available) {
    Set<Column> missing = new LinkedHashSet<>();
    Deque<Column> pending = new ArrayDeque<>(Expressions.getColumns(expression));
    while (!pending.isEmpty()) {
      Column column = pending.remove();
      DeferredValue source = sources.get(column);
      if (source != null && !available.contains(column) && missing.add(column)) {
        pending.addAll(getInputColumns(source));
      }
    }
    return missing;
  }
}
