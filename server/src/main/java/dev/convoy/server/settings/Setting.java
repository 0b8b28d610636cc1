package dev.convoy.server.settings;

import dev.convoy.optimizer.OptimizerSettings;
import dev.convoy.parser.syntax.Statement;
import dev.convoy.types.ErrorDetail;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.time.TimeZones;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A run-time parameter, with its default and the function that validates and normalizes a value.
 */
public enum Setting {
  SUBQUERY_STRATEGY(
      "convoy.subquery_strategy", "auto", oneOf("auto", "unnest", "magic_set", "batched_apply")),
  QUERY_MEMORY_LIMIT("convoy.query_memory_limit", "0", Units.BYTES::normalize),
  STRAGGLER_POLICY("convoy.straggler_policy", "retry", oneOf("wait", "retry", "hedge")),
  FORWARDING_NODE_COUNT("convoy.forwarding_node_count", "16", Units.COUNT::normalize),
  FORWARDED_STREAM_SIZE("convoy.forwarded_stream_size", "32kB", Units.BYTES::normalize),
  ENABLE_CACHE("convoy.enable_cache", "on", Setting::normalizeBoolean),
  ENABLE_INDEXES("convoy.enable_indexes", "on", Setting::normalizeBoolean),
  ENABLE_SUMMARIES("convoy.enable_summaries", "on", Setting::normalizeBoolean),
  MEMO_TASK_BUDGET(
      "convoy.memo_task_budget",
      Integer.toString(OptimizerSettings.DEFAULT_TASK_BUDGET),
      Units.COUNT::normalize),
  ALLOW_LARGE_CATALOG("convoy.allow_large_catalog", "off", Setting::normalizeBoolean),
  ALLOW_LARGE_ROWS("convoy.allow_large_rows", "off", Setting::normalizeBoolean),
  ALLOW_LONG_NAMES("convoy.allow_long_names", "off", Setting::normalizeBoolean),
  ALLOW_OUT_OF_RANGE_TIMES("convoy.allow_out_of_range_times", "off", Setting::normalizeBoolean),
  KEEP_ARGUMENT_COLLATION(
      Statement.CreateFunction.ARGUMENT_COLLATION_SETTING, "off", Setting::normalizeBoolean),
  RESTORE_MARKS_TABLES("convoy.restore_marks_tables", "off", Setting::normalizeBoolean),
  RESTORE_MODE("convoy.restore_mode", "off", oneOf("off", "on", "mark", "unmark")),
  RESTORE_OWN_SETTINGS("convoy.restore_own_settings", "off", Setting::normalizeBoolean),
  RESTORE_MATERIALIZED_VIEWS("convoy.restore_materialized_views", "off", Setting::normalizeBoolean),
  SNAPSHOT_ID("convoy.snapshot_id", "0", Units.COUNT::normalize),
  REPLAN_ROW_COUNT("convoy.replan_row_count", "250000", Units.COUNT::normalize),
  FALSE_DISTINCT_COUNT("convoy.false_distinct_count", "0", Units.COUNT::normalize),
  FALSE_NODE_COUNT("convoy.false_node_count", "0", Units.COUNT::normalize),
  COST_NOISE_SEED("convoy.cost_noise_seed", "0", Units.COUNT::normalize),
  VERIFY_PLANS("convoy.verify_plans", "off", Setting::normalizeBoolean),
  STATEMENT_TIMEOUT("statement_timeout", "0", Units.MILLISECONDS::normalize),
  LOCK_TIMEOUT("lock_timeout", "0", Units.MILLISECONDS::normalize),
  TRANSACTION_TIMEOUT("transaction_timeout", "0", onlyMatching("0", "0")),
  IDLE_IN_TRANSACTION_SESSION_TIMEOUT(
      "idle_in_transaction_session_timeout", "10min", Units.MILLISECONDS::normalize),
  DEFAULT_TRANSACTION_ISOLATION(
      "default_transaction_isolation", "read committed", Setting::normalizeIsolation),
  DEFAULT_TRANSACTION_READ_ONLY("default_transaction_read_only", "off", Setting::normalizeBoolean),
  TRANSACTION_ISOLATION("transaction_isolation", "read committed", Setting::normalizeIsolation),
  TRANSACTION_READ_ONLY("transaction_read_only", "off", Setting::normalizeBoolean),
  /** Each statement checks that the login role is a member of this one. */
  ROLE("role", "none", value -> value),
  APPLICATION_NAME("application_name", "", value -> value),
  TIME_ZONE("TimeZone", "UTC", TimeZones::normalizeSessionZone),
  CLIENT_ENCODING("client_encoding", "UTF8", onlyMatching("UTF8", "utf-?8|unicode|sql_ascii")),
  DATE_STYLE("DateStyle", "ISO, MDY", onlyMatching("ISO, MDY", "iso(, ?mdy)?|mdy")),
  INTERVAL_STYLE("IntervalStyle", "postgres", onlyMatching("postgres", "postgres")),
  STANDARD_CONFORMING_STRINGS("standard_conforming_strings", "on", onlyMatching("on", "on|true")),
  SEARCH_PATH("search_path", "\"$user\", public", value -> value),
  CLIENT_MIN_MESSAGES(
      "client_min_messages",
      "notice",
      oneOf(
          "debug5", "debug4", "debug3", "debug2", "debug1", "debug", "log", "notice", "warning",
          "error")),
  // Accepted for drivers and dump files. They change nothing.
  EXTRA_FLOAT_DIGITS("extra_float_digits", "1", Setting::normalizeFloatDigits),
  SYNCHRONOUS_COMMIT(
      "synchronous_commit",
      "on",
      value -> value.matches("local|remote_write|remote_apply") ? value : normalizeBoolean(value)),
  CHECK_FUNCTION_BODIES("check_function_bodies", "on", Setting::normalizeBoolean),
  ROW_SECURITY("row_security", "on", Setting::normalizeBoolean),
  JIT("jit", "off", Setting::normalizeBoolean),
  BYTEA_OUTPUT("bytea_output", "hex", onlyMatching("hex", "hex")),
  XML_OPTION("xmloption", "content", oneOf("content", "document")),
  DEFAULT_TABLESPACE("default_tablespace", "", value -> value),
  DEFAULT_TABLE_ACCESS_METHOD("default_table_access_method", "heap", value -> value),
  /** The time zone that the session would have if its client had not named one. */
  DEFAULT_TIME_ZONE("convoy.default_time_zone", "UTC", null),
  /** Its value comes from {@link Settings#getShownValue}. */
  CLUSTER_VERSION("convoy.cluster_version", "", null),
  SERVER_VERSION("server_version", "15.0", null),
  SERVER_VERSION_NUM("server_version_num", "150000", null),
  SERVER_ENCODING("server_encoding", "UTF8", null),
  LC_COLLATE("lc_collate", "C", null),
  /** Its value comes from {@link Settings#getShownValue}. */
  LC_CTYPE("lc_ctype", "C", null),
  INTEGER_DATETIMES("integer_datetimes", "on", null),
  MAX_IDENTIFIER_LENGTH("max_identifier_length", "63", null),
  MAX_INDEX_KEYS("max_index_keys", "32", null);

