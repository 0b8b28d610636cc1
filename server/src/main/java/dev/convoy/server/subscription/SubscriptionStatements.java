package dev.convoy.server.subscription;

import com.google.common.base.Splitter;
import dev.convoy.cluster.Cluster;
import dev.convoy.cluster.schema.CatalogContents;
import dev.convoy.cluster.schema.CatalogMap;
import dev.convoy.cluster.schema.DefaultCollations;
import dev.convoy.cluster.schema.PublishedTable;
import dev.convoy.cluster.schema.SchemaChange;
import dev.convoy.cluster.schema.SubscribedTable;
import dev.convoy.cluster.schema.Subscription;
import dev.convoy.cluster.schema.SubscriptionPosition;
import dev.convoy.parser.syntax.Option;
import dev.convoy.parser.syntax.SubscriptionStatement;
import dev.convoy.server.activity.SubscriptionMonitor;
import dev.convoy.types.Collation;
import dev.convoy.types.DefaultCollation;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs CREATE, ALTER and DROP SUBSCRIPTION. Each commits the transaction of {@code session},
 * because a rollback could not undo its effect on the source.
 */
public record SubscriptionStatements(
    Cluster cluster,
    SubscriptionMonitor monitor,
    SubscriberSession session,
    Consumer<String> notices) {
  public void runStatement(SubscriptionStatement statement) {
    if (statement.action() == SubscriptionStatement.Action.REFRESH) {
      // The subscription may fail during this wait, so its entry is read afterwards.
      waitForReusedNames(statement);
    }
    CatalogContents contents =
        session.callInStatement(
            context -> {
              if (statement.action() != SubscriptionStatement.Action.WAIT) {
                context.authorizer().checkSuperuser("change a subscription");
                context
                    .transaction()
                    .requireUnchangedEntry(CatalogMap.SUBSCRIPTIONS, statement.name());
              }
              return context.snapshot().getContents();
            });
    Supplier<Subscription> existing = () -> getSubscription(contents, statement.name());
    switch (statement.action()) {
      case CREATE -> createSubscription(statement, contents);
      case ENABLE, DISABLE ->
          commitSubscription(
              statement.name(),
              existing.get().source(),
              statement.action() == SubscriptionStatement.Action.ENABLE);
      case SET_CONNECTION -> {
        var _ = ConnectionString.parseProperties(statement.text());
        Subscription.Source source = existing.get().source();
        commitSubscription(
            statement.name(),
            source.withConnection(statement.text(), source.databaseId()),
            existing.get().isEnabled());
      }
      case SET_OPTIONS -> detachSlot(existing.get(), statement);
      case REFRESH -> refreshSubscription(existing.get(), statement);
      case DROP_IF_EXISTS ->
          contents
              .find(CatalogMap.SUBSCRIPTIONS, statement.name())
              .ifPresentOrElse(
                  this::dropSubscription,
                  () ->
                      notices.accept(
                          "subscription \"" + statement.name() + "\" does not exist, skipping"));
      case DROP -> dropSubscription(existing.get());
      case WAIT ->
          new LsnWaiter(monitor, session)
              .waitForLsn(statement.name(), SourceConnection.parseLsn(statement.text()));
    }
  }

  static Subscription getSubscription(CatalogContents contents, String name) {
    return contents
        .find(CatalogMap.SUBSCRIPTIONS, name)
        .orElseThrow(
            () ->
                new SqlException(
                    SqlState.UNDEFINED_OBJECT, "subscription \"" + name + "\" does not exist"));
  }

  private void createSubscription(SubscriptionStatement statement, CatalogContents contents) {
    String name = statement.name();
    statement.checkOptions("byte_order_text", "enabled", "slot_name", "text_columns", "utf8_text");
    if (contents.find(CatalogMap.SUBSCRIPTIONS, name).isPresent()) {
      throw new SqlException(
          SqlState.DUPLICATE_OBJECT, "subscription \"" + name + "\" already exists");
    }
    String slotName = statement.findOption("slot_name").map(Option::getValue).orElse(name);
    if (!slotName.matches("[a-z0-9_]{1,63}")) {
      throw new SqlException(
          SqlState.INVALID_NAME,
          "replication slot name \""
              + slotName
              + "\" may have only lower-case letters, digits and underscores; set the option slot_name");
    }
    boolean isEnabled = statement.findOption("enabled").map(Option::getBoolean).orElse(true);
    boolean acceptsByteOrder =
        statement.findOption("byte_order_text").map(Option::getBoolean).orElse(false);
    Subscription.Source source =
        new Subscription.Source(
            statement.text(),
            "",
            statement.publicationNames(),
            slotName,
            listTextColumns(statement, List.of()));
    try (SourceConnection connection = SourceConnection.open(source, false)) {
      SourceConnection.open(source, true).close();
      SourceLocale collation = SourceLocale.readFrom(connection);
      if (!collation.isSupported() && !acceptsByteOrder) {
        throw new SqlException(
            SqlState.FEATURE_NOT_SUPPORTED,
            "the source database has %s, whose order is not supported; to compare and sort its text by its bytes in UTF-8, add WITH (byte_order_text = true)"
                .formatted(collation.describeUnsupportedSetting()));
      }
      if (collation.hasOnlyAsciiLetters()
          && !statement.findOption("utf8_text").map(Option::getBoolean).orElse(false)) {
        throw new SqlException(
            SqlState.FEATURE_NOT_SUPPORTED,
            "the source database has the encoding SQL_ASCII, in which PostgreSQL counts bytes as characters; to read its text as UTF-8, add WITH (utf8_text = true)");
      }
      adoptDefaultCollation(collation.getDefaultCollation());
      source = source.withConnection(source.connection(), connection.readDatabaseId());
      ReplicationSlot slot = new ReplicationSlot(connection, source);
      if (slot.isPresent()) {
        throw new SqlException(
            SqlState.DUPLICATE_OBJECT,
            "replication slot \""
                + slotName
                + "\" already exists on the source; drop it with pg_drop_replication_slot, or set the option slot_name");
      }
      session.changeCatalog(
          transaction ->
              transaction.putEntry(
                  CatalogMap.SUBSCRIPTION_POSITIONS, name, SubscriptionPosition.INITIAL));
      refreshTables(new Subscription(name, source, 0, isEnabled, null), connection, true);
      slot.createSlot(() -> commitSubscription(name, slot.source(), isEnabled));
    }
  }

  /** In a cluster that must keep another default, each column gets a COLLATE clause instead. */
  private void adoptDefaultCollation(DefaultCollation required) {
    CatalogContents contents = session.readCatalog();
    Collation current = DefaultCollations.getDefault(contents).getCollation();
    if (current == required.getCollation()) {
      return;
    }
    if (DefaultCollations.findDependent(contents).isEmpty()) {
      session.executeSql(required.formatAlteration());
    } else {
      notices.accept(
          "the cluster is not empty and keeps the default collation \"%s\", which literals and text from json, jsonb and enums have; the text columns get \"%s\""
              .formatted(current.getSqlName(), required.getSqlName()));
    }
  }

  private static List<String> listTextColumns(
      SubscriptionStatement statement, List<String> previous) {
    return Stream.concat(
            previous.stream(),
            statement.findOption("text_columns").stream()
                .flatMap(option -> Splitter.on(',').trimResults().splitToStream(option.getValue())))
        .distinct()
        .toList();
  }

  private void refreshSubscription(Subscription previous, SubscriptionStatement statement) {
    boolean copiesAll = parseCopyAll(statement);
    Subscription.Source old = previous.source();
    requireSlotName(old);
    try (SourceConnection connection = SourceConnection.open(old, false)) {
      Subscription.Source source =
          new Subscription.Source(
              old.connection(),
              copiesAll ? connection.readDatabaseId() : old.databaseId(),
              listPublicationNames(statement, old),
              old.slotName(),
              listTextColumns(statement, old.textColumnNames()));
      ReplicationSlot slot = new ReplicationSlot(connection, source);
      if (!copiesAll) {
        slot.requireChangesFrom(0);
      }
      // The stream cannot name a publication that is younger than its position.
      boolean restarts =
          copiesAll || !old.publicationNames().containsAll(source.publicationNames());
      refreshTables(new Subscription(previous.name(), source, 0, true, null), connection, restarts);
      if (restarts) {
        session.changeCatalog(
            transaction ->
                transaction.changeSchema(
                    new SchemaChange.Put(
                        CatalogMap.SUBSCRIPTION_POSITIONS.createEntry(
                            previous.name(), SubscriptionPosition.INITIAL))));
      }
      Runnable commit = () -> commitSubscription(previous.name(), source, previous.isEnabled());
      if (copiesAll && !slot.isUsable()) {
        slot.dropSlot();
        slot.createSlot(commit);
      } else {
        commit.run();
      }
    }
  }

  private static boolean parseCopyAll(SubscriptionStatement statement) {
    statement.checkOptions("copy_all", "text_columns");
    return statement.findOption("copy_all").map(Option::getBoolean).orElse(false);
  }

  private static List<String> listPublicationNames(
      SubscriptionStatement statement, Subscription.Source previous) {
    return statement.publicationNames().isEmpty()
        ? previous.publicationNames()
        : statement.publicationNames();
  }

  /**
   * If the source has given the name of a subscribed table to another one, waits until the
   * subscriber has renamed the local table, or has stopped. In the latter case, the new table gets
   * a temporary name.
   */
  private void waitForReusedNames(SubscriptionStatement statement) {
    CatalogContents contents =
        session.callInStatement(
            context -> {
              context.authorizer().checkSuperuser("change a subscription");
              return context.snapshot().getContents();
            });
    Subscription subscription = getSubscription(contents, statement.name());
    if (parseCopyAll(statement) || !subscription.isRunnable()) {
      return;
    }
    Subscription.Source source = subscription.source();
    requireSlotName(source);
    long lsn;
    try (SourceConnection connection = SourceConnection.open(source, false)) {
      new ReplicationSlot(connection, source).requireChangesFrom(0);
      Map<Long, PublishedTable> added =
          new TreeMap<>(
              new SourceCatalog(connection, listPublicationNames(statement, source))
                  .readCurrentTables());
      Set<String> retainedLabels = new HashSet<>();
      for (SubscribedTable table : subscription.listTables(contents).values()) {
        if (added.remove(table.source().oid()) != null) {
          retainedLabels.add(table.source().getLabel());
        }
      }
      if (added.values().stream()
          .map(PublishedTable::getLabel)
          .noneMatch(retainedLabels::contains)) {
        return;
      }
      lsn = connection.requestLogFlush();
    }
    try {
      new LsnWaiter(monitor, session).waitForLsn(subscription.name(), lsn);
    } catch (SqlException failure) {
      if (failure.getState() != SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE) {
        throw failure;
      }
    }
  }

  /** Releases the tables that are no longer published, and adds the new ones. */
  private void refreshTables(
      Subscription subscription, SourceConnection connection, boolean copiesAll) {
    SourceCatalog catalog = new SourceCatalog(connection, subscription.source().publicationNames());
    TableDefinitions definitions =
        new TableDefinitions(session, subscription, SourceLocale.readFrom(connection));
    Map<Long, PublishedTable> publishedTables = catalog.readCurrentTables();
    Map<Long, PublishedTable> unmatched = new TreeMap<>(publishedTables);
    CatalogContents contents = session.readCatalog();
    boolean hasSameOids =
        contents
            .find(CatalogMap.SUBSCRIPTIONS, subscription.name())
            .orElse(subscription)
            .source()
            .databaseId()
            .equals(subscription.source().databaseId());
    Map<Long, SubscribedTable> missing = new TreeMap<>();
    subscription
        .listTables(contents)
        .forEach(
            (relationId, table) -> {
              if (!hasSameOids || unmatched.remove(table.source().oid()) == null) {
                missing.put(relationId, table);
              } else if (copiesAll) {
                putTable(relationId, table.requestCopy());
              }
            });
    missing.forEach(
        (relationId, table) -> {
          Optional<PublishedTable> recreated =
              unmatched.values().stream()
                  .filter(published -> published.getLabel().equals(table.source().getLabel()))
                  .findFirst();
          recreated.ifPresentOrElse(
              published -> {
                unmatched.remove(published.oid());
                putTable(
                    relationId,
                    new SubscribedTable(
                        subscription.name(), table.source().renumberAs(published), true));
              },
              () -> {
                putTable(relationId, null);
                notices.accept(
                    "table %s is no longer published; its rows stay%s, and are writable"
                        .formatted(
                            table.source().getLabel(),
                            definitions
                                .renameReleasedTable(
                                    relationId, table.source(), publishedTables.values())
                                .map(name -> " under the name \"" + name + "\"")
                                .orElse("")));
              });
        });
    definitions.enums().setSnapshotTables(publishedTables.values());
    definitions.enums().releaseReusedNames(unmatched.values(), publishedTables.values());
    for (PublishedTable published : unmatched.values()) {
      if (published.heaps().isEmpty() && !published.isPublishedViaRoot()) {
        tryAddTable(definitions, catalog, published);
      } else {
        addTable(definitions, catalog, published);
      }
    }
  }

  /** PostgreSQL does not list a table without partitions as published, so it fails no statement. */
  private void tryAddTable(
      TableDefinitions definitions, SourceCatalog catalog, PublishedTable published) {
    session.executeSql("SAVEPOINT new_table");
    try {
      addTable(definitions, catalog, published);
    } catch (SqlException failure) {
      if (!Subscriber.isPermanent(failure) && failure.getState() != SqlState.OBJECT_IN_USE) {
        throw failure;
      }
      session.executeSql("ROLLBACK TO new_table");
      notices.accept(
          "table %s, which has no partitions, is ignored: %s"
              .formatted(published.getLabel(), failure.getMessage()));
    }
    session.executeSql("RELEASE new_table");
  }

  private void addTable(
      TableDefinitions definitions, SourceCatalog catalog, PublishedTable published) {
    Optional<String> refusal = SchemaTracker.findUnsupportedDefinition(published);
    if (refusal.isPresent()) {
      throw new SqlException(SqlState.FEATURE_NOT_SUPPORTED, refusal.get());
    }
    long relationId = definitions.prepareTable(published);
    putTable(relationId, new SubscribedTable(definitions.subscription().name(), published, true));
    String localName = definitions.getTable(relationId).name();
    if (!localName.equals(published.name())) {
      notices.accept(
          "the new table %s is named \"%s\" until its copy commits, since the subscription has yet to rename the previous one"
              .formatted(published.getLabel(), localName));
    }
    catalog
        .listOmittedColumns(published)
        .forEach(
            column ->
                notices.accept(
                    "the source does not publish the generated column "
                        + published.getLabel()
                        + "."
                        + column));
  }

  private void putTable(long relationId, @Nullable SubscribedTable table) {
    if (table == null) {
      session.changeCatalog(
          transaction -> transaction.putEntry(CatalogMap.SUBSCRIBED_TABLES, relationId, null));
    } else {
      session.putSubscribedTable(relationId, table);
    }
  }

  private void detachSlot(Subscription subscription, SubscriptionStatement statement) {
    if (!statement.options().equals(List.of(new Option("slot_name", List.of("none"))))) {
      throw SqlException.createUnsupported(
          "ALTER SUBSCRIPTION ... SET with options other than slot_name = NONE");
    }
    Subscription.Source old = subscription.source();
    commitSubscription(
        subscription.name(),
        new Subscription.Source(
            old.connection(), old.databaseId(), old.publicationNames(), "", old.textColumnNames()),
        subscription.isEnabled());
  }

  private static void requireSlotName(Subscription.Source source) {
    if (source.slotName().isEmpty()) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "a subscription with slot_name = NONE must be disabled, and can only be dropped");
    }
  }

  private void commitSubscription(String name, Subscription.Source source, boolean isEnabled) {
    if (isEnabled) {
      requireSlotName(source);
    }
    session.changeCatalog(
        transaction ->
            transaction.putEntry(
                CatalogMap.SUBSCRIPTIONS,
                name,
                new Subscription(name, source, cluster.allocateUniqueId(), isEnabled, null)));
    session.commit();
  }

  private void dropSubscription(Subscription subscription) {
    String name = subscription.name();
    if (!subscription.source().slotName().isEmpty()) {
      try (SourceConnection connection = SourceConnection.open(subscription.source(), false)) {
        commitSubscription(name, subscription.source(), false);
        // A slot of the same name on another system is not this subscription's.
        if (connection.readDatabaseId().equals(subscription.source().databaseId())) {
          new ReplicationSlot(connection, subscription.source()).dropSlot();
        } else {
          notices.accept(
              "the connection names another source, so the replication slot remains on the original one");
        }
      } catch (SqlException failure) {
        throw new SqlException(
            failure.getState(),
            "could not drop the replication slot: "
                + failure.getMessage()
                + "; to leave it on the source, first run ALTER SUBSCRIPTION ... DISABLE and ALTER SUBSCRIPTION ... SET (slot_name = NONE)",
            failure);
      }
    }
    subscription
        .listTables(session.readCatalog())
        .keySet()
        .forEach(relationId -> putTable(relationId, null));
    session.changeCatalog(
        transaction -> {
          transaction.putEntry(CatalogMap.SUBSCRIPTIONS, name, null);
          transaction.putEntry(CatalogMap.SUBSCRIPTION_POSITIONS, name, null);
        });
    session.commit();
  }
}
