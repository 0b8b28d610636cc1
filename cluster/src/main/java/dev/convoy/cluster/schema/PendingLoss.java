package dev.convoy.cluster.schema;

import dev.convoy.types.EnumType;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.Tag;
import java.util.Map;

/**
 * An accepted loss of one shard, whose preserved rows are not yet all in recovered tables.
 *
 * @param maxTableId the tables with higher ids were created after the loss
 * @param isMetadataLoss whether the catalog may lack changes that the shard has
 * @param isInspected whether every table that the loss has damaged has its {@link TableDamage}
 */
@Tag("PendingLoss")
public record PendingLoss(
    long version, long maxTableId, boolean isMetadataLoss, boolean isInspected) {
  /** Returns whether it is still unknown which tables of {@code contents} are damaged. */
  public static boolean isInspectionPending(CatalogContents contents) {
    Map<Integer, PendingLoss> losses = contents.getMap(CatalogMap.PENDING_LOSSES);
    return !losses.isEmpty() && !losses.values().stream().allMatch(PendingLoss::isInspected);
  }

  /**
   * Throws 57P03 while {@code contents} has a pending loss of metadata. A new label of {@code type}
   * could take the sort key of a lost one, whose rows are not yet copied.
   */
  public static void rejectNewLabel(CatalogContents contents, EnumType type) {
    if (contents.getMap(CatalogMap.PENDING_LOSSES).values().stream()
        .anyMatch(PendingLoss::isMetadataLoss)) {
      throw new SqlException(
          SqlState.CANNOT_CONNECT_NOW,
          "cannot add a label to type %s while convoy.data_loss lists a pending shard"
              .formatted(type));
    }
  }
}
