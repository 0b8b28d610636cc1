package dev.convoy.optimizer.binder;

import dev.convoy.parser.syntax.FromItem;
import dev.convoy.parser.syntax.QualifiedName;
import dev.convoy.parser.syntax.Term;
import dev.convoy.plan.catalog.ColumnDescriptor;
import dev.convoy.plan.catalog.FunctionDescriptor;
import dev.convoy.plan.catalog.RelationReference;
import dev.convoy.plan.catalog.RowPolicy;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.catalog.ViewDescriptor;
import dev.convoy.plan.evaluation.DeferredErrors;
import dev.convoy.plan.expression.And;
import dev.convoy.plan.expression.Cast;
import dev.convoy.plan.expression.Coalesce;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.ComparisonOperator;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Scan;
import dev.convoy.plan.node.SortKey;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.SqlType;
import dev.convoy.types.TypeKind;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Binds the FROM clause of one block. */
final class FromBinder {
  /** A bound FROM item. */
  record Source(PlanNode plan, Namespace namespace, List<SortKey> order) {}

  private static final Constant FULL_PERCENTAGE = new Constant(SqlType.DOUBLE, 100.0);

  /**
   * PostgreSQL reads these tables through an index, and drivers rely on its order without ORDER BY.
   */
  private static final Map<QualifiedName, List<String>> CATALOG_ORDERS =
      Map.of(new QualifiedName("pg_catalog", "pg_attribute"), List.of("attrelid", "attnum"));

  /** The scope of the block, with an empty namespace. */
  private final Scope scope;

  private final BindingContext context;

  FromBinder(Scope scope) {
    this.scope = scope;
    this.context = scope.context();
  }

  /**
   * Binds {@code items} and joins them to {@code first}, the target of a write, if there is one.
   */
  Source bindItems(@Nullable Source first, List<FromItem> items) {
    Source source = first;
    for (FromItem item : items) {
      Source right =
          bindItem(item, source == null ? scope : scope.withNamespace(source.namespace()));
      source =
          source == null
              ? right
              : new Source(
                  new LogicalJoinBuilder(context, source.plan(), right.plan())
                      .createJoin(FromItem.JoinType.INNER, Constant.TRUE),
                  source.namespace().concatenate(right.namespace()),
                  List.of());
    }
    return source != null
        ? source
        : new Source(PlanBuilder.createSingleRow(context).getPlan(), Namespace.EMPTY, List.of());
  }

  /** Binds {@code item}; {@code lateralScope} also has the items to its left. */
  private Source bindItem(FromItem item, Scope lateralScope) {
    scope.block().clause = Clause.FROM;
    return switch (item) {
      case FromItem.Table table -> bindNamedRelation(table);
      // A system view also serves as the table function of its name.
      case FromItem.TableFunction function
          when function.call().arguments().isEmpty()
              && !function.call().hasUserSchema()
              && context.isSystemRelation(
                  new QualifiedName("pg_catalog", function.call().name())) ->
          bindItem(
              new FromItem.Table(
                  new QualifiedName("pg_catalog", function.call().name()), function.alias()),
              lateralScope);
      case FromItem.Derived derived ->
          createSource(
              QueryBinder.bindQuery(derived.isLateral() ? lateralScope : scope, derived.query()),
              null,
              derived.alias());
      case FromItem.TableFunction function -> {
        Source source =
            createSource(
                bindFunction(function, lateralScope.createBlock()),
                function.call().name(),
                function.alias());
        FunctionDescriptor rowFunction = context.rowFunctions.get(function);
        boolean isAmbiguous = rowFunction != null && rowFunction.hasAmbiguousResult();
        if (source.namespace().fields().size() == 1
            && function.columnTypes().isEmpty()
            && (rowFunction == null || isAmbiguous)) {
          context.scalarFields.addAll(source.namespace().fields());
          if (isAmbiguous) {
            context.ambiguousFields.addAll(source.namespace().fields());
          }
        }
        Optional.ofNullable(rowFunction)
            .filter(_ -> !isAmbiguous && !function.withOrdinality())
            .flatMap(callee -> ResultTables.findCurrentNames(context, callee))
            .ifPresent(names -> scope.block().currentNames.put(source.namespace().fields(), names));
        yield source;
      }
      case FromItem.Sample sample -> bindSample(sample, lateralScope);
      case FromItem.Joined join -> bindJoin(join, lateralScope);
    };
  }

