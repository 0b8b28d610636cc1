package dev.convoy.parser;

import dev.convoy.types.function.StringFunctions;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** The text of a parameter that lists names, such as {@code "$user", public}. */
public final class NameLists {
  private static final String NAME = "(?:(?:\"[^\"]*+\")++|[^\\s,\"][^\\s,]*+)";
  private static final Pattern VALID_LIST =
      Pattern.compile("\\s*+(?:%1$s\\s*+(?:,\\s*+%1$s\\s*+)*+)?".formatted(NAME));
  private static final Pattern ELEMENT = Pattern.compile("(?:\"[^\"]*+\")++|[^\\s,\"][^,]*+");

  // Each statement parses its search path, which is nearly always that of the previous one.
  private static volatile ParsedList lastList = new ParsedList("", List.of());

  private record ParsedList(String text, List<String> names) {}

  private NameLists() {}

  public static boolean isValid(String text) {
    return VALID_LIST.matcher(text).matches();
  }

  /** Accepts invalid text too, because a stored default must not prevent a login. */
  public static List<String> parseNames(String text) {
    ParsedList list = lastList;
    if (!list.text().equals(text)) {
      list = new ParsedList(text, splitNames(text));
      lastList = list;
    }
    return list.names();
  }

  private static List<String> splitNames(String text) {
    return ELEMENT
        .matcher(text)
        .results()
        .map(element -> element.group().strip())
        .map(
            name ->
                name.startsWith("\"")
                    ? name.substring(1, name.length() - 1).replace("\"\"", "\"")
                    : name.toLowerCase(Locale.ROOT))
        .toList();
  }

  static String formatNames(List<String> names) {
    return names.stream().map(StringFunctions::quoteIdentifier).collect(Collectors.joining(", "));
  }
}
