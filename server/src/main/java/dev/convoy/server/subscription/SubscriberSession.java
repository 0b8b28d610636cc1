package dev.convoy.server.subscription;

import dev.convoy.cluster.Transaction;
import dev.convoy.cluster.access.Role;
import dev.convoy.cluster.schema.CatalogContents;
import dev.convoy.cluster.schema.CatalogMap;
import dev.convoy.cluster.schema.SubscribedTable;
import dev.convoy.plan.catalog.RelationDescriptor;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.server.statement.StatementContext;
import dev.convoy.types.SqlType;
import dev.convoy.types.vector.Batch;
import java.util.Collection;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A session without a client, which may change subscribed tables. It is always in a transaction.
 */
public interface SubscriberSession extends AutoCloseable {
  /** Opens sessions on this node. */
  interface Factory {
    SubscriberSession openSession(Role role, String subscriptionName);
  }

  /** Runs one statement, and returns its first batch of rows, or null. */
  @Nullable Batch executeSql(String sql);

  /**
   * Returns the type of a column that is declared as {@code typeName}, or nothing if that is
   * invalid.
   */
  Optional<SqlType> findType(String typeName);

  /** Starts a statement, which sees the transaction's earlier writes. */
  <T> T callInStatement(Function<StatementContext, T> action);

  /**
   * Starts a statement that holds ROW EXCLUSIVE on each of {@code relationIds}. The caller closes
   * its snapshot.
   */
  StatementContext startWrite(Collection<Long> relationIds);

  /** Commits, and starts the next transaction. */
  void commit();

  /** Aborts, and starts the next transaction. */
  void rollBack();

  default CatalogContents readCatalog() {
    return callInStatement(context -> context.transaction().readLatestSchema());
  }

  default void changeCatalog(Consumer<Transaction> change) {
    var _ =
        callInStatement(
            context -> {
              change.accept(context.transaction());
              return true;
            });
  }

  default void putSubscribedTable(long relationId, SubscribedTable table) {
    changeCatalog(
        transaction -> transaction.putEntry(CatalogMap.SUBSCRIBED_TABLES, relationId, table));
  }

  static TableDescriptor getTable(CatalogContents contents, long relationId) {
    return ((RelationDescriptor.Table) contents.findRelation(relationId).orElseThrow())
        .descriptor();
  }

  @Override
  void close();
}
