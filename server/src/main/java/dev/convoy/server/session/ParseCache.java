package dev.convoy.server.session;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.convoy.parser.ParsedStatement;
import dev.convoy.parser.SqlParser;
import dev.convoy.parser.syntax.Statement;
import java.util.List;

/**
 * The syntax trees of the short texts that clients send again and again: statements with
 * parameters, BEGIN and COMMIT. Thread-safe.
 */
public final class ParseCache {
  private static final int MAX_SQL_LENGTH = 8192;
  private static final long MAX_BYTE_COUNT = 2 << 20;

  private static final Cache<String, ParsedStatement> STATEMENTS =
      CacheBuilder.newBuilder()
          .maximumWeight(MAX_BYTE_COUNT)
          .<String, ParsedStatement>weigher(
              (sql, parsed) -> (int) (2L * sql.length() + SessionMemory.estimateBytes(parsed)))
          .build();

  private ParseCache() {}

  /** As {@link SqlParser#parseStatements}. */
  public static List<ParsedStatement> parseStatements(String sql) {
    if (sql.length() > MAX_SQL_LENGTH) {
      return SqlParser.parseStatements(sql);
    }
    ParsedStatement cached = STATEMENTS.getIfPresent(sql);
    if (cached != null) {
      return List.of(cached);
    }
    List<ParsedStatement> statements = SqlParser.parseStatements(sql);
    if (statements.size() == 1 && isLikelyRepeated(statements.getFirst())) {
      STATEMENTS.put(sql, statements.getFirst());
    }
    return statements;
  }

  private static boolean isLikelyRepeated(ParsedStatement parsed) {
    return parsed.getParameterCount() > 0
        || parsed.statement() instanceof Statement.Begin
        || parsed.statement() instanceof Statement.Commit;
  }
}
