package dev.convoy.optimizer.binder;

import dev.convoy.parser.syntax.ConstraintDefinition;
import dev.convoy.parser.syntax.FromItem;
import dev.convoy.parser.syntax.QualifiedName;
import dev.convoy.parser.syntax.Query;
import dev.convoy.parser.syntax.Statement;
import dev.convoy.parser.syntax.TableChange;
import dev.convoy.parser.syntax.Term;
import dev.convoy.parser.syntax.TypeName;
import dev.convoy.plan.catalog.Catalog;
import dev.convoy.plan.catalog.ColumnDescriptor;
import dev.convoy.plan.catalog.DomainDescriptor;
import dev.convoy.plan.catalog.FunctionDescriptor;
import dev.convoy.plan.catalog.RelationDescriptor;
import dev.convoy.plan.catalog.TableConstraint;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.catalog.TableDistribution;
import dev.convoy.plan.catalog.ViewDescriptor;
import dev.convoy.plan.evaluation.ConstantEvaluator;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Sort;
import dev.convoy.types.ObjectKind;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.SqlType;
import dev.convoy.types.format.PostgresTypes;
import dev.convoy.types.function.CoercionContext;
import dev.convoy.types.function.TypeCoercion;
import dev.convoy.types.time.EvaluationContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Binds statements against one catalog snapshot. */
public final class Binder {
  /**
   * Bounds the recursion of the optimizer and the executor. Each subquery of a block adds one or
   * two levels.
   */
  private static final int MAX_PLAN_DEPTH = 600;

  private final Catalog catalog;
  private final SearchPath searchPath;
  private final EvaluationContext evaluation;
  private final SqlFunctionProvider functions;
  private final Consumer<String> usageCheck;
  private final DefinitionRules definitionRules;

  public Binder(Catalog catalog, EvaluationContext evaluation, SqlFunctionProvider functions) {
    this(catalog, SearchPath.DEFAULT, evaluation, functions);
  }

  public Binder(
      Catalog catalog,
      SearchPath searchPath,
      EvaluationContext evaluation,
      SqlFunctionProvider functions) {
    this(catalog, searchPath, evaluation, functions, _ -> {}, DefinitionRules.DEFAULT);
  }

  /**
   * {@code usageCheck} receives each schema in which an argument of EXECUTE, or a statement of a
   * write set, looks up a name.
   */
  public Binder(
      Catalog catalog,
      SearchPath searchPath,
      EvaluationContext evaluation,
      SqlFunctionProvider functions,
      Consumer<String> usageCheck,
      DefinitionRules definitionRules) {
    this.definitionRules = definitionRules;
    this.usageCheck = usageCheck;
    this.searchPath = searchPath;
    this.catalog = catalog;
    this.evaluation = evaluation;
    this.functions = functions;
  }

  /**
   * Binds a statement under the {@code policies} of a role, whose privileges {@code readListener}
   * checks. A parameter of type UNKNOWN holds text, and gets its type from its context as a quoted
   * literal does. A parameter may also be a {@link dev.convoy.plan.expression.Parameter}.
   */
  public BoundStatement bind(
      Statement.Bindable statement,
      List<? extends Expression> parameters,
      ReadListener readListener,
      PolicyProvider policies) {
    return bindStatement(
        createContext(Parameters.createValues(parameters), readListener, policies), statement);
  }

  /**
   * Binds a definition that evaluates nothing by the signatures of the functions that it calls,
   * whose bodies may be invalid. Returns nothing for any other statement.
   *
   * @param isRestoring whether a policy or check may be added too. The check is then not tested
   *     against the rows, which come from the same backup.
   */
  public Optional<BoundStatement> bindWithoutBodies(
      Statement.Bindable statement, ReadListener readListener, boolean isRestoring) {
    if (!(statement instanceof Statement.CreateView
        || (isRestoring && addsOnlyConditions(statement))
        || statement instanceof Statement.CreateTable
        || statement instanceof Statement.CreateDomain
        || statement instanceof Statement.AlterDomain
        || (statement instanceof Statement.CreateMaterializedView view
            && !view.table().withData()))) {
      return Optional.empty();
    }
    BindingContext context =
        createContext(Parameters.createValues(List.of()), readListener, PolicyProvider.NONE);
    context.skipsFunctionBodies = true;
    return Optional.of(bindStatement(context, statement))
        .filter(
            bound ->
                !(bound instanceof BoundStatement.AlterDomain alter)
                    || alter.validations().isEmpty());
  }

