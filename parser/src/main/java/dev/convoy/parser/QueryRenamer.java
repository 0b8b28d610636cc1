package dev.convoy.parser;

import static dev.convoy.types.function.StringFunctions.quoteIdentifier;

import dev.convoy.parser.grammar.PostgresParser;
import dev.convoy.parser.grammar.PostgresParser.CastCallContext;
import dev.convoy.parser.grammar.PostgresParser.CastContext;
import dev.convoy.parser.grammar.PostgresParser.ExpressionsContext;
import dev.convoy.parser.grammar.PostgresParser.FunctionCallContext;
import dev.convoy.parser.grammar.PostgresParser.NameContext;
import dev.convoy.parser.grammar.PostgresParser.QualifiedNameContext;
import dev.convoy.parser.grammar.PostgresParser.SelectContext;
import dev.convoy.parser.grammar.PostgresParser.SelectItemContext;
import dev.convoy.parser.grammar.PostgresParser.StringContext;
import dev.convoy.parser.grammar.PostgresParser.TablePrimaryContext;
import dev.convoy.parser.grammar.PostgresParser.TypedLiteralContext;
import dev.convoy.parser.syntax.QualifiedName;
import dev.convoy.types.format.Strings;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.antlr.v4.runtime.CommonToken;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.Token;
import org.antlr.v4.runtime.misc.Interval;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites a query for relations that have been renamed, or whose columns have been renamed, added
 * or dropped, so that it keeps its meaning and the names of its result columns.
 */
public final class QueryRenamer {
  final ParserRuleContext tree;
  final List<NameContext> names;
  final Map<TablePrimaryContext, RelationChange> changes = new LinkedHashMap<>();
  final Map<QualifiedNameContext, List<String>> oldColumnNames = new HashMap<>();

  /** The aliases that FROM items and USING clauses have in the rewritten text. */
  final Map<ParserRuleContext, String> aliases = new HashMap<>();

  /** The items whose added columns a {@link JoinStarExpander} must omit from {@code *}. */
  final List<TablePrimaryContext> wholeRowItems = new ArrayList<>();

  /** Whether an added column must be part of a whole row, but cannot be hidden from a join. */
  boolean isInexpressible;

  /** Every word of the text, and every name that the rewrite has added. */
  private final Set<String> usedNames = new HashSet<>();

  private final SortedMap<Interval, String> replacements =
      new TreeMap<>(
          Comparator.<Interval>comparingInt(range -> range.a).thenComparingInt(range -> range.b));

  private final Map<TablePrimaryContext, List<TablePrimaryContext>> equivalentItems =
      new HashMap<>();
  private final Map<SharedNameKey, String> sharedNames = new HashMap<>();

  private record ItemKey(
      String schema,
      String name,
      @Nullable String alias,
      List<String> columnAliases,
      int itemIndex) {}

  /** {@code ordinal} is that of a column of {@code item}, or -1 for its alias. */
  private record SharedNameKey(TablePrimaryContext item, int ordinal, String prefix) {}

  private QueryRenamer(String sql) {
    List<CommonToken> tokens = new StatementTokenizer(sql).readStatement();
    tokens.forEach(token -> usedNames.add(Lexemes.getTokenName(token)));
    tree = BoundedParser.parse(tokens, PostgresParser::singleStatement);
    names = QueryScopes.findNodes(tree, NameContext.class);
  }

  /**
   * Returns the rewritten query, or nothing if one of its whole-row references would lack an added
   * column. {@code changeFinder} returns nothing for a relation that the rewrite must leave alone.
   */
  public static Optional<String> rewriteQuery(
      String sql, Function<QualifiedName, Optional<RelationChange>> changeFinder) {
    QueryRenamer renamer = new QueryRenamer(sql);
    for (QualifiedNameContext name : RelationReferences.listRelationNames(renamer.tree)) {
      changeFinder
          .apply(Lexemes.getQualifiedName(name))
          .map(
              change ->
                  RelationReferences.findCommonTable(name, change.newName().name()).isPresent()
                      ? change.withQualifiedName()
                      : change)
          .ifPresent(change -> renamer.addRelation(name, change));
    }
    QueryScopes.findNodes(renamer.tree, TablePrimaryContext.class)
        .forEach(item -> renamer.addFunction(item, changeFinder));
    renamer.findEquivalentItems();
    renamer.changes.values().forEach(change -> renamer.usedNames.addAll(change.columnNames()));
    Map<TablePrimaryContext, String> starLists = new HashMap<>();
    renamer.changes.forEach(
        (item, change) ->
            starLists.put(item, new FromItemRenamer(renamer, item, change).rewriteItem()));
    if (renamer.isInexpressible) {
      return Optional.empty();
    }
    renamer.expandStars(starLists);
    QueryScopes.findNodes(renamer.tree, StringContext.class).stream()
        .filter(QueryRenamer::isRelationLiteral)
        .forEach(literal -> renamer.rewriteLiteral(literal, changeFinder));
    return Optional.of(
        SqlParser.replaceRanges(
            sql,
            List.copyOf(renamer.replacements.entrySet()),
            Map.Entry::getKey,
            Map.Entry::getValue));
  }

