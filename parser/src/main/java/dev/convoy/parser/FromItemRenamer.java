package dev.convoy.parser;

import static dev.convoy.parser.QueryScopes.findNamedItem;
import static dev.convoy.parser.QueryScopes.findNodes;
import static dev.convoy.parser.QueryScopes.findResultScope;
import static dev.convoy.parser.QueryScopes.getExpression;
import static dev.convoy.parser.QueryScopes.getOwner;
import static dev.convoy.parser.QueryScopes.getParts;
import static dev.convoy.parser.QueryScopes.getQualifier;
import static dev.convoy.parser.QueryScopes.isQualifierVisible;
import static dev.convoy.parser.QueryScopes.listItems;
import static dev.convoy.parser.QueryScopes.listSelectItems;
import static dev.convoy.parser.QueryScopes.listVisibleItems;
import static dev.convoy.types.function.StringFunctions.quoteIdentifier;

import com.google.common.collect.Streams;
import dev.convoy.parser.grammar.PostgresParser.ExpressionsContext;
import dev.convoy.parser.grammar.PostgresParser.JoinContext;
import dev.convoy.parser.grammar.PostgresParser.NameContext;
import dev.convoy.parser.grammar.PostgresParser.ParenthesizedContext;
import dev.convoy.parser.grammar.PostgresParser.RowContext;
import dev.convoy.parser.grammar.PostgresParser.SelectContext;
import dev.convoy.parser.grammar.PostgresParser.SelectItemContext;
import dev.convoy.parser.grammar.PostgresParser.TablePrimaryContext;
import dev.convoy.parser.grammar.PostgresParser.ValueContext;
import dev.convoy.types.function.StringFunctions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.StringJoiner;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.tree.TerminalNode;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites one table or view of a FROM clause, and the references to it, for a {@link
 * QueryRenamer}.
 */
final class FromItemRenamer {
  private enum Strategy {
    /** The references get the current names of the columns. */
    RENAME_REFERENCES,
    /**
     * A list of column aliases restores the old names. Unlike a subquery, it keeps the primary key
     * for GROUP BY.
     */
    ALIAS_COLUMNS,
    /** A subquery restores the old columns. */
    SUBQUERY
  }

  private final QueryRenamer query;
  private final TablePrimaryContext item;
  private final RelationChange change;
  private final List<TablePrimaryContext> equivalentItems;
  private final SelectContext owner;
  private final String qualifier;
  private final List<String> aliases;

  /** The names by which the text knows the old columns. */
  private final List<String> oldNames;

  /** The names that the current columns have under {@link #aliases}. */
  private final List<String> newNames = new ArrayList<>();

  /** Those of {@link #newNames} that the text does not know for their columns. */
  private final Set<String> unknownNames = new HashSet<>();

  private final Map<String, String> newNamesByOldName = new HashMap<>();

  /** Whether an added column needs an alias, since a name of the text could denote it. */
  private boolean hidesAddedColumn;

  /** The names that are qualified by this item. */
  private final List<NameContext> qualifiedNames;

  FromItemRenamer(QueryRenamer query, TablePrimaryContext item, RelationChange change) {
    this.query = query;
    this.item = item;
    this.change = change;
    equivalentItems = query.listEquivalentItems(item);
    owner = getOwner(item);
    qualifier = getQualifier(item);
    aliases = item.alias() == null ? List.of() : Lexemes.getNames(item.alias().identifierList());
    oldNames =
        Stream.concat(aliases.stream(), change.oldColumnNames().stream().skip(aliases.size()))
            .toList();
    for (int oldOrdinal : change.oldOrdinals()) {
      String name =
          oldOrdinal >= 0 && oldOrdinal < aliases.size()
              ? aliases.get(oldOrdinal)
              : change.columnNames().get(newNames.size());
      if (oldOrdinal < 0
          && (hasEquivalentBareName(name::equals)
              || hasJoinByName(name::equals)
              || aliases.contains(name))) {
        name = query.createSharedName(item, newNames.size(), name);
        hidesAddedColumn = true;
      }
      newNames.add(name);
      if (oldOrdinal < 0) {
        unknownNames.add(name);
      } else if (!name.equals(oldNames.get(oldOrdinal))) {
        unknownNames.add(name);
        newNamesByOldName.put(oldNames.get(oldOrdinal), name);
      }
    }
    qualifiedNames =
        query.names.stream()
            .filter(
                name -> {
                  List<String> parts = getParts(name).reversed();
                  return parts.size() > 1
                      && parts.get(1).equals(qualifier)
                      && isQualifiedAt(name, parts.size() > 2 ? parts.get(2) : null);
                })
            .toList();
  }

