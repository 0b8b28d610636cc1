package dev.convoy.optimizer.binder;

import dev.convoy.parser.SqlParser;
import dev.convoy.parser.syntax.FromItem;
import dev.convoy.parser.syntax.Query;
import dev.convoy.parser.syntax.Term;
import dev.convoy.plan.catalog.Catalog;
import dev.convoy.plan.catalog.ColumnDescriptor;
import dev.convoy.plan.catalog.FunctionDescriptor;
import dev.convoy.plan.catalog.ObjectReferences;
import dev.convoy.plan.catalog.SchemaNames;
import dev.convoy.plan.catalog.ViewDescriptor;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.node.Limit;
import dev.convoy.plan.node.SortKey;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.SqlType;
import dev.convoy.types.aggregate.AggregateRegistry;
import dev.convoy.types.function.CoercionContext;
import dev.convoy.types.function.SetFunctions;
import dev.convoy.types.function.TypeCoercion;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Replaces the call of a user's function by its body. A query in the body becomes a subquery that
 * is correlated through the arguments.
 */
record FunctionInliner(Scope scope) {
  /** Returns the argument that a name in a body denotes, or null. A column takes precedence. */
  static @Nullable Expression findArgument(Scope scope, List<String> parts) {
    List<Expression> arguments = scope.arguments();
    if (arguments == null || scope.context().enclosingFunctions.isEmpty()) {
      return null;
    }
    FunctionDescriptor function = scope.context().enclosingFunctions.getLast();
    int index =
        function.parameters().stream()
            .map(ColumnDescriptor::name)
            .toList()
            .indexOf(parts.getLast());
    boolean isArgument =
        index >= 0
            && (parts.size() == 1
                ? scope.findColumn(parts.getFirst()) == null
                : parts.size() == 2
                    && parts.getFirst().equals(function.functionName())
                    && Namespace.findColumn(
                            Objects.requireNonNullElse(
                                scope.findTable(parts.getFirst()), List.of()),
                            parts.getLast())
                        == null);
    return isArgument ? arguments.get(index) : null;
  }

  /** Returns the result of a function with one column: an array if it returns a set. */
  Expression bindValue(FunctionInvocation call) {
    BindingContext context = scope.context();
    FunctionDescriptor function = call.function();
    Query query = parseBody(function);
    Term term = function.returnsSet() ? null : findPlainTerm(query);
    Expression value =
        new VolatileSubqueries(scope, call)
            .separateCalls(
                bindBody(
                    call,
                    body ->
                        term == null
                            ? bindQueryValue(call, body, query)
                            : bindPlainTerm(call, body, term)));
    Expression guard = context.factory.foldConstants(call.createGuard());
    Expression result =
        guard.equals(Constant.TRUE) ? value : PlanBuilder.createGuarded(guard, value);
    List<Expression> required = listRequiredArguments(call, term, value);
    return required.isEmpty() || guard.equals(Constant.FALSE)
        ? result
        : PlanBuilder.createGuarded(SideEffects.createReadCondition(context, required), result);
  }

  private Expression bindQueryValue(FunctionInvocation call, Scope body, Query query) {
    BindingContext context = scope.context();
    Relation rows = bindRows(call, body, query);
    return call.function().returnsSet()
        ? body.enterClause(Clause.VALUES).collectArray(rows)
        : context.deferredValues.addSingleRowSubquery(rows.createUnorderedPlan(context)).getFirst();
  }

  /**
   * Returns the arguments that may call a sequence, if they must be evaluated even where {@code
   * value} does not read them. PostgreSQL does so unless it inlines the body: a plain {@code term}
   * that has no subquery and repeats no volatile argument.
   */
  private List<Expression> listRequiredArguments(
      FunctionInvocation call, @Nullable Term term, Expression value) {
    BindingContext context = scope.context();
    if (!context.hasSequenceCall) {
      return List.of();
    }
    List<Expression> arguments =
        call.arguments().stream().filter(context.deferredValues::containsVolatileValue).toList();
    return term == null
            || SyntaxTrees.streamNodes(term, Query.class).findAny().isPresent()
            || arguments.stream().anyMatch(argument -> countOccurrences(value, argument) > 1)
        ? arguments
        : List.of();
  }