  /** The parameters that a client is told about at startup and after each change. */
  public static final List<Setting> REPORTED =
      List.of(
          APPLICATION_NAME,
          CLIENT_ENCODING,
          DATE_STYLE,
          DEFAULT_TRANSACTION_READ_ONLY,
          INTEGER_DATETIMES,
          INTERVAL_STYLE,
          SERVER_ENCODING,
          SERVER_VERSION,
          STANDARD_CONFORMING_STRINGS,
          TIME_ZONE);

  private final String parameterName;
  private final String defaultValue;

  @SuppressWarnings("ImmutableEnumChecker") // The functions hold no state.
  private final @Nullable UnaryOperator<String> normalizer;

  Setting(String parameterName, String defaultValue, @Nullable UnaryOperator<String> normalizer) {
    this.parameterName = parameterName;
    this.defaultValue = defaultValue;
    this.normalizer = normalizer;
  }

  /**
   * Returns the parameter called {@code name}, in any letter case. Raises 42704 if there is none.
   */
  public static Setting getByName(String name) {

    return Arrays.stream(values())
        .filter(setting -> setting.parameterName.equalsIgnoreCase(name))
        .findFirst()
        .orElseThrow(
            () -> ErrorDetail.UndefinedName.createError(ErrorDetail.ObjectKind.PARAMETER, name));
  }

  /** Returns whether the value is a duration, whose default unit is the millisecond. */
  public boolean isTimeout() {
    return parameterName.endsWith("_timeout");
  }

  public String getParameterName() {
    return parameterName;
  }

  public String getDefaultValue() {
    return defaultValue;
  }

  String normalizeValue(String value) {
    if (normalizer == null) {
      throw new SqlException(
          SqlState.CANT_CHANGE_RUNTIME_PARAMETER,
          "parameter \"" + parameterName + "\" cannot be changed");
    }
    try {
      return normalizer.apply(value);
    } catch (IllegalArgumentException | UnsupportedOperationException exception) {
      throw new SqlException(
          exception instanceof UnsupportedOperationException
              ? SqlState.FEATURE_NOT_SUPPORTED
              : SqlState.INVALID_PARAMETER_VALUE,
          "invalid value for parameter \"%s\": \"%s\" (%s)"
              .formatted(parameterName, value, exception.getMessage()),
          exception);
    }
  }

  private static UnaryOperator<String> oneOf(String... choices) {
    return value ->
        Arrays.stream(choices)
            .filter(value::equalsIgnoreCase)
            .findFirst()
            .orElseThrow(
                () ->
                    new IllegalArgumentException("expected one of: " + String.join(", ", choices)));
  }

  private static UnaryOperator<String> onlyMatching(String onlyValue, String spellingPattern) {
    return value -> {
      if (!value.toLowerCase(Locale.ROOT).matches("'?(" + spellingPattern + ")'?")) {
        throw new UnsupportedOperationException("only " + onlyValue + " is supported");
      }
      return onlyValue;
    };
  }

  private static String normalizeBoolean(String value) {
    return switch (value.toLowerCase(Locale.ROOT)) {
      case "on", "true", "yes", "t", "1" -> "on";
      case "off", "false", "no", "f", "0" -> "off";
      default -> throw new IllegalArgumentException("expected on or off");
    };
  }

  private static String normalizeFloatDigits(String value) {
    // PostgreSQL rounds its output for -15 to 0.
    if (value.matches("0|-(\\d|1[0-5])")) {
      throw new UnsupportedOperationException("only 1, 2 and 3 are supported");
    }
    return oneOf("1", "2", "3").apply(value);
  }

  private static String normalizeIsolation(String value) {
    if (value.equalsIgnoreCase("serializable")) {
      throw SqlException.createUnsupported("isolation level SERIALIZABLE");
    }
    return oneOf("read uncommitted", "read committed", "repeatable read").apply(value);
  }
}
