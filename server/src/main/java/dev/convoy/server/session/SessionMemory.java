package dev.convoy.server.session;

import com.google.common.collect.TreeMultiset;
import dev.convoy.parser.ParsedStatement;
import dev.convoy.parser.SqlParser;
import dev.convoy.plan.expression.Constant;
import dev.convoy.runtime.QueryResources;
import dev.convoy.server.activity.SessionMemoryPool;
import dev.convoy.types.Cancellation;
import dev.convoy.types.MemoryReservation;
import dev.convoy.types.SqlException;
import java.math.BigDecimal;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reserves the heap of a session's syntax trees, parameters, paused rows and savepoints in the
 * node's memory budget. The sizes are estimates.
 */
final class SessionMemory implements AutoCloseable {
  /** What a session may retain without a reservation. */
  private static final long FREE_BYTES = 128 << 10;

  /** How far cleanup statements may exceed the limit of named objects. */
  private static final long CLEANUP_BYTES = 32 << 10;

  private static final long MAX_RESIDENT_BYTES = 8 << 20;

  private static final int TREE_BYTES_PER_TOKEN = 48;
  private static final int PARSER_BYTES_PER_TOKEN = 320;
  private static final int BOXED_VALUE_BYTES = 32;
  private static final int CHARACTERS_PER_CHECKPOINT = 1 << 14;

  private final QueryResources pool;
  private final SessionQuota named;
  private final MemoryReservation unnamed;
  private final MemoryReservation unnamedPortal;
  private final MemoryReservation plans;
  private final MemoryReservation residentRows;
  private final SessionQuota pausedRows;
  private final TreeMultiset<Long> portalSizes = TreeMultiset.create();
  private long namedBytes;
  private long pausedRowBytes;

  SessionMemory(SessionMemoryPool nodePool) {
    pool = nodePool.resources();
    named = new SessionQuota(pool, nodePool.namedBytes());
    unnamed = pool.createReservation();
    unnamedPortal = pool.createReservation();
    plans = pool.createReservation();
    residentRows = pool.createReservation();
    pausedRows = new SessionQuota(pool, nodePool.pausedRowBytes());
  }

  static long estimateBytes(PreparedQuery query) {
    ParsedStatement parsed = query.getParsed();
    return (long) BOXED_VALUE_BYTES * query.getParameterCount()
        + (parsed == null ? 0 : estimateBytes(parsed));
  }

  static long estimateBytes(ParsedStatement parsed) {
    return 2L * parsed.sql().length() + (long) TREE_BYTES_PER_TOKEN * parsed.tokenCount();
  }

  /** Excludes the rows: see {@link #resizePausedRows}. */
  static long estimateBytes(Portal portal) {
    return estimateBytes(portal.getQuery()) + estimateParameterBytes(portal.getParameters());
  }

  private static long estimateParameterBytes(List<Constant> parameters) {
    long byteCount = 0;
    for (Constant parameter : parameters) {
      byteCount += estimateValueBytes(parameter.value());
    }
    return byteCount;
  }

  /** Accounts for a named statement, a cursor, a savepoint or a commit action, or raises 53200. */
  void reserveNamed(long byteCount) {
    reserveNamed(byteCount, /* isCleanup= */ false);
  }

  /** See {@link PreparedQuery#isCleanup}. */
  void reserveNamed(long byteCount, boolean isCleanup) {
    long requiredBytes = getExcess(namedBytes + byteCount - (isCleanup ? CLEANUP_BYTES : 0));
    if (requiredBytes > named.getCountedBytes()) {
      named.resizeReservation(requiredBytes, requiredBytes);
    }
    namedBytes += byteCount;
  }

  void releaseNamed(long byteCount) {
    namedBytes -= byteCount;
    long requiredBytes = getExcess(namedBytes);
    if (requiredBytes < named.getCountedBytes()) {
      named.resizeReservation(requiredBytes, requiredBytes);
    }
  }

