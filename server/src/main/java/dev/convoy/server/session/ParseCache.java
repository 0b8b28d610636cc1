package dev.convoy.server.session;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.convoy.parser.ParsedStatement;
import dev.convoy.parser.SqlParser;
import dev.convoy.parser.syntax.Statement;
import java.util.List;
import java.util.concurrent.atomic.AtomicIntegerArray;

/** The syntax trees of the short texts that clients send repeatedly. Thread-safe. */
public final class ParseCache {
  private static final int MAX_SQL_LENGTH = 8192;
  private static final long MAX_BYTE_COUNT = 2 << 20;

  private static final Cache<String, ParsedStatement> STATEMENTS =
      CacheBuilder.newBuilder()
          .maximumWeight(MAX_BYTE_COUNT)
          .<String, ParsedStatement>weigher(
              (sql, parsed) -> (int) (2L * sql.length() + SessionMemory.estimateBytes(parsed)))
          .build();

  /** A text is cached when it recurs, so that those with changing literals evict nothing. */
  private static final AtomicIntegerArray RECENT_HASHES = new AtomicIntegerArray(4096);

  private ParseCache() {}

  /** As {@link SqlParser#parseStatements}. */
  public static List<ParsedStatement> parseStatements(String sql) {
    if (sql.length() > MAX_SQL_LENGTH) {
      return SqlParser.parseClientStatements(sql);
    }
    ParsedStatement cached = STATEMENTS.getIfPresent(sql);
    if (cached != null) {
      return List.of(cached);
    }
    List<ParsedStatement> statements = SqlParser.parseClientStatements(sql);
    int hash = sql.hashCode();
    // An access control statement may contain a password.
    if (statements.size() == 1
        && !(statements.getFirst().statement() instanceof Statement.AccessControl)
        && RECENT_HASHES.getAndSet(Math.floorMod(hash, RECENT_HASHES.length()), hash) == hash) {
      STATEMENTS.put(sql, statements.getFirst());
    }
    return statements;
  }
}