  private static boolean addsOnlyConditions(Statement.Bindable statement) {
    return statement instanceof Statement.AlterTable alter
        && alter.changes().stream()
            .allMatch(
                change ->
                    change instanceof TableChange.CreatePolicy
                        || change
                            instanceof TableChange.AddConstraint(ConstraintDefinition.Check _));
  }

  /**
   * Infers the parameter types that are UNKNOWN in {@code declaredTypes} or missing from it, and
   * the result types.
   */
  public StatementDescription describe(Statement.Bindable statement, List<SqlType> declaredTypes) {
    return Parameters.bindPlaceholders(
        declaredTypes, parameters -> describe(statement, parameters));
  }

  /**
   * Binds a statement in which parameter n is a column with the id -n. A call that reads the clock
   * stays a call if the evaluation context has none.
   */
  public BoundStatement bindGeneric(
      Statement.Bindable statement, List<SqlType> parameterTypes, ReadListener readListener) {
    BindingContext context =
        createContext(Parameters.createColumns(parameterTypes), readListener, PolicyProvider.NONE);
    return bindStatement(context, statement);
  }

  private StatementDescription describe(Statement.Bindable statement, Parameters parameters) {
    BoundStatement bound = bindStatement(createContext(parameters), statement);
    return switch (bound) {
      case BoundQuery query ->
          new StatementDescription(
              parameters.getTypes(),
              parameters.getInferredDomains(),
              true,
              query.columnNames(),
              query.declaredTypes(),
              query.elementOids());

      case BoundStatement.Write write ->
          new StatementDescription(
              parameters.getTypes(),
              parameters.getInferredDomains(),
              !write.returningNames().isEmpty(),
              write.returningNames(),
              write.getDeclaredReturningTypes(),
              write.getReturningElementOids());
      default ->
          new StatementDescription(
              parameters.getTypes(),
              parameters.getInferredDomains(),
              false,
              List.of(),
              List.of(),
              Map.of());
    };
  }

  /**
   * Returns {@code sql}, from which {@code statement} was parsed, with time literals that depend on
   * neither the time zone nor the clock.
   */
  public String makeLiteralsAbsolute(
      String sql, Statement.Bindable statement, List<SqlType> parameterTypes) {
    BindingContext context = createContext(Parameters.createPlaceholders(parameterTypes));
    return context.textNormalizer.makeAbsoluteWithNames(
        sql,
        () -> {
          var _ = bindStatement(context, statement);
        });
  }

  /** Evaluates an argument of EXECUTE as a value of {@code type}. */
  public Constant evaluateArgument(Term argument, SqlType type) {
    BindingContext context = createCheckingContext();
    Expression value =
        context.coerceArgument(
            "EXECUTE",
            Scope.createRoot(context).enterClause(Clause.VALUES).bindTerm(argument),
            type);
    if (context.deferredValues.containsDeferredValue(value)) {
      throw SqlException.createUnsupported("a subquery in an EXECUTE parameter");
    }
    return new Constant(type, ConstantEvaluator.evaluate(value, evaluation));
  }

  /** Returns the default of {@code column}, as a constant if all rows get the same value. */
  public Expression bindDefault(ColumnDescriptor column) {
    BindingContext context = createContext(Parameters.createValues(List.of()));
    return context.factory.foldConstants(TargetTable.bindDefault(context, column));
  }

  public BoundChecks bindChecks(TableDescriptor table, List<TableConstraint.Check> checks) {
    RowExpressions expressions =
        new RowExpressions(createContext(Parameters.createValues(List.of())), table);
    return new BoundChecks(
        checks, expressions.row(), checks.stream().map(expressions::bindViolation).toList());
  }

