package dev.convoy.server.system;

import dev.convoy.cluster.Snapshot;
import dev.convoy.optimizer.binder.SearchPath;
import dev.convoy.optimizer.binder.SqlFunction;
import dev.convoy.optimizer.binder.SqlFunctionProvider;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.server.activity.SessionActivity;
import dev.convoy.server.settings.Setting;
import dev.convoy.server.settings.Settings;
import dev.convoy.types.SqlType;
import dev.convoy.types.format.ObjectNames;
import dev.convoy.types.format.Strings;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The functions that depend on the session or the catalog, each defined by a SQL expression. */
public record SystemFunctions(
    SessionActivity session,
    Settings settings,
    Supplier<SearchPath> searchPath,
    ObjectNames objectNames)
    implements SqlFunctionProvider {
  private static final Map<SystemScripts.FunctionKey, SqlFunction> FUNCTIONS =
      SystemScripts.readFunctions();

  public SystemFunctions(
      SessionActivity session,
      Settings settings,
      Snapshot snapshot,
      Supplier<SearchPath> searchPath) {
    this(
        session,
        settings,
        searchPath,
        new CatalogNames(
            snapshot, session.getTemporarySchema(), () -> searchPath.get().listSearchedSchemas()));
  }

  @Override
  public ObjectNames getObjectNames() {
    return objectNames;
  }

  @Override
  public Optional<SqlFunction> findFunction(String name, int argumentCount) {
    return Optional.ofNullable(argumentCount == 0 ? getSessionValue(name) : null)
        .map(sql -> new SqlFunction(List.of(), sql))
        .or(() -> findSessionlessFunction(name, argumentCount));
  }

  @Override
  public @Nullable Expression findSetting(String name) {
    return Settings.isCustomName(name)
        ? new Constant(SqlType.TEXT, settings.findCustomValue(name).orElse(null))
        : null;
  }

  /** As {@link #findFunction}, without the functions that return a property of the session. */
  public static Optional<SqlFunction> findSessionlessFunction(String name, int argumentCount) {
    return Optional.ofNullable(FUNCTIONS.get(new SystemScripts.FunctionKey(name, argumentCount)));
  }

  private @Nullable String getSessionValue(String name) {
    return switch (name) {
      case "version" ->
          formatText("PostgreSQL " + settings.getValue(Setting.SERVER_VERSION) + " (Convoy)");
      case "current_user", "current_role", "user" ->
          formatName(settings.findRoleName().orElse(session.getUserName()));
      case "convoy_custom_names" -> formatArray(settings.getCustomValues().keySet(), "text");
      case "convoy_custom_values" -> formatArray(settings.getCustomValues().values(), "text");
      case "session_user" -> formatName(session.getUserName());
      case "current_database", "current_catalog" -> formatName(SystemContext.DATABASE_NAME);
      case "current_schema" ->
          searchPath.get().schemas().stream()
              .findFirst()
              .map(SystemFunctions::formatName)
              .orElse("NULL::name");
      case "convoy_listed_schemas" -> formatArray(searchPath.get().schemas(), "name");
      case "convoy_searched_schemas" -> formatArray(searchPath.get().listSearchedSchemas(), "name");
      case "convoy_session_key" -> formatText(session.getKey());
      case "pg_backend_pid" -> Integer.toString(session.getProcessId());
      default -> null;
    };
  }

  private static String formatText(String text) {
    return SchemaFormatter.quoteLiteral(text) + "::text";
  }

  private static String formatArray(Collection<String> texts, String elementType) {
    return texts.stream()
        .map(SchemaFormatter::quoteLiteral)
        .collect(Collectors.joining(", ", "ARRAY[", "]::" + elementType + "[]"));
  }

  private static String formatName(String name) {
    // The cast would truncate a stored name that is longer than an identifier.
    return formatText(name)
        + (Strings.constrain(name, SqlType.NAME, true).equals(name) ? "::name" : "");
  }
}
