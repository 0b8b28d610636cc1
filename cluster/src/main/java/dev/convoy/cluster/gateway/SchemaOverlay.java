package dev.convoy.cluster.gateway;

import dev.convoy.cluster.schema.Schema;
import dev.convoy.cluster.schema.SchemaChange;
import java.util.List;

/**
 * A committed schema with a transaction's changes, which are applied as they are added. It omits
 * their preconditions, which are about the newest state and need not hold in a snapshot.
 */
final class SchemaOverlay {
  private Schema base = Schema.EMPTY;
  private Schema result = Schema.EMPTY;
  private int changeCount;

  static List<SchemaChange> listEffects(List<SchemaChange> changes) {
    return changes.stream().filter(change -> !change.isPrecondition()).toList();
  }

  /** {@code changes} must start with those of the last call since {@link #discardChanges}. */
  synchronized Schema applyChanges(Schema committed, List<SchemaChange> changes) {
    if (!committed.equals(base)) {
      discardChanges();
    }
    base = committed;
    result =
        (changeCount == 0 ? committed : result)
            .applyChanges(listEffects(changes.subList(changeCount, changes.size())));
    changeCount = changes.size();
    return result;
  }

  synchronized void discardChanges() {
    changeCount = 0;
  }
}
