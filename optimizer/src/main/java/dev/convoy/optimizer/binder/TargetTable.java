package dev.convoy.optimizer.binder;

import dev.convoy.parser.SqlParser;
import dev.convoy.parser.syntax.Overriding;
import dev.convoy.parser.syntax.Query;
import dev.convoy.parser.syntax.Statement;
import dev.convoy.parser.syntax.Term;
import dev.convoy.plan.catalog.ColumnDescriptor;
import dev.convoy.plan.catalog.RelationDescriptor;
import dev.convoy.plan.catalog.SequenceReferences;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.types.IdentityKind;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.function.CoercionContext;
import dev.convoy.types.function.SequenceCheck;
import dev.convoy.types.function.TypeCoercion;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** Resolves the columns of a table that a statement writes, and converts values to their types. */
record TargetTable(BindingContext context, TableDescriptor descriptor) {
  int getColumnCount() {
    return descriptor.columns().size();
  }

  int getOrdinal(String columnName) {
    int ordinal = FromBinder.getColumnNames(descriptor).indexOf(columnName);
    if (ordinal < 0) {
      throw new SqlException(
          SqlState.UNDEFINED_COLUMN,
          "column \"" + columnName + "\" of relation \"" + descriptor.name() + "\" does not exist");
    }
    return ordinal;
  }

  /** Returns the ordinals of a column list, or of all columns if it is empty. */
  List<Integer> getOrdinals(List<String> columnNames) {
    DefinitionBinder.rejectDuplicateNames(columnNames);
    return columnNames.isEmpty()
        ? IntStream.range(0, getColumnCount()).boxed().toList()
        : columnNames.stream().map(this::getOrdinal).toList();
  }

  Expression bindValue(ExpressionBinder expressions, int ordinal, Term term) {
    if (term instanceof Term.DefaultValue) {
      return bindDefault(ordinal);
    }
    Expression value = expressions.bindTerm(term);
    ColumnDescriptor column = descriptor.columns().get(ordinal);
    return context.parameters.deferAssignment(value, column)
        ? new Constant(column.type(), null)
        : assignValue(ordinal, value);
  }

  Expression assignValue(int ordinal, Expression value) {
    return assignValue(context, descriptor.columns().get(ordinal), value);
  }

  private static Expression assignValue(
      BindingContext context, ColumnDescriptor column, Expression value) {
    if (!TypeCoercion.canCoerce(value.type(), column.type(), CoercionContext.ASSIGNMENT)) {
      throw new SqlException(
          SqlState.DATATYPE_MISMATCH,
          "column \""
              + column.name()
              + "\" is of type "
              + TypeCoercion.removeModifiers(column.type())
              + " but expression is of type "
              + TypeCoercion.removeModifiers(value.type()));
    }
    ZeroBasedArrays.checkStorable(value.type(), column.type());
    return context.coerce(value, column.type(), CoercionContext.ASSIGNMENT);
  }

  /** An error names the column, because the statement does not contain the stored default. */
  Expression bindDefault(int ordinal) {
    ColumnDescriptor column = descriptor.columns().get(ordinal);
    try {
      return context.textNormalizer.bindOtherText(() -> bindDefault(context, column));
    } catch (SqlException failure) {
      throw new SqlException(
          failure.getState(),
          "in the default of column \"%s\" of table \"%s\": %s"
              .formatted(column.name(), descriptor.name(), failure.getMessage()),
          failure);
    }
  }

  static Expression bindDefault(BindingContext context, ColumnDescriptor column) {
    String sql = new UserTypes(context).findDefault(column);
    if (sql == null) {
      return new Constant(column.type(), null);
    }
    int literalCount = context.relationLiteralCount;
    boolean isIdentity =
        SequenceReferences.findIdentity(context.catalog, column)
            .map(SequenceReferences::formatCall)
            .filter(sql::equals)
            .isPresent();
    Expression value =
        context.bindWithSequenceCheck(
            isIdentity ? SequenceCheck.NONE : SequenceCheck.SCHEMA_AND_SEQUENCE,
            () ->
                context.textNormalizer.bindDefinition(
                    () ->
                        Scope.createRoot(context)
                            .enterClause(Clause.VALUES)
                            .bindTerm(SqlParser.parseExpression(sql))));
    if (context.deferredValues.containsDeferredValue(value)) {
      throw SqlException.createUnsupported("a subquery in a DEFAULT expression");
    }
    Expression assigned = assignValue(context, column, value);
    if (context.relationLiteralCount > literalCount) {
      // The stored text would not follow a rename.
      throw SqlException.createUnsupported(
          "a literal that names a relation in a DEFAULT expression");
    }
    return assigned;
  }

