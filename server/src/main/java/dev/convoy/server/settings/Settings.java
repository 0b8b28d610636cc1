package dev.convoy.server.settings;

import dev.convoy.distributed.schedule.ForwardingPolicy;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.io.ClusterVersion;
import java.time.Duration;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** An immutable assignment of a value to every parameter, and the limits of a session. */
public final class Settings {
  public static final Settings DEFAULTS =
      new Settings(
          Arrays.stream(Setting.values()).map(Setting::getDefaultValue).toArray(String[]::new),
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
          Setting.RESTORE_OWN_SETTINGS,
          Setting.REPLAN_ROW_COUNT,
          Setting.FALSE_DISTINCT_COUNT,
          Setting.FORWARDING_NODE_COUNT,
          Setting.FORWARDED_STREAM_SIZE,
          Setting.FALSE_NODE_COUNT,
          Setting.COST_NOISE_SEED);

  private static final long MAX_MILLISECONDS = Duration.ofDays(36_500).toMillis();

  private final String[] values;
  private final Map<Setting, String> limits;

  private Settings(String[] values, Map<Setting, String> limits) {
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
    return new Settings(copy, limits);
  }

  /** Returns a copy whose {@link Setting#DEFAULT_TIME_ZONE} is the current time zone. */
  public Settings withTimeZoneAsDefault() {
    String[] copy = values.clone();
    copy[Setting.DEFAULT_TIME_ZONE.ordinal()] = getValue(Setting.TIME_ZONE);
    return new Settings(copy, limits);
  }

  /**
   * Returns the defaults, overridden by the values that a superuser has assigned by name. Those are
   * also the limits.
   */
  public static Settings createAssigned(Map<String, String> assignedValues) {
    Map<Setting, String> limits = new EnumMap<>(Setting.class);
    limits.put(Setting.MEMO_TASK_BUDGET, Setting.MEMO_TASK_BUDGET.getDefaultValue());
    assignedValues.forEach((name, value) -> limits.put(Setting.getByName(name), value));
    Settings settings = new Settings(DEFAULTS.values, limits);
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
    long byteCount = (long) Long.BYTES * values.length;
    for (int index = 0; index < values.length; index++) {
      byteCount += values[index].equals(DEFAULTS.values[index]) ? 0 : 2L * values[index].length();
    }
    return byteCount;
  }

  public String getValue(Setting setting) {
    return values[setting.ordinal()];
  }

  /** Calls {@code clusterVersion} only for {@link Setting#CLUSTER_VERSION}. */
  public String getShownValue(Setting setting, Supplier<ClusterVersion> clusterVersion) {
    return setting == Setting.CLUSTER_VERSION
        ? Integer.toString(clusterVersion.get().number())
        : getValue(setting);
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
}