  /** Returns the checks of the domain of {@code column}, and of its bases, that no longer bind. */
  public List<TableConstraint.Check> listInvalidChecks(ColumnDescriptor column) {
    DomainDescriptor domain = DomainDescriptor.findDomain(catalog, column).orElse(null);
    if (domain == null) {
      return List.of();
    }
    List<TableConstraint.Check> invalidChecks = new ArrayList<>(listInvalidChecks(domain.value()));
    for (TableConstraint.Check check : domain.checks()) {
      try {
        var _ =
            bindChecks(
                new UserTypes(createContext(Parameters.createValues(List.of())))
                    .createValueTable(domain),
                List.of(check));
      } catch (SqlException failure) {
        if (StoredViews.isTransient(failure)) {
          throw failure;
        }
        invalidChecks.add(check);
      }
    }
    return invalidChecks;
  }

  /** Returns a check for each column of {@code table} whose domain has constraints. */
  public List<DomainCheck> bindDomainChecks(
      TableDescriptor table, List<TableConstraint.Check> skippedChecks) {
    BindingContext context = createContext(Parameters.createValues(List.of()));
    context.skippedDomainChecks = skippedChecks;
    UserTypes types = new UserTypes(context);
    return table.columns().stream()
        .filter(types::hasConstraints)
        .map(
            column -> {
              DomainDescriptor domain = DomainDescriptor.findDomain(catalog, column).orElseThrow();
              Column value = context.ids.createColumn(column.name(), domain.value().type());
              return new DomainCheck(
                  table.columns().indexOf(column),
                  domain.isElementOf(column),
                  value,
                  types.addChecks(value, domain));
            })
        .toList();
  }

  /** Raises the error that binding a call of {@code function} would raise. */
  public void checkBody(FunctionDescriptor function) {
    BindingContext context = createContext(Parameters.createValues(List.of()));
    new FunctionInliner(Scope.createRoot(context))
        .checkBody(FunctionInvocation.createWithColumns(context, function));
  }

  public RelationDescriptor getTypeOrFunction(ObjectKind kind, QualifiedName name) {
    return new ObjectBinder(createContext(Parameters.createValues(List.of())))
        .getTypeOrFunction(kind, name);
  }

  /**
   * Returns {@code value} in the precision of the domain of {@code declaration}. Raises the error
   * of an assignment to that domain.
   */
  public Constant convertToDomain(Constant value, ColumnDescriptor declaration) {
    BindingContext context = createContext(Parameters.createValues(List.of()));
    Expression assigned =
        context.coerce(value, refreshType(declaration.type()), CoercionContext.ASSIGNMENT);

    new UserTypes(context)
        .checkValue(ConstantEvaluator.evaluate(assigned, evaluation), declaration);
    return new Constant(
        value.type(),
        ConstantEvaluator.evaluate(context.coerce(assigned, value.type()), evaluation));
  }

  /** Resolves a parameter type of PREPARE. */
  public ColumnDescriptor resolveParameterType(TypeName name) {
    return new UserTypes(createContext(Parameters.createValues(List.of()))).resolveType(name);
  }

  /** As above, for a Parse message. */
  public ColumnDescriptor resolveParameterType(int oid) {
    return new UserTypes(createContext(Parameters.createValues(List.of())))
        .findObjectByOid(oid & ~1)
        .filter(object -> !(object instanceof FunctionDescriptor))
        .map(type -> UserTypes.describeType(type, (oid & 1) == 1))
        .orElseGet(() -> new ColumnDescriptor("", PostgresTypes.getType(oid), true, null));
  }

  /** Returns {@code type} with the current labels if it is an enum, or an array of one. */
  public SqlType refreshType(SqlType type) {
    return Optional.ofNullable(type.getScalarType().enumType())
        .flatMap(enumType -> catalog.findRelation(enumType.typeId()))
        .map(object -> type.withScalarType(UserTypes.describeType(object, false).type()))
        .orElse(type);
  }