  /**
   * Returns a whole row: {@code values[i]} in column {@code ordinals[i]}, and the defaults
   * elsewhere.
   */
  List<Expression> completeRow(List<Integer> ordinals, List<Expression> values) {
    // INSERT ... SELECT $1 assigns a placeholder that has not passed bindValue.
    for (int index = 0; index < ordinals.size(); index++) {
      var _ =
          context.parameters.deferAssignment(
              values.get(index), descriptor.columns().get(ordinals.get(index)));
    }
    context.parameters.completeAssignments();
    return IntStream.range(0, getColumnCount())
        .mapToObj(
            ordinal -> {
              int index = ordinals.indexOf(ordinal);
              return index < 0 ? bindDefault(ordinal) : assignValue(ordinal, values.get(index));
            })
        .toList();
  }

  /**
   * As {@link #completeRow}, for the values of an insert. {@code isDefault} tells by its index
   * whether a value is DEFAULT in all rows.
   */
  List<Expression> completeInsertedRow(
      List<Integer> ordinals,
      List<Expression> values,
      Overriding overriding,
      IntPredicate isDefault) {
    List<Expression> row = new ArrayList<>(completeRow(ordinals, values));
    for (int index = 0; index < ordinals.size(); index++) {
      int ordinal = ordinals.get(index);
      if (getIdentity(ordinal) != IdentityKind.NONE && !isDefault.test(index)) {
        if (overriding == Overriding.USER_VALUE) {
          row.set(ordinal, bindDefault(ordinal));
        } else if (overriding == Overriding.NONE) {
          checkAssignable(ordinal);
        }
      }
    }
    return row;
  }

  IdentityKind getIdentity(int ordinal) {
    return SequenceReferences.findIdentity(context.catalog, descriptor.columns().get(ordinal))
        .map(RelationDescriptor.Sequence::identity)
        .orElse(IdentityKind.NONE);
  }

  void checkAssignable(int ordinal) {
    if (getIdentity(ordinal) == IdentityKind.ALWAYS) {
      throw new SqlException(
          SqlState.GENERATED_ALWAYS,
          "column \"%s\" is GENERATED ALWAYS: assign DEFAULT, or insert with OVERRIDING SYSTEM VALUE"
              .formatted(descriptor.columns().get(ordinal).name()));
    }
  }

  /** Returns {@code oldRow} with the SET clauses applied. */
  List<Expression> bindAssignments(
      Scope scope, List<Statement.SetClause> clauses, List<Column> oldRow) {
    ExpressionBinder expressions = scope.enterClause(Clause.UPDATE);
    List<Expression> row = new ArrayList<>(oldRow);
    Set<String> assignedNames = new HashSet<>();
    for (Statement.SetClause clause : clauses) {
      List<Integer> ordinals = clause.columnNames().stream().map(this::getOrdinal).toList();
      List<Expression> values = bindClauseValues(scope, expressions, clause, ordinals);
      for (int index = 0; index < ordinals.size(); index++) {
        if (!assignedNames.add(clause.columnNames().get(index))) {
          throw new SqlException(
              SqlState.SYNTAX_ERROR,
              "multiple assignments to same column \"" + clause.columnNames().get(index) + "\"");
        }
        Term term =
            clause.isRow()
                    && clause.value() instanceof Term.Row(List<Term> fields)
                    && fields.size() == ordinals.size()
                ? fields.get(index)
                : clause.value();
        if (!(term instanceof Term.DefaultValue)) {
          checkAssignable(ordinals.get(index));
        }
        row.set(ordinals.get(index), values.get(index));
      }
    }
    context.parameters.completeAssignments();
    return List.copyOf(row);
  }

  private List<Expression> bindClauseValues(
      Scope scope,
      ExpressionBinder expressions,
      Statement.SetClause clause,
      List<Integer> ordinals) {
    if (clause.isRow() && clause.value() instanceof Term.Subquery(Query query)) {
      List<Column> columns =
          context.deferredValues.addSingleRowSubquery(
              QueryBinder.bindQuery(scope, query).createUnorderedPlan(context));
      checkValueCount(ordinals, columns);
      return IntStream.range(0, ordinals.size())
          .mapToObj(index -> assignValue(ordinals.get(index), columns.get(index)))
          .toList();
    }
    List<Term> terms =
        clause.isRow() && clause.value() instanceof Term.Row(List<Term> fields)
            ? fields
            : List.of(clause.value());
    List<IntFunction<Expression>> values = new ArrayList<>();
    for (Term term : terms) {
      if (clause.isRow() && term instanceof Term.Star star) {
        new CompositeValues(scope, expressions)
            .getFields(star)
            .forEach(field -> values.add(ordinal -> assignValue(ordinal, field)));
      } else {
        values.add(ordinal -> bindValue(expressions, ordinal, term));
      }
    }
    checkValueCount(ordinals, values);
    return IntStream.range(0, ordinals.size())
        .mapToObj(index -> values.get(index).apply(ordinals.get(index)))
        .toList();
  }

  private static void checkValueCount(List<Integer> ordinals, List<?> values) {
    if (ordinals.size() != values.size()) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR, "number of columns does not match number of values");
    }
  }
}
