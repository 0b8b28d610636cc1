package dev.convoy.plan.template;

import com.google.common.base.Suppliers;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Parameter;
import dev.convoy.plan.node.NodeExpressions;
import dev.convoy.plan.node.PhysicalPlan;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.types.io.RecordCodec;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A physical plan, or a part of one, with parameters. Thread-safe. */
public final class PlanTemplate {
  // A decoded plan takes about this many times the size of its encoding.
  private static final int HEAP_BYTES_PER_ENCODED_BYTE = 8;

  private final PlanNode root;
  private final Supplier<byte[]> encoding;
  private final Supplier<PlanDigest> digest;
  private final Map<Integer, PlanTemplate> fetchInputs = new ConcurrentHashMap<>();

  public PlanTemplate(PlanNode root) {
    this.root = root;
    encoding = Suppliers.memoize(() -> RecordCodec.encodeSharing(root));
    digest = Suppliers.memoize(() -> PlanDigest.compute(encoding.get()));
  }

  public static PlanTemplate decode(byte[] encoding) {
    return new PlanTemplate(RecordCodec.decode(encoding, PlanNode.class));
  }

  /** Returns the heap that the decoded form of {@code encoding} takes. */
  public static long estimateHeapBytes(byte[] encoding) {
    return (long) HEAP_BYTES_PER_ENCODED_BYTE * encoding.length;
  }

  public PlanNode getRoot() {
    return root;
  }

  /** The caller must not change the array. */
  public byte[] getEncoding() {
    return encoding.get();
  }

  public PlanDigest getDigest() {
    return digest.get();
  }

  /** Returns the plan in which each parameter is a constant with its boxed argument. */
  public PlanNode bindArguments(List<@Nullable Object> arguments) {
    Function<Parameter, Expression> binder =
        parameter -> new Constant(parameter.type(), arguments.get(parameter.index()));
    return arguments.isEmpty()
        ? root
        : NodeExpressions.mapAllExpressions(
            root, expression -> ParameterValues.replaceParameters(expression, binder));
  }

  /** Returns the input of the fetch with {@code exchangeId}, which takes the same arguments. */
  PlanTemplate getFetchInput(int exchangeId) {
    return fetchInputs.computeIfAbsent(
        exchangeId,
        _ ->
            new PlanTemplate(
                new PhysicalPlan(root, null)
                    .listFetches().stream()
                        .filter(fetch -> fetch.exchangeId() == exchangeId)
                        .findFirst()
                        .orElseThrow()
                        .input()));
  }
}
