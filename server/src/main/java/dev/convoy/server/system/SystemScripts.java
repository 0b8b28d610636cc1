package dev.convoy.server.system;

import dev.convoy.optimizer.binder.Binder;
import dev.convoy.optimizer.binder.SqlFunction;
import dev.convoy.parser.syntax.TypeName;
import dev.convoy.plan.catalog.ViewDescriptor;
import dev.convoy.types.SqlType;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/** Reads the system views and functions from their SQL scripts. */
final class SystemScripts {
  /** A function's name and parameter count, which identify it. */
  record FunctionKey(String name, int parameterCount) {}

  private static final Pattern RELATION =
      Pattern.compile(
          "^CREATE (?:VIEW|TABLE) (\\w+)\\.(\\w+) (?:AS\\s+(.*?)|\\((.*?)\\));$",
          Pattern.MULTILINE | Pattern.DOTALL);
  private static final Pattern FUNCTION =
      Pattern.compile(
          "^CREATE FUNCTION (\\w+)\\((.*?)\\) RETURN\\s+(.*?);$",
          Pattern.MULTILINE | Pattern.DOTALL);

  private SystemScripts() {}

  static List<ViewDescriptor> readViews() {
    return RELATION
        .matcher(Resources.readText(SystemScripts.class, "views.sql"))
        .results()
        .map(
            match ->
                new ViewDescriptor(
                    match.group(1),
                    match.group(2),
                    List.of(),
                    match.group(3) != null ? match.group(3) : formatEmptyQuery(match.group(4))))
        .toList();
  }

  static Map<FunctionKey, SqlFunction> readFunctions() {
    Map<FunctionKey, SqlFunction> functions = new HashMap<>();
    FUNCTION
        .matcher(Resources.readText(SystemScripts.class, "functions.sql"))
        .results()
        .forEach(
            match -> {
              List<SqlType> types =
                  Pattern.compile("\\w+")
                      .matcher(match.group(2))
                      .results()
                      .map(type -> Binder.resolveType(new TypeName(type.group())))
                      .toList();
              functions.put(
                  new FunctionKey(match.group(1), types.size()),
                  new SqlFunction(types, match.group(3)));
            });
    return Map.copyOf(functions);
  }

  private static String formatEmptyQuery(String columnDefinitions) {
    return "SELECT "
        + columnDefinitions.replaceAll("(\\w+) ([\\w\"\\[\\]]+)", "NULL::$2 AS $1")
        + " WHERE false";
  }
}
