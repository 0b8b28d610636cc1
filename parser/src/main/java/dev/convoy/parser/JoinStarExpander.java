package dev.convoy.parser;

import static dev.convoy.parser.QueryScopes.getQualifier;
import static dev.convoy.types.function.StringFunctions.quoteIdentifier;

import dev.convoy.parser.grammar.PostgresParser.CommonTableContext;
import dev.convoy.parser.grammar.PostgresParser.FunctionCallContext;
import dev.convoy.parser.grammar.PostgresParser.IdentifierListContext;
import dev.convoy.parser.grammar.PostgresParser.JoinContext;
import dev.convoy.parser.grammar.PostgresParser.NameContext;
import dev.convoy.parser.grammar.PostgresParser.QualifiedNameContext;
import dev.convoy.parser.grammar.PostgresParser.QueryPrimaryContext;
import dev.convoy.parser.grammar.PostgresParser.SelectContext;
import dev.convoy.parser.grammar.PostgresParser.SelectItemContext;
import dev.convoy.parser.grammar.PostgresParser.SubqueryContext;
import dev.convoy.parser.grammar.PostgresParser.TablePrimaryContext;
import dev.convoy.parser.grammar.PostgresParser.TableReferenceContext;
import dev.convoy.types.function.StringFunctions;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.tree.ParseTree;
import org.jspecify.annotations.Nullable;

/** Expands one {@code *} over joins that merge columns or have an alias into its old columns. */
final class JoinStarExpander {
  /** The name of one column whose name the parse tree does not determine. */
  private static final String UNKNOWN_NAME = "";

  /** The name that represents an unknown number of columns. No identifier contains NUL. */
  private static final String UNKNOWN_COLUMNS = "\0";

  private record Column(String name, String sql) {}

  private final QueryRenamer query;
  private final Map<TablePrimaryContext, String> starLists;

  /** The subqueries on the call stack, which ends the recursion of WITH RECURSIVE. */
  private final Set<SubqueryContext> activeSubqueries;

  /** The edits that add the aliases to which the expansion refers. */
  private final List<Runnable> edits = new ArrayList<>();

  private boolean isExpandable = true;

  JoinStarExpander(QueryRenamer query, Map<TablePrimaryContext, String> starLists) {
    this(query, starLists, new HashSet<>());
  }

  private JoinStarExpander(
      QueryRenamer query,
      Map<TablePrimaryContext, String> starLists,
      Set<SubqueryContext> activeSubqueries) {
    this.query = query;
    this.starLists = starLists;
    this.activeSubqueries = activeSubqueries;
  }

  boolean canExpandStar(SelectContext select) {
    expandSelect(select, false);
    List<String> qualifiers =
        QueryScopes.listItems(select).stream()
            .filter(item -> QueryScopes.listAliasedJoins(item).isEmpty())
            .map(QueryScopes::getQualifier)
            .filter(qualifier -> !qualifier.isEmpty())
            .toList();
    return isExpandable && Set.copyOf(qualifiers).size() == qualifiers.size();
  }

  /** Returns the select list for a {@code *} of {@code select}, and edits its FROM clause. */
  String expandStar(SelectContext select) {
    List<Column> columns = expandSelect(select, false);
    edits.forEach(Runnable::run);
    return columns.stream()
        .map(Column::sql)
        .filter(sql -> !sql.isEmpty())
        .collect(Collectors.joining(", "));
  }

  private List<Column> expandSelect(SelectContext select, boolean needsNames) {
    List<Column> columns = new ArrayList<>();
    select
        .fromList()
        .tableReference()
        .forEach(reference -> columns.addAll(expandReference(reference, needsNames)));
    return columns;
  }

