package dev.convoy.optimizer.binder;

import dev.convoy.parser.syntax.Term;
import dev.convoy.parser.syntax.TypeName;
import dev.convoy.plan.expression.And;
import dev.convoy.plan.expression.Cast;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Comparison;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.expression.Or;
import dev.convoy.types.SqlType;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The grouping keys of one block, and their occurrences in the expressions above the aggregation.
 * As in PostgreSQL 18, an expression reads the keys that its largest parts equal. {@link
 * AmbiguousKeys} refuses the expressions for which that does not decide PostgreSQL's answer.
 *
 * <p>A key that is an input column keeps its id above the aggregation, so subqueries that read it
 * need no rewriting. Any other key is <i>computed</i>. A key that some grouping set omits is
 * <i>nullable</i>. Without such keys, reading a key and computing it again give the same value.
 */
final class GroupingKeys {
  private final BindingContext context;
  private final Set<Column> columns = new LinkedHashSet<>();

  /** The expression and the syntax of each computed key, in both directions. */
  private final Map<Column, Expression> definitions = new LinkedHashMap<>();

  private final Map<ExpressionForm, Column> keysByForm = new HashMap<>();
  private final Map<Column, Term> terms = new HashMap<>();
  private final Map<Term, Column> keysByTerm = new HashMap<>();

  /**
   * The columns of JOIN USING that are a cast or a COALESCE of the joined columns, by their values.
   */
  private final Map<Expression, Column> mergedColumns = new LinkedHashMap<>();

  /** The COLLATE clauses of each key that is an input column, in any collation. */
  private final Map<Column, List<String>> columnCollations = new HashMap<>();

  /** See {@link #listInlinedNames}, for each key that is an input column. */
  private final Map<Column, List<String>> columnInlinedNames = new HashMap<>();

  private final Map<Column, Column> copiedKeys = new LinkedHashMap<>();
  private final Map<Column, List<Column>> primaryKeys = new HashMap<>();

  /** The results of {@link #bindTerm}, which are not searched again, by identity. */
  private final Set<Expression> matchedValues = Collections.newSetFromMap(new IdentityHashMap<>());

  /** The terms such as {@code a IN b} in {@code a NOT IN b}, which the text lacks, by identity. */
  private final Set<Term> impliedTerms = Collections.newSetFromMap(new IdentityHashMap<>());

  private List<Set<Column>> sets = List.of(Set.of());
  private boolean hasRespelledKey;

  GroupingKeys(BindingContext context) {
    this.context = context;
  }

  Set<Column> getColumns() {
    return columns;
  }

  Map<Column, Expression> getDefinitions() {
    return definitions;
  }

  List<Set<Column>> getSets() {
    return sets;
  }

  /** Returns whether the computed {@code key}, or a key over one of its columns, is nullable. */
  boolean isSetDependent(Column key) {
    Set<Column> inputs = getInputColumns(key);
    return sets.size() > 1
        && columns.stream()
            .filter(
                other -> other.equals(key) || !Collections.disjoint(inputs, getInputColumns(other)))
            .anyMatch(other -> sets.stream().anyMatch(set -> !set.contains(other)));
  }

  /** Returns whether {@code key} has the same value for all rows. */
  boolean isConstant(Column key) {
    return getInputColumns(key).isEmpty() && !Expressions.isVolatile(expandColumn(key));
  }

  private Set<Column> getInputColumns(Column key) {
    Column original = copiedKeys.getOrDefault(key, key);
    return context.deferredValues.getBaseColumns(
        List.of(definitions.getOrDefault(original, original)));
  }

  /**
   * Records that grouping by {@code primaryKey} makes all {@code columns} of its table readable.
   */
  void addTable(List<Column> columns, List<Column> primaryKey) {
    columns.forEach(column -> primaryKeys.put(column, primaryKey));
  }

  /** Records that {@code column}, a merged column of JOIN USING, stands for {@code value}. */
  void addMergedColumn(Column column, Expression value) {
    if (!column.equals(value)) {
      mergedColumns.put(value, column);
    }
  }

  /**
   * Returns the column of the key {@code original}. {@code term} is null for a column of {@code *}.
   */
  Column addKey(@Nullable Term term, Expression original, PlanBuilder input) {
    Expression value = Objects.requireNonNullElse(mergedColumns.get(original), original);
    if (value instanceof Column column
        && (input.containsColumn(column) || columns.contains(column))) {
      recordColumnSpelling(column, term);
      columns.add(column);
      return column;
    }
    // A later cast absorbs the one of COLLATE, and so reads the column in place of this key.
    if (value instanceof Cast(Column column, SqlType type, _)
        && type.withCollation(null).equals(column.type().withCollation(null))) {
      recordColumnSpelling(column, term);
    }
    Column key = term == null ? null : findKeyBySyntax(term);
    if (key == null) {
      key =
          keysByForm.computeIfAbsent(
              createForm(value), _ -> new DomainValues(context).createColumn("key", value));
      definitions.putIfAbsent(key, value);
      columns.add(key);
      if (term != null) {
        Term firstTerm = terms.putIfAbsent(key, term);
        if (firstTerm == null) {
          keysByTerm.put(term, key);
        } else {
          hasRespelledKey |= !SyntaxTrees.hasSameSpelling(firstTerm, term);
        }
      }
    }
    return key;
  }

