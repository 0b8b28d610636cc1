package dev.convoy.server.settings;

import java.util.Arrays;

/** An immutable assignment of a value to every parameter. */
public final class Settings {
  public static final Settings DEFAULTS =
      new Settings(
          Arrays.stream(Setting.values()).map(Setting::getDefaultValue).toArray(String[]::new));

  private final String[] values;

  private Settings(String[] values) {
    this.values = values;
  }

  /** Returns a copy in which {@code setting} has {@code value}. Raises 22023 if it is invalid. */
  public Settings withValue(Setting setting, String value) {
    String normalized = setting.normalizeValue(value);
    if (normalized.equals(getValue(setting))) {
      return this;
    }
    String[] copy = values.clone();
    copy[setting.ordinal()] = normalized;
    return new Settings(copy);
  }

  public String getValue(Setting setting) {
    return values[setting.ordinal()];
  }

  public boolean isEnabled(Setting setting) {
    return getValue(setting).equals("on");
  }

  public long getByteCount(Setting setting) {
    return parseValue(setting, Units.BYTES);
  }

  public long getMilliseconds(Setting setting) {
    return parseValue(setting, Units.MILLISECONDS);
  }

  public long getCount(Setting setting) {
    return parseValue(setting, Units.COUNT);
  }

  private long parseValue(Setting setting, Units units) {
    String value = getValue(setting);
    return value.equals("0") ? 0 : units.parse(value);
  }
}
