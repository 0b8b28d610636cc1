package dev.convoy.plan.evaluation;

import dev.convoy.plan.expression.And;
import dev.convoy.plan.expression.Call;
import dev.convoy.plan.expression.Case;
import dev.convoy.plan.expression.Cast;
import dev.convoy.plan.expression.Coalesce;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Comparison;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.InList;
import dev.convoy.plan.expression.IsNull;
import dev.convoy.plan.expression.Not;
import dev.convoy.plan.expression.Or;
import dev.convoy.plan.expression.Parameter;
import dev.convoy.types.Cancellation;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.SqlType;
import dev.convoy.types.function.Casts;
import dev.convoy.types.function.FunctionKernel;
import dev.convoy.types.function.FunctionRegistry;
import dev.convoy.types.function.KernelGroup;
import dev.convoy.types.kernel.FlatOperand;
import dev.convoy.types.time.EvaluationContext;
import dev.convoy.types.vector.ConstantVector;
import dev.convoy.types.vector.FlatVector;
import dev.convoy.types.vector.LongVector;
import dev.convoy.types.vector.Vector;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Compiles expressions into trees of vector operations. {@code input} lists the columns of the
 * batches.
 */
public final class ExpressionCompiler {
  /** A prime, so that the checks do not all fall on one operand of a repeated pattern. */
  private static final int NODES_PER_CANCELLATION_CHECK = 61;

  private final List<Column> input;
  private final EvaluationContext context;
  private final boolean usesDictionaries;
  private final KernelGroup kernels;

  /** Shared by the compilers of all subexpressions. */
  private final AtomicInteger nodeCount;

  private ExpressionCompiler(List<Column> input, EvaluationContext context, boolean isSplittable) {
    this(input, context, true, new KernelGroup(isSplittable), new AtomicInteger());
  }

  private ExpressionCompiler(
      List<Column> input,
      EvaluationContext context,
      boolean usesDictionaries,
      KernelGroup kernels,
      AtomicInteger nodeCount) {
    this.nodeCount = nodeCount;
    this.kernels = kernels;
    this.input = input;
    this.context = context;
    this.usesDictionaries = usesDictionaries;
  }

  public static CompiledExpression compile(
      Expression expression, List<Column> input, EvaluationContext context) {
    return new ExpressionCompiler(input, context, false).compileValue(expression);
  }

  /** As {@link #compile}, for a caller that evaluates through a {@link BatchSplitter}. */
  public static List<CompiledExpression> compileSplittable(
      List<Expression> expressions, List<Column> input, EvaluationContext context) {
    ExpressionCompiler compiler = new ExpressionCompiler(input, context, true);
    return expressions.stream().map(compiler::compileValue).toList();
  }

  /** A conjunct is evaluated only on the rows for which all earlier ones are true. */
  public static CompiledFilter compileFilter(
      Expression predicate, List<Column> input, EvaluationContext context) {
    return new ConjunctionFilter(predicate, new ExpressionCompiler(input, context, true));
  }

  /** One batch takes seconds in a long expression, so some of its nodes check for cancellation. */
  CompiledExpression compileValue(Expression expression) {
    CompiledExpression compiled = compileNode(expression);
    if (nodeCount.incrementAndGet() % NODES_PER_CANCELLATION_CHECK != 0) {
      return compiled;
    }
    Cancellation.checkCancellation();
    return batch -> {
      Cancellation.checkCancellation();
      return compiled.evaluate(batch);
    };
  }

