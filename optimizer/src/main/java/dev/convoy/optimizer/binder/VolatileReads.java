package dev.convoy.optimizer.binder;

import dev.convoy.parser.syntax.QualifiedName;
import dev.convoy.parser.syntax.Statement;
import dev.convoy.parser.syntax.Term;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.catalog.ViewDescriptor;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Records what the bodies of VOLATILE functions read. In PostgreSQL they see the rows that their
 * statement has written so far, which an inlined body does not.
 */
final class VolatileReads implements ReadListener {
  private final BindingContext context;
  private final ReadListener delegate;
  private final Map<QualifiedName, Set<Integer>> ordinalsByRelation = new HashMap<>();

  private VolatileReads(BindingContext context) {
    this.context = context;
    delegate = context.readListener;
  }

  static VolatileReads startCollecting(BindingContext context) {
    VolatileReads reads = new VolatileReads(context);
    context.readListener = reads;
    return reads;
  }

  @Override
  public void handleRead(String schema, String name, @Nullable ViewDescriptor view) {
    delegate.handleRead(schema, name, view);
  }

  @Override
  public void handlePolicyRead(String schema, String name, @Nullable ViewDescriptor view) {
    delegate.handlePolicyRead(schema, name, view);
  }

  @Override
  public void handleSchemaUse(String schema) {
    delegate.handleSchemaUse(schema);
  }

  @Override
  public @Nullable IntConsumer findColumnListener(
      String schema, String name, @Nullable ViewDescriptor view) {
    IntConsumer listener = delegate.findColumnListener(schema, name, view);
    if (context.enclosingFunctions.stream()
        .noneMatch(function -> function.body().volatility().equals("VOLATILE"))) {
      return listener;
    }
    IntConsumer recorder =
        ordinalsByRelation.computeIfAbsent(new QualifiedName(schema, name), _ -> new HashSet<>())
            ::add;
    return listener == null ? recorder : recorder.andThen(listener);
  }

  /** Raises 0A000 if such a body could read a change that {@code statement} makes. */
  void checkStatement(Statement statement, BoundStatement bound) {
    if (bound instanceof BoundStatement.Write write
        && readsChanges(statement, write.table())
        && !writesAfterAllCalls(statement, write)) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "a VOLATILE function cannot read the rows of table \"%s\" that its statement writes; declare it STABLE to read the table as it was before the statement"
              .formatted(write.table().name()));
    }
  }

  private boolean readsChanges(Statement statement, TableDescriptor table) {
    Set<Integer> ordinals = ordinalsByRelation.get(new QualifiedName(table.schema(), table.name()));
    if (ordinals == null) {
      return false;
    }
    return !(statement instanceof Statement.Update update)
        || update.assignments().stream()
            .flatMap(clause -> clause.columnNames().stream())
            .map(FromBinder.getColumnNames(table)::indexOf)
            .anyMatch(ordinals::contains);
  }

  private boolean writesAfterAllCalls(Statement statement, BoundStatement.Write write) {
    List<?> returning =
        switch (statement) {
          case Statement.Insert insert -> insert.returning();
          case Statement.Update update -> update.returning();
          case Statement.Delete delete -> delete.returning();
          default -> List.of();
        };
    return context.properties.isUnique(write.query().plan(), Set.of())
        && SyntaxTrees.streamNodes(returning, Term.FunctionCall.class)
            .allMatch(call -> FunctionInvocation.listCandidates(context, call).isEmpty());
  }
}
