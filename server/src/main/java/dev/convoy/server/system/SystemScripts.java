package dev.convoy.server.system;

import java.util.HashMap;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import dev.convoy.optimizer.binder.SqlFunction;
import dev.convoy.types.SqlType;
import static java.nio.charset.StandardCharsets.UTF_8;
import java.io.UncheckedIOException;
import dev.convoy.plan.catalog.ViewDescriptor;
import static java.util.Objects.requireNonNull;

/** Reads the system views and functions from their SQL scripts. */
final class SystemScripts {
  /** A function's name and parameter count, which identify it. */
  record FunctionKey(String name, int parameterCount) {}

  private static final Pattern RELATION = Pattern.compile("^CREATE (?:VIEW|TABLE) (\\w+)\\.(\\w+) (?:AS\\s+(.*?)|\\((.*?)\\));$", Pattern.MULTILINE | Pattern.DOTALL);
  private static final Pattern FUNCTION = Pattern.compile("^CREATE FUNCTION (\\w+)\\((.*?)\\) RETURN\\s+(.*?);$", Pattern.MULTILINE | Pattern.DOTALL);
  private static final Map<String, SqlType> PARAMETER_TYPES =
      Map.of("oid", SqlType.BIGINT, "bigint", SqlType.BIGINT, "integer", SqlType.INTEGER, "text", SqlType.TEXT, "boolean", SqlType.BOOLEAN);

  private SystemScripts() {}

  static List<ViewDescriptor> readViews() {
    return RELATION.matcher(readScript("views.sql")).results()
        .map(match -> new ViewDescriptor(match.group(1), match.group(2), List.of(), match.group(3) != null ? match.group(3) : formatEmptyQuery(match.group(4)), List.of()))
        .toList();
  }

  static Map<FunctionKey, SqlFunction> readFunctions() {
    Map<FunctionKey, SqlFunction> functions = new HashMap<>();
    FUNCTION.matcher(readScript("functions.sql")).results().forEach(match -> {
      List<SqlType> types = Pattern.compile("\\w+").matcher(match.group(2)).results().map(type -> requireNonNull(PARAMETER_TYPES.get(type.group()))).toList();
      functions.put(new FunctionKey(match.group(1), types.size()), new SqlFunction(types, match.group(3)));
    });
    return Map.copyOf(functions);
  }

  private static String formatEmptyQuery(String columnDefinitions) {
    return "SELECT " + columnDefinitions.replaceAll("(\\w+) ([\\w\\[\\]]+)", "NULL::$2 AS $1") + " WHERE false";
  }

  private static String readScript(String name) {
    try (InputStream input = requireNonNull(SystemScripts.class.getResourceAsStream(name), name)) {
      return new String(input.readAllBytes(), UTF_8);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