  private Source bindNamedRelation(FromItem.Table table) {
    QualifiedName name = table.name();
    Relation relation = bindTable(name);
    Source source = createSource(relation, name.name(), table.alias());
    if (findCommonTable(name) != null) {
      return source;
    }
    scope
        .block()
        .currentNames
        .put(
            source.namespace().fields(),
            context
                .findStoredNames()
                .flatMap(names -> names.findCurrentNames(name))
                .orElse(relation.names()));
    if (context.isSystemRelation(name)) {
      context.systemFields.addAll(source.namespace().fields());
      context.collations.addSystemColumns(source.namespace().fields());
    }
    QualifiedName currentName = context.resolveName(name).orElseThrow();
    context.relationNames.put(source.namespace().fields(), currentName);
    if (table.alias() != null) {
      return source;
    }
    String schema =
        context
            .findStoredNames()
            .flatMap(names -> names.findReference(name))
            .map(RelationReference::schema)
            .orElseGet(() -> context.catalog.resolveSchema(currentName.getSchema()));
    return new Source(
        source.plan(),
        source.namespace().withQualifiedName(new QualifiedName(schema, name.name())),
        source.order());
  }

  private CommonTables.@Nullable Entry findCommonTable(QualifiedName name) {
    return name.schema() == null ? scope.commonTables().get(name.name()) : null;
  }

  private Source bindSample(FromItem.Sample sample, Scope lateralScope) {
    Source table = bindItem(sample.table(), lateralScope);
    Expression percentage =
        context.coerceArgument(
            "TABLESAMPLE",
            scope.enterClause(Clause.FROM).bindTerm(sample.percentage()),
            SqlType.DOUBLE);
    Expression isValid =
        new And(
            List.of(
                context.factory.createComparison(
                    ComparisonOperator.GREATER_OR_EQUAL,
                    percentage,
                    new Constant(SqlType.DOUBLE, 0.0)),
                context.factory.createComparison(
                    ComparisonOperator.LESS_OR_EQUAL, percentage, FULL_PERCENTAGE)));
    Expression isSampled =
        context.factory.createComparison(
            ComparisonOperator.LESS,
            context.factory.createTotalCall(
                "*", List.of(context.factory.createCall("random", List.of()), FULL_PERCENTAGE)),
            percentage);
    PlanBuilder builder = new PlanBuilder(context, table.plan());
    builder.addFilter(
        new Coalesce(
            List.of(
                DeferredErrors.createRaise(
                    PlanBuilder.createNotTrue(isValid),
                    SqlState.INVALID_TABLESAMPLE_ARGUMENT,
                    "sample percentage must be between 0 and 100"),
                isSampled)));
    return new Source(builder.getPlan(), table.namespace(), List.of());
  }

  private Source createSource(
      Relation relation, @Nullable String defaultName, FromItem.@Nullable Alias alias) {
    Relation projected =
        (alias == null ? relation : relation.renameColumns(alias.name(), alias.columnNames()))
            .projectValues(context);
    String name = alias == null ? defaultName : alias.name();
    if (alias != null) {
      context.deferredValues.recordAlias(projected.getColumns(), alias.name());
    }
    PlanNode plan =
        name == null || projected.values().isEmpty()
            ? projected.plan()
            : registerPresence(projected);
    List<String> names = projected.names();
    List<Column> columns = projected.getColumns();
    int visibleCount = names.size() - Collections.frequency(names, ViewNames.ADDED_COLUMN_NAME);
    Namespace namespace =
        Namespace.createTable(
            name, names.subList(0, visibleCount), columns.subList(0, visibleCount));
    scope
        .block()
        .addedColumns
        .put(namespace.fields(), columns.subList(visibleCount, columns.size()));
    return new Source(plan, namespace, projected.order());
  }

