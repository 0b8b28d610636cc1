package dev.convoy.parser.syntax;

import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.util.List;
import java.util.Locale;

/**
 * One entry of an option list. {@code values} is empty for a bare name, and has several elements
 * for a parenthesized list. Key words in it are in lower case.
 */
public record Option(String name, List<String> values) {
  /** The table option that ON COMMIT DROP is translated to. */
  public static final Option ON_COMMIT_DROP = new Option("on commit drop", List.of());

  /** Returns the only value, or raises 42601. */
  public String getValue() {
    if (values.size() != 1) {
      throw new SqlException(SqlState.SYNTAX_ERROR, "option \"" + name + "\" requires one value");
    }
    return values.getFirst();
  }

  /** Returns the value as a boolean, where a bare name is true, or raises 42601. */
  public boolean getBoolean() {
    return values.isEmpty()
        || switch (getValue().toLowerCase(Locale.ROOT)) {
          case "true", "on", "1" -> true;
          case "false", "off", "0" -> false;
          default ->
              throw new SqlException(SqlState.SYNTAX_ERROR, name + " requires a Boolean value");
        };
  }
}