  /** Returns the select list that stands for this item in a {@code *}. */
  String rewriteItem() {
    Strategy strategy = chooseStrategy();
    String alias = chooseAlias();
    query.aliases.put(item, alias);
    String prefix = quoteIdentifier(alias) + ".";
    if (strategy == Strategy.ALIAS_COLUMNS) {
      for (int ordinal = 0; ordinal < newNames.size(); ordinal++) {
        int oldOrdinal = change.oldOrdinals().get(ordinal);
        newNames.set(
            ordinal,
            oldOrdinal < 0
                    && !oldNames.contains(newNames.get(ordinal))
                    && QueryScopes.listAliasedJoins(item).isEmpty()
                ? newNames.get(ordinal)
                : oldOrdinal < 0
                    ? query.createSharedName(item, ordinal, newNames.get(ordinal))
                    : oldNames.get(oldOrdinal));
      }
    }
    String starList =
        strategy == Strategy.SUBQUERY || unknownNames.isEmpty()
            ? prefix + "*"
            : formatColumns(change, prefix, newNames, oldNames);
    for (NameContext name : qualifiedNames) {
      if (name.STAR() != null && isExpanded(name) && !starList.equals(prefix + "*")) {
        query.replaceNode(name, starList);
      } else if (!alias.equals(qualifier) || (getParts(name).size() > 2 && losesSchema())) {
        query.replaceNode(name, prefix + name.getStop().getText());
      }
    }
    if (strategy == Strategy.RENAME_REFERENCES) {
      Stream.concat(
              qualifiedNames.stream(),
              listRenamedBareNames().stream().filter(name -> !isResultColumn(name)))
          .forEach(name -> renameReference(name, prefix));
    }
    if (!alias.equals(qualifier)) {
      listBareNames(qualifier::equals).stream()
          .filter(this::isRowReference)
          .forEach(name -> replaceReference(name, quoteIdentifier(alias)));
    }
    replaceItem(strategy, alias);
    return starList;
  }

  private void renameReference(NameContext name, String prefix) {
    String newName = newNamesByOldName.get(getParts(name).getLast());
    if (newName != null) {
      replaceReference(name, prefix + quoteIdentifier(newName));
    }
  }

  /** Keeps the name of a result column that is called as {@code name}. */
  private void replaceReference(NameContext name, String sql) {
    String oldName = getParts(name).getLast();
    query.replaceNode(name, sql);
    Optional.ofNullable(findNamedItem(name))
        .ifPresent(selectItem -> query.appendText(selectItem, " AS " + quoteIdentifier(oldName)));
  }

  /** Returns whether the bare {@code name} denotes this item, as no known column has that name. */
  private boolean isRowReference(NameContext name) {
    JoinStarExpander expander = new JoinStarExpander(query, Map.of());
    return isQualifiedAt(name, null)
        && !isResultColumn(name)
        && listVisibleItems(name).stream()
            .flatMap(List::stream)
            .noneMatch(other -> expander.listItemNames(other).contains(qualifier));
  }

  private void replaceItem(Strategy strategy, String alias) {
    String sample =
        item.tableSample() == null ? "" : " " + Lexemes.getSourceText(item.tableSample());
    boolean aliasesAll = strategy == Strategy.ALIAS_COLUMNS || hidesAddedColumn;
    long aliasCount =
        aliasesAll
            ? newNames.size()
            : change.oldOrdinals().stream()
                .filter(ordinal -> ordinal >= 0 && ordinal < aliases.size())
                .count();
    if (strategy == Strategy.SUBQUERY) {
      query.replaceItem(
          item,
          change,
          "(" + formatSelectClause(change, oldNames),
          sample + ") " + quoteIdentifier(alias));
    } else if ((aliasCount != aliases.size() && change.changesColumns())
        || aliasesAll
        || (item.alias() == null && !alias.equals(change.newName().name()))) {
      query.replaceItem(
          item,
          change,
          "",
          " "
              + quoteIdentifier(alias)
              + (aliasCount == 0
                  ? ""
                  : newNames.stream()
                      .limit(aliasCount)
                      .map(StringFunctions::quoteIdentifier)
                      .collect(Collectors.joining(", ", "(", ")")))
              + sample);
    } else if (item.qualifiedName() != null) {
      query.replaceName(item.qualifiedName(), change);
    }
  }

