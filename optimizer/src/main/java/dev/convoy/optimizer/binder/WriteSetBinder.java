package dev.convoy.optimizer.binder;

import dev.convoy.parser.syntax.FromItem;
import dev.convoy.parser.syntax.Overriding;
import dev.convoy.parser.syntax.Query;
import dev.convoy.parser.syntax.SelectItem;
import dev.convoy.parser.syntax.Statement;
import dev.convoy.parser.syntax.Term;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.types.BoxedValues;
import dev.convoy.types.Cancellation;
import dev.convoy.types.SqlException;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Binds a <em>write set</em>: statements of one {@link Form} that read no rows but those that they
 * write, and that write different rows. They commute, so one write has the effect of running them
 * in order.
 */
public abstract class WriteSetBinder {
  /** The clauses that the statements of a set share. They determine the privileges and locks. */
  public record Form(
      BoundStatement.WriteKind kind,
      FromItem.Table target,
      List<String> columnNames,
      Statement.@Nullable OnConflict onConflict,
      List<SelectItem> returning) {
    /** Returns null if the syntax of {@code statement} excludes it from every set. */
    public static @Nullable Form tryCreate(Statement statement) {
      return switch (statement) {
        case Statement.Insert insert
            when insert.with().isEmpty()
                && insert.overriding() == Overriding.NONE
                && InsertSetBinder.findValueRows(insert) != null ->
            new Form(
                BoundStatement.WriteKind.INSERT,
                insert.target(),
                insert.columnNames(),
                insert.onConflict(),
                insert.returning());
        case Statement.Update update when update.with().isEmpty() && update.from().isEmpty() ->
            new Form(
                BoundStatement.WriteKind.UPDATE,
                update.target(),
                List.of(),
                null,
                update.returning());
        case Statement.Delete delete when delete.with().isEmpty() && delete.using().isEmpty() ->
            new Form(
                BoundStatement.WriteKind.DELETE,
                delete.target(),
                List.of(),
                null,
                delete.returning());
        default -> null;
      };
    }
  }

  /** The result of {@link #addStatement}. */
  public enum Membership {
    ADDED,
    /** The statement repeats a key of an earlier one, added or not, and belongs to a later set. */
    DEFERRED,
    /** The statement is invalid, or may not commute with others. No further one may be added. */
    REFUSED
  }

  /** An expression's node in the bound set, in its plan, and as a value of a row. */
  private static final int BYTES_PER_NODE = 64;

  final BindingContext context;
  final Form form;
  final WriteBinder writes;
  final PrimaryKeySet keys;
  private final boolean isFormSelfContained;
  private int statementCount;
  private long byteCount;

  WriteSetBinder(BindingContext context, Form form) {
    this.context = context;
    this.form = form;
    writes = new WriteBinder(context, List.of(), form.target());
    keys = new PrimaryKeySet(context, writes.table);
    isFormSelfContained =
        SyntaxTrees.streamNodes(form, Record.class).noneMatch(Query.class::isInstance)
            && !hasParameter(form.returning());
  }

  static WriteSetBinder create(BindingContext context, Form form) {
    return form.kind() == BoundStatement.WriteKind.INSERT
        ? new InsertSetBinder(context, form)
        : new KeyedSetBinder(context, form);
  }

  public final int getStatementCount() {
    return statementCount;
  }

  /** Returns about the heap that the statements so far take until the set has run. */
  public final long getByteCount() {
    return byteCount;
  }

  /** Tries to add {@code statement}, which has this set's form. */
  public final Membership addStatement(Statement statement, List<Constant> parameters) {
    context.parameters.setValues(parameters);
    try {
      Membership membership = isFormSelfContained ? bindStatement(statement) : Membership.REFUSED;
      statementCount += membership == Membership.ADDED ? 1 : 0;
      return membership;
    } catch (SqlException _) {
      Cancellation.checkCancellation();
      // The statement raises the error again when it runs by itself.
      return Membership.REFUSED;
    } finally {
      context.sideEffectCount = 0;
    }
  }

  static boolean hasParameter(@Nullable Object clause) {
    return SyntaxTrees.streamNodes(clause, Term.Parameter.class).findAny().isPresent();
  }

  /**
   * Returns the write of all added statements. Its last RETURNING value is an additional one: the
   * index of the statement that writes the row. Returns null if a statement could observe that the
   * others do not run in order: by a subquery, which may be the body of a function, by a side
   * effect or by a sequence.
   *
   * @param sequenceNames those of the other sets that run with this one. Its own are added.
   */
  public final BoundStatement.@Nullable Write tryCreateWrite(Set<String> sequenceNames) {
    int subqueryCount = context.deferredValues.getSubqueryCount();
    int sequenceCount = sequenceNames.size();
    BoundStatement.Write write = createWrite();
    // A join with the table reorders the rows.
    boolean keepsRowOrder =
        form.kind() == BoundStatement.WriteKind.INSERT && form.onConflict() == null;
    return context.deferredValues.getSubqueryCount() == subqueryCount
            && context.sideEffectCount == 0
            && SequenceOrder.tryAddSequences(write.query().plan(), sequenceNames)
            && (keepsRowOrder || sequenceNames.size() == sequenceCount)
        ? write
        : null;
  }

  abstract BoundStatement.Write createWrite();

  abstract Membership bindStatement(Statement statement);

  private void addBytes(Expression expression) {
    byteCount +=
        BYTES_PER_NODE
            + (expression instanceof Constant constant
                ? 2 * BoxedValues.estimateFlatBytes(constant.value())
                : 0);
    expression.getOperands().forEach(this::addBytes);
  }

  /**
   * Returns whether the current statement's {@code values} have no subquery and no side effect.
   * Counts them toward {@link #getByteCount}.
   */
  final boolean isSelfContained(List<Expression> values) {
    values.forEach(this::addBytes);
    return context.sideEffectCount == 0
        && values.stream()
            .allMatch(
                value ->
                    value instanceof Constant
                        || !context.deferredValues.containsDeferredValue(value));
  }
}
