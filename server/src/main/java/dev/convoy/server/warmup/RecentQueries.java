package dev.convoy.server.warmup;

import dev.convoy.plan.expression.Constant;
import dev.convoy.runtime.DurableFiles;
import dev.convoy.server.activity.QueryLog;
import dev.convoy.server.activity.StatementRecord;
import dev.convoy.server.activity.StatementTrace;
import dev.convoy.types.SqlState;
import dev.convoy.types.Tag;
import dev.convoy.types.io.Appended;
import dev.convoy.types.io.RecordCodec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The last interactive queries that a node has coordinated, saved for the warm-up after its next
 * start. The file is disposable, so its errors are only logged. Not thread-safe.
 */
final class RecentQueries {
  private static final int MAX_QUERY_COUNT = 30;
  private static final Logger LOGGER = LoggerFactory.getLogger(RecentQueries.class);
  private static final long MIN_CPU_NANOS = Duration.ofMillis(20).toNanos();
  private static final long MAX_SERVER_NANOS = Duration.ofSeconds(2).toNanos();
  private static final long MAX_ROW_COUNT = 100_000;

  private final Path file;
  private List<Query> queries = List.of();
  private boolean isSaved = true;

  /** {@code roleName} is null in the file of an earlier release. */
  @Tag("Query")
  record Query(String sql, List<Constant> parameters, @Appended @Nullable String roleName) {}

  @Tag("Content")
  record Content(List<Query> queries) {}

  RecentQueries(Path file) {
    this.file = file;
  }

  /** Returns the saved queries and deletes their file, so that none can cause a crash loop. */
  List<Query> takeQueries() {
    try {
      queries =
          DurableFiles.readFile(file)
              .map(bytes -> RecordCodec.decode(bytes, Content.class).queries())
              .orElse(List.of());
      isSaved = !Files.deleteIfExists(file);
    } catch (IOException | RuntimeException failure) {
      LOGGER.warn("Ignoring {}: {}", file, failure.toString());
      queries = List.of();
    }
    return queries;
  }

  /** Saves the newest queries of {@code log}, followed by those saved earlier. */
  void saveQueries(QueryLog log) {
    Set<Query> merged = new LinkedHashSet<>();
    for (StatementTrace trace : log.listRecentTraces(null).reversed()) {
      StatementRecord statement = trace.toRecord(false);
      List<Constant> parameters = trace.getParameters();
      if (parameters != null && isInteractive(statement)) {
        merged.add(new Query(statement.sql(), parameters, trace.getRoleName()));
      }
    }
    merged.addAll(queries);
    List<Query> newest = merged.stream().limit(MAX_QUERY_COUNT).toList();
    isSaved &= newest.equals(queries);
    queries = newest;
    if (!isSaved) {
      try {
        DurableFiles.writeFile(file, RecordCodec.encode(new Content(newest)));
        isSaved = true;
      } catch (IOException failure) {
        LOGGER.warn("Cannot write {}: {}", file, failure.toString());
      }
    }
  }

  private static boolean isInteractive(StatementRecord statement) {
    return statement.state() == SqlState.SUCCESSFUL_COMPLETION
        && statement.commitVersion() == null
        && statement.statistics().cpuNanos() >= MIN_CPU_NANOS
        && statement.getServerNanos() <= MAX_SERVER_NANOS
        && statement.rowCount() <= MAX_ROW_COUNT;
  }
}