  /** Returns the query that yields the remaining old columns of a relation as {@code oldNames}. */
  static String formatSelect(RelationChange change, List<String> oldNames) {
    return formatSelectClause(change, oldNames) + QueryRenamer.formatName(change);
  }

  private static String formatSelectClause(RelationChange change, List<String> oldNames) {
    return "SELECT " + formatColumns(change, "", change.columnNames(), oldNames) + " FROM ";
  }

  private static String formatColumns(
      RelationChange change, String prefix, List<String> names, List<String> oldNames) {
    StringJoiner list = new StringJoiner(", ");
    Streams.forEachPair(
        names.stream(),
        change.oldOrdinals().stream(),
        (name, oldOrdinal) -> {
          if (oldOrdinal >= 0) {
            String oldName = oldNames.get(oldOrdinal);
            list.add(
                prefix
                    + quoteIdentifier(name)
                    + (name.equals(oldName) ? "" : " AS " + quoteIdentifier(oldName)));
          }
        });
    return list.toString();
  }

  /** Returns whether the old schema can no longer qualify this item. */
  private boolean losesSchema() {
    return !unknownNames.isEmpty()
        || !change.schema().equals(change.oldSchema())
        || !change.newName().name().equals(qualifier);
  }

  private String chooseAlias() {
    boolean needsSchema =
        (equivalentItems.size() > 1 ? query.names : qualifiedNames)
                .stream()
                    .map(name -> getParts(name).reversed())
                    .anyMatch(parts -> parts.size() > 2 && parts.get(1).equals(qualifier))
            || listItems(owner).stream()
                    .filter(other -> getQualifier(other).equals(qualifier))
                    .count()
                > 1;
    // Without its schema, such a name would denote an inner item.
    boolean isHidden =
        losesSchema() && qualifiedNames.stream().anyMatch(name -> !isQualifiedAt(name, null));
    boolean keepsQualifier =
        item.alias() != null
            || (!listBareNames(qualifier::equals).isEmpty() && !isHidden)
            || ((change.newName().name().equals(qualifier)
                    || hasEquivalentBareName(qualifier::equals))
                && !(needsSchema && losesSchema()));
    return keepsQualifier ? qualifier : query.createSharedName(item, -1, change.newName().name());
  }

  private Strategy chooseStrategy() {
    if (unknownNames.isEmpty()) {
      return Strategy.RENAME_REFERENCES;
    }
    if (hasJoinAlias() || !canExpandStar()) {
      if (!readsAddedColumns()) {
        return Strategy.SUBQUERY;
      }
      query.isInexpressible |= !query.tryAddWholeRowItem(item);
      return Strategy.ALIAS_COLUMNS;
    }
    if (isUsedAsWholeRow()) {
      return Strategy.ALIAS_COLUMNS;
    }
    if (canRenameReferences()) {
      return Strategy.RENAME_REFERENCES;
    }
    return newNamesByOldName.isEmpty() || owner.groupBy() != null
        ? Strategy.ALIAS_COLUMNS
        : Strategy.SUBQUERY;
  }

  private boolean readsAddedColumns() {
    return change.oldOrdinals().contains(-1)
        && (hasBareRowReference()
            || qualifiedNames.stream().anyMatch(name -> name.STAR() != null && !isExpanded(name)));
  }

  private boolean hasBareRowReference() {
    return !oldNames.contains(qualifier)
        && listBareNames(qualifier::equals).stream()
            .anyMatch(name -> isQualifierVisible(item, name));
  }

  private boolean isUsedAsWholeRow() {
    return hasBareRowReference()
        || qualifiedNames.stream()
            .anyMatch(
                name ->
                    name.STAR() != null
                        && !(getExpression(name).getParent() instanceof SelectItemContext selectItem
                            && selectItem.getChildCount() == 1));
  }

