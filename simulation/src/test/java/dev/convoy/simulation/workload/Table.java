package dev.convoy.simulation.workload;

import static dev.convoy.simulation.workload.Draws.drawBoolean;
import static dev.convoy.simulation.workload.Draws.drawElement;

import dev.convoy.simulation.history.Key;
import dev.convoy.simulation.history.Row;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;

/** A table whose ids go from 1 to {@code idCount}. The first {@code stableCount} are stable. */
public record Table(
    String name,
    int stableCount,
    int idCount,
    int maxPaddingLength,
    boolean hasUniqueKey,
    boolean hasCheck,
    boolean isReplicated) {
  static final int CATEGORY_COUNT = 7;
  static final String COLUMNS = "id, category, amount, tag, code, padding";

  /** The select list that {@link #readRow} reads, for the alias t. */
  static final String RESULT_COLUMNS =
      "t.id, t.category, t.amount, t.tag, t.code, length(t.padding)";

  static Table draw(String name, SplittableRandom random) {
    int stableCount = drawElement(random, List.of(12, 12, 30, 30, 30, 100, 100, 100, 300, 1200));
    return new Table(
        name,
        stableCount,
        stableCount + drawElement(random, List.of(10, 30, 100)),
        drawElement(random, stableCount > 100 ? List.of(0, 20) : List.of(0, 20, 300, 3000)),
        drawBoolean(random, 0.15),
        drawBoolean(random, 0.2),
        drawBoolean(random, 0.1));
  }

  List<String> listDefinitions() {
    return List.of(
        ("CREATE TABLE %s (id bigint PRIMARY KEY, category int NOT NULL, amount bigint NOT NULL,"
                + " tag bigint NOT NULL, code bigint%s, padding text NOT NULL%s)%s")
            .formatted(
                name,
                hasUniqueKey && !isReplicated ? " UNIQUE" : "",
                hasCheck ? ", CHECK (amount >= 0 OR category < 0)" : "",
                isReplicated ? " WITH (distribution = 'replicated')" : ""),
        "INSERT INTO %s SELECT i, i %% %d, i, 0, NULL, repeat('x', %d) FROM generate_series(1, %d) i"
            .formatted(name, CATEGORY_COUNT, maxPaddingLength, (stableCount + idCount) / 2));
  }

  boolean usesCodes() {
    return hasUniqueKey && !isReplicated;
  }

  Key getKey(long id) {
    return new Key(name, id);
  }

  List<Key> listKeys() {
    return LongStream.rangeClosed(1, idCount).mapToObj(this::getKey).toList();
  }

  static Row readRow(ResultSet result) throws SQLException {
    return new Row(
        result.getInt(2),
        result.getLong(3),
        result.getLong(4),
        result.getObject(5, Long.class),
        result.getInt(6));
  }
}