  private void addRelation(QualifiedNameContext name, RelationChange change) {
    oldColumnNames.put(name, change.oldColumnNames());
    if (name.getParent() instanceof TablePrimaryContext item) {
      changes.put(item, change);
    } else if (change.changesColumns()) {
      replaceNode(name.getParent(), FromItemRenamer.formatSelect(change, change.oldColumnNames()));
    } else {
      replaceName(name, change);
    }
  }

  private void addFunction(
      TablePrimaryContext item, Function<QualifiedName, Optional<RelationChange>> changeFinder) {
    if (item.functionCall() == null || item.functionCall().functionName().label() == null) {
      return;
    }
    PostgresParser.FunctionNameContext name = item.functionCall().functionName();
    QualifiedName function =
        new QualifiedName(Lexemes.getName(name.identifier()), Lexemes.getName(name.label()));
    changeFinder
        .apply(new QualifiedName(function.schema(), RelationChange.FUNCTION_RESULT_NAME))
        .ifPresent(
            change -> changes.put(item, change.withFunction(function, item.ORDINALITY() != null)));
  }

  /** Adds {@code item} to {@link #wholeRowItems}, unless its added columns would change a join. */
  boolean tryAddWholeRowItem(TablePrimaryContext item) {
    if (QueryScopes.listAliasedJoins(item).stream().anyMatch(this::isUsedByPosition)) {
      return false;
    }
    SelectContext select = QueryScopes.getOwner(item);
    wholeRowItems.add(item);
    if (QueryScopes.listSelectItems(select).stream().anyMatch(star -> star.STAR() != null)
        && !new JoinStarExpander(this, Map.of()).canExpandStar(select)) {
      wholeRowItems.removeLast();
      return false;
    }
    return true;
  }

  private boolean isUsedByPosition(TablePrimaryContext join) {
    String alias = QueryScopes.getQualifier(join);
    return join.alias().identifierList() != null
        || names.stream()
            .map(QueryScopes::getParts)
            .anyMatch(Set.of(List.of(alias), List.of(alias, ""))::contains);
  }

  private void expandStars(Map<TablePrimaryContext, String> starLists) {
    Map<SelectContext, String> joinLists = new HashMap<>();
    for (SelectItemContext star : QueryScopes.findNodes(tree, SelectItemContext.class)) {
      if (star.STAR() != null && star.getParent().getParent() instanceof SelectContext select) {
        if (wholeRowItems.stream().map(QueryScopes::getOwner).anyMatch(select::equals)) {
          replaceNode(
              star,
              joinLists.computeIfAbsent(select, new JoinStarExpander(this, starLists)::expandStar));
          continue;
        }
        List<String> lists =
            QueryScopes.listItems(select).stream()
                .map(
                    item ->
                        starLists.getOrDefault(
                            item, quoteIdentifier(QueryScopes.getQualifier(item)) + ".*"))
                .toList();
        if (lists.stream().anyMatch(list -> !list.endsWith(".*"))) {
          replaceNode(
              star,
              lists.stream().filter(list -> !list.isEmpty()).collect(Collectors.joining(", ")));
        }
      }
    }
  }

  /**
   * Returns whether {@code literal} is cast to regclass or regtype, or is the first argument of a
   * function that takes a regclass.
   */
  private static boolean isRelationLiteral(StringContext literal) {
    ParserRuleContext node = literal;
    while (node.getChildCount() == 1
        || (node instanceof ExpressionsContext && node.getStart().equals(literal.getStart()))) {
      node = node.getParent();
    }
    ParserRuleContext name =
        switch (node) {
          case CastContext cast -> cast.typeName();
          case CastCallContext cast -> cast.typeName();
          case TypedLiteralContext typed -> typed.literalType();
          case FunctionCallContext call -> call.functionName();
          default -> null;
        };
    return name != null
        && Lexemes.getTokenName(name.getStop())
            .matches(
                "regclass|regtype|nextval|currval|setval|pg_get_viewdef|pg_(relation|table|indexes|total_relation)_size");
  }

