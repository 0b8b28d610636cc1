package dev.convoy.cluster.schema;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import dev.convoy.types.Tag;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The definition of a subscription to a PostgreSQL database.
 *
 * @param revision changes with each ALTER SUBSCRIPTION, which thereby restarts the subscriber
 * @param failure why the subscription has stopped, and the remedy; null unless it has failed
 */
@Tag("Subscription")
public record Subscription(
    String name, Source source, long revision, boolean isEnabled, @Nullable String failure) {
  /**
   * What a subscription reads.
   *
   * @param connection a libpq connection string, which may have a password
   * @param databaseId the system identifier of the server and the OID of the database
   * @param textColumnNames the columns that may lose their type or collation
   */
  @Tag("SubscriptionSource")
  public record Source(
      String connection,
      String databaseId,
      List<String> publicationNames,
      String slotName,
      List<String> textColumnNames) {
    public Source withConnection(String newConnection, String newDatabaseId) {
      return new Source(newConnection, newDatabaseId, publicationNames, slotName, textColumnNames);
    }

    /** Omits the password. */
    @Override
    public String toString() {
      return "slot " + slotName + " of " + databaseId;
    }
  }

  public boolean isRunnable() {
    return isEnabled && failure == null;
  }

  public Subscription withFailure(String message) {
    return new Subscription(name, source, revision, isEnabled, message);
  }

  /** Returns the tables of this subscription by relation id. */
  public Map<Long, SubscribedTable> listTables(CatalogContents contents) {
    return ImmutableMap.copyOf(
        Maps.filterValues(
            contents.getMap(CatalogMap.SUBSCRIBED_TABLES),
            table -> table.subscriptionName().equals(name)));
  }

  public boolean needsCopy(CatalogContents contents) {
    return getPosition(contents).lsn() == 0
        || listTables(contents).values().stream().anyMatch(SubscribedTable::needsCopy);
  }

  public SubscriptionPosition getPosition(CatalogContents contents) {
    return contents
        .find(CatalogMap.SUBSCRIPTION_POSITIONS, name)
        .orElse(SubscriptionPosition.INITIAL);
  }

  /** Returns the message of a failure after which only a copy of all tables is correct. */
  public static String describeGap(String cause) {
    return cause
        + "; to copy all tables again, run ALTER SUBSCRIPTION ... REFRESH PUBLICATION WITH (copy_all = true)";
  }
}
