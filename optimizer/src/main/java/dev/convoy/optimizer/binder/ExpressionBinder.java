package dev.convoy.optimizer.binder;

import com.google.common.primitives.Longs;
import dev.convoy.parser.syntax.Query;
import dev.convoy.parser.syntax.SortItem;
import dev.convoy.parser.syntax.Term;
import dev.convoy.parser.syntax.TypeName;
import dev.convoy.plan.catalog.ColumnDescriptor;
import dev.convoy.plan.expression.And;
import dev.convoy.plan.expression.Case;
import dev.convoy.plan.expression.Coalesce;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.ComparisonOperator;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.IsNull;
import dev.convoy.plan.expression.Not;
import dev.convoy.plan.expression.Or;
import dev.convoy.plan.node.Aggregate;
import dev.convoy.plan.node.AggregateCall;
import dev.convoy.types.Cancellation;
import dev.convoy.types.ImmutableLists;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.SqlType;
import dev.convoy.types.aggregate.AggregateRegistry;
import dev.convoy.types.function.CoercionContext;
import dev.convoy.types.function.TypeCoercion;
import dev.convoy.types.numeric.Decimals;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Binds the value expressions of one clause. */
final class ExpressionBinder {

  private final Scope scope;
  private final BindingContext context;
  private final ComparisonBinder comparisons;

  ExpressionBinder(Scope scope) {
    this.scope = scope;
    this.context = scope.context();
    this.comparisons = new ComparisonBinder(scope, this);
  }

  /**
   * Binds {@code term}. Above a GROUP BY, an expression that is a grouping key becomes the key's
   * column.
   */
  Expression bindTerm(Term term) {
    Cancellation.checkCancellation();
    Block block = scope.block();
    if (!block.readsGroups()) {
      return bindUngrouped(term);
    }
    return block.grouping.keys.bindTerm(term, () -> bindUngrouped(term));
  }

  private Expression bindUngrouped(Term term) {
    return context.collations.assignCollation(
        term, context.parameters.inferTypes(translateTerm(term)));
  }

  List<Expression> bindTerms(List<Term> terms) {
    List<Expression> expressions = new ArrayList<>(terms.size());
    for (Term term : terms) {
      expressions.add(bindTerm(term));
    }
    return List.copyOf(expressions);
  }

  /** Binds a boolean argument of {@code construct}; an absent one is TRUE. */
  Expression bindCondition(String construct, @Nullable Term term) {
    return term == null
        ? Constant.TRUE
        : context.coerceArgument(construct, bindTerm(term), SqlType.BOOLEAN);
  }

  /** Binds a partition or sort key, which matches a grouping key even if it is constant. */
  Expression bindWindowKey(Term term) {
    return scope.block().grouping.keys.replaceSortKey(term, bindTerm(term));
  }

  List<Ordering> bindOrderings(List<SortItem> items) {
    return items.stream()
        .map(item -> new Ordering(context.resolveUnknown(bindWindowKey(item.term())), item))
        .toList();
  }