  private List<Column> expandReference(TableReferenceContext reference, boolean needsNames) {
    List<JoinContext> joins = reference.join();
    int lastMergeIndex =
        joins.stream()
            .map(join -> join.NATURAL() != null || join.USING() != null)
            .toList()
            .lastIndexOf(true);
    List<Column> columns = expandItem(reference.tablePrimary(), needsNames || lastMergeIndex >= 0);
    for (int index = 0; index < joins.size(); index++) {
      JoinContext join = joins.get(index);
      boolean needsRightNames = needsNames || index <= lastMergeIndex;
      columns =
          expandJoin(
              join,
              columns,
              join.tablePrimary() != null
                  ? expandItem(join.tablePrimary(), needsRightNames)
                  : expandReference(join.tableReference(), needsRightNames));
    }
    return columns;
  }

  /** An alias of USING qualifies the merged columns, so they keep their types and values. */
  private List<Column> expandJoin(JoinContext join, List<Column> left, List<Column> right) {
    List<String> mergedNames =
        join.NATURAL() == null
            ? Lexemes.getNames(join.identifierList())
            : listNames(left).stream().filter(listNames(right)::contains).toList();
    List<Column> columns = new ArrayList<>();
    if (join.NATURAL() != null
        && (hasUnknownName(listNames(left)) || hasUnknownName(listNames(right)))) {
      return qualifyColumns("", List.of(UNKNOWN_COLUMNS));
    }
    if (!mergedNames.isEmpty()) {
      columns.addAll(qualifyColumns(ensureUsingAlias(join, mergedNames), mergedNames));
    }
    Stream.concat(left.stream(), right.stream())
        .filter(column -> !mergedNames.contains(column.name()))
        .forEach(columns::add);
    return columns;
  }

  private String ensureUsingAlias(JoinContext join, List<String> mergedNames) {
    if (join.identifier() != null) {
      return Lexemes.getName(join.identifier());
    }
    if (join.NATURAL() != null) {
      String clause =
          mergedNames.stream()
              .map(StringFunctions::quoteIdentifier)
              .collect(Collectors.joining(", ", " USING (", ")"));
      edits.add(() -> query.removeToken(join.NATURAL().getSymbol()));
      edits.add(() -> query.appendText(join, clause));
    }
    return addAlias(join, "merged");
  }

  private String addAlias(ParserRuleContext node, String prefix) {
    String alias = query.aliases.computeIfAbsent(node, _ -> query.createUnusedName(prefix));
    edits.add(() -> query.appendText(node, " AS " + quoteIdentifier(alias)));
    return alias;
  }

  private List<Column> expandItem(TablePrimaryContext item, boolean needsNames) {
    if (item.tableReference() != null && item.alias() == null) {
      return expandReference(item.tableReference(), needsNames);
    }
    String alias =
        getQualifier(item).isEmpty()
            ? addAlias(item, "subquery")
            : query.aliases.getOrDefault(item, getQualifier(item));
    if (!needsNames
        && query.wholeRowItems.stream()
            .noneMatch(inner -> QueryScopes.listAliasedJoins(inner).contains(item))) {
      return List.of(
          new Column(UNKNOWN_COLUMNS, starLists.getOrDefault(item, quoteIdentifier(alias) + ".*")));
    }
    return qualifyColumns(alias, listItemNames(item));
  }

  private List<Column> qualifyColumns(String alias, List<String> names) {
    isExpandable &= !hasUnknownName(names) && Set.copyOf(names).size() == names.size();
    return names.stream()
        .map(name -> new Column(name, quoteIdentifier(alias) + "." + quoteIdentifier(name)))
        .toList();
  }

  List<String> listItemNames(TablePrimaryContext item) {
    List<String> names = List.of(UNKNOWN_COLUMNS);
    if (item.tableReference() != null) {
      names = listNames(createNestedExpander().expandReference(item.tableReference(), true));
    } else if (item.subquery() != null) {
      names = listResultNames(item.subquery());
    } else if (item.qualifiedName() != null) {
      names = listRelationColumnNames(item.qualifiedName());
    } else if (query.changes.containsKey(item)) {
      names = query.changes.get(item).oldColumnNames();
    } else if (returnsOneColumn(item.functionCall())) {
      names =
          item.ORDINALITY() == null
              ? List.of(getQualifier(item))
              : List.of(getQualifier(item), "ordinality");
    }
    return item.alias() == null ? names : applyAliases(names, item.alias().identifierList());
  }