  private static int countOccurrences(Expression value, Expression argument) {
    return value.equals(argument)
        ? 1
        : value.getOperands().stream()
            .mapToInt(operand -> countOccurrences(operand, argument))
            .sum();
  }

  /**
   * Returns null unless {@code item} may call a user's function that returns a set or several
   * columns.
   */
  @Nullable Relation tryBindTable(FromItem.TableFunction item) {
    BindingContext context = scope.context();
    if (FunctionInvocation.listCandidates(context, item.call()).stream()
        .noneMatch(function -> function.returnsSet() || function.hasOutputColumns())) {
      return null;
    }
    FunctionInvocation call =
        FunctionInvocation.tryResolve(
            context,
            item.call(),
            scope.enterClause(Clause.VALUES).bindTerms(item.call().arguments()));
    if (call == null) {
      return null;
    }
    if (!item.columnTypes().isEmpty()) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR,
          "a column definition list is redundant for function " + item.call().name());
    }
    FunctionDescriptor function = call.function();
    if (function.returnsRow() || function.hasAmbiguousResult()) {
      context.rowFunctions.put(item, function);
    }
    List<String> names =
        function.results().stream()
            .map(
                result ->
                    !result.name().isEmpty()
                        ? result.name()
                        : item.alias() == null ? item.call().name() : item.alias().name())
            .toList();
    PlanBuilder builder = PlanBuilder.createSingleRow(context);
    if (item.withOrdinality()) {
      if (!function.returnsSet() || names.size() > 1) {
        throw SqlException.createUnsupported(
            "WITH ORDINALITY for the rows of function " + function.functionName());
      }
      Expression array = bindValue(call);
      Expression element =
          scope.block().setCalls.addCall("unnest", List.of(array), array.type().getScalarType());
      Column ordinality = context.ids.createColumn("ordinality", SqlType.BIGINT);
      scope.block().setCalls.addToPlan(builder, ordinality);
      // The order keeps the ordinality in a projected plan.
      Relation elements =
          ResultTables.bindColumns(
              context,
              function,
              new Relation(
                  builder.getPlan(),
                  names,
                  List.of(
                      new DomainValues(context).withDomain(element, function.results().getFirst())),
                  List.of(new SortKey(ordinality, false, false))));
      return new Relation(
          elements.plan(),
          List.of(elements.names().getFirst(), ordinality.name()),
          List.of(elements.values().getFirst(), ordinality),
          List.of());
    }
    FunctionInvocation prepared =
        new FunctionInvocation(
            function,
            call.arguments().stream().map(builder::prepareExpression).toList(),
            call.input());
    Relation rows = bindTable(prepared);
    boolean needsJoin =
        !function.returnsSet()
            || call.arguments().stream().anyMatch(context.deferredValues::containsDeferredValue);
    return ResultTables.bindColumns(
        context,
        function,
        new Relation(
            needsJoin
                ? new LogicalJoinBuilder(context, builder.getPlan(), rows.plan())
                    .createJoin(
                        function.returnsSet() ? FromItem.JoinType.INNER : FromItem.JoinType.LEFT,
                        Constant.TRUE)
                : rows.plan(),
            names,
            rows.values(),
            rows.order()));
  }

  /** Raises the error of {@code call} in a SELECT without FROM. */
  void checkBody(FunctionInvocation call) {
    scope.block().lacksFromClause = true;
    Object _ =
        call.function().returnsSet() || call.function().results().size() > 1
            ? bindTable(call)
            : bindValue(call);
  }

  private Query parseBody(FunctionDescriptor function) {
    return SqlParser.parseQuery(
        scope.context().skipsFunctionBodies
            ? "SELECT NULL" + ", NULL".repeat(function.results().size() - 1)
            : function.body().querySql());
  }

  /** Returns {@code function} with a body whose names keep the meaning that they have now. */
  FunctionDescriptor normalizeBody(FunctionDescriptor function) {
    BindingContext context = scope.context();
    FunctionInvocation call = FunctionInvocation.createWithColumns(context, function);
    Query query = SqlParser.parseQuery(function.body().querySql());
    return bindBody(
        call,
        body -> {
          ViewDependencies dependencies = ViewDependencies.startCollecting(context, null);
          String sql =
              context.textNormalizer.makeAbsolute(
                  function.body().querySql(),
                  () -> {
                    Term term = function.returnsSet() ? null : findPlainTerm(query);
                    Object _ =
                        term == null
                            ? bindRows(call, body, query)
                            : bindPlainTerm(call, body, term);
                  });
          return function.withBody(
              sql,
              new FunctionDescriptor.Binding(
                  dependencies.listReferences(), dependencies.listDependencies(), null));
        });
  }

  private Expression bindPlainTerm(FunctionInvocation call, Scope body, Term term) {
    return convertResult(call, body.enterClause(Clause.VALUES).bindTerm(term), 0);
  }

  private Relation bindTable(FunctionInvocation call) {
    return bindBody(call, body -> bindRows(call, body, parseBody(call.function())));
  }

  private Relation bindRows(FunctionInvocation call, Scope body, Query query) {
    BindingContext context = scope.context();
    FunctionDescriptor function = call.function();
    Relation rows = QueryBinder.bindQuery(body, query);
    if (rows.values().size() != function.results().size()) {
      throw createMismatch(
          function, rows.values().size() + " columns instead of " + function.results().size());
    }
    if (context.properties.isVolatile(rows.plan())) {
      // Calls with equal arguments would share one result.
      throw SqlException.createUnsupported(
          "a volatile call in the query of function " + function.functionName());
    }
    boolean needsLimit =
        !function.returnsSet() && !context.properties.isUnique(rows.plan(), Set.of());
    PlanBuilder builder =
        new PlanBuilder(
            context,
            needsLimit
                ? new Limit(
                    rows.plan(),
                    rows.order(),
                    new Constant(SqlType.BIGINT, 1L),
                    new Constant(SqlType.BIGINT, 0L),
                    false)
                : rows.plan());
    builder.addFilter(call.createGuard());
    if (function.returnsSet() || function.results().size() > 1) {
      new VolatileSubqueries(scope, call).correlateRows(builder, rows.values());
    }
    List<Expression> values =
        IntStream.range(0, rows.values().size())
            .mapToObj(
                index ->
                    new DomainValues(context)
                        .withDomain(
                            builder.prepareExpression(
                                convertResult(call, rows.values().get(index), index)),
                            function.results().get(index)))
            .toList();
    Relation results = rows.withPlan(builder.getPlan()).withValues(values);
    return (function.returnsSet() ? results : results.removeOrder()).projectValues(context);
  }

  private Expression convertResult(FunctionInvocation call, Expression value, int index) {
    FunctionDescriptor function = call.function();
    ColumnDescriptor result = function.results().get(index);
    if (!TypeCoercion.canCoerce(value.type(), result.type(), CoercionContext.ASSIGNMENT)) {
      throw createMismatch(function, value.type() + " instead of " + result.type());
    }
    return new UserTypes(scope.context())
        .addChecksUnlessDeclared(
            scope
                .context()
                .coerce(
                    value,
                    call.getResultType(scope.context(), index, value.type()),
                    CoercionContext.ASSIGNMENT),
            value,
            result);
  }

  private static SqlException createMismatch(FunctionDescriptor function, String description) {
    return new SqlException(
        SqlState.INVALID_FUNCTION_DEFINITION,
        "return type mismatch in function %s: its query returns %s"
            .formatted(function.functionName(), description));
  }

  /** Returns the only item of a SELECT that has no other clause and always one row, or null. */
  private @Nullable Term findPlainTerm(Query query) {
    if (!(query.body() instanceof Query.Select select)
        || select.items().size() != 1
        || !query.equals(Query.createSelect(select.items()))) {
      return null;
    }
    return SyntaxTrees.streamNodes(query, Term.FunctionCall.class)
            .anyMatch(
                call ->
                    call.over() != null
                        || AggregateRegistry.isAggregate(call.name())
                        || SetFunctions.containsFunction(call.name())
                        || mayReturnSet(call))
        ? null
        : select.items().getFirst().term();
  }

  /** Returns the schema that an element of a function's search path stands for. */
  private String expandUser(String schema) {
    if (!schema.equals(SearchPath.USER_SCHEMA)) {
      return schema;
    }
    // Unlike findValue, this fails a binding whose plan other roles would share.
    SqlFunction function = scope.context().functions.findFunction("current_user", 0).orElse(null);
    return function != null
            && new CallBinder(scope, scope.enterClause(Clause.VALUES))
                    .expandFunction("current_user", function, List.of())
                instanceof Constant(_, String userName)
            && SchemaNames.isUserSchema(userName)
        ? userName
        : schema;
  }

  private boolean mayReturnSet(Term.FunctionCall call) {
    Catalog catalog = scope.context().catalog;
    ObjectReferences.Name name =
        new ObjectReferences.Name(true, Objects.requireNonNullElse(call.schema(), ""), call.name());
    return (name.findId().isPresent()
            ? name.listObjects(catalog)
            : catalog.listFunctions(call.name()))
        .stream()
            .anyMatch(
                object -> object instanceof FunctionDescriptor function && function.returnsSet());
  }

  /** A body has the privileges and policies of the statement's role, also below a view. */
  private <T> T bindBody(FunctionInvocation call, Function<Scope, T> binding) {
    BindingContext context = scope.context();
    FunctionDescriptor function = call.function();
    if (context.enclosingFunctions.stream()
        .anyMatch(caller -> caller.relationId() == function.relationId())) {
      throw SqlException.createUnsupported(
          "the recursive call of function " + function.functionName());
    }
    // The names of a standard body are resolved once, for all roles.
    boolean expandsUser =
        (function.body().binding() == null || function.setsSearchPath())
            && !context.skipsFunctionBodies;
    SqlFunctionProvider outerFunctions = context.functions;
    SearchPath outerPath = context.searchPath;
    ViewDescriptor outerView = context.enclosingView;
    ViewDescriptor outerReadingView = context.readingView;
    List<String> schemas =
        Stream.concat(
                function.body().hasFixedPath() ? Stream.of() : outerPath.schemas().stream(),
                function.body().searchedSchemas().stream()
                    .map(schema -> expandsUser ? expandUser(schema) : schema))
            .distinct()
            .toList();
    context.searchPath = new SearchPath(schemas);
    if (function.setsSearchPath() && !context.skipsFunctionBodies) {
      context.functions =
          context.sessionFunctions.withSearchPath(function.body().searchedSchemas());
    }
    context.enclosingView = null;
    context.readingView = null;
    context.enclosingFunctions.add(function);
    T result =
        context.bindNested(
            () ->
                context.deferredValues.bindIsolated(
                    () ->
                        context.textNormalizer.bindFunctionBody(
                            function.findBoundBody().orElse(null),
                            () ->
                                binding.apply(
                                    Scope.createFunctionBody(
                                        context, call.listParameterValues(context))))));
    context.enclosingFunctions.removeLast();
    context.enclosingView = outerView;
    context.readingView = outerReadingView;
    context.searchPath = outerPath;
    context.functions = outerFunctions;
    return result;
  }
}
