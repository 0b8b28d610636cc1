package dev.convoy.optimizer.binder;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import dev.convoy.parser.syntax.Query;
import dev.convoy.parser.syntax.SelectItem;
import dev.convoy.parser.syntax.Term;
import dev.convoy.parser.syntax.TypeName;
import dev.convoy.plan.expression.Cast;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.TypeKind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The items of a select list with {@code *} expanded, and the references to them from GROUP BY,
 * ORDER BY and DISTINCT ON.
 */
final class SelectList {
  private static final int MAX_ITEM_COUNT = 1664;

  private final Scope scope;
  private final List<String> names = new ArrayList<>();

  /** Null for a column of {@code *}. */
  private final List<@Nullable Term> terms = new ArrayList<>();

  /** Null until the item is bound. */
  private final List<@Nullable Expression> values = new ArrayList<>();

  private final Set<Integer> printedRowIndexes = new HashSet<>();
  private final Map<Column, Integer> keyItemIndexes = new HashMap<>();

  SelectList(Scope scope, List<SelectItem> items) {
    this.scope = scope;
    for (SelectItem item :
        items.stream()
            .flatMap(composite -> CompositeValues.splitItem(composite).stream())
            .toList()) {
      if (item.term() instanceof Term.Star(List<String> qualifier)) {
        scope.resolveTable(qualifier).forEach(field -> addItem(field.name(), null, field.column()));
      } else {
        addItem(ColumnNames.getName(item), item.term(), null);
      }
    }
  }

