package dev.convoy.server.protocol;

import dev.convoy.parser.SqlParser;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.server.session.PreparedQuery;
import dev.convoy.types.ConflictReason;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The optional fields of an ErrorResponse. An error travels between nodes as a SQLSTATE and a
 * message in PostgreSQL's wording, so the names of objects are read from the message.
 */
final class ErrorFields {
  /** The name of each group is the type of its field. */
  private static final Map<SqlState, Pattern> CONSTRAINT_MESSAGES =
      Map.of(
          SqlState.UNIQUE_VIOLATION,
              Pattern.compile(
                  "(?s)duplicate key value violates unique constraint \"(?<n>.*?)\"(?: of relation \"(?<t>.*?)\")?(?:: (?<D>key .+))?$"),
          SqlState.NOT_NULL_VIOLATION,
              Pattern.compile(
                  "(?s)null value in column \"(?<c>.*?)\" of relation \"(?<t>.*?)\" violates"));

  private static final Pattern UNDEFINED_NAME =
      Pattern.compile("(?:column|relation|function) \"?([^\"(]+?)(?:\"|\\(.*\\))? does not exist");

  private ErrorFields() {}

  /**
   * Returns the values by field type. {@code sql} is the text that the client sent, if the error
   * can refer to it.
   */
  static Map<String, String> createFields(SqlException error, @Nullable String sql) {
    Map<String, String> fields = new TreeMap<>();
    Pattern pattern = CONSTRAINT_MESSAGES.get(error.getState());
    Matcher matcher = pattern == null ? null : pattern.matcher(error.getMessage());
    if (matcher != null && matcher.lookingAt()) {
      fields.put("s", "public");
      matcher
          .namedGroups()
          .forEach((type, group) -> fields.compute(type, (_, _) -> matcher.group(group)));
      // The message omits the table after which its primary key is named.
      fields.computeIfAbsent(
          "t", _ -> matcher.group("n").replaceFirst(TableDescriptor.PRIMARY_KEY_SUFFIX + "$", ""));
      fields.computeIfPresent("D", (_, detail) -> detail.replaceFirst("key", "Key") + ".");
    }
    int position = sql == null ? 0 : findPosition(error, sql);
    if (position > 0) {
      fields.put("P", Integer.toString(position));
    }
    if (error.getMessage().equals(PreparedQuery.RESULT_TYPE_CHANGED)) {
      fields.put("R", "RevalidateCachedQuery");
    }
    if (error.getConflictReason() == ConflictReason.STALE_READ) {
      fields.put(
          "H", "Repeat the transaction, with LOCK TABLE before its first read of the table.");
    }
    return fields;
  }

  private static int findPosition(SqlException error, String sql) {
    Matcher matcher = UNDEFINED_NAME.matcher(error.getMessage());
    return matcher.matches()
        ? SqlParser.findNamePosition(sql, matcher.group(1))
        : error.getPosition();
  }
}
