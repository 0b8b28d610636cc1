package dev.convoy.parser;

import com.google.common.collect.Streams;
import com.google.common.graph.Traverser;
import dev.convoy.parser.grammar.PostgresParser.CaseWhenContext;
import dev.convoy.parser.grammar.PostgresParser.CastCallContext;
import dev.convoy.parser.grammar.PostgresParser.CastContext;
import dev.convoy.parser.grammar.PostgresParser.CollateContext;
import dev.convoy.parser.grammar.PostgresParser.ExpressionContext;
import dev.convoy.parser.grammar.PostgresParser.ExpressionsContext;
import dev.convoy.parser.grammar.PostgresParser.JoinContext;
import dev.convoy.parser.grammar.PostgresParser.NameContext;
import dev.convoy.parser.grammar.PostgresParser.OrderByContext;
import dev.convoy.parser.grammar.PostgresParser.OrderedQueryContext;
import dev.convoy.parser.grammar.PostgresParser.ParenthesizedContext;
import dev.convoy.parser.grammar.PostgresParser.PrimaryValueContext;
import dev.convoy.parser.grammar.PostgresParser.QueryPrimaryContext;
import dev.convoy.parser.grammar.PostgresParser.SelectContext;
import dev.convoy.parser.grammar.PostgresParser.SelectItemContext;
import dev.convoy.parser.grammar.PostgresParser.SortItemContext;
import dev.convoy.parser.grammar.PostgresParser.SubscriptContext;
import dev.convoy.parser.grammar.PostgresParser.TablePrimaryContext;
import dev.convoy.parser.grammar.PostgresParser.TableReferenceContext;
import dev.convoy.parser.grammar.PostgresParser.ValueContext;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.misc.Interval;
import org.antlr.v4.runtime.tree.ParseTree;
import org.antlr.v4.runtime.tree.Tree;
import org.antlr.v4.runtime.tree.Trees;
import org.jspecify.annotations.Nullable;

/** Answers from a parse tree alone which FROM items a name can refer to. */
final class QueryScopes {
  private QueryScopes() {}

  /** Returns the descendants of {@code root} that have {@code type}, in the order of the text. */
  static <T extends ParseTree> List<T> findNodes(ParseTree root, Class<T> type) {
    return Streams.stream(Traverser.<Tree>forTree(Trees::getChildren).depthFirstPreOrder(root))
        .filter(type::isInstance)
        .map(type::cast)
        .toList();
  }

  /** Returns the FROM items of {@code select} that are no joins, in order. */
  static List<TablePrimaryContext> listItems(SelectContext select) {
    return select.fromList() == null
        ? List.of()
        : select.fromList().tableReference().stream().flatMap(QueryScopes::streamItems).toList();
  }

  private static Stream<TablePrimaryContext> streamItems(ParserRuleContext node) {
    return switch (node) {
      case TablePrimaryContext item when item.tableReference() == null -> Stream.of(item);
      case TablePrimaryContext _, TableReferenceContext _, JoinContext _ ->
          node.getRuleContexts(ParserRuleContext.class).stream().flatMap(QueryScopes::streamItems);
      default -> Stream.of();
    };
  }

  /**
   * Returns the name that qualifies the columns of {@code item}, which is empty for a subquery
   * without an alias.
   */
  static String getQualifier(TablePrimaryContext item) {
    if (item.alias() != null) {
      return Lexemes.getName(item.alias().identifier());
    }
    return item.subquery() != null
        ? ""
        : Lexemes.getTokenName(
            (item.functionCall() != null
                    ? item.functionCall().functionName()
                    : item.qualifiedName())
                .getStop());
  }

  static List<SelectItemContext> listSelectItems(@Nullable SelectContext select) {
    return select == null || select.selectItems() == null
        ? List.of()
        : select.selectItems().selectItem();
  }

  /** Returns the joins with an alias that contain {@code item} in its own FROM clause. */
  static List<TablePrimaryContext> listAliasedJoins(TablePrimaryContext item) {
    List<TablePrimaryContext> joins = new ArrayList<>();
    for (ParserRuleContext node = item.getParent();
        !(node instanceof SelectContext);
        node = node.getParent()) {
      if (node instanceof TablePrimaryContext join && join.alias() != null) {
        joins.add(join);
      }
    }
    return joins;
  }

  /** Returns whether no join alias hides the qualifier of {@code item} from {@code name}. */
  static boolean isQualifierVisible(TablePrimaryContext item, NameContext name) {
    return listAliasedJoins(item).stream()
        .allMatch(join -> join.getSourceInterval().properlyContains(name.getSourceInterval()));
  }