  private List<String> listRelationColumnNames(QualifiedNameContext name) {
    CommonTableContext table = RelationReferences.findCommonTable(name).orElse(null);
    if (table != null) {
      return applyAliases(listResultNames(table.subquery()), table.identifierList());
    }
    List<String> names = query.oldColumnNames.getOrDefault(name, List.of());
    return names.isEmpty() ? List.of(UNKNOWN_COLUMNS) : names;
  }

  private List<String> listResultNames(SubqueryContext subquery) {
    List<String> names = List.of(UNKNOWN_COLUMNS);
    if (!activeSubqueries.add(subquery)) {
      return names;
    }
    QueryPrimaryContext primary =
        subquery.query().orderedQuery().unionChain().intersectChain(0).queryPrimary(0);
    if (primary.subquery() != null) {
      names = listResultNames(primary.subquery());
    } else if (primary.qualifiedName() != null) {
      names = listRelationColumnNames(primary.qualifiedName());
    } else if (primary.select() != null) {
      names =
          QueryScopes.listSelectItems(primary.select()).stream()
              .flatMap(item -> listSelectedNames(primary.select(), item).stream())
              .toList();
    } else if (!primary.valuesRow().isEmpty()) {
      names =
          IntStream.rangeClosed(1, primary.valuesRow(0).expressions().expression().size())
              .mapToObj(number -> "column" + number)
              .toList();
    }
    activeSubqueries.remove(subquery);
    return names;
  }

  private List<String> listSelectedNames(SelectContext select, SelectItemContext item) {
    if (item.STAR() != null) {
      return listNames(createNestedExpander().expandSelect(select, true));
    }
    for (NameContext name : QueryScopes.findNodes(item, NameContext.class)) {
      if (item.equals(QueryScopes.findNamedItem(name))) {
        List<String> parts = QueryScopes.getParts(name);
        return name.STAR() == null
            ? List.of(parts.getLast())
            : QueryScopes.listItems(select).stream()
                .filter(
                    source ->
                        parts.equals(List.of(getQualifier(source), ""))
                            && item.getText().equals(name.getText())
                            && QueryScopes.isQualifierVisible(source, name))
                .findFirst()
                .map(this::listItemNames)
                .orElse(List.of(UNKNOWN_COLUMNS));
      }
    }
    if (item.expression().getStop().getText().equals("*")) {
      return List.of(UNKNOWN_COLUMNS);
    }
    ParseTree node = item;
    while (node.getChildCount() == 1) {
      node = node.getChild(0);
    }
    return List.of(
        switch (node) {
          case SelectItemContext _ -> Lexemes.getTokenName(item.getStop());
          case FunctionCallContext call -> Lexemes.getTokenName(call.functionName().getStop());
          default -> UNKNOWN_NAME;
        });
  }

  /** Returns an expander whose edits are discarded, since only its column names are needed. */
  private JoinStarExpander createNestedExpander() {
    return new JoinStarExpander(query, starLists, activeSubqueries);
  }

  private static List<String> applyAliases(
      List<String> names, @Nullable IdentifierListContext aliasList) {
    List<String> aliases = Lexemes.getNames(aliasList);
    return names.contains(UNKNOWN_COLUMNS)
        ? names
        : Stream.concat(aliases.stream(), names.stream().skip(aliases.size())).toList();
  }

  private static boolean returnsOneColumn(FunctionCallContext call) {
    String name = Lexemes.getTokenName(call.functionName().getStop());
    return name.equals("generate_series")
        || (name.equals("unnest") && call.expressions().expression().size() == 1);
  }

  private static boolean hasUnknownName(List<String> names) {
    return names.contains(UNKNOWN_NAME) || names.contains(UNKNOWN_COLUMNS);
  }

  private static List<String> listNames(List<Column> columns) {
    return columns.stream().map(Column::name).toList();
  }
}