  private void recordColumnSpelling(Column column, @Nullable Term term) {
    List<String> collations =
        SyntaxTrees.streamNodes(term, Term.Collated.class).map(Term.Collated::collation).toList();
    List<String> inlinedNames = listInlinedNames(term);
    hasRespelledKey |=
        !collations.equals(columnCollations.computeIfAbsent(column, _ -> collations))
            || !inlinedNames.equals(columnInlinedNames.computeIfAbsent(column, _ -> inlinedNames));
  }

  /**
   * Returns the functions and domains in {@code term}, which is bound to a plain column. PostgreSQL
   * tells such a key from that column.
   */
  private static List<String> listInlinedNames(@Nullable Term term) {
    return Stream.concat(
            SyntaxTrees.streamNodes(term, Term.FunctionCall.class)
                .map(Term.FunctionCall::name)
                .filter(name -> !CallBinder.CAST_NAMES.contains(name)),
            SyntaxTrees.streamNodes(term, Term.TypeCast.class)
                .map(Term.TypeCast::type)
                .filter(type -> !TypeResolver.isBuiltIn(type))
                .map(TypeName::name))
        .toList();
  }

  Column addKeyCopy(Column key) {
    Column copy = new DomainValues(context).createColumn(key.name(), key);
    copiedKeys.put(copy, key);
    columns.add(copy);
    return copy;
  }

  void setSets(List<Set<Column>> newSets) {
    sets = newSets;
  }

  /**
   * Raises 0A000 if two keys became one, although PostgreSQL's grouping sets may tell them apart.
   */
  void rejectRespelledKeys() {
    // A grouped primary key makes the column without COLLATE or a function a key too.
    boolean hasCollatedDependentColumn =
        Stream.concat(columnCollations.entrySet().stream(), columnInlinedNames.entrySet().stream())
            .anyMatch(entry -> !entry.getValue().isEmpty() && isDependent(entry.getKey()));
    if (hasRespelledKey || hasCollatedDependentColumn) {
      throw AmbiguousKeys.createFailure("two spellings of one key");
    }
  }

  boolean isSameValue(Expression first, Expression second) {
    return createForm(first).equals(createForm(second));
  }

  @Nullable Column findKeyBySyntax(Term term) {
    Column key = keysByTerm.isEmpty() ? null : keysByTerm.get(term);
    if (key != null) {
      Term original = Objects.requireNonNull(terms.get(key));
      context.textNormalizer.recordRepetition(original, term);
      context.collations.recordRepetition(original, term);
    }
    return key;
  }

  /**
   * Returns the expression of {@code term} over the keys. {@code translation} binds the term
   * itself, and its subterms through this method.
   */
  Expression bindTerm(Term term, Supplier<Expression> translation) {
    if (definitions.isEmpty()) {
      return replaceKey(translation.get());
    }
    if (term instanceof Term.Negation(Term operand, boolean isInfix) && isInfix) {
      impliedTerms.add(operand);
    }
    // The syntax comes first, because binding folds constants and gives subqueries new columns.
    Column key = findKeyBySyntax(term);
    if (key != null && isReadBy(key, term)) {
      return key;
    }
    Expression value = translation.get();
    key = findKey(value);
    Expression result =
        key != null && isReadBy(key, term) ? restoreType(key, value) : replaceParts(value, term);
    matchedValues.add(result);
    return result;
  }

  /**
   * Returns whether {@code term}, which has the value of {@code key}, is an occurrence of it. A
   * constant is none, so that {@code sum(hours) * 60} has a total under ROLLUP of an item 60.
   */
  private boolean isReadBy(Column key, Term term) {
    if (!isSetDependent(key)) {
      return !(definitions.get(key) instanceof Constant);
    }
    if (isConstant(key)) {
      return false;
    }
    return !terms.containsKey(key)
        || (!impliedTerms.contains(term) && SyntaxTrees.hasSameSpelling(terms.get(key), term));
  }

  /**
   * Returns the key that a whole sort or partition key repeats, even a constant one, else {@code
   * value}.
   */
  Expression replaceSortKey(Term term, Expression value) {
    Column key = definitions.isEmpty() ? null : findKey(context.resolveUnknown(value));
    return key != null && SyntaxTrees.hasSameSpelling(terms.get(key), term) ? key : value;
  }

  /** Returns whether the text of the key {@code outer} has that of the key {@code inner}. */
  boolean containsSpelling(Column outer, Column inner) {
    return SyntaxTrees.streamNodes(terms.get(outer), Term.class)
        .anyMatch(part -> SyntaxTrees.hasSameSpelling(part, terms.get(inner)));
  }

