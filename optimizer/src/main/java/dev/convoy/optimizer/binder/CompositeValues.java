package dev.convoy.optimizer.binder;

import static java.util.Objects.requireNonNull;

import dev.convoy.parser.syntax.QualifiedName;
import dev.convoy.parser.syntax.Query;
import dev.convoy.parser.syntax.SelectItem;
import dev.convoy.parser.syntax.Term;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlType;
import dev.convoy.types.TypeKind;
import dev.convoy.types.format.ObjectDirectory;
import dev.convoy.types.format.ObjectKeys;
import dev.convoy.types.format.RecordFormat;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The uses of composite values that need no composite type: printing a row, and selecting a field.
 * A row becomes a record only where nothing compares or sorts it, because the type of a record does
 * not hold the types of its fields.
 */
final class CompositeValues {

  /**
   * Returns the elements {@code x} and positions {@code n} of an array. JDBC drivers read index
   * columns with it.
   */
  private static final String EXPAND_ARRAY = "_pg_expandarray";

  private final Scope scope;
  private final BindingContext context;
  private final ExpressionBinder expressions;

  CompositeValues(Scope scope, ExpressionBinder expressions) {
    this.scope = scope;
    this.context = scope.context();
    this.expressions = expressions;
  }

  /**
   * Returns {@code table.*} for a name that is a table and not a column, the column for {@code
   * alias.*} of a scalar function, and else {@code term}.
   */
  static Term resolveWholeRow(Scope scope, Term term) {
    if (term instanceof Term.Star(List<String> qualifier) && qualifier.size() == 1) {
      Namespace.Field field = scope.findScalarField(qualifier.getFirst());
      return field == null || scope.context().ambiguousFields.contains(field)
          ? term
          : new Term.Name(List.of(qualifier.getFirst(), field.name()));
    }
    return term instanceof Term.Name(List<String> parts)
            && parts.size() == 1
            && scope.findColumn(parts.getFirst()) == null
            && scope.findTable(parts.getFirst()) != null
        ? new Term.Star(parts)
        : term;
  }

  /** Binds a term whose value is only printed, so that it may be a row. */
  Expression bindPrinted(Term term) {

    return switch (resolveWholeRow(scope, term)) {
      case Term.Row(List<Term> fields) ->
          createRecord(
              fields.stream()
                  .flatMap(
                      field ->
                          field instanceof Term.Star star
                              ? getFields(star).stream()
                              : Stream.of(bindPrinted(field)))
                  .toList());
      case Term.Star star -> {
        List<Expression> fields = scope.resolveRowValues(star.qualifier());
        if (hasOuterJoin(fields) || (fields.isEmpty() && scope.hasOuterJoin())) {
          throw SqlException.createUnsupported("a whole-row reference above an outer join");
        }
        yield context.coerce(createRecord(fields), getRowType(star));
      }
      case Term.FunctionCall call when JsonColumns.isMemberCall(call) ->
          createRecord(List.copyOf(new JsonColumns(scope).bindMembers(call).values()));
      case Term.Subquery(Query query) when !scope.block().grouping.isAggregated() ->
          context.collations.assignCollation(
              term, expressions.bindScalarSubquery(query, QueryBinder.Usage.PRINTED));

      default -> expressions.bindTerm(term);
    };
  }

  /**
   * Returns an argument for {@code count} that is NULL only where an outer join supplied no row of
   * the table.
   */
  Expression bindRowPresence(Term.Star star) {
    List<Expression> fields = scope.resolveRowValues(star.qualifier());
    if (fields.isEmpty() && scope.hasOuterJoin()) {
      throw SqlException.createUnsupported(
          "a whole-row reference without columns above an outer join");
    }
    if (!hasOuterJoin(fields)) {
      return Constant.TRUE;
    }
    Expression presence =
        requireNonNull(context.owners.get(fields.getFirst())).rowPresence.get(fields);
    if (presence == null) {
      throw SqlException.createUnsupported("a whole-row reference to a join above an outer join");
    }
    return presence;
  }

  private boolean hasOuterJoin(List<Expression> fields) {
    return !fields.isEmpty() && requireNonNull(context.owners.get(fields.getFirst())).hasOuterJoin;
  }

  List<Expression> getFields(Term.Star star) {
    return scope.resolveTable(star.qualifier()).stream()
        .<Expression>map(Namespace.Field::column)
        .toList();
  }

  /** Returns the row type of the table or view that {@code star} denotes, or else record. */
  private SqlType getRowType(Term.Star star) {
    QualifiedName name = context.relationNames.get(scope.resolveTable(star.qualifier()));
    if (name == null) {
      return SqlType.RECORD;
    }
    ObjectDirectory types = context.functions.getObjectNames().getDirectory(TypeKind.REGTYPE);
    return Optional.ofNullable(types.findOid(ObjectKeys.formatName(name.getSchema(), name.name())))
        .map(oid -> SqlType.createRowType(oid.intValue()))
        .orElse(SqlType.RECORD);
  }

  private Expression createRecord(List<Expression> fields) {
    List<Expression> arguments = new ArrayList<>();
    for (Expression field : fields) {
      Expression value =
          field instanceof Constant
              ? field
              : context.deferredValues.shareValue(context.resolveUnknown(field));
      arguments.add(value);
      // Unlike a cast, concat prints a boolean as t or f.
      arguments.add(context.factory.createCall("concat", List.of(value)));
    }
    return context.factory.createCall(RecordFormat.CONSTRUCTOR_NAME, arguments);
  }

  /**
   * Returns {@code item}, or for a composite function one item per field, named {@code item.field}.
   */
  static List<SelectItem> splitItem(SelectItem item) {
    return item.term() instanceof Term.FunctionCall call && call.hasBuiltInName(EXPAND_ARRAY)
        ? Stream.of("x", "n")
            .map(
                field ->
                    new SelectItem(
                        new Term.FieldSelection(call, field),
                        ColumnNames.getName(item) + "." + field))
            .toList()
        : List.of(item);
  }

  Expression bindFieldSelection(Term.FieldSelection selection) {
    String field = selection.field();
    return switch (resolveWholeRow(scope, selection.value())) {
      case Term.Star(List<String> qualifier) ->
          scope.resolveColumn(List.of(qualifier.getLast(), field));
      case Term.Name(List<String> parts) ->
          scope.resolveColumn(
              Stream.concat(
                      parts.stream().limit(parts.size() - 1L),
                      Stream.of(parts.getLast() + "." + field))
                  .toList());
      case Term.FunctionCall call when call.hasBuiltInName(EXPAND_ARRAY) && field.equals("x") ->
          expressions.bindTerm(new Term.FunctionCall("unnest", call.arguments()));
      case Term.FunctionCall call when call.hasBuiltInName(EXPAND_ARRAY) && field.equals("n") ->
          expressions.bindTerm(
              new Term.FunctionCall(
                  "generate_series",
                  List.of(
                      new Term.NumberLiteral("1"),
                      new Term.FunctionCall("cardinality", call.arguments()))));
      case Term.FunctionCall call
          when JsonColumns.isMemberCall(call) && Set.of("key", "value").contains(field) ->
          requireNonNull(new JsonColumns(scope).bindMembers(call).get(field));
      default -> throw SqlException.createUnsupported("field selection from a composite value");
    };
  }
}
