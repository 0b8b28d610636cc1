package dev.convoy.server.system;

import dev.convoy.server.activity.SubscriptionMonitor;
import dev.convoy.types.SqlType;

/** The table {@code convoy.subscriptions}. It omits the connection strings. */
final class SubscriptionTables {
  private SubscriptionTables() {}

  static VirtualTable<SubscriptionMonitor.Status> createTable() {
    return new VirtualTable<>(
            "convoy",
            "subscriptions",
            context -> context.subscriptions().listStatuses(context.snapshot().getContents()))
        .addColumn("name", SqlType.TEXT, status -> status.subscription().name())
        .addColumn("state", SqlType.TEXT, SubscriptionMonitor.Status::state)
        .addColumn("applied_lsn", SqlType.TEXT, SubscriptionMonitor.Status::getAppliedLsn)
        .addColumn("lag_ms", SqlType.BIGINT, status -> status.progress().lagMillis())
        .addColumn("lag_bytes", SqlType.BIGINT, status -> status.progress().lagBytes())
        .addContextColumn(
            "last_error",
            SqlType.TEXT,
            context -> status -> status.getLastError(context.authorizer().isSuperuser()))
        .addColumn(
            "copied_percent",
            SqlType.INTEGER,
            status -> status.state().equals("copying") ? status.progress().copiedPercent() : null)
        .addColumn("copied_row_count", SqlType.BIGINT, status -> status.progress().copiedRowCount())
        .addColumn(
            "applied_change_count",
            SqlType.BIGINT,
            status -> status.progress().appliedChangeCount())
        .addColumn(
            "node_id",
            SqlType.INTEGER,
            status -> status.position().nodeId() == 0 ? null : status.position().nodeId())
        .addColumn(
            "ignored_tables",
            SqlType.createArray(SqlType.TEXT),
            status -> status.progress().ignoredTables())
        .addColumn("slot_name", SqlType.TEXT, status -> status.subscription().source().slotName())
        .addColumn(
            "publications",
            SqlType.createArray(SqlType.TEXT),
            status -> status.subscription().source().publicationNames());
  }
}