  /** Returns whether {@code star} is an item of a select list or of a row constructor. */
  private static boolean isExpanded(NameContext star) {
    ParserRuleContext node = getExpression(star).getParent();
    while (node instanceof ExpressionsContext
        && node.getParent() instanceof ParenthesizedContext parentheses) {
      if (node.getChildCount() > 1) {
        return true;
      }
      node =
          parentheses.getParent() instanceof ValueContext value
              ? value.getParent()
              : parentheses.getParent();
    }
    return node instanceof SelectItemContext || node.getParent() instanceof RowContext;
  }

  private boolean hasJoinAlias() {
    return findNodes(owner, TablePrimaryContext.class).stream()
        .anyMatch(join -> join.tableReference() != null && join.alias() != null);
  }

  private boolean canExpandStar() {
    List<String> qualifiers = listItems(owner).stream().map(QueryScopes::getQualifier).toList();
    return listSelectItems(owner).stream().noneMatch(selectItem -> selectItem.STAR() != null)
        || (!hasJoinByName(_ -> true)
            && !qualifiers.contains("")
            && Set.copyOf(qualifiers).size() == qualifiers.size());
  }

  private boolean hasJoinByName(Predicate<String> nameFilter) {
    return findNodes(owner, JoinContext.class).stream()
        .anyMatch(
            join ->
                join.NATURAL() != null
                    || Lexemes.getNames(join.identifierList()).stream().anyMatch(nameFilter));
  }

  /**
   * A name without a qualifier certainly denotes a column of this item only at the item's own query
   * level.
   */
  private boolean canRenameReferences() {
    return !hasEquivalentBareName(unknownNames::contains)
        && Set.copyOf(newNames).size() == newNames.size()
        && !hasJoinByName(
            name -> unknownNames.contains(name) || newNamesByOldName.containsKey(name))
        && equivalentItems.stream().allMatch(this::canRenameBareNames);
  }

  private boolean canRenameBareNames(TablePrimaryContext other) {
    return listBareNames(other, newNamesByOldName::containsKey).stream()
        .allMatch(
            name ->
                listVisibleItems(name).getFirst().contains(other)
                    && (isResultColumn(name) || !mayBeResultColumn(name)));
  }

  private boolean hasEquivalentBareName(Predicate<String> filter) {
    return equivalentItems.stream().anyMatch(other -> !listBareNames(other, filter).isEmpty());
  }

  private List<NameContext> listRenamedBareNames() {
    return listBareNames(newNamesByOldName::containsKey);
  }

  /** Returns the names without a qualifier at which this item is visible. */
  private List<NameContext> listBareNames(Predicate<String> filter) {
    return listBareNames(item, filter);
  }

  private List<NameContext> listBareNames(TablePrimaryContext other, Predicate<String> filter) {
    return query.names.stream()
        .filter(
            name ->
                name.getChildCount() == 1
                    && filter.test(Lexemes.getName(name))
                    && listVisibleItems(name).stream().anyMatch(level -> level.contains(other)))
        .toList();
  }

  private boolean isQualifiedAt(NameContext name, @Nullable String schema) {
    return listVisibleItems(name).stream()
        .flatMap(List::stream)
        .filter(
            other ->
                getQualifier(other).equals(qualifier)
                    && isQualifierVisible(other, name)
                    && (schema == null
                        || (other.alias() == null
                            && query.changes.containsKey(other)
                            && query.changes.get(other).oldSchema().equals(schema))))
        .findFirst()
        .equals(Optional.of(item));
  }

  private static boolean isResultColumn(NameContext name) {
    String word = Lexemes.getName(name);
    return listSelectItems(findResultScope(name)).stream()
        .anyMatch(
            selectItem ->
                selectItem.getChildCount() > 1
                    ? Lexemes.getTokenName(selectItem.getStop()).equals(word)
                    : findNodes(selectItem, NameContext.class).stream()
                        .anyMatch(
                            other ->
                                getParts(other).getLast().equals(word)
                                    && selectItem.equals(findNamedItem(other))));
  }

  private static boolean mayBeResultColumn(NameContext name) {
    return listSelectItems(findResultScope(name)).stream()
        .filter(selectItem -> selectItem.getChildCount() == 1)
        .flatMap(selectItem -> findNodes(selectItem, TerminalNode.class).stream())
        .map(token -> Lexemes.getTokenName(token.getSymbol()))
        .anyMatch(word -> word.equals("*") || word.equals(Lexemes.getName(name)));
  }
}
