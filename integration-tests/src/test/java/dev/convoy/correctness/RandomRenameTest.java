package dev.convoy.correctness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.testing.ReferenceServer;
import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/**
 * After random renames, and added and dropped columns, each view and its printed definition return
 * PostgreSQL's rows.
 */
final class RandomRenameTest {
  private static final List<String> QUERIES =
      """
      SELECT * FROM p
      TABLE q
      SELECT*FROM p NATURAL JOIN q
      SELECT p.*, b FROM p LEFT JOIN q USING (id)
      SELECT a::text, (b), CASE WHEN b > 6 THEN 0 ELSE q.id END FROM p, q WHERE p.id = q.id
      SELECT id AS a FROM p ORDER BY a LIMIT 1
      SELECT id FROM p ORDER BY a LIMIT 1
      SELECT * FROM p ORDER BY a LIMIT 1
      SELECT DISTINCT ON (id) b AS id FROM q ORDER BY id
      SELECT a, sum(b) FROM p JOIN q ON q.id = p.id GROUP BY p.id
      SELECT p.*, count(*) FROM p JOIN q USING (id) GROUP BY p.id
      SELECT a + 1 AS b, count(*) FROM p GROUP BY a + 1 ORDER BY a + 1
      SELECT id FROM p WHERE EXISTS (SELECT FROM q WHERE id = 2 AND b * 3 < a)
      SELECT (SELECT max(p.b) FROM q p WHERE p.id = first.p.id) FROM p
      SELECT (SELECT sum(d.a) FROM q p, (SELECT p.a) d) FROM p
      SELECT d.a, l.b FROM (SELECT a, id FROM p) d, LATERAL (SELECT b FROM q WHERE q.id = d.id) l
      SELECT j.a, b FROM (p JOIN q USING (id)) j
      SELECT *, p IS NOT NULL AS present FROM p NATURAL FULL JOIN q
      SELECT *, length(x::text) FROM p x JOIN q USING (id)
      SELECT x.b, x.a FROM p AS x (b)
      WITH r AS (SELECT id, a FROM p), p AS (SELECT id + 1 AS id FROM q) SELECT * FROM r JOIN p USING (id)
      SELECT a FROM p UNION SELECT b FROM q ORDER BY a LIMIT 4
      SELECT first.q.b, second.q.a FROM first.q JOIN second.q ON first.q.id = second.q.id
      SELECT count(q.*), sum(a) OVER (ORDER BY a) FROM p LEFT JOIN q ON p.id = q.id GROUP BY a
      SELECT n, a FROM p TABLESAMPLE BERNOULLI (100), generate_series(1, id) n
      """
          .lines()
          .toList();

  private final List<String> history = new ArrayList<>();
  private SqlClient convoy;
  private SqlClient postgres;

  @Test
  void keepsTheMeaningOfViews() throws SQLException, IOException {
    for (int seed = 0; seed < Integer.getInteger("random.scheduleCount", 6); seed++) {
      try (SqlClient actual = new SqlClient(TestCluster.getShared().connect(1));
          SqlClient reference = new SqlClient(ReferenceServer.getShared().connect())) {
        convoy = actual;
        postgres = reference;
        history.clear();
        runSchedule(new Random(seed));
      }
    }
  }

  private void runSchedule(Random random) throws SQLException {
    runOnBoth(
        """
        BEGIN; CREATE SCHEMA first; CREATE SCHEMA second; SET search_path = first;
        CREATE TABLE p (id int PRIMARY KEY, a int); INSERT INTO p VALUES (1, 30), (2, 20), (3, 10);
        CREATE TABLE q (id int, b int); INSERT INTO q VALUES (1, 5), (1, 6), (2, 7);
        CREATE TABLE second.q (b int, id int, a int); INSERT INTO second.q VALUES (0, 2, 9)""");
    for (int index = 0; index < QUERIES.size(); index++) {
      runOnBoth("CREATE VIEW public.renamed_" + index + " AS " + QUERIES.get(index));
    }
    for (int step = 0; step < 10; step++) {
      String change = generateChange(random);
      runOnBoth("SAVEPOINT attempt");
      try {
        postgres.execute(change);
      } catch (SQLException failure) {
        convoy.assertFails(failure.getSQLState(), change);
        runOnBoth("ROLLBACK TO attempt");
        continue;
      }
      history.add(change);
      convoy.execute(change);
      for (int index = 0; index < QUERIES.size(); index++) {
        compareView("public.renamed_" + index);
      }
    }
    runOnBoth("ROLLBACK");
  }

  private String generateChange(Random random) throws SQLException {
    String table =
        pickElement(
            random,
            postgres.queryRows(
                "SELECT relnamespace::regnamespace || '.' || relname FROM pg_class WHERE relkind = 'r' AND relnamespace::regnamespace::text IN ('first', 'second') ORDER BY oid"));
    List<String> columns =
        postgres.queryRows(
            "SELECT attname FROM pg_attribute WHERE attrelid = '"
                + table
                + "'::regclass AND attnum > 0 AND NOT attisdropped ORDER BY attnum");
    String name = pickElement(random, List.of("id", "a", "b", "n", "p", "\"New Name\""));
    String schema = pickElement(random, List.of("first", "second"));
    return switch (random.nextInt(9)) {
      case 0 -> "SET search_path = " + schema;
      case 1 -> "ALTER TABLE " + table + " SET SCHEMA " + schema;
      case 2, 3 ->
          "ALTER TABLE "
              + table
              + " RENAME TO "
              + pickElement(random, List.of("p", "q", "r", "d", "a"));
      case 4 -> "ALTER TABLE " + table + " DROP \"" + pickElement(random, columns) + '"';
      case 5, 6 -> "ALTER TABLE " + table + " ADD " + name + " int DEFAULT 1";
      default ->
          "ALTER TABLE " + table + " RENAME \"" + pickElement(random, columns) + "\" TO " + name;
    };
  }

  /** PostgreSQL accepts the replacement only if the definition has the view's column names. */
  private void compareView(String view) throws SQLException {
    List<String> expected = postgres.queryRows("TABLE " + view);
    String definition = convoy.queryValue("SELECT pg_get_viewdef('" + view + "')");
    try {
      assertThat(convoy.queryRows("TABLE " + view)).containsExactlyInAnyOrderElementsOf(expected);
      assertThat(convoy.queryRows(definition)).containsExactlyInAnyOrderElementsOf(expected);
      postgres.execute(
          "SAVEPOINT probe; CREATE OR REPLACE VIEW "
              + view
              + " AS "
              + definition
              + "; ROLLBACK TO probe");
    } catch (SQLException | AssertionError failure) {
      throw new AssertionError(
          view + " is " + definition + " after " + history + ": " + failure.getMessage(), failure);
    }
  }

  private void runOnBoth(String sql) throws SQLException {
    postgres.execute(sql);
    convoy.execute(sql);
  }

  private static String pickElement(Random random, List<String> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
