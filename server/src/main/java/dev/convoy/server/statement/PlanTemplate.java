package dev.convoy.server.statement;

import dev.convoy.plan.catalog.Catalog;
import dev.convoy.plan.expression.Call;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Placeholders;
import dev.convoy.plan.expression.Repeatability;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Scan;
import dev.convoy.types.TypeKind;
import dev.convoy.types.io.ByteWriter;
import dev.convoy.types.io.RecordCodec;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * A bound plan in which {@link Placeholders} replace the constant operands of numeric arithmetic.
 * Other constants stay, because the optimizer derives filters and matches indexes by their values.
 */
final class PlanTemplate {
  private static final int MAX_RECORD_COUNT = 20_000;
  private static final Set<String> ARITHMETIC_OPERATORS = Set.of("+", "-", "*", "/");
  private static final Set<TypeKind> NUMBER_KINDS =
      Set.of(
          TypeKind.SMALLINT,
          TypeKind.INTEGER,
          TypeKind.BIGINT,
          TypeKind.NUMERIC,
          TypeKind.REAL,
          TypeKind.DOUBLE);

  private final PlanNode boundPlan;
  private final ByteWriter key = new ByteWriter();
  private final Set<Long> tableIds = new TreeSet<>();
  private final Map<Constant, Call> placeholders = new LinkedHashMap<>();
  private int recordCount;
  private boolean isCacheable = true;

  private PlanTemplate(PlanNode boundPlan) {
    this.boundPlan = boundPlan;
  }

  /**
   * Returns null if {@code boundPlan} is very large, or the optimizer may fold the time into it.
   */
  static @Nullable PlanTemplate tryCreate(PlanNode boundPlan, Catalog catalog) {
    PlanTemplate template = new PlanTemplate(boundPlan);
    RecordCodec.writeSubstituting(boundPlan, template::visitRecord, template.key);
    for (long tableId : template.tableIds) {
      catalog.getIndexes(tableId).forEach(index -> RecordCodec.write(index, template.key));
    }
    return template.isCacheable ? template : null;
  }

  /** Returns whether {@code expression} is one of the four operators on numbers. */
  static boolean isArithmetic(Expression expression) {
    return expression instanceof Call call
        && ARITHMETIC_OPERATORS.contains(call.function().name())
        && call.arguments().stream()
            .allMatch(argument -> NUMBER_KINDS.contains(argument.type().kind()));
  }

  /** Returns the encoding of the template and of the indexes of its tables. */
  ByteBuffer getKey() {
    return ByteBuffer.wrap(key.toByteArray());
  }

  /** Returns the constant of each placeholder. */
  List<Constant> getOperands() {
    return List.copyOf(placeholders.keySet());
  }

  PlanNode createPlan() {
    return RecordCodec.copySubstituting(boundPlan, PlanNode.class, this::hideOperands);
  }

  /** Puts the operands into {@code generic}, which was optimized from an equal template. */
  PlanCache.Entry fillPlaceholders(PlanCache.Entry generic) {
    List<Constant> operands = getOperands();
    return RecordCodec.copySubstituting(
        generic,
        PlanCache.Entry.class,
        record ->
            record instanceof Call call && Placeholders.isPlaceholder(call)
                ? operands.get(Placeholders.getIndex(call))
                : record);
  }

  /** Once the plan is not cacheable, a null ends the traversal. */
  private @Nullable Object visitRecord(Object record) {
    isCacheable &=
        ++recordCount <= MAX_RECORD_COUNT
            && !(record instanceof Expression node
                && !Placeholders.isPlaceholder(node)
                && Repeatability.variesByStatement(node));
    if (record instanceof Scan scan) {
      tableIds.add(scan.table().tableId());
    }
    return isCacheable ? hideOperands(record) : null;
  }

  private Object hideOperands(Object record) {
    if (!(record instanceof Call call) || !isArithmetic(call)) {
      return record;
    }
    return call.withOperands(call.arguments().stream().map(this::hideConstant).toList());
  }

  private Expression hideConstant(Expression operand) {
    return operand instanceof Constant constant && constant.value() != null
        ? placeholders.computeIfAbsent(
            constant, _ -> Placeholders.create(placeholders.size(), constant.type()))
        : operand;
  }
}
