package dev.convoy.server.subscription;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableMap;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.net.URLDecoder;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.postgresql.ssl.DefaultJavaSSLFactory;

/** Converts a libpq connection string or URI for the JDBC driver. No error quotes a part of it. */
final class ConnectionString {
  private static final Pattern PARAMETER =
      Pattern.compile(
          "\\s*+(\\w++)\\s*+=\\s*+(?:'((?:[^'\\\\]|\\\\.)*+)'|(?!')((?:[^\\s\\\\]|\\\\.)*+))\\s*+");
  private static final Pattern URI_SYNTAX =
      Pattern.compile(
          "postgres(?:ql)?://(?:(?<user>[^:@/]*)(?::(?<password>[^@/]*))?@)?(?<host>\\[[^]]*]|[^:/?@]*)(?::(?<port>\\d+))?(?:/(?<dbname>[^?@]*))?(?:\\?(?<query>.*))?");
  private static final Pattern EMBEDDED_PASSWORD =
      Pattern.compile("(?i)password\\s*=|postgres(ql)?://");
  private static final ImmutableMap<String, String> DRIVER_PROPERTIES =
      ImmutableMap.<String, String>builder()
          .put("host", "PGHOST")
          .put("port", "PGPORT")
          .put("dbname", "PGDBNAME")
          .put("user", "user")
          .put("password", "password")
          .put("sslmode", "sslmode")
          .put("sslrootcert", "sslrootcert")
          .put("sslcert", "sslcert")
          .put("sslkey", "sslkey")
          .put("sslpassword", "sslpassword")
          .put("channel_binding", "channelBinding")
          .put("connect_timeout", "connectTimeout")
          .put("application_name", "ApplicationName")
          .buildOrThrow();

  private ConnectionString() {}

  /** Returns the driver's properties. Raises 42601 for an invalid {@code text}. */
  static Properties parseProperties(String text) {
    Map<String, String> parameters =
        text.matches("(?s)postgres(ql)?://.*") ? parseUri(text) : parseParameters(text);
    parameters.values().removeIf(String::isEmpty);
    if (!DRIVER_PROPERTIES.keySet().containsAll(parameters.keySet())) {
      throw createFailure(
          "the supported parameters are " + String.join(", ", DRIVER_PROPERTIES.keySet()));
    }
    parameters.forEach(
        (name, value) -> {
          // The source and the driver quote these values in their errors.
          if (!name.endsWith("password") && EMBEDDED_PASSWORD.matcher(value).find()) {
            throw createFailure(
                "the value of %s contains a password; separate parameters by spaces, and write an empty value as ''"
                    .formatted(name));
          }
        });
    if (!parameters.getOrDefault("host", "").matches("[\\w.:\\[\\]-]+")) {
      throw createFailure("host must be one host name or IP address");
    }
    if (!parameters.computeIfAbsent("port", _ -> "5432").matches("\\d{1,5}")) {
      throw createFailure("port must be a number");
    }
    parameters.putIfAbsent("dbname", parameters.computeIfAbsent("user", _ -> "postgres"));
    Properties properties = new Properties();
    parameters.forEach((name, value) -> properties.setProperty(DRIVER_PROPERTIES.get(name), value));
    configureVerification(properties);
    return properties;
  }

  /** Unlike libpq, the driver reads sslrootcert only for verify-ca and verify-full. */
  private static void configureVerification(Properties properties) {
    if (properties.remove("sslrootcert", "system")) {
      if (!properties.computeIfAbsent("sslmode", _ -> "verify-full").equals("verify-full")) {
        throw createFailure("sslrootcert=system needs sslmode=verify-full");
      }
      properties.setProperty("sslfactory", DefaultJavaSSLFactory.class.getName());
    } else if (properties.containsKey("sslrootcert")
        && "require".equalsIgnoreCase(properties.getProperty("sslmode"))) {
      properties.setProperty("sslmode", "verify-ca");
    }
  }

  private static Map<String, String> parseParameters(String text) {
    Map<String, String> parameters = new HashMap<>();
    Matcher matcher = PARAMETER.matcher(text);
    for (int offset = 0; offset < text.length(); offset = matcher.end()) {
      if (!matcher.region(offset, text.length()).lookingAt()) {
        throw createFailure("expected name=value at character " + (offset + 1));
      }
      parameters.put(
          matcher.group(1),
          matcher.group(matcher.group(2) == null ? 3 : 2).replaceAll("\\\\(.)", "$1"));
    }
    return parameters;
  }

  private static Map<String, String> parseUri(String text) {
    Matcher matcher = URI_SYNTAX.matcher(text);
    if (!matcher.matches()) {
      throw createFailure("expected postgresql://USER:PASSWORD@HOST:PORT/DBNAME");
    }
    Map<String, String> parameters = new HashMap<>();
    for (String name : List.of("user", "password", "host", "port", "dbname")) {
      parameters.put(name, Objects.toString(matcher.group(name), ""));
    }
    try {
      parameters.putAll(
          Splitter.on('&')
              .omitEmptyStrings()
              .withKeyValueSeparator('=')
              .split(Objects.toString(matcher.group("query"), "")));
      parameters.replaceAll((_, value) -> URLDecoder.decode(value.replace("+", "%2B"), UTF_8));
    } catch (IllegalArgumentException _) {
      throw createFailure("the URI has an invalid parameter or percent-encoding");
    }
    return parameters;
  }

  private static SqlException createFailure(String reason) {
    return new SqlException(SqlState.SYNTAX_ERROR, "invalid connection string: " + reason);
  }
}
