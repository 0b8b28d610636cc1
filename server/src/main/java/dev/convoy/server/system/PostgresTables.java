package dev.convoy.server.system;

import static dev.convoy.types.SqlType.BOOLEAN;
import static dev.convoy.types.SqlType.INTEGER;
import static dev.convoy.types.SqlType.NAME;
import static dev.convoy.types.SqlType.OID;
import static dev.convoy.types.SqlType.TEXT;
import static dev.convoy.types.SqlType.TIMESTAMPTZ;

import dev.convoy.server.activity.SessionStatus;
import dev.convoy.server.settings.Setting;
import dev.convoy.types.ImmutableLists;
import java.util.List;

/** The tables of {@code pg_catalog} about sessions and settings. */
final class PostgresTables {
  private static final String SCHEMA = "pg_catalog";

  private PostgresTables() {}

  static List<VirtualTable<?>> createTables() {
    return List.of(
        createActivityTable(),
        createSettingsTable(),
        createCursorTable(),
        LockTables.createTable());
  }

  private static VirtualTable<SessionStatus> createActivityTable() {
    return new VirtualTable<>(SCHEMA, "pg_stat_activity", PostgresTables::listSessions)
        .addConstants("datid", OID, 1)
        .addConstants("datname", NAME, SystemContext.DATABASE_NAME)
        .addColumn("pid", INTEGER, SessionStatus::processId)
        .addColumn("node_id", INTEGER, SessionStatus::nodeId)
        .addColumn("usename", NAME, SessionStatus::userName)
        .addColumn("application_name", TEXT, SessionStatus::applicationName)
        .addColumn("client_addr", TEXT, SessionStatus::clientAddress)
        .addColumn("backend_start", TIMESTAMPTZ, SessionStatus::sessionStartMicroseconds)
        .addColumn("query_start", TIMESTAMPTZ, SessionStatus::statementStartMicroseconds)
        .addColumn(
            "wait_event_type",
            TEXT,
            session -> LockTables.getWaitEvent(session) == null ? null : "Lock")
        .addColumn("wait_event", TEXT, LockTables::getWaitEvent)
        .addColumn("state", TEXT, SessionStatus::state)
        .addColumn("query", TEXT, SessionStatus::sql)
        .addConstants("backend_type", TEXT, "client backend");
  }

  private static List<SessionStatus> listSessions(SystemContext context) {
    List<SessionStatus> sessions =
        context.sessions().listSessions(context.cluster().getStatus(), context.getVisibleOwner());
    // After SET ROLE, the session does not belong to the visible owner.
    return !context.isOwnStatement(context.trace())
            || sessions.stream()
                .anyMatch(status -> status.processId() == context.session().getProcessId())
        ? sessions
        : ImmutableLists.concatenate(
            sessions, List.of(context.session().getStatus(context.nodeId())));
  }

  private static VirtualTable<String> createCursorTable() {
    return new VirtualTable<String>(
            SCHEMA,
            "pg_cursors",
            context ->
                context.session().getPortalNames().stream()
                    .filter(name -> !name.isEmpty())
                    .toList())
        .addColumn("name", TEXT, name -> name)
        .addConstants("is_holdable is_binary is_scrollable", BOOLEAN, false);
  }

  private static VirtualTable<Setting> createSettingsTable() {
    return new VirtualTable<Setting>(SCHEMA, "pg_settings", _ -> List.of(Setting.values()))
        .addColumn("name", TEXT, Setting::getParameterName)
        .addContextColumn(
            "setting",
            TEXT,
            context ->
                setting ->
                    setting.isTimeout()
                        ? Long.toString(context.settings().getMilliseconds(setting))
                        : getShownValue(context, setting))
        .addColumn("unit", TEXT, setting -> setting.isTimeout() ? "ms" : null)
        .addConstants("category short_desc", TEXT, null)
        .addContextColumn(
            "shown_setting", TEXT, context -> setting -> getShownValue(context, setting));
  }

  private static String getShownValue(SystemContext context, Setting setting) {
    return context.settings().getShownValue(setting, reader -> reader.apply(context.snapshot()));
  }
}