  private void addItem(String name, @Nullable Term term, @Nullable Expression value) {
    if (names.size() == MAX_ITEM_COUNT) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "target lists can have at most " + MAX_ITEM_COUNT + " entries");
    }
    names.add(name);
    terms.add(term);
    values.add(value);
  }

  List<String> getNames() {
    return IntStream.range(0, names.size())
        .mapToObj(
            index ->
                names.get(index).equals(ColumnNames.ANONYMOUS)
                        && terms.get(index) instanceof Term.Subquery(Query query)
                    ? scope.context().subqueryNames.getOrDefault(query, ColumnNames.ANONYMOUS)
                    : names.get(index))
        .toList();
  }

  /**
   * Binds the items that are not yet bound, in the block's current clause, and returns the values
   * of all.
   */
  List<Expression> bindValues(boolean isPrinted) {
    for (int index = 0; isPrinted && index < names.size(); index++) {
      if (values.get(index) == null) {

        values.set(
            index,
            new CompositeValues(scope, new ExpressionBinder(scope))
                .bindPrinted(requireNonNull(terms.get(index))));
        if (requireNonNull(values.get(index)).type().kind() == TypeKind.RECORD) {
          printedRowIndexes.add(index);
        }
      }
    }
    return IntStream.range(0, names.size()).mapToObj(this::bindValue).toList();
  }

  private Expression bindValue(int index) {
    Expression value = values.get(index);
    if (value == null) {
      Term term = requireNonNull(terms.get(index));
      value =
          scope
              .context()
              .collations
              .resolveCollatedItem(term, new ExpressionBinder(scope).bindTerm(term));
      values.set(index, value);
    }
    return value;
  }

  /**
   * Returns {@code value}, the result of the item {@code index}, under that item's cast to a type
   * with modifiers. Binding omits a cast to the derived type, but {@link DeclaredModifiers} needs
   * it.
   */
  Expression restoreCast(int index, Expression value) {
    Term term = terms.get(index);
    return term != null
            && term.removeCollation() instanceof Term.TypeCast(_, TypeName type)
            && !type.modifiers().isEmpty()
            && !(value instanceof Cast)
        ? new Cast(value, value.type(), true)
        : value;
  }

  /** Binds a GROUP BY key. A bare name means an input column if there is one, else an item. */
  Column bindGroupingKey(Term term, PlanBuilder input) {
    GroupingKeys keys = scope.block().grouping.keys;
    int index = findOwnColumn(term) != null ? -1 : findItem("GROUP BY", term);
    Column key =
        index < 0
            ? keys.addKey(
                term,
                scope.context().resolveUnknown(new ExpressionBinder(scope).bindTerm(term)),
                input)
            : keys.addKey(
                terms.get(index), scope.context().resolveUnknown(bindValue(index)), input);
    if (index < 0) {
      index = findRepeatedItem(term, key);
      if (index < 0) {
        return key;
      }
      if (keyItemIndexes.containsValue(index)) {
        return (Column) bindValue(index);
      }
    }
    if (keyItemIndexes.getOrDefault(key, index) != index) {
      // Two items with one value are two keys, since a grouping set may contain only one of them.
      key = keys.addKeyCopy(key);
    }
    keyItemIndexes.put(key, index);
    values.set(index, key);
    return key;
  }

  /** Returns the index of the first item that repeats {@code term}, which is {@code key}, or -1. */
  private int findRepeatedItem(Term term, Column key) {
    for (int index = 0; index < names.size(); index++) {
      Term item = terms.get(index);
      Expression value = values.get(index);
      if (value == null && item != null && SyntaxTrees.hasSameSpelling(term, item)) {
        value = term.equals(item) ? key : new ExpressionBinder(scope).bindTerm(item);
      }
      if (value != null && scope.block().grouping.keys.isSameValue(value, key)) {
        if (item != null && item.equals(term)) {
          scope.context().textNormalizer.recordRepetition(term, item);
        }
        return index;
      }
    }
    return -1;
  }

  private void recordRepetition(int index, Term term) {
    Term original = index < 0 ? null : terms.get(index);
    if (original != null) {
      scope.context().textNormalizer.recordRepetition(original, term);
    }
  }

  /** Returns the column of this block's FROM clause that {@code term} names, or null. */
  private @Nullable Column findOwnColumn(@Nullable Term term) {
    if (term == null || !(term.removeCollation() instanceof Term.Name(List<String> parts))) {
      return null;
    }
    Namespace namespace = scope.namespace();
    return Namespace.findColumn(
        parts.size() == 1
            ? namespace.fields()
            : Objects.requireNonNullElse(
                scope.findOwnTable(parts.subList(0, parts.size() - 1)), List.of()),
        parts.getLast());
  }

  /**
   * Returns the index of the item that a key of {@code clause} names or repeats. Any other key
   * becomes a hidden item.
   */
  int bindSortKey(String clause, Term term) {
    int index = findItem(clause, term);
    if (index < 0) {
      index = terms.indexOf(term);
      recordRepetition(index, term);
    }
    if (index < 0) {
      Expression value =
          scope
              .block()
              .grouping
              .keys
              .replaceSortKey(term, new ExpressionBinder(scope).bindTerm(term));
      index = findValue(value);
      if (index < 0) {
        terms.add(term);
        values.add(value);
        index = values.size() - 1;
      }
    }
    if (printedRowIndexes.contains(index)) {
      throw SqlException.createUnsupported(clause + " of a row value");
    }
    return index;
  }

  /** Returns the index of the item with {@code value}, or -1. Equal subqueries have two columns. */
  private int findValue(Expression value) {
    DeferredValues deferredValues = scope.context().deferredValues;
    if (values.contains(value) || !deferredValues.containsDeferredValue(value)) {
      return values.indexOf(value);
    }
    return Iterables.indexOf(
        getAllValues(),
        item ->
            item.equals(
                Expressions.rewrite(
                    value,
                    part ->
                        part instanceof Column column
                            ? Expressions.getColumns(item).stream()
                                .filter(other -> deferredValues.isSameSubquery(column, other))
                                .findFirst()
                                .orElse(column)
                            : part)));
  }

  /** Returns the values of the bound items, followed by the hidden ones. */
  List<Expression> getAllValues() {
    return values.stream().map(value -> requireNonNull(value)).toList();
  }

  /** Returns the index of the item that {@code term} gives by position or by name, or -1. */
  private int findItem(String clause, Term term) {
    return switch (term) {
      case Term.NumberLiteral(String text) when text.matches("-?\\d{1,9}") -> {
        int position = Integer.parseInt(text);
        if (position < 1 || position > names.size()) {
          throw new SqlException(
              SqlState.INVALID_COLUMN_REFERENCE,
              clause + " position " + position + " is not in select list");
        }
        yield position - 1;
      }
      case Term.NumberLiteral _, Term.StringLiteral _, Term.NullLiteral _, Term.BooleanLiteral _ ->
          throw new SqlException(SqlState.SYNTAX_ERROR, "non-integer constant in " + clause);
      case Term.Name(List<String> parts) when parts.size() == 1 -> {
        String name = parts.getFirst();
        int first = names.indexOf(name);
        for (int index = first + 1; first >= 0 && index < names.size(); index++) {
          if (names.get(index).equals(name)
              && !scope.block().grouping.keys.isSameValue(bindValue(index), bindValue(first))) {
            throw new SqlException(
                SqlState.AMBIGUOUS_COLUMN, clause + " \"" + name + "\" is ambiguous");
          }
        }
        yield first;
      }
      case Term.Collated(Term.Name name, _) when findOwnColumn(name) == null ->
          findItem(clause, name);
      case Term.Collated(Term.NumberLiteral position, _) -> findItem(clause, position);
      default -> -1;
    };
  }
}