  private CompiledExpression compileNode(Expression expression) {
    Column dictionaryColumn = usesDictionaries ? DictionaryEvaluator.findColumn(expression) : null;
    if (dictionaryColumn != null) {
      return new DictionaryEvaluator(
          getColumnIndex(dictionaryColumn),
          new ExpressionCompiler(List.of(dictionaryColumn), context, false, kernels, nodeCount)
              .compileValue(expression));
    }
    return switch (expression) {
      case Column column -> {
        int index = getColumnIndex(column);
        yield batch -> batch.getVector(index);
      }
      case Constant constant -> {
        FlatVector singleRow =
            ConstantVector.of(constant.type(), constant.value(), 1).getSingleRow();
        yield batch -> new ConstantVector(singleRow, batch.getRowCount());
      }
      case Parameter parameter ->
          throw new SqlException(
              SqlState.UNDEFINED_PARAMETER,
              "parameter $" + (parameter.index() + 1) + " has no argument");
      case Call call when DeferredErrors.isApplicable(call) -> DeferredErrors.compile(call, this);
      case Call call when SetChecks.isCheck(call) -> SetChecks.compile(call, this, context);
      case Call call ->
          compileKernel(
              FunctionRegistry.createKernel(
                  call.function(), ConstantEvaluator.getConstants(call.arguments()), context),
              call.arguments(),
              call.function().isVolatile());
      case Cast cast ->
          Casts.isIdentity(cast.operand().type(), cast.type())
              ? compileValue(cast.operand())
              : compileKernel(
                  Casts.createKernel(cast.operand().type(), cast.type(), cast.mode(), context),
                  cast.getOperands(),
                  false);
      case Comparison comparison ->
          ApproximateComparison.isApplicable(comparison)
              ? new ApproximateComparison(comparison, this)
              : new ComparisonEvaluator(comparison, this);
      case And _, Or _ when NonNullJunctionEvaluator.isApplicable(expression) ->
          new NonNullJunctionEvaluator(expression, this);
      case And and -> new JunctionEvaluator(and.operands(), false, this);
      case Or or -> new JunctionEvaluator(or.operands(), true, this);
      case Not not -> compileNot(compileValue(not.operand()));
      case IsNull isNull -> compileIsNull(compileValue(isNull.operand()));
      case InList inList -> new InListEvaluator(inList, this);
      case Case _, Coalesce _ when BlendEvaluator.isApplicable(expression) ->
          new BlendEvaluator(expression, this);
      case Case searched -> BranchEvaluator.createForCase(searched, this);
      case Coalesce coalesce -> BranchEvaluator.createForCoalesce(coalesce, this);
    };
  }

  /** Compiles {@code expression} for evaluation on some of the rows. */
  SubsetEvaluator compileSubset(Expression expression) {
    RowSubset subset = new RowSubset(expression, this);
    return new SubsetEvaluator(subset, subset.getCompiler().compileValue(expression));
  }

  ExpressionCompiler withInput(List<Column> columns) {
    return new ExpressionCompiler(columns, context, usesDictionaries, kernels, nodeCount);
  }

  int getColumnIndex(Column column) {
    int index = input.indexOf(column);
    if (index < 0) {
      throw new IllegalArgumentException(column + " is not among the input columns " + input);
    }
    return index;
  }

  private CompiledExpression compileKernel(
      FunctionKernel kernel, List<Expression> arguments, boolean isVolatile) {
    CompiledExpression[] operands =
        arguments.stream().map(this::compileValue).toArray(CompiledExpression[]::new);
    Vector[] vectors = new Vector[operands.length];
    kernel.joinGroup(kernels);
    return batch -> {
      boolean isUniform = !isVolatile && batch.getRowCount() > 1;
      for (int i = 0; i < operands.length; i++) {
        vectors[i] = operands[i].evaluate(batch);
        isUniform &= vectors[i] instanceof ConstantVector;
      }
      if (!isUniform) {
        return kernel.evaluate(vectors, batch.getRowCount());
      }
      Arrays.setAll(
          vectors, i -> new ConstantVector(((ConstantVector) vectors[i]).getSingleRow(), 1));
      return new ConstantVector(kernel.evaluate(vectors, 1), batch.getRowCount());
    };
  }

  private static CompiledExpression compileNot(CompiledExpression operand) {
    FlatOperand reader = new FlatOperand();
    LongVector result = new LongVector(SqlType.BOOLEAN);
    return batch -> {
      Vector vector = operand.evaluate(batch);
      int rowCount = batch.getRowCount();
      result.reset(rowCount);
      FlatOperand.mergeNulls(vector, result);
      long[] source = reader.getLongs(vector);
      long[] values = result.getValues();
      for (int row = 0; row < rowCount; row++) {
        values[row] = source[row] ^ 1;
      }
      return result;
    };
  }

  private static CompiledExpression compileIsNull(CompiledExpression operand) {
    LongVector result = new LongVector(SqlType.BOOLEAN);
    return batch -> {
      Vector vector = operand.evaluate(batch);
      int rowCount = batch.getRowCount();
      result.reset(rowCount);
      long[] values = result.getValues();
      if (!vector.mayHaveNulls()) {
        Arrays.fill(values, 0, rowCount, 0);
        return result;
      }
      for (int row = 0; row < rowCount; row++) {
        values[row] = vector.isNull(row) ? 1 : 0;
      }
      return result;
    };
  }
}
