package dev.convoy.cluster.migration.catalog;

import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.Tag;
import dev.convoy.types.io.RecordCodec;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The properties of a {@link LegacySchema} that record the repairs after an accepted loss. */
final class LegacyRepairs {
  static final String NULL_CHECK_KEY = "lost-columns-null-check";
  static final String LOST_COLUMNS_KEY = "lost-columns-below";
  static final String DAMAGED_COPIES_PREFIX = "damaged-copies/";
  static final String LOST_REWRITES_PREFIX = "lost-rewrites/";

  /** The consecutive rewrites of one table that {@code lostShardIds} may lack. */
  @Tag("LostRewrites")
  record PendingRewrites(List<TableRewrite> rewrites, List<Integer> lostShardIds) {}

  private LegacyRepairs() {}

  static List<LegacyChange> planLostColumns(long tableIdBoundary) {
    return List.of(
        new LegacyChange.SetProperty(LOST_COLUMNS_KEY, Long.toString(tableIdBoundary)),
        new LegacyChange.SetProperty(NULL_CHECK_KEY, Long.toString(tableIdBoundary)));
  }

  static LegacyChange planDamagedCopies(LegacySchema schema, long tableId, List<Integer> shardIds) {
    String key = DAMAGED_COPIES_PREFIX + tableId;
    return new LegacyChange.SetProperty(
        key,
        Stream.concat(parseShardIds(schema.properties().get(key)).stream(), shardIds.stream())
            .distinct()
            .map(String::valueOf)
            .collect(Collectors.joining(",")));
  }

  static List<Integer> parseShardIds(@Nullable String value) {
    return Stream.ofNullable(value)
        .flatMap(text -> Stream.of(text.split(",")))
        .map(Integer::valueOf)
        .toList();
  }

  static LegacyChange planLostRewrites(
      LegacySchema schema, long tableId, List<TableRewrite> archived, List<Integer> shardIds) {
    PendingRewrites pending =
        findRewrites(schema, LOST_REWRITES_PREFIX + tableId)
            .orElseGet(() -> new PendingRewrites(archived, List.of()));
    PendingRewrites extended =
        new PendingRewrites(
            pending.rewrites(),
            Stream.concat(pending.lostShardIds().stream(), shardIds.stream()).distinct().toList());
    return new LegacyChange.SetProperty(
        LOST_REWRITES_PREFIX + pending.rewrites().getLast().target().tableId(),
        Base64.getEncoder().encodeToString(RecordCodec.encode(extended)));
  }

  /** Returns the ids of the sources whose repairs {@code changes} complete. */
  static List<Long> listReleasedSourceIds(LegacySchema schema, List<LegacyChange> changes) {
    List<Long> sourceIds = new ArrayList<>();
    for (LegacyChange change : changes) {
      if (change instanceof LegacyChange.SetProperty(String key, String value)
          && value == null
          && key.startsWith(LOST_REWRITES_PREFIX)) {
        findRewrites(schema, key).stream()
            .flatMap(pending -> pending.rewrites().stream())
            .forEach(rewrite -> sourceIds.add(rewrite.source().tableId()));
      }
    }
    return sourceIds;
  }

  static void requireNoPendingRepair(LegacySchema schema, long tableId) {
    if (schema.properties().containsKey(LOST_REWRITES_PREFIX + tableId)) {
      throw new SqlException(
          SqlState.SERIALIZATION_FAILURE,
          "could not serialize access to a table whose rows are being restored after a loss of data");
    }
  }

  private static Optional<PendingRewrites> findRewrites(LegacySchema schema, String key) {
    return Optional.ofNullable(schema.properties().get(key))
        .map(value -> LegacyProperties.decodeRecord(value, PendingRewrites.class));
  }
}
