package dev.convoy.server.system;

import dev.convoy.types.ErrorDetail;
import dev.convoy.types.SqlException;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** The objects that PostgreSQL has and Convoy lacks. Using one is 0A000, not an unknown name. */
public final class UnimplementedNames {
  private static final String KINDS = "parameter|function|relation|type|column|role";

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
    if (!(failure.getDetail() instanceof ErrorDetail.UndefinedName undefined)) {
      return failure;
    }
    if (undefined.kind() == ErrorDetail.ObjectKind.OPERATOR && undefined.name().equals("@@")) {
      return SqlException.createUnsupported("the text search operator @@");
    }
    if (undefined.kind() == ErrorDetail.ObjectKind.OPERATOR && undefined.name().equals("@?")) {
      return SqlException.createUnsupported("the jsonpath operator @?");
    }
    String kind = undefined.kind().toString();
    if (!kind.matches(KINDS)) {
      return failure;
    }
    String name =
        undefined
            .name()
            .replaceFirst(kind.equals("column") ? "^\\w+\\." : "^pg_catalog\\.", "")
            .toLowerCase(Locale.ROOT);
    int argumentCount = undefined.argumentTypes() == null ? 1 : undefined.argumentTypes().size();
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
        ? SqlException.createUnsupported(
            "PostgreSQL's " + kind + " " + name + undefined.formatArguments())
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
