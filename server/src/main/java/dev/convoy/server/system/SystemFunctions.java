package dev.convoy.server.system;

import dev.convoy.cluster.Snapshot;
import dev.convoy.optimizer.binder.SearchPath;
import dev.convoy.optimizer.binder.SqlFunction;
import dev.convoy.optimizer.binder.SqlFunctionProvider;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.server.activity.SessionActivity;
import dev.convoy.server.security.Authorizer;
import dev.convoy.server.settings.Setting;
import dev.convoy.server.settings.Settings;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlType;
import dev.convoy.types.format.ObjectNames;
import dev.convoy.types.format.Strings;
import dev.convoy.types.function.StringFunctions;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The functions that depend on the session or the catalog, each defined by a SQL expression.
 *
 * @param overridingPath the value of search_path in the body of a function that sets it
 */
public record SystemFunctions(
    SessionActivity session,
    Settings settings,
    Snapshot snapshot,
    Supplier<SearchPath> searchPath,
    ObjectNames objectNames,
    @Nullable String overridingPath)
    implements SqlFunctionProvider {
  private static final Map<SystemScripts.FunctionKey, SqlFunction> FUNCTIONS =
      SystemScripts.readFunctions();

  public SystemFunctions(
      SessionActivity session,
      Settings settings,
      Snapshot snapshot,
      Supplier<SearchPath> searchPath) {
    this(session, settings, snapshot, searchPath, createNames(session, snapshot, searchPath), null);
  }

  private static ObjectNames createNames(
      SessionActivity session, Snapshot snapshot, Supplier<SearchPath> searchPath) {
    return new CatalogNames(
        snapshot, session.getTemporarySchema(), () -> searchPath.get().listSearchedSchemas());
  }

  @Override
  public SqlFunctionProvider withSearchPath(List<String> schemas) {
    String value =
        schemas.stream().map(StringFunctions::quoteIdentifier).collect(Collectors.joining(", "));
    Supplier<SearchPath> path =
        () ->
            Authorizer.createForSnapshot(snapshot, session.getLoginRole(), settings)
                .resolveSearchPath(value);
    return new SystemFunctions(
        session, settings, snapshot, path, createNames(session, snapshot, path), value);
  }

  @Override
  public ObjectNames getObjectNames() {
    return objectNames;
  }

  @Override
  public Optional<SqlFunction> findFunction(String name, int argumentCount) {
    return findSessionValue(name, argumentCount)
        .map(value -> new SqlFunction(List.of(), value.apply(this)))
        .or(() -> findSessionlessFunction(name, argumentCount));
  }

  @Override
  public @Nullable Expression findSetting(String name) {
    if (overridingPath != null && name.equalsIgnoreCase(Setting.SEARCH_PATH.getParameterName())) {
      return new Constant(SqlType.TEXT, overridingPath);
    }
    return Settings.isCustomName(name)
        ? new Constant(SqlType.TEXT, settings.findCustomValue(name).orElse(null))
        : null;
  }

  /**
   * As {@link #findFunction}, but raises 0A000 for a function that returns a property of the
   * session. If it were absent, a call would resolve to a user's function of its name.
   */
  public static Optional<SqlFunction> findSessionlessFunction(String name, int argumentCount) {
    if (findSessionValue(name, argumentCount).isPresent()) {
      throw SqlException.createUnsupported("calling " + name + " without a session");
    }
    return Optional.ofNullable(FUNCTIONS.get(new SystemScripts.FunctionKey(name, argumentCount)));
  }

  /** Returns what computes the SQL of a function's result in a session. */
  private static Optional<Function<SystemFunctions, String>> findSessionValue(
      String name, int argumentCount) {
    if (argumentCount != 0) {
      return Optional.empty();
    }
    Function<SystemFunctions, String> value =
        switch (name) {
          case "version" ->
              caller ->
                  formatText(
                      "PostgreSQL "
                          + caller.settings.getValue(Setting.SERVER_VERSION)
                          + " (Convoy)");
          case "current_user", "current_role", "user" ->
              caller ->
                  formatName(caller.settings.findRoleName().orElse(caller.session.getUserName()));
          case "convoy_custom_names" ->
              caller -> formatArray(caller.settings.getCustomValues().keySet(), "text");
          case "convoy_custom_values" ->
              caller -> formatArray(caller.settings.getCustomValues().values(), "text");
          case "session_user" -> caller -> formatName(caller.session.getUserName());
          case "current_database", "current_catalog" ->
              _ -> formatName(SystemContext.DATABASE_NAME);
          case "current_schema" ->
              caller ->
                  caller.searchPath.get().schemas().stream()
                      .findFirst()
                      .map(SystemFunctions::formatName)
                      .orElse("NULL::name");
          case "convoy_listed_schemas" ->
              caller -> formatArray(caller.searchPath.get().schemas(), "name");
          case "convoy_searched_schemas" ->
              caller -> formatArray(caller.searchPath.get().listSearchedSchemas(), "name");
          case "convoy_session_key" -> caller -> formatText(caller.session.getKey());
          case "pg_backend_pid" -> caller -> Integer.toString(caller.session.getProcessId());
          default -> null;
        };
    return Optional.ofNullable(value);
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