  /**
   * Returns the plan of {@code source}, with a constant column if an outer join may extend it and
   * all its columns are nullable.
   */
  private PlanNode registerPresence(Relation source) {
    Block block = scope.block();
    if (!block.hasOuterJoin) {
      block.rowPresence.put(source.values(), Constant.TRUE);
      return source.plan();
    }
    Expression presence =
        source.values().stream()
            .filter(context.properties.getNonNullColumns(source.plan())::contains)
            .findFirst()
            .orElse(Constant.TRUE);
    PlanBuilder builder = new PlanBuilder(context, source.plan());
    block.rowPresence.put(source.values(), builder.computeColumns(List.of(presence)).getFirst());
    return builder.getPlan();
  }

  private Relation bindTable(QualifiedName name) {
    CommonTables.Entry entry = findCommonTable(name);
    if (entry != null) {
      return entry.createReference(scope);
    }
    Optional<TableDescriptor> table = context.findTable(name);
    if (table.isEmpty()) {
      return expandView(
          name,
          context.findView(name).orElseThrow(() -> BindingContext.createUndefinedRelation(name)));
    }
    addDependency(
        table.get().schema(), table.get().isIndexStorage() ? name.name() : table.get().name());
    Scan scan = createScan(context, table.get(), false);

    scope
        .block()
        .grouping
        .keys
        .addTable(
            scan.columns(), table.get().primaryKey().stream().map(scan.columns()::get).toList());
    List<String> columnNames = getColumnNames(table.get());
    List<String> orderNames =
        CATALOG_ORDERS.get(new QualifiedName(table.get().schema(), name.name()));
    if (orderNames != null) {
      scope.block().catalogOrder =
          orderNames.stream()
              .map(
                  column ->
                      new SortKey(scan.columns().get(columnNames.indexOf(column)), false, false))
              .toList();
    }
    return recordReference(
        name,
        Relation.create(scan, columnNames)
            .withPlan(
                new PolicyBinder(context, table.get())
                    .filterRows(scan, List.of(RowPolicy.Command.SELECT))));
  }

  private void addDependency(String schema, String name) {
    context.recordRead(schema, name);
    context.dependencies.add(new QualifiedName(schema, name));
  }

  static List<String> getColumnNames(TableDescriptor table) {
    return table.columns().stream().map(ColumnDescriptor::name).toList();
  }

  /** Returns a scan of all columns in order, followed by the row id if {@code withRowId}. */
  static Scan createScan(BindingContext context, TableDescriptor table, boolean withRowId) {
    List<Column> columns = new ArrayList<>();
    List<Integer> ordinals = new ArrayList<>();
    for (ColumnDescriptor column : table.columns()) {
      ordinals.add(columns.size());
      columns.add(context.ids.createColumn(column.name(), column.type()));
      if (column.domainId() != null) {
        context.domainValues.put(columns.getLast(), column);
      }
    }
    TableDescriptor scanned = context.catalog.getScannedTable(table);
    if (withRowId) {
      ordinals.add(
          scanned.columns().size() > columns.size()
              ? columns.size()
              : TableDescriptor.ROW_ID_ORDINAL);
      columns.add(context.ids.createColumn("row_id", SqlType.BIGINT));
    }
    return new Scan(scanned, List.copyOf(columns), List.copyOf(ordinals));
  }

  private Relation expandView(QualifiedName name, ViewDescriptor view) {
    addDependency(view.schema(), view.name());
    return recordReference(name, ViewBinder.bindStoredView(context, view));
  }

