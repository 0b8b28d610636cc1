package dev.convoy.simulation.workload;

import static dev.convoy.simulation.workload.Draws.drawBoolean;
import static dev.convoy.simulation.workload.Draws.drawElement;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;

/**
 * The workload of one round. Each round leaves most features out, so that the others meet often.
 *
 * @param frequentKeyShare the share of the keys that are among the first few of their kind
 * @param timeoutShare the share of the transactions with a short statement or lock timeout
 * @param rollbackShare the share of the transaction blocks, and of the savepoints, to roll back
 */
public record Profile(
    int clientCount,
    List<Form> forms,
    int maxKeyCount,
    int maxStatementCount,
    double frequentKeyShare,
    double savepointShare,
    double rollbackShare,
    double repeatableReadShare,
    double timeoutShare,
    double idleShare,
    boolean changesSchema,
    boolean movesLeaders,
    boolean hasFaults) {

  private static final Set<Form> OFTEN_FAILING_FORMS =
      Set.of(Form.INSERT, Form.COPY, Form.FAILING_UPDATE, Form.FAILING_UPSERT);

  Form drawForm(SplittableRandom random) {
    Form form = drawElement(random, forms);
    return OFTEN_FAILING_FORMS.contains(form) && drawBoolean(random, 0.7) ? drawForm(random) : form;
  }

  public static Profile draw(SplittableRandom random, boolean allowsFaults) {
    List<Form> forms = new ArrayList<>();
    forms.add(
        drawElement(random, List.of(Form.OVERWRITE, Form.ACCUMULATE, Form.INCREMENT, Form.MERGE)));
    if (random.nextBoolean()) {
      forms.add(Form.OVERWRITE);
    }
    double formShare = drawElement(random, List.of(0.1, 0.3, 0.7));
    for (Form form : Form.values()) {
      if (drawBoolean(random, formShare)) {
        forms.add(form);
      }
    }
    return new Profile(
        random.nextInt(2, 9),
        forms,
        drawElement(random, List.of(3, 12, 12, 40, 40, 150)),
        drawElement(random, List.of(1, 2, 3, 5)),
        drawElement(random, List.of(0.0, 0.1, 0.5)),
        drawElement(random, List.of(0.0, 0.0, 0.2, 0.6)),
        drawElement(random, List.of(0.0, 0.1, 0.3)),
        drawElement(random, List.of(0.0, 0.0, 0.0, 0.3)),
        drawElement(random, List.of(0.0, 0.0, 0.3)),
        drawElement(random, List.of(0.0, 0.0, 0.05)),
        drawBoolean(random, 0.25),
        drawBoolean(random, 0.25),
        drawBoolean(random, 0.65) && allowsFaults);
  }
}
