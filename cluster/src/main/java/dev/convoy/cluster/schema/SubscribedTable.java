package dev.convoy.cluster.schema;

import dev.convoy.plan.catalog.RelationDescriptor;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.Tag;

/**
 * Marks a table that only its subscription may change.
 *
 * @param source the definition that the table's columns and rows correspond to
 * @param needsCopy whether the rows must be replaced before the subscription advances
 */
@Tag("SubscribedTable")
public record SubscribedTable(String subscriptionName, PublishedTable source, boolean needsCopy) {
  /** Raises 55000 if {@code relation} is subscribed. */
  public static void requireWritable(CatalogContents contents, RelationDescriptor relation) {
    SubscribedTable table =
        contents.getMap(CatalogMap.SUBSCRIBED_TABLES).get(relation.relationId());
    if (table != null) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "cannot change table \"%s\", which follows subscription \"%s\"; change it on the source, or drop the subscription"
              .formatted(relation.name(), table.subscriptionName));
    }
  }

  public SubscribedTable requestCopy() {
    return new SubscribedTable(subscriptionName, source, true);
  }
}