  private Relation recordReference(QualifiedName name, Relation bound) {
    Relation relation =
        context.columnReads.trackRelation(context.resolveName(name).orElseThrow(), bound);
    Relation recorded =
        context.viewDependencies == null
            ? relation
            : context.viewDependencies.addReference(
                context.resolveName(name).orElseThrow(), relation);
    return context
        .findStoredNames()
        .map(names -> names.restoreColumns(name, recorded))
        .orElse(recorded);
  }

  private Relation bindFunction(FromItem.TableFunction function, Scope functionScope) {
    Term.FunctionCall call = function.call();
    functionScope.block().lacksFromClause = true;
    Relation inlined = new FunctionInliner(functionScope).tryBindTable(function);
    if (inlined != null) {
      return inlined;
    }
    ExpressionBinder expressions = functionScope.enterClause(Clause.FROM);
    Map<String, Expression> jsonColumns = new JsonColumns(functionScope).bindColumns(function);
    boolean isParallelUnnest = call.hasBuiltInName("unnest") && call.arguments().size() > 1;
    List<Term> calls =
        isParallelUnnest
            ? call.arguments().stream()
                .<Term>map(array -> new Term.FunctionCall("unnest", List.of(array)))
                .toList()
            : List.of(call);
    List<Expression> values =
        new ArrayList<>(
            jsonColumns.isEmpty() ? expressions.bindTerms(calls) : jsonColumns.values());
    List<String> names =
        new ArrayList<>(
            !jsonColumns.isEmpty()
                ? jsonColumns.keySet()
                : Collections.nCopies(
                    values.size(),
                    function.alias() == null || isParallelUnnest
                        ? call.name()
                        : function.alias().name()));
    SetCalls setCalls = functionScope.block().setCalls;
    Column ordinality =
        function.withOrdinality() ? context.ids.createColumn("ordinality", SqlType.BIGINT) : null;
    PlanBuilder builder = PlanBuilder.createSingleRow(context);
    setCalls.addToPlan(builder, ordinality);
    values.replaceAll(builder::prepareExpression);
    if (ordinality != null) {
      names.add(ordinality.name());
      values.add(setCalls.isEmpty() ? new Constant(SqlType.BIGINT, 1L) : ordinality);
    }
    return new Relation(builder.getPlan(), names, values, List.of());
  }

  private Source bindJoin(FromItem.Joined join, Scope lateralScope) {
    scope.block().hasOuterJoin |= join.type() != FromItem.JoinType.INNER;
    Source left = bindItem(join.left(), lateralScope);
    Source right =
        bindItem(
            join.right(),
            lateralScope.withNamespace(lateralScope.namespace().merge(left.namespace())));
    Namespace namespace = left.namespace().concatenate(right.namespace());
    LogicalJoinBuilder planner = new LogicalJoinBuilder(context, left.plan(), right.plan());
    List<String> usingNames =
        join.isNatural()
            ? getCommonNames(left.namespace(), right.namespace())
            : join.usingColumns();
    Source source =
        usingNames.isEmpty()
            ? new Source(
                planner.createJoin(join.type(), bindJoinCondition(namespace, join.condition())),
                namespace,
                List.of())
            : bindUsingJoin(planner, join, usingNames, left.namespace(), right.namespace());
    if (join.alias() == null) {
      return source;
    }
    List<Namespace.Field> fields = source.namespace().fields();
    List<String> names =
        Relation.applyAliases(
            join.alias().name(),
            fields.stream().map(Namespace.Field::name).toList(),
            join.alias().columnNames());
    fields.stream()
        .limit(join.alias().columnNames().size())
        .forEach(field -> context.usedColumns.add(field.column()));
    return new Source(
        source.plan(),
        Namespace.createTable(
            join.alias().name(), names, fields.stream().map(Namespace.Field::column).toList()),
        List.of());
  }