  private Expression translateTerm(Term term) {
    return switch (term) {
      case Term.NumberLiteral(String text) -> parseNumber(text);
      case Term.StringLiteral literal -> context.textNormalizer.bindLiteral(literal);
      case Term.BooleanLiteral(boolean value) -> value ? Constant.TRUE : Constant.FALSE;
      case Term.NullLiteral() -> new Constant(SqlType.UNKNOWN, null);
      case Term.DefaultValue() ->
          throw new SqlException(SqlState.SYNTAX_ERROR, "DEFAULT is not allowed in this context");
      case Term.Parameter(int number) ->
          scope.arguments() == null
              ? bindParameter(term, number)
              : scope.arguments().get(number - 1);
      case Term.Name(List<String> parts) -> {
        Expression argument = FunctionInliner.findArgument(scope, parts);
        yield argument != null ? argument : scope.resolveColumn(parts);
      }
      case Term.Collated(Term operand, String name) ->
          context.collations.applyClause(bindTerm(operand), name);
      case Term.Star star
          when CompositeValues.resolveWholeRow(scope, star)
              instanceof Term.Name(List<String> parts) ->
          scope.resolveColumn(parts);
      case Term.Star _, Term.Row _ ->
          throw SqlException.createUnsupported("a row value that is neither compared nor printed");
      case Term.FieldSelection selection ->
          new CompositeValues(scope, this).bindFieldSelection(selection);
      case Term.Operator(String symbol, List<Term> operands) ->
          operands.size() == 2
              ? comparisons.bindInfix(symbol, operands.getFirst(), operands.getLast())
              : context.factory.createCall(symbol, bindTerms(operands));
      case Term.Logical(boolean isAnd, List<Term> operands) -> {
        List<Expression> conditions =
            operands.stream().map(operand -> bindCondition(isAnd ? "AND" : "OR", operand)).toList();
        yield isAnd ? new And(conditions) : new Or(conditions);
      }
      case Term.Negation(Term operand, _) -> new Not(bindCondition("NOT", operand));
      case Term.NullTest test -> comparisons.bindNullTest(test);
      case Term.BooleanTest(Term operand, Boolean expected) -> {
        Expression condition = bindCondition("IS", operand);
        yield expected == null
            ? new IsNull(condition)
            : new Coalesce(List.of(expected ? condition : new Not(condition), Constant.FALSE));
      }
      case Term.NotDistinct test -> comparisons.bindNotDistinct(test);
      case Term.Between between -> comparisons.bindBetween(between);
      case Term.In in -> comparisons.bindIn(in);
      case Term.Quantified quantified -> comparisons.bindQuantified(quantified);
      case Term.Exists(Query query) ->
          context.deferredValues.addMarkSubquery(
              QueryBinder.bindExistenceTest(scope, query), Constant.TRUE);
      case Term.Subquery(Query query) -> bindScalarSubquery(query, QueryBinder.Usage.COMPUTED);
      case Term.ArraySubquery(Query query) ->
          collectArray(bindOneColumn(query, QueryBinder.Usage.COMPUTED).projectValues(context));
      case Term.ArrayConstructor(List<Term> elements) -> {
        if (elements.isEmpty()) {
          throw new SqlException(
              SqlState.INDETERMINATE_DATATYPE, "cannot determine type of empty array");
        }
        List<Expression> values = bindTerms(elements);
        yield new DomainValues(context)
            .withResultDomain(context.factory.createCall("array", values), "array", values);
      }

      case Term.Subscript(Term array, Term index) -> bindSubscript(array, index);
      case Term.CaseWhen caseWhen -> bindCase(caseWhen);
      case Term.TypeCast cast -> bindCast(cast);
      case Term.FunctionCall call ->
          call.hasBuiltInName("pg_typeof") && call.arguments().size() == 1
              ? bindTypeOf(call)
              : new CallBinder(scope, this).bindCall(call);
    };
  }

  private Expression bindParameter(Term term, int number) {
    Expression value = context.parameters.getParameter(number);
    if (value.type().isCollatable()) {
      context.collations.declareResult(term, context.collations.deriveFromType(value.type()));
    }
    return value;
  }

  List<Expression> bindOperands(List<Term> terms) {
    return context.collations.unifyOperands(terms, bindTerms(terms));
  }

  private Expression bindTypeOf(Term.FunctionCall call) {
    Expression value = new CompositeValues(scope, this).bindPrinted(call.arguments().getFirst());
    new BuiltInOverloads(context).rejectOverloads(call, List.of(value));
    return new Constant(SqlType.REGTYPE, (long) new UserTypes(context).getDeclaredOid(value));
  }

  private Expression bindSubscript(Term container, Term subscriptTerm) {
    Expression array = bindTerm(container);
    Expression subscript = bindTerm(subscriptTerm);
    if (array.type().equals(SqlType.JSONB)) {
      Expression key =
          subscript.type().isInteger()
              ? context.coerce(subscript, SqlType.TEXT, CoercionContext.EXPLICIT)
              : context.coerceArgument("a jsonb subscript", subscript, SqlType.TEXT);
      return context.factory.createCall("jsonb_extract_path", List.of(array, key));
    }
    if (container instanceof Term.Subscript) {
      throw SqlException.createUnsupported("a multidimensional array");
    }
    Expression index = ZeroBasedArrays.convertSubscript(context, array, subscript);
    return new DomainValues(context)
        .withResultDomain(
            context.factory.createCall("array_element", List.of(array, index)),
            "array_element",
            List.of(array));
  }