  /**
   * Accounts for the rows that one paused portal retains, or raises 53200. Only the node's whole
   * budget limits the session's largest portal, so that any row can be fetched.
   */
  void resizePausedRows(long oldByteCount, long newByteCount) {
    replacePortalSize(oldByteCount, newByteCount);
    try {
      long largestBytes = portalSizes.isEmpty() ? 0 : portalSizes.elementSet().last();
      pausedRows.resizeReservation(
          getExcess(pausedRowBytes), getExcess(pausedRowBytes - largestBytes));
    } catch (SqlException failure) {
      replacePortalSize(/* removedBytes= */ newByteCount, /* addedBytes= */ oldByteCount);
      throw failure;
    }
  }

  private void replacePortalSize(long removedBytes, long addedBytes) {
    portalSizes.remove(removedBytes);
    if (addedBytes > 0) {
      portalSizes.add(addedBytes);
    }
    pausedRowBytes += addedBytes - removedBytes;
  }

  /** Accounts for the unnamed statement, which only the node's whole budget limits. */
  void resizeUnnamed(long byteCount) {
    unnamed.resize(getExcess(byteCount));
  }

  /** As {@link #resizeUnnamed}, for the parameters of the unnamed portal. */
  void resizeUnnamedPortal(List<Constant> parameters) {
    unnamedPortal.resize(getExcess(estimateParameterBytes(parameters)));
  }

  /** Accounts for {@link PreparedWrites}. */
  boolean tryResizePlans(long byteCount) {
    return tryResizeOptional(plans, byteCount);
  }

  /**
   * Accounts for {@link ResidentRows}. Each savepoint may retain a copy, so a session with large
   * named objects gets no more of them.
   */
  boolean tryResizeResidentRows(long byteCount) {
    return byteCount <= (namedBytes > FREE_BYTES ? 0 : MAX_RESIDENT_BYTES)
        && tryResizeOptional(residentRows, byteCount);
  }

  /** What only saves time must leave half of the pool to what statements need. */
  private boolean tryResizeOptional(MemoryReservation reservation, long byteCount) {
    long requiredBytes = getExcess(byteCount);
    return (requiredBytes == 0
            || pool.getReservedBytes() + requiredBytes <= pool.getMemoryLimitBytes() / 2)
        && reservation.tryResize(requiredBytes);
  }

  /** Parses {@code sql}, or raises 53200 if the parser would need too much memory. */
  List<ParsedStatement> parseStatements(String sql) {
    try (MemoryReservation reservation = pool.createReservation()) {
      reservation.resize(
          getExcess(4L * sql.length() + PARSER_BYTES_PER_TOKEN * estimateTokenCount(sql)));
      return ParseCache.parseStatements(sql);
    }
  }

  @Override
  public void close() {
    named.close();
    unnamed.close();
    unnamedPortal.close();
    plans.close();
    residentRows.close();
    pausedRows.close();
  }

  private static long estimateTokenCount(String sql) {
    long tokenCount = 0;
    boolean isInWord = false;
    for (int index = 0; index < sql.length(); index++) {
      char character = sql.charAt(index);
      boolean continuesWord = isInWord;
      if (character == '\'') {
        int endIndex = sql.indexOf('\'', index + 1);
        index = endIndex < 0 ? index : endIndex;
      } else if (index % CHARACTERS_PER_CHECKPOINT == 0) {
        Cancellation.checkCancellation();
      }
      isInWord = Character.isLetterOrDigit(character);
      if (character > ' ' && !(isInWord && continuesWord)) {
        tokenCount++;
      }
    }
    return Math.min(tokenCount, SqlParser.MAX_TOKEN_COUNT);
  }

  private static long estimateValueBytes(@Nullable Object value) {
    return BOXED_VALUE_BYTES
        + switch (value) {
          case String text -> text.length();
          case BigDecimal number -> number.unscaledValue().bitLength() / Byte.SIZE;
          case List<?> elements ->
              elements.stream().mapToLong(SessionMemory::estimateValueBytes).sum();
          case null, default -> 0;
        };
  }

  private static long getExcess(long byteCount) {
    return Math.max(0, byteCount - FREE_BYTES);
  }
}
