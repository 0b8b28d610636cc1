package dev.convoy.server.system;

import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** The objects that PostgreSQL has and Convoy lacks. Using one is 0A000, not an unknown name. */
public final class UnimplementedNames {
  private static final String KINDS = "parameter|function|relation|type|column|role";
  private static final Pattern UNKNOWN_NAME =
      Pattern.compile(
          "(?:unrecognized configuration )?("
              + KINDS
              + ") \"?((?:\\w+\\.)?)(\\w+)\"?((?:\\(.*\\))?)(?: does not exist)?");

  private static final Set<SqlState> UNKNOWN_NAME_STATES =
      EnumSet.of(
          SqlState.UNDEFINED_OBJECT,
          SqlState.UNDEFINED_FUNCTION,
          SqlState.UNDEFINED_TABLE,
          SqlState.UNDEFINED_COLUMN);

  /**
   * Each paragraph of the file is a kind of object followed by names, or a word of a statement
   * followed by the columns or keywords that it lacks. A function that has other overloads is
   * listed as name/argument count.
   */
  private static final Map<String, Set<String>> NAMES_BY_KIND =
      Arrays.stream(
              Resources.readText(UnimplementedNames.class, "unimplemented_names.txt").split("\n\n"))
          .map(paragraph -> List.of(paragraph.split(":?\\s+")))
          .collect(
              Collectors.toMap(
                  List::getFirst, words -> Set.copyOf(words.subList(1, words.size()))));

  private UnimplementedNames() {}

  /**
   * Returns 0A000 if {@code failure} says that one of these objects does not exist, and else {@code
   * failure}. {@code sql} is the statement that has failed, or empty.
   */
  public static SqlException classifyFailure(SqlException failure, String sql) {
    if (failure.getState() == SqlState.UNDEFINED_FUNCTION
        && failure.getMessage().contains(" @@ ")) {
      return SqlException.createUnsupported("the text search operator @@");
    }
    Matcher matcher = UNKNOWN_NAME.matcher(failure.getMessage());
    if (!UNKNOWN_NAME_STATES.contains(failure.getState()) || !matcher.matches()) {
      return failure;
    }
    String kind = matcher.group(1);
    boolean isQualifierIgnored = kind.equals("column") || matcher.group(2).equals("pg_catalog.");
    String name =
        ((isQualifierIgnored ? "" : matcher.group(2)) + matcher.group(3)).toLowerCase(Locale.ROOT);
    String arguments = matcher.group(4);
    int argumentCount = arguments.equals("()") ? 0 : arguments.split(",", -1).length;
    Set<String> names = NAMES_BY_KIND.getOrDefault(kind, Set.of());
    boolean isUnimplemented =
        names.contains(name)
            || names.contains(name + "/" + argumentCount)
            || (kind.equals("type")
                && NAMES_BY_KIND
                    .getOrDefault("relation", Set.of())
                    .contains(name.replaceFirst("^_", "")))
            || ((kind.equals("column") || kind.equals("type"))
                && isMissingIn(sql.toLowerCase(Locale.ROOT), name));
    return isUnimplemented
        ? SqlException.createUnsupported("PostgreSQL's " + kind + " " + name + arguments)
        : failure;
  }

  private static boolean isMissingIn(String sql, String name) {
    return NAMES_BY_KIND.entrySet().stream()
        .anyMatch(
            entry ->
                !entry.getKey().matches(KINDS)
                    && entry.getValue().contains(name)
                    && sql.contains(entry.getKey()));
  }
}
