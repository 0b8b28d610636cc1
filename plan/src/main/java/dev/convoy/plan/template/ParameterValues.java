package dev.convoy.plan.template;

import dev.convoy.plan.evaluation.ConstantEvaluator;
import dev.convoy.plan.expression.And;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.expression.Parameter;
import dev.convoy.types.time.EvaluationContext;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Replaces the parameters of expressions by values. */
public final class ParameterValues {
  private ParameterValues() {}

  public static boolean hasParameter(Expression expression) {
    return Expressions.containsMatch(expression, Parameter.class::isInstance);
  }

  public static boolean hasSample(Expression expression) {
    return Expressions.containsMatch(
        expression, node -> node instanceof Parameter parameter && parameter.sample() != null);
  }

  /** Returns the indexes of the parameters in {@code expression}. */
  public static IntStream listIndexes(Expression expression) {
    return expression instanceof Parameter parameter
        ? IntStream.of(parameter.index())
        : expression.getOperands().stream().flatMapToInt(ParameterValues::listIndexes);
  }

  public static Expression replaceParameters(
      Expression expression, Function<Parameter, Expression> replacer) {
    return hasParameter(expression)
        ? Expressions.replaceLargest(
            expression,
            node -> node instanceof Parameter parameter ? replacer.apply(parameter) : null)
        : expression;
  }

  /** Replaces each parameter by its element of {@code values}, and folds the result. */
  public static Expression bindValues(
      Expression expression, List<Constant> values, EvaluationContext context) {
    return switch (expression) {
      case Constant constant -> constant;
      case Parameter parameter -> values.get(parameter.index());
      default ->
          ConstantEvaluator.foldConstants(
              replaceParameters(expression, parameter -> values.get(parameter.index())), context);
    };
  }

  /** Returns the value of each of {@code definitions}, or null if one raises an error. */
  public static @Nullable List<Constant> tryEvaluateAll(
      List<Expression> definitions, List<Constant> values, EvaluationContext context) {
    List<Constant> results = new ArrayList<>(definitions.size());
    for (Expression definition : definitions) {
      if (!(bindValues(definition, values, context) instanceof Constant result)) {
        return null;
      }
      results.add(result);
    }
    return results;
  }

  /** Returns {@code conjuncts} with the samples of their parameters, for an estimate. */
  public static List<Expression> bindSamples(List<Expression> conjuncts) {
    return conjuncts.stream().anyMatch(ParameterValues::hasSample)
        ? Expressions.getConjuncts(
            new And(conjuncts.stream().map(ParameterValues::bindSamples).toList()))
        : conjuncts;
  }

  private static Expression bindSamples(Expression expression) {
    return hasSample(expression)
        ? ConstantEvaluator.foldConstants(
            replaceParameters(
                expression,
                parameter ->
                    parameter.sample() == null
                        ? parameter
                        : new Constant(parameter.type(), parameter.sample())),
            EvaluationContext.DEFAULT)
        : expression;
  }
}
