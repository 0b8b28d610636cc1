package dev.convoy.server.settings;

import com.google.common.base.Ascii;
import com.google.common.collect.Maps;
import dev.convoy.cluster.Snapshot;
import dev.convoy.distributed.schedule.ForwardingPolicy;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.regex.Pattern;

/** An immutable assignment of a value to every parameter, and the limits of a session. */
public final class Settings {
  public static final Settings DEFAULTS =
      new Settings(
          Arrays.stream(Setting.values()).map(Setting::getDefaultValue).toArray(String[]::new),
          Map.of(),
          Map.of());

  /** The parameters for which a larger value uses more of the cluster. */
  private static final Map<Setting, Units> LIMITED_UNITS =
      Map.of(
          Setting.STATEMENT_TIMEOUT,
          Units.MILLISECONDS,
          Setting.IDLE_IN_TRANSACTION_SESSION_TIMEOUT,
          Units.MILLISECONDS,
          Setting.QUERY_MEMORY_LIMIT,
          Units.BYTES,
          Setting.MEMO_TASK_BUDGET,
          Units.COUNT);

  private static final Set<Setting> SUPERUSER_SETTINGS =
      Set.of(
          Setting.ALLOW_LARGE_CATALOG,
          Setting.ALLOW_LARGE_ROWS,
          Setting.RESTORE_MARKS_TABLES,
          Setting.RESTORE_OWN_SETTINGS,
          Setting.REPLAN_ROW_COUNT,
          Setting.FALSE_DISTINCT_COUNT,
          Setting.FORWARDING_NODE_COUNT,
          Setting.FORWARDED_STREAM_SIZE,
          Setting.FALSE_NODE_COUNT,
          Setting.COST_NOISE_SEED);

  private static final long MAX_MILLISECONDS = Duration.ofDays(36_500).toMillis();

  private static final int MAX_CUSTOM_BYTES = 256 << 10;
  private static final int CUSTOM_ENTRY_BYTES = 96;
  private static final Pattern CUSTOM_NAME =
      Pattern.compile("[\\p{L}_][\\p{L}\\w$]*+(?:\\.[\\p{L}_][\\p{L}\\w$]*+)++");

  private final String[] values;
  private final Map<Setting, String> limits;

  /** The values of custom parameters, by lower-case name. */
  private final Map<String, String> customValues;

  private Settings(String[] values, Map<Setting, String> limits, Map<String, String> customValues) {
    this.customValues = customValues;
    this.values = values;
    this.limits = limits;
  }

  /** Returns a copy in which {@code setting} has {@code value}. Raises 22023 if it is invalid. */
  public Settings withValue(Setting setting, String value) {
    String normalized = setting.normalizeValue(value);
    if (normalized.equals(getValue(setting))) {
      return this;
    }
    String[] copy = values.clone();
    copy[setting.ordinal()] = normalized;
    return new Settings(copy, limits, customValues);
  }

  /** Returns a copy whose {@link Setting#DEFAULT_TIME_ZONE} is the current time zone. */
  public Settings withTimeZoneAsDefault() {
    String[] copy = values.clone();
    copy[Setting.DEFAULT_TIME_ZONE.ordinal()] = getValue(Setting.TIME_ZONE);
    return new Settings(copy, limits, customValues);
  }

  /**
   * Returns the defaults, overridden by the values that a superuser has assigned by name. Those are
   * also the limits.
   */
  public static Settings createAssigned(Map<String, String> assignedValues) {
    Map<Setting, String> limits = new EnumMap<>(Setting.class);
    limits.put(Setting.MEMO_TASK_BUDGET, Setting.MEMO_TASK_BUDGET.getDefaultValue());
    Map<String, String> customValues =
        Map.copyOf(Maps.filterKeys(assignedValues, Settings::isCustomName));
    Maps.filterKeys(assignedValues, name -> !isCustomName(name))
        .forEach((name, value) -> limits.put(Setting.getByName(name), value));
    Settings settings = new Settings(DEFAULTS.values, limits, customValues);
    for (Map.Entry<Setting, String> limit : limits.entrySet()) {
      settings = settings.withValue(limit.getKey(), limit.getValue());
    }
    return settings;
  }

  /** Returns whether an assigned value of {@code parameterName} is a maximum. */
  public static boolean canHaveLimit(String parameterName) {
    return LIMITED_UNITS.keySet().stream()
        .map(Setting::getParameterName)
        .anyMatch(parameterName::equals);
  }

  /** Returns whether a role that is not a superuser may give {@code setting} this value. */
  public boolean isWithinLimit(Setting setting, String value) {
    String normalized = setting.normalizeValue(value);
    if (SUPERUSER_SETTINGS.contains(setting)) {
      return normalized.equals(limits.getOrDefault(setting, setting.getDefaultValue()));
    }
    Units units = LIMITED_UNITS.get(setting);
    String limit = limits.get(setting);
    return units == null
        || limit == null
        || parseBound(setting, units, normalized) <= parseBound(setting, units, limit);
  }