  private Expression bindJoinCondition(Namespace namespace, @Nullable Term term) {
    return scope
        .withNamespace(namespace)
        .enterClause(Clause.JOIN_CONDITION)
        .bindCondition("JOIN/ON", term);
  }

  private static List<String> getCommonNames(Namespace left, Namespace right) {
    Set<String> rightNames =
        right.fields().stream().map(Namespace.Field::name).collect(Collectors.toSet());
    return left.fields().stream()
        .map(Namespace.Field::name)
        .filter(rightNames::contains)
        .distinct()
        .toList();
  }

  private Source bindUsingJoin(
      LogicalJoinBuilder planner,
      FromItem.Joined join,
      List<String> names,
      Namespace left,
      Namespace right) {
    FromItem.JoinType type = join.type();
    DefinitionBinder.rejectDuplicateNames(names);
    List<Expression> equalities = new ArrayList<>();
    List<Expression> mergedValues = new ArrayList<>();
    for (String name : names) {
      Column leftColumn = getUsingColumn(left, name, "left");
      Column rightColumn = getUsingColumn(right, name, "right");
      context.usedColumns.addAll(List.of(leftColumn, rightColumn));
      List<Expression> sides = List.of(leftColumn, rightColumn);
      SqlType commonType = context.factory.getCommonType("JOIN/USING", sides);
      // The side that supplies the value also supplies the collation.
      List<Expression> unified =
          sides.stream()
              .map(
                  side ->
                      context.coerce(
                          side, commonType.withCollation(null).inheritCollation(side.type())))
              .toList();
      equalities.add(
          context.factory.createComparison(ComparisonOperator.EQUAL, leftColumn, rightColumn));
      mergedValues.add(
          switch (type) {
            // An inner join prefers the side that needs no cast.
            case INNER ->
                !unified.getFirst().equals(leftColumn) && unified.getLast().equals(rightColumn)
                    ? rightColumn
                    : unified.getFirst();
            case LEFT -> unified.getFirst();
            case RIGHT -> unified.getLast();
            case FULL -> new Coalesce(context.factory.unify("JOIN/USING", sides));
          });
      if (mergedValues.getLast() instanceof Column column
          && column.type().kind() == TypeKind.NUMERIC
          && !column.type().equals(SqlType.NUMERIC)
          && !leftColumn.type().equals(rightColumn.type())) {
        // The cast marks the precision, which covers both sides, as derived.
        mergedValues.set(mergedValues.size() - 1, new Cast(column, column.type(), false));
      }
      mergedValues.add(
          new DomainValues(context).withCommonDomain(mergedValues.removeLast(), sides));
    }
    PlanBuilder builder =
        new PlanBuilder(
            context, planner.createJoin(type, Expressions.createConjunction(equalities)));
    List<Column> mergedColumns = builder.computeColumns(mergedValues);
    for (int index = 0; index < mergedColumns.size(); index++) {
      scope
          .block()
          .grouping
          .keys
          .addMergedColumn(mergedColumns.get(index), mergedValues.get(index));
    }
    Namespace merged = Namespace.createTable(join.usingAlias(), names, mergedColumns);
    Namespace both = left.concatenate(right).concatenate(merged);
    List<Namespace.Field> fields = new ArrayList<>(merged.fields());
    both.fields().stream().filter(field -> !names.contains(field.name())).forEach(fields::add);
    return new Source(
        builder.getPlan(),
        new Namespace(List.copyOf(fields), both.tables(), both.qualifiedTables()),
        List.of());
  }

  private static Column getUsingColumn(Namespace namespace, String name, String side) {
    Column column = Namespace.findColumn(namespace.fields(), name);
    if (column == null) {
      throw new SqlException(
          SqlState.UNDEFINED_COLUMN,
          "column \"" + name + "\" specified in USING clause does not exist in " + side + " table");
    }
    return column;
  }
}