  /** Resolves a built-in type, and ignores its length, precision and scale. */
  public static SqlType resolveType(TypeName name) {
    return TypeCoercion.removeModifiers(TypeResolver.resolveType(name));
  }

  /** Checks no privileges: the caller first binds one statement of {@code form} by itself. */
  public WriteSetBinder createWriteSetBinder(WriteSetBinder.Form form) {
    return WriteSetBinder.create(createCheckingContext(), form);
  }

  /** Returns the context for text of a client that is no whole statement. */
  private BindingContext createCheckingContext() {
    BindingContext context = createContext(Parameters.createValues(List.of()));
    context.readListener =
        new ReadListener() {
          @Override
          public void handleRead(String schema, String name, @Nullable ViewDescriptor view) {
            handleSchemaUse(schema);
          }

          @Override
          public void handleSchemaUse(String schema) {
            usageCheck.accept(schema);
          }
        };
    return context;
  }

  /** For a binding whose result reads no rows: a description, a definition or an expression. */
  private BindingContext createContext(Parameters parameters) {
    return createContext(parameters, ReadListener.NONE, PolicyProvider.NONE);
  }

  private BindingContext createContext(
      Parameters parameters, ReadListener readListener, PolicyProvider policies) {
    BindingContext context =
        new BindingContext(catalog, evaluation, functions, parameters, readListener, policies);
    context.searchPath = searchPath;
    context.definitionRules = definitionRules;
    return context;
  }

  private static BoundStatement bindStatement(
      BindingContext context, Statement.Bindable statement) {
    try {
      VolatileReads volatileReads = VolatileReads.startCollecting(context);
      BoundStatement bound = dispatchStatement(context, statement);
      context.columnReads.reportReads();
      volatileReads.checkStatement(statement, bound);
      return bound;
    } catch (SqlException failure) {
      throw TypeResolver.classifyRowType(failure, context);
    }
  }

  private static BoundStatement dispatchStatement(
      BindingContext context, Statement.Bindable statement) {
    return switch (statement) {
      case Statement.Select select -> bindQuery(context, select.query());
      case Statement.Insert insert ->
          new InsertBinder(new WriteBinder(context, insert.with(), insert.target()))
              .bindInsert(insert);
      case Statement.Update update ->
          new UpdateBinder(new WriteBinder(context, update.with(), update.target()))
              .bindUpdate(update);
      case Statement.Delete delete ->
          new UpdateBinder(new WriteBinder(context, delete.with(), delete.target()))
              .bindDelete(delete);
      case Statement.Merge merge -> new MergeBinder(context, merge).bindMerge();
      case Statement.CopyFrom copy -> bindCopyFrom(context, copy);
      case Statement.CopyTo copy ->
          new BoundStatement.CopyTo(bindQuery(context, copy.query()), copy.options());
      case Statement.CreateTable create -> new DefinitionBinder(context).bindCreateTable(create);
      case Statement.CreateTableAs create ->
          new DefinitionBinder(context).bindCreateTableAs(create);
      case Statement.CreateView create -> new ViewBinder(context).bindCreateView(create);
      case Statement.CreateIndex create -> new IndexBinder(context).bindCreateIndex(create);
      case Statement.DropIndex drop -> new IndexBinder(context).bindDropIndex(drop);
      case Statement.Drop drop ->
          new DropBinder(new StoredViews(context), context.catalog)
              .bindDrop(drop, new ObjectBinder(context));
      case Statement.CreateSequence create -> new SequenceBinder(context).bindCreation(create);
      case Statement.AlterSequence alter -> new SequenceBinder(context).bindAlteration(alter);
      case Statement.CreateEnum create -> new EnumBinder(context).bindCreation(create);
      case Statement.AddEnumLabel add -> new EnumBinder(context).bindAddition(add);
      case Statement.RenameEnumLabel rename -> new EnumBinder(context).bindRename(rename);
      case Statement.CreateDomain create -> new DomainBinder(context).bindCreation(create);
      case Statement.AlterDomain alter -> new DomainBinder(context).bindAlteration(alter);
      case Statement.CreateFunction create -> new FunctionBinder(context).bindCreation(create);
      case Statement.CreateSchema create -> new BoundStatement.CreateSchema(create);
      case Statement.CreateMaterializedView create ->
          new MaterializedViewBinder(context).bindCreation(create);
      case Statement.Refresh refresh -> new MaterializedViewBinder(context).bindRefresh(refresh);
      case Statement.Rename rename -> new ObjectBinder(context).bindRename(rename);
      case Statement.Comment comment -> new ObjectBinder(context).bindComment(comment);
      case Statement.LockTable lock -> {
        lock.names()
            .forEach(
                name ->
                    new FromBinder(Scope.createRoot(context))
                        .bindItems(null, List.of(new FromItem.Table(name, null))));
        yield new BoundStatement.LockTable();
      }
      case Statement.Truncate truncate -> bindTruncate(context, truncate);
      case Statement.Analyze analyze ->
          new BoundStatement.Analyze(
              analyze.names().isEmpty()
                  ? context.catalog.getTables().stream()
                      .filter(table -> table.distribution() != TableDistribution.VIRTUAL)
                      .toList()
                  : analyze.names().stream().map(context::getStoredTable).toList(),
              analyze.commandTag());
      case Statement.AlterTable alter -> new ObjectBinder(context).bindAlter(alter);
    };
  }

