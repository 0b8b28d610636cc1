package dev.convoy.plan.template;

import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.node.Exchange;
import dev.convoy.plan.node.PlanNode;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A template with the arguments of one execution.
 *
 * @param root equals {@code template.bindArguments(arguments)}
 */
public record PlanInstance(PlanTemplate template, List<@Nullable Object> arguments, PlanNode root) {
  public static PlanInstance create(PlanTemplate template, List<Constant> values) {
    List<@Nullable Object> arguments = unwrapValues(values);
    return new PlanInstance(template, arguments, template.bindArguments(arguments));
  }

  /** Divides {@code root}, which has no parameters, into a template and its arguments. */
  public static PlanInstance extract(PlanNode root) {
    ValueHider hider = new ValueHider();
    PlanTemplate template = new PlanTemplate(hider.hideConstants(root));
    return new PlanInstance(template, unwrapValues(hider.getDefinitions()), root);
  }

  /** Returns the instance for the input of {@code fetch}, which is a node of {@code root}. */
  public PlanInstance getFetchInput(Exchange fetch) {
    return new PlanInstance(template.getFetchInput(fetch.exchangeId()), arguments, fetch.input());
  }

  private static List<@Nullable Object> unwrapValues(List<? extends Expression> constants) {
    List<@Nullable Object> values = new ArrayList<>(constants.size());
    constants.forEach(constant -> values.add(((Constant) constant).value()));
    return values;
  }
}