  /** Raises 42501 if {@code value} is beyond the limit, and {@code isSuperuser} returns false. */
  public void checkLimit(Setting setting, String value, BooleanSupplier isSuperuser) {
    if (!isWithinLimit(setting, value) && !isSuperuser.getAsBoolean()) {
      throw new SqlException(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "permission denied to set parameter \"%s\" to \"%s\": %s"
              .formatted(
                  setting.getParameterName(),
                  value,
                  SUPERUSER_SETTINGS.contains(setting)
                      ? "only a superuser may change it"
                      : "the role's limit is " + limits.get(setting)));
    }
  }

  private static long parseBound(Setting setting, Units units, String value) {
    return value.equals("0") && setting != Setting.MEMO_TASK_BUDGET
        ? Long.MAX_VALUE
        : units.parse(value);
  }

  /** Returns the heap that this retains beyond {@link #DEFAULTS}. */
  public long estimateBytes() {
    long byteCount = (long) Long.BYTES * values.length + estimateCustomBytes(customValues);
    for (int index = 0; index < values.length; index++) {
      byteCount += values[index].equals(DEFAULTS.values[index]) ? 0 : 2L * values[index].length();
    }
    return byteCount;
  }

  public String getValue(Setting setting) {
    return values[setting.ordinal()];
  }

  /** Calls {@code clusterValues} only for a setting whose value is that of the cluster. */
  public String getShownValue(
      Setting setting, Function<Function<Snapshot, String>, String> clusterValues) {
    return switch (setting) {
      case CLUSTER_VERSION ->
          clusterValues.apply(snapshot -> Integer.toString(snapshot.getClusterVersion().number()));
      case LC_CTYPE ->
          clusterValues.apply(
              snapshot -> snapshot.getCatalog().getDefaultCollation().getCollation().getSqlName());
      default -> getValue(setting);
    };
  }

  public boolean isEnabled(Setting setting) {
    return getValue(setting).equals("on");
  }

  public long getByteCount(Setting setting) {
    return parseValue(setting, Units.BYTES);
  }

  /** Returns at most a century, so that a deadline in nanoseconds cannot overflow. */
  public long getMilliseconds(Setting setting) {
    return Math.min(MAX_MILLISECONDS, parseValue(setting, Units.MILLISECONDS));
  }

  public long getCount(Setting setting) {
    return parseValue(setting, Units.COUNT);
  }

  public ForwardingPolicy getForwardingPolicy() {
    return new ForwardingPolicy(
        getCount(Setting.FORWARDING_NODE_COUNT), getByteCount(Setting.FORWARDED_STREAM_SIZE));
  }

  private long parseValue(Setting setting, Units units) {
    String value = getValue(setting);
    return units.parseNormalized(value);
  }

  public void checkNotReadOnly() {
    if (isEnabled(Setting.TRANSACTION_READ_ONLY) || getCount(Setting.SNAPSHOT_ID) != 0) {
      throw new SqlException(
          SqlState.READ_ONLY_SQL_TRANSACTION, "cannot write in a read-only transaction");
    }
  }

  /**
   * Returns whether {@code name} is that of an application's parameter, such as app.customer_id.
   */
  public static boolean isCustomName(String name) {
    return name.contains(".") && !Ascii.toLowerCase(name).startsWith("convoy.");
  }

  /** Defines the custom parameter {@code name}, or changes its value. Raises 42602 and 54000. */
  public Settings withCustomValue(String name, String value) {
    if (!CUSTOM_NAME.matcher(name).matches()) {
      throw new SqlException(
          SqlState.INVALID_NAME, "invalid configuration parameter name \"" + name + "\"");
    }
    Map<String, String> changed = new HashMap<>(customValues);
    changed.put(Ascii.toLowerCase(name), value);
    if (estimateCustomBytes(changed) > MAX_CUSTOM_BYTES) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "cannot set parameter \"%s\": the custom parameters would exceed %d bytes"
              .formatted(name, MAX_CUSTOM_BYTES));
    }
    return new Settings(values, limits, changed);
  }

  /**
   * Adds the missing custom parameters of {@code other} as empty strings. As in PostgreSQL, neither
   * a rollback nor RESET undefines one.
   */
  public Settings withCustomNamesOf(Settings other) {
    if (customValues.keySet().containsAll(other.customValues.keySet())) {
      return this;
    }
    Map<String, String> changed = new HashMap<>(customValues);
    other.customValues.keySet().forEach(name -> changed.putIfAbsent(name, ""));
    return new Settings(values, limits, changed);
  }

  public Map<String, String> getCustomValues() {
    return Collections.unmodifiableMap(customValues);
  }

  public Optional<String> findCustomValue(String name) {
    return Optional.ofNullable(customValues.get(Ascii.toLowerCase(name)));
  }

  private static long estimateCustomBytes(Map<String, String> customValues) {
    return customValues.entrySet().stream()
        .mapToLong(
            entry ->
                CUSTOM_ENTRY_BYTES + 2L * (entry.getKey().length() + entry.getValue().length()))
        .sum();
  }

  /** Returns the role that SET ROLE has selected. */
  public Optional<String> findRoleName() {
    return Optional.of(getValue(Setting.ROLE))
        .filter(name -> !name.equals(Setting.ROLE.getDefaultValue()));
  }
}
