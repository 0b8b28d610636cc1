package dev.convoy.server.statement;

import static java.util.Objects.requireNonNull;

import dev.convoy.cluster.Transaction;
import dev.convoy.cluster.schema.SchemaChange;
import dev.convoy.plan.catalog.RelationDescriptor.Sequence;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The statements of a transaction that have set options of a sequence. PostgreSQL copies the
 * counter at each of them, so a later setval lasts exactly as long as that statement. Here the
 * first such setval forks the counter, so that a rollback repeats no value of nextval without it.
 * Not thread-safe.
 */
final class SequenceAlterations {
  /** {@code restartId} names the counter before the statement. */
  private record Alteration(long relationId, long restartId) {}

  private final List<Alteration> alterations = new ArrayList<>();

  /** The restart ids of the forked counters, by the index in {@link #alterations}. */
  private final Map<Integer, Long> forkIdsByIndex = new HashMap<>();

  private final Map<Long, Integer> lastIndexesByRelationId = new HashMap<>();

  int getCount() {
    return alterations.size();
  }

  /** {@code previous} is the definition before the statement. */
  void addAlteration(Sequence previous) {
    lastIndexesByRelationId.put(previous.relationId(), alterations.size());
    alterations.add(new Alteration(previous.relationId(), previous.options().restartId()));
  }

  /** Returns whether {@code sequence} still has the counter from before its last alteration. */
  boolean needsFork(Sequence sequence) {
    Integer index = lastIndexesByRelationId.get(sequence.relationId());
    return index != null && alterations.get(index).restartId() == sequence.options().restartId();
  }

  /** Call only once the counter of {@code forked} has its position. */
  void addFork(Sequence forked) {
    forkIdsByIndex.put(
        requireNonNull(lastIndexesByRelationId.get(forked.relationId())),
        forked.options().restartId());
  }

  void retainAlterations(int count) {
    if (count < alterations.size()) {
      lastIndexesByRelationId.clear();
      for (int index = 0; index < count; index++) {
        lastIndexesByRelationId.put(alterations.get(index).relationId(), index);
      }
      alterations.subList(count, alterations.size()).clear();
      forkIdsByIndex.keySet().removeIf(index -> index >= count);
    }
  }

  /**
   * Repeats the forks that a rollback of {@code transaction} has undone without their alteration.
   */
  void restoreForks(Transaction transaction) {
    lastIndexesByRelationId.forEach(
        (relationId, index) -> {
          Long forkId = forkIdsByIndex.get(index);
          if (forkId != null
              && transaction.readLatestSchema().findRelation(relationId).orElse(null)
                  instanceof Sequence sequence
              && needsFork(sequence)) {
            transaction.changeSchema(
                new SchemaChange.ReplaceObject(
                    sequence.withOptions(
                        sequence.options().withRestartId(forkId), sequence.identity())));
          }
        });
  }
}