  private static Constant parseNumber(String text) {
    Long integer = Longs.tryParse(text);
    if (integer != null) {
      return new Constant(
          integer.intValue() == integer.longValue() ? SqlType.INTEGER : SqlType.BIGINT, integer);
    }
    BigDecimal value = Decimals.parseText(text);
    return new Constant(TypeCoercion.getNumericType(value), value);
  }

  Column bindScalarSubquery(Query query, QueryBinder.Usage usage) {
    Relation relation = bindOneColumn(query, usage);
    context.subqueryNames.put(query, relation.names().getFirst());
    return new DomainValues(context)
        .copyDomain(
            context
                .deferredValues
                .addSingleRowSubquery(relation.createUnorderedPlan(context))
                .getFirst(),
            relation.values().getFirst());
  }

  private Relation bindOneColumn(Query query, QueryBinder.Usage usage) {
    Relation relation = QueryBinder.bindQuery(scope, query, usage);
    if (relation.values().size() != 1) {
      throw new SqlException(SqlState.SYNTAX_ERROR, "subquery must return only one column");
    }
    return relation;
  }

  /** Returns the array of the only column of a projected {@code relation}. */
  Expression collectArray(Relation relation) {
    List<SqlType> orderTypes = relation.order().stream().map(key -> key.column().type()).toList();
    SqlType arrayType =
        AggregateRegistry.resolve(
                "array_agg", List.of(relation.values().getFirst().type()), orderTypes)
            .resultType();
    Column array = context.ids.createColumn("array", arrayType);
    AggregateCall call =
        new AggregateCall(array, "array_agg", relation.getColumns(), false, null, relation.order());
    context.deferredValues.addSingleRowSubquery(
        new Aggregate(relation.plan(), List.of(), List.of(call), false));
    return new DomainValues(context)
        .withResultDomain(
            new Coalesce(List.of(array, new Constant(arrayType, List.of()))),
            "array_agg",
            relation.values());
  }

  private Expression bindCase(Term.CaseWhen caseWhen) {
    Expression operand =
        caseWhen.operand() == null
            ? null
            : context.deferredValues.shareValue(
                context.resolveUnknown(bindTerm(caseWhen.operand())));
    List<Expression> conditions = new ArrayList<>();
    List<Expression> branches = new ArrayList<>();
    for (Term condition : caseWhen.conditions()) {
      conditions.add(
          operand == null
              ? bindCondition("CASE/WHEN", condition)
              : context.parameters.inferTypes(
                  context.factory.createComparison(
                      ComparisonOperator.EQUAL, operand, bindTerm(condition))));
      branches.add(bindTerm(caseWhen.results().get(branches.size())));
    }
    // PostgreSQL gives the ELSE branch priority in choosing the result type.
    branches.addFirst(bindTerm(caseWhen.otherwise()));
    List<Expression> converted =
        context.collations.unifyOperands(
            ImmutableLists.concatenate(caseWhen.results(), List.of(caseWhen.otherwise())),
            new DomainArrays(context).convertLiterals("coalesce", branches));
    List<Expression> results = context.factory.unify("CASE", converted);
    List<Expression> operands = new ArrayList<>();
    for (int index = 0; index < conditions.size(); index++) {
      operands.add(conditions.get(index));
      operands.add(results.get(index + 1));
    }
    operands.add(results.getFirst());
    return new DomainValues(context)
        .withCommonDomain(
            scope.block().setCalls.rejectCallsIn("CASE", new Case(List.copyOf(operands))),
            converted);
  }

