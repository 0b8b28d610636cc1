package dev.convoy.server.protocol;

import dev.convoy.cluster.access.Role;
import dev.convoy.parser.NameLists;
import dev.convoy.server.security.Securable;
import dev.convoy.server.settings.Setting;
import dev.convoy.server.settings.Settings;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The parameters of a startup message. */
record StartupParameters(Map<String, String> values) {
  private static final String PROTOCOL_OPTION_PREFIX = "_pq_.";
  private static final Set<String> CONNECTION_PARAMETERS = Set.of("user", "database", "options");
  private static final Pattern COMMAND_LINE_OPTION =
      Pattern.compile("\\G\\s*(?:-c\\s*|--)([\\w.-]+)=((?:\\\\.|[^\\s\\\\])*+)\\s*");

  static StartupParameters read(Message message) {
    Map<String, String> values = new LinkedHashMap<>();
    for (String name = message.readString(); !name.isEmpty(); name = message.readString()) {
      values.put(name, message.readString());
    }
    return new StartupParameters(values);
  }

  String getUserName() {
    String userName = values.getOrDefault("user", "");
    if (userName.isEmpty()) {
      throw new SqlException(
          SqlState.INVALID_AUTHORIZATION, "no user name specified in startup packet");
    }
    return userName;
  }

  void checkDatabase() {
    Securable.checkDatabaseName(values.getOrDefault("database", Securable.DATABASE.name()));
  }

  List<String> getProtocolOptions() {
    return values.keySet().stream()
        .filter(name -> name.startsWith(PROTOCOL_OPTION_PREFIX))
        .toList();
  }

  /**
   * Returns {@code assigned}, overridden within its limits by the role's own settings and then by
   * the client's. {@code defaultsFilter} gets the settings before the client's are applied.
   */
  Settings createSettings(Settings assigned, Role role, UnaryOperator<Settings> defaultsFilter) {
    Settings settings = assigned;
    for (Map.Entry<String, String> own : role.mergeOwnSettings().entrySet()) {
      if (Settings.isCustomName(own.getKey())) {
        settings = settings.withCustomValue(own.getKey(), own.getValue());
        continue;
      }
      Setting setting = Setting.getByName(own.getKey());
      if (assigned.isWithinLimit(setting, own.getValue())) {
        settings = settings.withValue(setting, own.getValue());
      }
    }
    settings = defaultsFilter.apply(settings).withTimeZoneAsDefault();
    Map<String, String> overrides = new LinkedHashMap<>();
    String options = values.getOrDefault("options", "").strip();
    Matcher matcher = COMMAND_LINE_OPTION.matcher(options);
    int end = 0;
    while (matcher.find()) {
      overrides.put(
          matcher.group(1).replace('-', '_'), matcher.group(2).replaceAll("\\\\(.)", "$1"));
      end = matcher.end();
    }
    if (end < options.length()) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR,
          "invalid connection options \"" + options + "\": expected -c name=value");
    }
    values.forEach(
        (name, value) -> {
          if (!CONNECTION_PARAMETERS.contains(name) && !name.startsWith(PROTOCOL_OPTION_PREFIX)) {
            overrides.put(name, value);
          }
        });
    for (Map.Entry<String, String> override : overrides.entrySet()) {
      if (Settings.isCustomName(override.getKey())) {
        settings = settings.withCustomValue(override.getKey(), override.getValue());
        continue;
      }
      Setting setting = Setting.getByName(override.getKey());
      if (setting == Setting.SEARCH_PATH && !NameLists.isValid(override.getValue())) {
        throw new SqlException(
            SqlState.INVALID_PARAMETER_VALUE,
            "invalid value for parameter \"search_path\": \"%s\" (list syntax is invalid)"
                .formatted(override.getValue()));
      }
      settings.checkLimit(setting, override.getValue(), role::isSuperuser);
      settings = settings.withValue(setting, override.getValue());
    }
    return settings;
  }
}