  static SelectContext getOwner(TablePrimaryContext item) {
    ParserRuleContext node = item;
    while (!(node instanceof SelectContext select)) {
      node = node.getParent();
    }
    return select;
  }

  /**
   * Returns the items that are visible at {@code name}, for each query level from the innermost.
   */
  static List<List<TablePrimaryContext>> listVisibleItems(ParserRuleContext name) {
    List<List<TablePrimaryContext>> levels = new ArrayList<>();
    Interval visibleTokens = Interval.of(0, Integer.MAX_VALUE);
    for (ParserRuleContext child = name; child.getParent() != null; child = child.getParent()) {
      ParserRuleContext parent = child.getParent();
      if (parent instanceof JoinContext && child instanceof ExpressionContext) {
        visibleTokens =
            Interval.of(parent.getParent().getSourceInterval().a, parent.getSourceInterval().b);
      } else if (parent instanceof TablePrimaryContext item && item.tableReference() == null) {
        visibleTokens =
            Interval.of(
                0,
                item.LATERAL() != null || item.functionCall() != null
                    ? item.getSourceInterval().a - 1
                    : -1);
      }
      SelectContext select = parent instanceof SelectContext own ? own : findSortedSelect(child);
      if (select != null) {
        Interval range = visibleTokens;
        levels.add(
            listItems(select).stream()
                .filter(item -> range.properlyContains(item.getSourceInterval()))
                .toList());
        visibleTokens = Interval.of(0, Integer.MAX_VALUE);
      }
    }
    return levels;
  }

  /** Returns the only SELECT of the query whose ORDER BY is {@code node}. */
  private static @Nullable SelectContext findSortedSelect(ParserRuleContext node) {
    return node instanceof OrderByContext && node.getParent() instanceof OrderedQueryContext query
        ? findOnlySelect(query)
        : null;
  }

  private static @Nullable SelectContext findOnlySelect(OrderedQueryContext query) {
    if (query.unionChain().getChildCount() > 1
        || query.unionChain().intersectChain(0).getChildCount() > 1) {
      return null;
    }
    QueryPrimaryContext primary = query.unionChain().intersectChain(0).queryPrimary(0);
    return primary.subquery() == null
        ? primary.select()
        : findOnlySelect(primary.subquery().query().orderedQuery());
  }

  /** Returns the outermost node that has only the text of {@code name}, and is an expression. */
  static ParserRuleContext getExpression(NameContext name) {
    ParserRuleContext value = name.getParent();
    return value.getParent() instanceof ValueContext ? value.getParent() : value;
  }

  /**
   * Returns the SELECT whose result columns {@code name} denotes first, as a whole item of ORDER BY
   * or DISTINCT ON.
   */
  static @Nullable SelectContext findResultScope(NameContext name) {
    ParserRuleContext parent = getExpression(name).getParent();
    while (parent instanceof ExpressionsContext
        && parent.getChildCount() == 1
        && parent.getParent() instanceof ParenthesizedContext parentheses
        && parentheses.getParent().getParent() instanceof ValueContext value) {
      parent = value.getParent();
    }
    if (parent instanceof SortItemContext) {
      return findSortedSelect(parent.getParent());
    }
    return parent instanceof ExpressionsContext
            && parent.getParent() instanceof SelectContext select
        ? select
        : null;
  }

  /** Returns the select item without an alias whose result column is called as {@code name}. */
  static @Nullable SelectItemContext findNamedItem(NameContext name) {
    ParserRuleContext node = name;
    while (keepsName(node.getParent(), node)) {
      node = node.getParent();
    }
    return node.getParent() instanceof SelectItemContext item && item.getChildCount() == 1
        ? item
        : null;
  }

  private static boolean keepsName(ParserRuleContext parent, ParserRuleContext child) {
    return switch (parent) {
      case PrimaryValueContext _,
          ValueContext _,
          CastContext _,
          CastCallContext _,
          CollateContext _ ->
          true;
      case SubscriptContext subscript -> child.equals(subscript.valueExpression());
      case CaseWhenContext choice -> child.equals(choice.otherwise);
      case ExpressionsContext _ -> parent.getChildCount() == 1;
      case ParenthesizedContext parentheses -> parentheses.label() == null;
      default -> false;
    };
  }

  /** Returns the dotted parts of {@code name}. A final {@code *} is the empty part. */
  static List<String> getParts(NameContext name) {
    List<String> parts = new ArrayList<>(List.of(Lexemes.getName(name.identifier())));
    name.label().forEach(label -> parts.add(Lexemes.getName(label)));
    if (name.STAR() != null) {
      parts.add("");
    }
    return parts;
  }
}
