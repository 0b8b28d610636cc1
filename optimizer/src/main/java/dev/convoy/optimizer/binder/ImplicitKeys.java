package dev.convoy.optimizer.binder;

import dev.convoy.plan.expression.And;
import dev.convoy.plan.expression.Call;
import dev.convoy.plan.expression.Cast;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Comparison;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.expression.Not;
import dev.convoy.plan.expression.Or;
import dev.convoy.types.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Chooses the keys that an expression reads under grouping sets, where a key can be NULL although
 * its columns are not. As in PostgreSQL 15, these are its largest parts that have the {@linkplain
 * KeyForms form} of a key.
 */
final class ImplicitKeys {
  private final BindingContext context;
  private final Grouping grouping;
  private final Map<Column, Expression> keyExpressions;
  private final ImplicitCasts casts;
  private final KeyForms forms;

  ImplicitKeys(BindingContext context, Grouping grouping, Map<Column, Expression> keyExpressions) {
    this.context = context;
    this.grouping = grouping;
    this.keyExpressions = keyExpressions;
    this.casts = new ImplicitCasts(context.exactConstants);
    this.forms = new KeyForms(casts, context.splitArrayElements, keyExpressions);
  }

  /**
   * Replaces the keys in {@code value}, a term's expression whose subterms are replaced already.
   */
  Expression replaceKeys(Expression value) {
    if (value.getOperands().isEmpty()) {
      return grouping.replaceKey(value);
    }
    if (grouping.replaceKey(value) instanceof Column key
        && (hasSameForm(key, value) || expandKey(key).equals(key))) {
      return key;
    }
    Expression replaced = matchKeys(value);
    return listColumnReads(replaced).equals(listColumnReads(value)) ? value : replaced;
  }

  /** Replaces the keys that are PostgreSQL's casts of the operands of {@code value}. */
  Expression replaceOperandCasts(Expression value) {
    boolean isConcatenation =
        value instanceof Call call
            && call.function().name().equals("||")
            && call.type().equals(SqlType.TEXT);
    List<Expression> operands = new ArrayList<>();
    for (Expression operand : value.getOperands()) {
      operands.add(
          findCastKey(operand, casts.getOperandType(value, operands.size()))
              .map(key -> isConcatenation ? key : restoreType(key, operand))
              .orElse(operand));
    }
    if (operands.equals(value.getOperands())) {
      return value;
    }
    return isConcatenation
        ? context.factory.createCall("||", operands)
        : value.withOperands(List.copyOf(operands));
  }

  /** Replaces {@code argument} if its implicit cast is a key. */
  Expression replaceArgumentCast(Expression argument) {
    return findCastKey(argument, argument.type())
        .map(key -> restoreType(key, argument))
        .orElse(argument);
  }

  private Optional<Expression> findCastKey(Expression operand, SqlType type) {
    Expression cast = casts.castSource(operand, type);
    return cast instanceof Constant || cast.equals(casts.getSource(operand))
        ? Optional.empty()
        : Optional.of(matchKeys(cast)).filter(key -> !key.equals(cast));
  }

  private Expression matchKeys(Expression value) {
    return value.getOperands().isEmpty()
        ? value
        : findKey(value).orElseGet(() -> matchParts(value));
  }

  private Expression matchParts(Expression value) {
    Expression simplified = KeyForms.simplifyRoot(value, this::expandKey);
    if (!simplified.equals(value)) {
      return matchKeys(simplified);
    }
    return switch (value) {
      case Cast(Cast inner, _, _) when inner.isExplicit() ->
          value.withOperands(List.of(matchKeys(inner)));
      case And _, Or _ ->
          value.withOperands(value.getOperands().stream().map(this::matchKeys).toList());
      case Not(Expression operand) when KeyForms.hasNegatedOperator(expandKey(operand)) ->
          new Not(replaceOperandCasts(expandKey(operand)));
      // IS NOT DISTINCT FROM is the negation of PostgreSQL's operator.
      case Comparison comparison when comparison.operator().isNullSafe() ->
          findKey(new Not(value))
              .<Expression>map(Not::new)
              .orElseGet(() -> replaceOperandCasts(value));
      default -> replaceOperandCasts(value);
    };
  }

  private Optional<Expression> findKey(Expression value) {
    return keyExpressions.keySet().stream()
        .filter(key -> hasSameForm(key, value))
        .findFirst()
        .map(key -> restoreType(key, value));
  }

  private boolean hasSameForm(Column key, Expression value) {
    return forms.getForm(key).equals(forms.getForm(value));
  }

  /**
   * Returns the expression of {@code value} if it is a key that can be computed from other keys,
   * else {@code value}.
   */
  private Expression expandKey(Expression value) {
    Expression definition = value instanceof Column key ? keyExpressions.get(key) : null;
    if (definition == null
        || definition.getOperands().isEmpty()
        || Expressions.isVolatile(definition)) {
      return value;
    }
    Expression expanded =
        definition.withOperands(
            definition.getOperands().stream()
                .map(operand -> Expressions.rewrite(operand, grouping::replaceKey))
                .toList());
    return Expressions.getColumns(expanded).stream().allMatch(grouping::isGrouped)
        ? expanded
        : value;
  }

  private static Expression restoreType(Expression key, Expression original) {
    return key.type().equals(original.type()) ? key : new Cast(key, original.type(), false);
  }

  private static List<Expression> listColumnReads(Expression value) {
    List<Expression> columns = new ArrayList<>();
    collectColumnReads(value, columns);
    return columns;
  }

  private static void collectColumnReads(Expression value, List<Expression> columns) {
    if (value instanceof Column) {
      columns.add(value);
    }
    value.getOperands().forEach(operand -> collectColumnReads(operand, columns));
  }
}
