package dev.convoy.distributed.worker;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.graph.Traverser;
import dev.convoy.distributed.cache.PartitionDirective;
import dev.convoy.distributed.schedule.KeyValues;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.template.PlanTemplate;
import dev.convoy.types.io.RecordCodec;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Everything that turns a {@link PlanTemplate} into the program of one attempt.
 *
 * @param keys the values to which the input of a fetch is restricted; null for another plan
 */
public record Invocation(
    List<@Nullable Object> arguments,
    @Nullable KeyValues keys,
    List<Directive> directives,
    AttemptStart.Options options) {
  /** A {@link PartitionDirective} that names its node by the index in pre-order. */
  record Directive(int nodeIndex, long resultId, boolean isRecorded, boolean isBroadcast) {}

  /** {@code arguments} turn the template into the root of {@code program}. */
  public static Invocation create(List<@Nullable Object> arguments, AttemptStart.Program program) {
    return new Invocation(
        arguments,
        null,
        program.directives().stream()
            .map(directive -> createDirective(directive, program.root()))
            .toList(),
        program.options());
  }

  public static Invocation createFetch(
      List<@Nullable Object> arguments, KeyValues keys, AttemptStart.Options options) {
    return new Invocation(arguments, keys, List.of(), options.withoutLimits());
  }

  public byte[] encode() {
    return RecordCodec.encode(this);
  }

  AttemptStart.Program createProgram(PlanTemplate template) {
    PlanNode bound = template.bindArguments(arguments);
    PlanNode root = keys == null ? bound : keys.restrictInput(bound);
    return new AttemptStart.Program(
        root,
        directives.stream()
            .map(
                directive ->
                    new PartitionDirective(
                        requireNonNull(Iterables.get(listNodes(root), directive.nodeIndex())),
                        directive.resultId(),
                        directive.isRecorded(),
                        directive.isBroadcast()))
            .toList(),
        options);
  }

  @SuppressWarnings("ReferenceEquality")
  private static Directive createDirective(PartitionDirective directive, PlanNode root) {
    return new Directive(
        Iterables.indexOf(listNodes(root), node -> node == directive.node()),
        directive.resultId(),
        directive.isRecorded(),
        directive.isBroadcast());
  }

  private static Iterable<PlanNode> listNodes(PlanNode root) {
    return Traverser.forTree(PlanNode::getInputs).depthFirstPreOrder(root);
  }
}