  /** Returns the key that {@code value} equals, else {@code value}. Its operands may be keys. */
  Expression replaceKey(Expression value) {
    Column key = value instanceof Constant ? null : findKey(value);
    return key == null ? value : restoreType(key, value);
  }

  /**
   * Replaces the keys among the parts of {@code value} that are no subterms of {@code term}:
   * implicit casts, and the comparisons of BETWEEN, IN and rows.
   */
  Expression replaceParts(Expression value, Term term) {
    // A simple CASE casts the value of its operand, not the operand.
    if (definitions.isEmpty()
        || matchedValues.contains(value)
        || (term instanceof Term.CaseWhen && value instanceof Comparison)) {
      return value;
    }
    List<Expression> operands = new ArrayList<>();
    for (Expression operand : value.getOperands()) {
      Column key =
          value instanceof And || value instanceof Or
              ? findConditionKey(operand, term)
              : findCastKey(ExpressionForm.getSqlOperand(value, operand));
      operands.add(key == null ? replaceParts(operand, term) : restoreType(key, operand));
    }
    return operands.equals(value.getOperands()) ? value : value.withOperands(List.copyOf(operands));
  }

  /** Replaces the keys among the implicit casts of a window or set-returning call. */
  List<Expression> replaceArgumentCasts(List<Expression> arguments) {
    return arguments.stream()
        .map(argument -> findCastKey(argument) == null ? argument : replaceKey(argument))
        .toList();
  }

  private @Nullable Column findCastKey(Expression operand) {
    return operand instanceof Cast cast
            && !cast.isExplicit()
            && cast.type().kind() != cast.operand().type().kind()
        ? findKey(cast)
        : null;
  }

  private @Nullable Column findConditionKey(Expression condition, Term term) {
    Column key =
        condition instanceof Constant
                || matchedValues.contains(condition)
                || impliedTerms.contains(term)
            ? null
            : findKey(condition);
    return key != null && listNumbers(term).containsAll(listNumbers(terms.get(key))) ? key : null;
  }

  /** A bound comparison does not tell 5 from 5.0 or 2 + 3. */
  private static List<Term.NumberLiteral> listNumbers(@Nullable Term term) {
    return SyntaxTrees.streamNodes(term, Term.NumberLiteral.class).toList();
  }

  @Nullable Column findKey(Expression value) {
    Column merged = mergedColumns.isEmpty() ? null : mergedColumns.get(value);
    if (merged != null && columns.contains(merged)) {
      return merged;
    }
    return definitions.isEmpty() ? null : keysByForm.get(createForm(value));
  }

  private ExpressionForm createForm(Expression value) {
    return ExpressionForm.create(value, this::expandColumn);
  }

  /** Returns the value of a key or shared operand; for a subquery, the first equal one in a key. */
  private Expression expandColumn(Column column) {
    return switch (context.deferredValues.findSource(column)) {
      case null -> definitions.getOrDefault(column, copiedKeys.getOrDefault(column, column));
      case DeferredValue.Shared(Expression shared) -> shared;
      case DeferredValue.Subplan _ ->
          definitions.values().stream()
              .flatMap(definition -> Expressions.getColumns(definition).stream())
              .filter(other -> context.deferredValues.isSameSubquery(column, other))
              .findFirst()
              .orElse(column);
    };
  }

  private static Expression restoreType(Column key, Expression original) {
    return key.type().equals(original.type()) ? key : new Cast(key, original.type(), false);
  }

  /**
   * Makes {@code column} a key of all sets if they have the primary key of its table. Returns
   * whether it is a key now.
   */
  boolean tryAddDependentColumn(Column column) {
    if (isDependent(column) && columns.add(column)) {
      sets = sets.stream().map(set -> GroupingSets.uniteKeys(set, Set.of(column))).toList();
    }
    return columns.contains(column);
  }

  private boolean isDependent(Column column) {
    List<Column> primaryKey = primaryKeys.getOrDefault(column, List.of());
    return !primaryKey.isEmpty() && sets.stream().allMatch(set -> set.containsAll(primaryKey));
  }

  /** Returns the merged columns that are no keys themselves, and whose values read only keys. */
  Map<Column, Expression> findDerivedColumns() {
    Map<Column, Expression> derived = new LinkedHashMap<>();
    Set<Column> grouped = new HashSet<>(columns);
    mergedColumns.forEach(
        (value, column) -> {
          if (grouped.containsAll(Expressions.getColumns(value)) && grouped.add(column)) {
            derived.put(column, value);
          }
        });
    return derived;
  }

  /** Adds the keys that are no columns of {@code input} to it. */
  void defineColumns(PlanBuilder input) {
    definitions.forEach((key, value) -> input.defineColumn(key, input.prepareExpression(value)));
    copiedKeys.forEach(input::defineColumn);
  }
}
