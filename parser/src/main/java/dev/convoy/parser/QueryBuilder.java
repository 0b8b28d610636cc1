package dev.convoy.parser;

import dev.convoy.parser.grammar.PostgresParser;
import dev.convoy.parser.syntax.FromItem;
import dev.convoy.parser.syntax.GroupingItem;
import dev.convoy.parser.syntax.QualifiedName;
import dev.convoy.parser.syntax.Query;
import dev.convoy.parser.syntax.SelectItem;
import dev.convoy.parser.syntax.SortItem;
import dev.convoy.parser.syntax.Term;
import dev.convoy.parser.syntax.WindowDefinition;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import org.antlr.v4.runtime.ParserRuleContext;
import org.jspecify.annotations.Nullable;

/** Builds queries and their clauses from a parse tree. */
final class QueryBuilder {
  private final NestingLimit nesting = new NestingLimit();
  private final TermBuilder terms = new TermBuilder(this, nesting);

  TermBuilder getTermBuilder() {
    return terms;
  }

  Query buildQuery(PostgresParser.QueryContext context) {
    return buildQuery(buildCommonTables(context.withClause()), context.orderedQuery());
  }

  Query buildQuery(List<Query.CommonTable> with, PostgresParser.OrderedQueryContext context) {
    nesting.enter(NestingLimit.QUERY_DEPTH);
    PostgresParser.UnionChainContext chain = context.unionChain();
    Query inner =
        buildSetChain(
            chain.intersectChain(),
            chain.unionOperator(),
            operand ->
                buildSetChain(
                    operand.queryPrimary(), operand.intersectOperator(), this::buildPrimary));
    List<SortItem> orderBy = buildSortItems(context.orderBy());
    Term limit = context.limit() == null ? null : buildLimit(context.limit());
    Term offset = context.offset() == null ? null : terms.buildTerm(context.offset().expression());
    nesting.exit(NestingLimit.QUERY_DEPTH);
    // As in PostgreSQL, clauses outside parentheses belong to the query inside them.
    rejectRepetition("ORDER BY", !orderBy.isEmpty() && !inner.orderBy().isEmpty());
    rejectRepetition("LIMIT", limit != null && inner.limit() != null);
    rejectRepetition("OFFSET", offset != null && inner.offset() != null);
    rejectRepetition("WITH", !with.isEmpty() && !inner.with().isEmpty());
    Query query =
        new Query(
            with.isEmpty() ? inner.with() : with,
            inner.body(),
            orderBy.isEmpty() ? inner.orderBy() : orderBy,
            limit == null ? inner.limit() : limit,
            offset == null ? inner.offset() : offset,
            inner.withTies() || (context.limit() != null && context.limit().TIES() != null));
    if (query.withTies() && query.orderBy().isEmpty()) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR, "WITH TIES cannot be specified without ORDER BY clause");
    }
    return query;
  }

  private static void rejectRepetition(String clause, boolean isRepeated) {
    if (isRepeated) {
      throw new SqlException(SqlState.SYNTAX_ERROR, "multiple " + clause + " clauses not allowed");
    }
  }

  private Term buildLimit(PostgresParser.LimitContext context) {
    if (context.LIMIT() != null) {
      return context.ALL() != null ? new Term.NullLiteral() : terms.buildTerm(context.expression());
    }
    return context.valueExpression() == null
        ? new Term.NumberLiteral("1")
        : terms.buildTerm(context.valueExpression());
  }

  List<Query.CommonTable> buildCommonTables(PostgresParser.@Nullable WithClauseContext context) {
    if (context == null) {
      return List.of();
    }
    nesting.enter(NestingLimit.QUERY_DEPTH);
    List<Query.CommonTable> tables = new ArrayList<>();
    for (PostgresParser.CommonTableContext table : context.commonTable()) {
      tables.add(
          new Query.CommonTable(
              Lexemes.getName(table.identifier()),
              Lexemes.getNames(table.identifierList()),
              buildQuery(table.subquery().query()),
              table.MATERIALIZED() == null ? null : table.NOT() == null,
              context.RECURSIVE() != null));
    }
    nesting.exit(NestingLimit.QUERY_DEPTH);
    return List.copyOf(tables);
  }

  /**
   * Builds one SetOperation for each run of the same operator. Only a run of UNION is a single
   * level in a plan.
   */
  private <T> Query buildSetChain(
      List<T> operands,
      List<? extends ParserRuleContext> operators,
      Function<T, Query> buildOperand) {
    List<Query> run = new ArrayList<>(List.of(buildOperand.apply(operands.getFirst())));
    int levelCount = 0;
    for (int index = 0; index < operators.size(); index++) {
      String keywords = Lexemes.getKeywords(operators.get(index));
      Query.SetOperator operator =
          Query.SetOperator.valueOf(
              operators.get(index).getStart().getText().toUpperCase(Locale.ROOT));
      run.add(buildOperand.apply(operands.get(index + 1)));
      if (operator != Query.SetOperator.UNION
          || index + 1 == operators.size()
          || !keywords.equals(Lexemes.getKeywords(operators.get(index + 1)))) {
        nesting.enter(NestingLimit.QUERY_DEPTH);
        levelCount += NestingLimit.QUERY_DEPTH;
        run =
            new ArrayList<>(
                List.of(
                    new Query(
                        new Query.SetOperation(
                            operator, keywords.endsWith("_ALL"), List.copyOf(run)))));
      }
    }
    nesting.exit(levelCount);
    return run.getFirst();
  }

  private Query buildPrimary(PostgresParser.QueryPrimaryContext context) {
    if (context.select() != null) {
      return new Query(buildSelect(context.select()));
    }
    if (context.VALUES() != null) {
      List<List<Term>> rows = new ArrayList<>();
      if (context.LITERAL_LIST() != null) {
        LiteralListScanner.getItems(context.LITERAL_LIST())
            .forEach(row -> rows.add(((Term.Row) row).fields()));
      }
      context.valuesRow().forEach(row -> rows.add(terms.buildTerms(row.expressions())));
      return new Query(new Query.ValueRows(List.copyOf(rows)));
    }
    return context.TABLE() != null
        ? createTableQuery(Lexemes.getQualifiedName(context.qualifiedName()), List.of())
        : buildQuery(context.subquery().query());
  }

  /** Returns a query for the named columns of a table, or for all if there is none. */
  static Query createTableQuery(QualifiedName table, List<String> columnNames) {
    List<SelectItem> items =
        columnNames.isEmpty()
            ? List.of(new SelectItem(new Term.Star(List.of()), null))
            : columnNames.stream()
                .map(name -> new SelectItem(new Term.Name(List.of(name)), null))
                .toList();
    return new Query(
        new Query.Select(
            false,
            List.of(),
            items,
            List.of(new FromItem.Table(table, null)),
            null,
            List.of(),
            false,
            null,
            Map.of()));
  }

  private Query.Select buildSelect(PostgresParser.SelectContext context) {
    Map<String, WindowDefinition> windows = new LinkedHashMap<>();
    for (PostgresParser.NamedWindowContext window : context.namedWindow()) {
      String name = Lexemes.getName(window.identifier());
      if (windows.put(name, buildWindow(window.windowDefinition())) != null) {
        throw new SqlException(
            SqlState.WINDOWING_ERROR, "window \"" + name + "\" is already defined");
      }
    }
    PostgresParser.GroupByContext groupBy = context.groupBy();
    return new Query.Select(
        context.DISTINCT() != null,
        terms.buildTerms(context.expressions()),
        buildSelectItems(context.selectItems()),
        buildFromItems(context.fromList()),
        terms.buildOptionalTerm(context.where),
        groupBy == null
            ? List.of()
            : groupBy.groupingItem().stream().map(this::buildGroupingItem).toList(),
        groupBy != null && groupBy.DISTINCT() != null,
        terms.buildOptionalTerm(context.having),
        Collections.unmodifiableMap(windows));
  }

  List<SelectItem> buildSelectItems(PostgresParser.@Nullable SelectItemsContext context) {
    if (context == null) {
      return List.of();
    }
    List<SelectItem> items = new ArrayList<>();
    for (PostgresParser.SelectItemContext item : context.selectItem()) {
      items.add(
          new SelectItem(
              item.STAR() != null ? new Term.Star(List.of()) : terms.buildTerm(item.expression()),
              Lexemes.findName(item.label() != null ? item.label() : item.identifier())));
    }
    return List.copyOf(items);
  }

  private GroupingItem buildGroupingItem(PostgresParser.GroupingItemContext context) {
    if (context.SETS() != null) {
      return new GroupingItem.Sets(
          context.groupingItem().stream().map(this::buildGroupingItem).toList());
    }
    if (context.expressions() != null) {
      List<GroupingItem.Keys> elements =
          terms.buildTerms(context.expressions()).stream().map(QueryBuilder::createKeys).toList();
      return context.ROLLUP() != null
          ? new GroupingItem.Rollup(elements)
          : new GroupingItem.Cube(elements);
    }
    return context.expression() == null
        ? new GroupingItem.Keys(List.of())
        : createKeys(terms.buildTerm(context.expression()));
  }

  private static GroupingItem.Keys createKeys(Term term) {
    return new GroupingItem.Keys(
        term instanceof Term.Row(List<Term> fields) ? fields : List.of(term));
  }

  List<SortItem> buildSortItems(PostgresParser.@Nullable OrderByContext context) {
    if (context == null) {
      return List.of();
    }
    List<SortItem> items = new ArrayList<>();
    for (PostgresParser.SortItemContext item : context.sortItem()) {
      boolean isDescending = item.DESC() != null || item.GREATER() != null;
      items.add(
          new SortItem(
              terms.buildTerm(item.expression()),
              isDescending,
              item.NULLS() == null ? isDescending : item.FIRST() != null));
    }
    return List.copyOf(items);
  }

  WindowDefinition buildWindow(PostgresParser.WindowDefinitionContext context) {
    PostgresParser.FrameContext frame = context.frame();
    return new WindowDefinition(
        Lexemes.findName(context.identifier()),
        terms.buildTerms(context.expressions()),
        buildSortItems(context.orderBy()),
        frame == null
            ? null
            : new WindowDefinition.Frame(
                frame.unit.getText().toUpperCase(Locale.ROOT),
                buildFrameBound(frame.frameBound(0)),
                frame.BETWEEN() == null
                    ? new WindowDefinition.FrameBound("CURRENT_ROW", null)
                    : buildFrameBound(frame.frameBound(1)),
                frame.frameExclusion() == null
                    ? "NO_OTHERS"
                    : Lexemes.getKeywords(frame.frameExclusion())));
  }

  private WindowDefinition.FrameBound buildFrameBound(PostgresParser.FrameBoundContext context) {
    return context.valueExpression() == null
        ? new WindowDefinition.FrameBound(Lexemes.getKeywords(context), null)
        : new WindowDefinition.FrameBound(
            context.getStop().getText().toUpperCase(Locale.ROOT),
            terms.buildTerm(context.valueExpression()));
  }

  List<FromItem> buildFromItems(PostgresParser.@Nullable FromListContext context) {
    if (context == null) {
      return List.of();
    }
    List<FromItem> items = new ArrayList<>();
    for (PostgresParser.TableReferenceContext reference : context.tableReference()) {
      nesting.enter(1);
      items.add(buildTableReference(reference));
    }
    nesting.exit(items.size());
    return List.copyOf(items);
  }

  FromItem buildTableReference(PostgresParser.TableReferenceContext context) {
    List<PostgresParser.JoinContext> joins = context.join();
    nesting.enter(joins.size());
    FromItem item = buildTablePrimary(context.tablePrimary());
    for (PostgresParser.JoinContext join : joins) {
      FromItem.JoinType type =
          join.joinType() == null
              ? FromItem.JoinType.INNER
              : FromItem.JoinType.valueOf(
                  join.joinType().getStart().getText().toUpperCase(Locale.ROOT));
      item =
          new FromItem.Joined(
              type,
              item,
              join.tablePrimary() != null
                  ? buildTablePrimary(join.tablePrimary())
                  : buildTableReference(join.tableReference()),
              terms.buildOptionalTerm(join.expression()),
              Lexemes.getNames(join.identifierList()),
              Lexemes.findName(join.identifier()),
              join.NATURAL() != null,
              null);
    }
    nesting.exit(joins.size());
    return item;
  }

  private FromItem buildTablePrimary(PostgresParser.TablePrimaryContext context) {
    FromItem.Alias alias =
        context.alias() == null
            ? null
            : new FromItem.Alias(
                Lexemes.getName(context.alias().identifier()),
                Lexemes.getNames(context.alias().identifierList()));
    if (context.subquery() != null) {
      return new FromItem.Derived(
          buildQuery(context.subquery().query()), context.LATERAL() != null, alias);
    }
    if (context.functionCall() != null) {
      var columns = context.recordColumns();
      return new FromItem.TableFunction(
          terms.visitFunctionCall(context.functionCall()),
          context.ORDINALITY() != null,
          columns == null || alias == null
              ? alias
              : new FromItem.Alias(
                  alias.name(), columns.identifier().stream().map(Lexemes::getName).toList()),
          columns == null
              ? List.of()
              : columns.typeName().stream().map(Lexemes::getTypeName).toList());
    }
    if (context.qualifiedName() != null) {
      FromItem.Table table =
          new FromItem.Table(Lexemes.getQualifiedName(context.qualifiedName()), alias);
      return context.tableSample() == null ? table : buildSample(table, context.tableSample());
    }
    if (!(buildTableReference(context.tableReference()) instanceof FromItem.Joined join)) {
      throw new SqlException(SqlState.SYNTAX_ERROR, "syntax error at or near \")\"");
    }
    return alias == null
        ? join
        : new FromItem.Joined(
            join.type(),
            join.left(),
            join.right(),
            join.condition(),
            join.usingColumns(),
            join.usingAlias(),
            join.isNatural(),
            alias);
  }

  private FromItem buildSample(FromItem.Table table, PostgresParser.TableSampleContext context) {
    String method = Lexemes.getName(context.identifier());
    if (context.REPEATABLE() != null || !(method.equals("bernoulli") || method.equals("system"))) {
      throw SqlException.createUnsupported(
          "TABLESAMPLE " + (context.REPEATABLE() != null ? "with REPEATABLE" : method));
    }
    return new FromItem.Sample(table, terms.buildTerm(context.percentage));
  }
}
