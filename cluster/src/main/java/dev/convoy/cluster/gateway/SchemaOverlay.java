package dev.convoy.cluster.gateway;

import dev.convoy.cluster.schema.CatalogContents;
import dev.convoy.cluster.schema.SchemaChange;
import java.util.List;

/**
 * A committed schema with a transaction's changes, which are applied as they are added. It omits
 * their preconditions, which are about the newest state and need not hold in a snapshot.
 */
final class SchemaOverlay {
  private CatalogContents base = CatalogContents.EMPTY;
  private CatalogContents result = CatalogContents.EMPTY;
  private int changeCount;

  private static List<SchemaChange> listEffects(List<SchemaChange> changes) {
    return changes.stream()
        .filter(change -> !(change instanceof SchemaChange.Precondition))
        .toList();
  }

  /** {@code changes} must start with those of the last call since {@link #discardChanges}. */
  synchronized CatalogContents applyChanges(CatalogContents committed, List<SchemaChange> changes) {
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
