package dev.convoy.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

/**
 * Applies random schema changes below random views. After each accepted change, every view that
 * remains has its columns and types, and its rows unless it reads a replaced view. The definitions
 * of the last state create equal views again.
 */
class RandomViewTest {
  private static final int SEED_COUNT = Integer.getInteger("random.seedCount", 12);
  private static final int STEP_COUNT = 40;
  private static final int VIEW_COUNT = 5;
  private static final int TABLE_COUNT = 3;
  private static final List<String> COLUMNS = List.of("a", "b", "c", "d", "e");

  /** R is a relation, and C a column name. */
  private static final List<String> QUERIES =
      List.of(
          "SELECT C AS a FROM R",
          "SELECT C * 1.0 AS a FROM R",
          "SELECT C / 2 AS a FROM R",
          "SELECT * FROM R",
          "SELECT x.C + y.C AS a FROM R x, R y",
          "SELECT C AS a FROM R x, R y",
          "SELECT count(*)::integer AS a FROM R x NATURAL JOIN R y",
          "SELECT C AS a FROM R x JOIN R y USING (a)",
          "SELECT r AS a FROM (R x CROSS JOIN R y) AS j (p, q, r)",
          "SELECT j.C AS a FROM (R x LEFT JOIN R y USING (a)) AS j (p, q)",
          "SELECT (SELECT max(C + x.a) FROM R x) AS a FROM R y",
          "SELECT (SELECT count(*)::integer FROM R x WHERE x IS NULL) AS a",
          "SELECT count(*)::integer AS a FROM R x WHERE x IS NOT NULL",
          "SELECT a + 1 AS e FROM R GROUP BY e",
          "WITH w AS (TABLE R) SELECT C AS a FROM w, R z");

  private record Contents(List<String> columns, List<String> rows) {}

  /** The relations that the text of each view names. */
  private final Map<String, List<String>> readNames = new HashMap<>();

  private Random random = new Random(0);