  private static BoundStatement bindTruncate(BindingContext context, Statement.Truncate truncate) {
    List<TableDescriptor> tables =
        truncate.names().stream().map(context::getUserTable).distinct().toList();
    return new BoundStatement.Truncate(
        tables,
        tables.stream()
            .filter(_ -> truncate.restartsIdentity())
            .flatMap(table -> context.catalog.findRelation(table.schema(), table.name()).stream())
            .flatMap(table -> context.catalog.listOwnedSequences(table.relationId()).stream())
            .map(SequenceBinder::restartSequence)
            .toList());
  }

  private static BoundQuery bindQuery(BindingContext context, Query query) {
    return createQuery(
        context,
        QueryBinder.bindQuery(Scope.createRoot(context), query, QueryBinder.Usage.PRINTED));
  }

  private static BoundStatement bindCopyFrom(BindingContext context, Statement.CopyFrom copy) {
    TargetTable target = new TargetTable(context, context.getStoredTable(copy.table()));
    if (new PolicyBinder(context, target.descriptor()).isActive()) {
      throw SqlException.createUnsupported("COPY FROM with row-level security");
    }
    List<Integer> ordinals = target.getOrdinals(copy.columnNames());
    Map<Integer, Expression> defaults =
        IntStream.range(0, target.getColumnCount())
            .boxed()
            .filter(ordinal -> !ordinals.contains(ordinal))
            .collect(Collectors.toUnmodifiableMap(ordinal -> ordinal, target::bindDefault));
    SequenceOrder.checkRowValues(defaults.values());
    return new BoundStatement.CopyFrom(target.descriptor(), ordinals, defaults, copy.options());
  }

  /** Returns the query that yields the values of {@code relation} in its order. */
  static BoundQuery createQuery(BindingContext context, Relation relation) {
    checkDepth(relation.plan(), 1);
    CommonTables.rejectRepeatedDefinitions(context.properties, relation.plan(), false);
    Relation sorted =
        relation.isSorted()
            ? relation
            : relation.withPlan(new Sort(relation.plan(), relation.order()));
    PlanNode plan = SideEffects.enforceCalls(context, sorted.createUnorderedPlan(context));
    return new BoundQuery(
        plan,
        relation.names(),
        DeclaredModifiers.getDeclaredTypes(context, plan),
        new DomainValues(context).findElementOids(relation.values()),
        context.ids);
  }

  private static void checkDepth(PlanNode plan, int depth) {
    if (depth > MAX_PLAN_DEPTH) {
      throw new SqlException(
          SqlState.STATEMENT_TOO_COMPLEX,
          "the plan of the statement exceeds the limit of " + MAX_PLAN_DEPTH + " nested operators");
    }
    for (PlanNode input : plan.getInputs()) {
      checkDepth(input, depth + 1);
    }
  }
}