  private void rewriteLiteral(
      StringContext literal, Function<QualifiedName, Optional<RelationChange>> changeFinder) {
    String text = Lexemes.getString(literal);
    if (text.matches("(?:[^\\s\",()\\[]++|\"[^\"]*+\")++")) {
      QualifiedName name = QualifiedName.parse(text);
      changeFinder
          .apply(name)
          .filter(change -> !change.newName().equals(name))
          .ifPresent(
              change -> replaceNode(literal, "'" + formatName(change).replace("'", "''") + "'"));
    }
  }

  /**
   * Returns {@code item}, and the items that may have its position in an equal subquery. GROUP BY
   * and DISTINCT match subqueries with each other, so all these must be rewritten in the same way,
   * even if only some qualify their columns.
   */
  List<TablePrimaryContext> listEquivalentItems(TablePrimaryContext item) {
    return equivalentItems.getOrDefault(item, List.of(item));
  }

  private void findEquivalentItems() {
    if (!usedNames.contains("group") && !usedNames.contains("distinct")) {
      return;
    }
    Map<ItemKey, List<TablePrimaryContext>> itemsByKey = new HashMap<>();
    changes.forEach(
        (item, change) -> {
          ItemKey key =
              new ItemKey(
                  change.schema(),
                  change.newName().name(),
                  item.alias() == null ? null : QueryScopes.getQualifier(item),
                  item.alias() == null
                      ? List.of()
                      : Lexemes.getNames(item.alias().identifierList()),
                  QueryScopes.listItems(QueryScopes.getOwner(item)).indexOf(item));
          List<TablePrimaryContext> items = itemsByKey.computeIfAbsent(key, _ -> new ArrayList<>());
          items.add(item);
          equivalentItems.put(item, items);
        });
  }

  /** As {@link #createUnusedName}, with one result for all equivalent items. */
  String createSharedName(TablePrimaryContext item, int ordinal, String prefix) {
    return sharedNames.computeIfAbsent(
        new SharedNameKey(listEquivalentItems(item).getFirst(), ordinal, prefix),
        _ -> createUnusedName(prefix));
  }

  /** Returns {@code prefix}, with a number if the query already has that name. */
  String createUnusedName(String prefix) {
    String name = prefix;
    for (int number = 1; !usedNames.add(name); number++) {
      name = Strings.truncateName(prefix, "_" + number);
    }
    return name;
  }

  static String formatName(RelationChange change) {
    QualifiedName name = change.newName();
    return (name.schema() == null ? "" : quoteIdentifier(name.schema()) + ".")
        + quoteIdentifier(name.name());
  }

  void replaceName(QualifiedNameContext name, RelationChange change) {
    if (!Lexemes.getQualifiedName(name).equals(change.newName())) {
      replaceNode(name, formatName(change));
    }
  }

  /** Adds a space where {@code text} would merge with a word, as in {@code SELECT*FROM}. */
  void replaceNode(ParserRuleContext node, String text) {
    int start = node.getStart().getStartIndex();
    int stop = node.getStop().getStopIndex();
    replacements.put(
        Interval.of(start, stop),
        getSeparator(tree, start - 1) + text + getSeparator(tree, stop + 1));
  }

  /**
   * Replaces {@code item} by its relation or call between {@code prefix} and {@code suffix}. The
   * arguments of a call keep their own replacements.
   */
  void replaceItem(TablePrimaryContext item, RelationChange change, String prefix, String suffix) {
    FunctionCallContext call = item.functionCall();
    if (call == null) {
      replaceNode(item, prefix + formatName(change) + suffix);
      return;
    }
    int start = item.getStart().getStartIndex();
    int stop = item.getStop().getStopIndex();
    replacements.put(
        Interval.of(start, call.functionName().getStop().getStopIndex()),
        getSeparator(tree, start - 1)
            + (prefix.isEmpty() ? "" : "LATERAL ")
            + prefix
            + formatName(change));
    replacements.put(
        Interval.of(call.getStop().getStartIndex(), stop),
        (item.ORDINALITY() == null ? ")" : ") WITH ORDINALITY")
            + suffix
            + getSeparator(tree, stop + 1));
  }

  void appendText(ParserRuleContext node, String text) {
    int stop = node.getStop().getStopIndex();
    replacements.merge(
        Interval.of(stop + 1, stop), text + getSeparator(tree, stop + 1), String::concat);
  }

  void removeToken(Token token) {
    replacements.put(Interval.of(token.getStartIndex(), token.getStopIndex()), "");
  }

  static String getSeparator(ParserRuleContext tree, int neighborIndex) {
    return neighborIndex >= 0
            && tree.getStart()
                .getInputStream()
                .getText(Interval.of(neighborIndex, neighborIndex))
                .matches("[\\w\"\\P{ASCII}]")
        ? " "
        : "";
  }
}