  @Test
  void keepsTheMeaningOfEveryView() throws SQLException {
    int changeCount = 0;
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      try (SqlClient client = TestCluster.getShared().connectAs(1, "convoy")) {
        changeCount += runHistory(client, seed);
      }
    }
    assertThat(changeCount).as("accepted changes beside views").isGreaterThan(5 * SEED_COUNT);
  }

  /** Runs in a transaction that is never committed. Returns the number of changes beside views. */
  private int runHistory(SqlClient client, int seed) throws SQLException {
    random = new Random(seed);
    readNames.clear();
    client.execute("BEGIN");
    for (int index = 0; index < TABLE_COUNT; index++) {
      client.execute(
          "CREATE TABLE random_view_t%d AS SELECT 1 AS a, %d AS %s"
              .formatted(index, 11 + 2 * index, COLUMNS.get(index + 1)));
    }
    List<String> history = new ArrayList<>(List.of("seed " + seed));
    Map<String, Contents> views = Map.of();
    int changeCount = 0;
    for (int step = 0; step < STEP_COUNT; step++) {
      String viewName = pickView();
      List<String> names = new ArrayList<>();
      boolean definesView = random.nextInt(5) < 3;
      String sql =
          definesView
              ? "CREATE OR REPLACE VIEW " + viewName + " AS " + createQuery(names)
              : createChange();
      if (!tryStatement(client, sql)) {
        continue;
      }
      history.add(sql);
      changeCount += views.isEmpty() ? 0 : 1;
      if (definesView) {
        readNames.put(viewName, names);
      }
      Map<String, Contents> newViews = readViews(client, history);
      for (Map.Entry<String, Contents> view : views.entrySet()) {
        Contents contents = newViews.get(view.getKey());
        if (contents == null) {
          assertThat(readsRelation(view.getKey(), sql.split(" ", -1)[2]))
              .as("%s", history)
              .isTrue();
        } else if (definesView && readsRelation(view.getKey(), viewName)) {
          assertThat(contents.columns())
              .as("%s", history)
              .startsWith(view.getValue().columns().toArray(String[]::new));
        } else {
          assertThat(contents).as("%s", history).isEqualTo(view.getValue());
        }
      }
      readNames.keySet().retainAll(newViews.keySet());
      views = newViews;
    }
    recreateViews(client, views.keySet());
    assertThat(readViews(client, history)).as("%s", history).isEqualTo(views);
    return changeCount;
  }

  private String createQuery(List<String> relationNames) {
    StringBuilder sql = new StringBuilder();
    for (String token : pickElement(QUERIES).splitWithDelimiters("\\b[RC]\\b", 0)) {
      if (token.equals("R")) {
        relationNames.add(random.nextInt(3) == 0 ? pickView() : pickTable());
        sql.append(relationNames.getLast());
      } else {
        sql.append(token.equals("C") ? pickElement(COLUMNS) : token);
      }
    }
    return sql.toString();
  }

  private String createChange() {
    String alter = "ALTER TABLE " + pickTable();
    String column = pickElement(COLUMNS);
    return switch (random.nextInt(12)) {
      case 0 -> alter + " DROP " + column;
      case 1 -> alter + " RENAME " + column + " TO " + pickElement(COLUMNS);
      case 2 -> alter + " ALTER " + column + " SET NOT NULL";
      case 3 -> "DROP VIEW " + pickView() + (random.nextBoolean() ? " CASCADE" : "");
      case 4, 5 -> alter + " ADD " + column + " integer";
      default -> alter + " ADD " + column + " integer DEFAULT " + random.nextInt(100);
    };
  }

  private boolean readsRelation(String viewName, String relationName) {
    return viewName.equals(relationName)
        || readNames.getOrDefault(viewName, List.of()).stream()
            .anyMatch(name -> readsRelation(name, relationName));
  }

  private static Map<String, Contents> readViews(SqlClient client, List<String> history) {
    Map<String, Contents> views = new HashMap<>();
    try {
      for (String name :
          client.queryRows("SELECT viewname FROM pg_views WHERE viewname ~ '^random_view_'")) {
        try (Statement statement = client.connection().createStatement()) {
          ResultSet results = statement.executeQuery("TABLE " + name);
          ResultSetMetaData metadata = results.getMetaData();
          List<String> columns = new ArrayList<>();
          for (int column = 1; column <= metadata.getColumnCount(); column++) {
            columns.add(metadata.getColumnLabel(column) + " " + metadata.getColumnType(column));
          }
          views.put(
              name, new Contents(columns, SqlClient.readRows(results).stream().sorted().toList()));
        }
      }
    } catch (SQLException failure) {
      throw new AssertionError("a view fails after " + history, failure);
    }
    return views;
  }

  private static void recreateViews(SqlClient client, Set<String> names) throws SQLException {
    List<String> definitions =
        client.queryRows(
            "SELECT definition FROM convoy.definitions WHERE kind = 'view' AND name ~ '^random_view_' ORDER BY creation_order");
    for (String name : names) {
      client.execute("DROP VIEW IF EXISTS " + name + " CASCADE");
    }
    for (String definition : definitions) {
      client.execute(definition);
    }
  }

  private static boolean tryStatement(SqlClient client, String sql) throws SQLException {
    try {
      client.execute("SAVEPOINT step; " + sql + "; RELEASE step");
      return true;
    } catch (SQLException failure) {
      assertThat(failure.getSQLState())
          .as("%s: %s", sql, failure)
          .matches("42...|2BP01|0A000|23502");
      client.execute("ROLLBACK TO step; RELEASE step");
      return false;
    }
  }

  private String pickView() {
    return "random_view_v" + random.nextInt(VIEW_COUNT);
  }

  private String pickTable() {
    return "random_view_t" + random.nextInt(TABLE_COUNT);
  }

  private String pickElement(List<String> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