  private Expression bindCast(Term.TypeCast cast) {
    Term operand = cast.operand();
    TypeName typeName = cast.type();
    if (TimestampRounding.isRounded(typeName)) {
      Expression time = bindTerm(new Term.TypeCast(operand, new TypeName(typeName.name())));
      return new CallBinder(scope, this)
          .expandFunction(
              typeName.name(),
              TimestampRounding.createFunction(time.type(), typeName.modifiers().getFirst()),
              List.of(time));
    }

    UserTypes types = new UserTypes(context);
    ColumnDescriptor declaration = types.resolveType(typeName);
    Expression converted = bindBaseCast(cast, declaration);
    Expression value = types.addChecksUnlessDeclared(converted, converted, declaration);
    // PostgreSQL applies a COLLATE clause on the operand to the result of the cast.
    boolean convertsElements =
        operand instanceof Term.ArrayConstructor
            && new DomainArrays(context).isDomainArray(declaration);
    if (!(operand instanceof Term.Collated)
        && !convertsElements
        && !types.hasDomainOf(converted, declaration)) {
      context.collations.declareResult(cast, context.collations.findDomainCollation(declaration));
    }
    // A cast to the base type is omitted, but its result has no domain.
    return new DomainValues(context).withDomain(value, declaration);
  }

  /**
   * Returns whether PostgreSQL reads {@code value} with the input function of a domain, which
   * refuses a text that a cast would truncate: an untyped parameter, or the text of an array of a
   * domain.
   */
  private boolean isDomainInput(Term operand, Expression value, ColumnDescriptor declaration) {
    boolean isUntyped = value.type().equals(SqlType.UNKNOWN);
    if (isUntyped
        && declaration.domainId() != null
        && scope.arguments() == null
        && operand instanceof Term.Parameter(int number)) {
      context.parameters.recordDomain(number, declaration);
      return true;
    }
    return (isUntyped || TypeCoercion.isString(value.type()))
        && new DomainArrays(context).isDomainArray(declaration);
  }

  private Expression bindBaseCast(Term.TypeCast cast, ColumnDescriptor declaration) {
    Term operand = cast.operand();
    SqlType type = declaration.type();
    SqlType elementType = type.elementType();
    if (elementType != null && operand instanceof Term.ArrayConstructor(List<Term> elements)) {
      ColumnDescriptor elementDeclaration =
          new DomainArrays(context).isDomainArray(declaration)
              ? declaration.withType(elementType)
              : new ColumnDescriptor("", elementType, true, null);
      List<Expression> values = new ArrayList<>();
      Collations.Derivation collation = null;
      for (Term element : elements) {
        Expression value = bindTerm(element);
        collation =
            Collations.Derivation.merge(
                collation, context.collations.deriveArgument(element, value, elementDeclaration));
        values.add(castValue(element, value, elementDeclaration));
      }
      context.collations.declareResult(
          cast,
          values.isEmpty() ? Collations.Derivation.createImplicit(type.getCollation()) : collation);
      if (values.isEmpty()) {
        return new Constant(type, List.of());
      }
      Expression array = context.factory.createCall("array", values);
      return context.coerce(array, type.inheritCollation(array.type()));
    }
    Expression value =
        TypeCoercion.isString(type)
            ? new CompositeValues(scope, this).bindPrinted(operand)
            : bindTerm(operand);
    Expression result = castValue(operand, value, declaration);
    if (result instanceof Constant) {
      context.declaredValues.add(result);
    } else if (type.getScalarType().precision() >= 0) {
      // A cast to the derived type is omitted. Other uses of its operand stay undeclared.
      if (result instanceof Column(int id, String name, SqlType columnType)) {
        result = new Column(id, name, columnType);
      }
      context.castResults.add(result);
    }
    return result;
  }

  /** Converts {@code value}, which is the bound {@code operand}. */
  private Expression castValue(Term operand, Expression value, ColumnDescriptor declaration) {
    SqlType target =
        ZeroBasedArrays.keepLowerBound(value.type(), declaration.type())
            .inheritCollation(value.type());
    return isDomainInput(operand, value, declaration)
        ? context.coerce(
            value.type().equals(SqlType.UNKNOWN)
                ? value
                : context.coerce(
                    value, TypeCoercion.removeModifiers(target), CoercionContext.EXPLICIT),
            target,
            CoercionContext.ASSIGNMENT)
        : context.coerce(value, target, CoercionContext.EXPLICIT);
  }
}
