package dev.convoy.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Schema changes below views. Each test runs in a transaction that is rolled back. */
class ViewMeaningTest {
  private SqlClient client;

  @BeforeEach
  void createTables() throws SQLException {
    client = TestCluster.getShared().connectAs(1, "convoy");
    client.execute(
        """
        BEGIN;
        CREATE TABLE meaning_lanes AS SELECT 1 AS id, 10 AS distance;
        CREATE TABLE meaning_rates AS SELECT 1 AS id, 20 AS price;
        SAVEPOINT tables""");
  }

  @AfterEach
  void closeClient() throws SQLException {
    client.close();
  }

  @Test
  void hidesAnAddedColumnFromAView() throws SQLException {
    for (String query :
        List.of(
            "SELECT c FROM (meaning_lanes JOIN meaning_rates USING (id)) AS j (a, b, c)",
            "SELECT count(*) FROM meaning_lanes l JOIN meaning_lanes r ON l IS NOT NULL",
            "SELECT (SELECT price FROM meaning_lanes) AS p FROM meaning_rates",
            "SELECT price FROM meaning_lanes, meaning_rates",
            "SELECT distance FROM meaning_lanes NATURAL JOIN meaning_rates",
            "SELECT * FROM meaning_lanes")) {
      client.execute("CREATE VIEW meaning_view AS " + query);
      List<String> expected = client.queryRows("TABLE meaning_view");
      client.execute("ALTER TABLE meaning_lanes ADD price integer DEFAULT 99");
      assertThat(client.queryRows("TABLE meaning_view")).as(query).isEqualTo(expected);
      assertThat(client.queryRows(client.queryValue("SELECT pg_get_viewdef('meaning_view')")))
          .as(query)
          .isEqualTo(expected);
      client.execute("ROLLBACK TO tables");
    }
  }

  @Test
  void showsAnAddedColumnInAWholeRow() throws SQLException {
    client.execute(
        """
        CREATE VIEW meaning_view AS
        SELECT l IS NOT NULL AS a, l.* IS NOT NULL AS b, (SELECT (l.*) IS NOT NULL) AS c, l = r AS d,
          ROW(l.*) IS NOT NULL AS e, (l.*, 1) IS NOT NULL AS f, l.*
        FROM meaning_lanes l, meaning_lanes r;
        CREATE VIEW meaning_count AS SELECT count(l) FROM meaning_rates LEFT JOIN meaning_lanes l USING (id);
        ALTER TABLE meaning_lanes ADD price integer;
        ALTER TABLE meaning_lanes RENAME distance TO length""");
    for (String query :
        List.of("TABLE meaning_view", client.queryValue("SELECT pg_get_viewdef('meaning_view')"))) {
      assertThat(client.queryValue(query)).as(query).isEqualTo("f|f|f|t|t|t|1|10");
    }
    assertThat(client.queryValue("TABLE meaning_count")).isEqualTo("1");
    client.execute("ALTER TABLE meaning_lanes DROP price");
    assertThat(client.queryValue("TABLE meaning_view")).isEqualTo("t|t|t|t|t|t|1|10");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "meaning_lanes l JOIN meaning_rates USING (id)",
        "meaning_rates NATURAL JOIN meaning_lanes l",
        "meaning_lanes l FULL JOIN meaning_rates USING (id) AS merged",
        "meaning_lanes l NATURAL FULL JOIN (SELECT 2.5 AS id, price FROM meaning_rates) r",
        "meaning_lanes l NATURAL JOIN (SELECT 7 AS toll)",
        "meaning_lanes l JOIN (TABLE meaning_rates) r USING (id)",
        "meaning_lanes l JOIN (SELECT * FROM meaning_rates) r USING (id)",
        "meaning_lanes l JOIN (VALUES (1, 2)) r (id) USING (id)",
        "meaning_lanes l JOIN totals USING (id)",
        "meaning_lanes l JOIN generate_series(1, 2) id USING (id)",
        "meaning_lanes l NATURAL JOIN unnest(ARRAY[1, 2]) WITH ORDINALITY n (id)",
        "meaning_lanes l JOIN meaning_rates USING (id) RIGHT JOIN meaning_lanes r USING (id)",
        "meaning_lanes l JOIN meaning_rates USING (id), generate_series(1, 1) n",
        "meaning_lanes l, (meaning_rates a CROSS JOIN meaning_rates b) j",
        "(meaning_lanes l JOIN meaning_rates USING (id)) j (id, b) JOIN meaning_lanes l USING (id)",
        "meaning_rates l, (meaning_rates r (a, b) LEFT JOIN meaning_lanes i ON i IS NOT NULL) j"
      })
  void printsAWholeRowBesideAStarOverAJoin(String fromClause) throws SQLException {
    client.execute(
        """
        CREATE VIEW meaning_view AS
        WITH totals AS (SELECT id, sum(price) FROM meaning_rates GROUP BY id)
        SELECT s::text FROM (SELECT *, l IS NOT NULL FROM %s) s ORDER BY 1"""
            .formatted(fromClause));
    for (String change : List.of("ADD price integer", "RENAME id TO code", "ADD id integer")) {
      client.execute("ALTER TABLE meaning_lanes " + change);
      String definition = client.queryValue("SELECT pg_get_viewdef('meaning_view')");
      assertThat(client.queryRows(definition))
          .as(definition)
          .isEqualTo(client.queryRows("TABLE meaning_view"));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT *, l IS NULL FROM %s l JOIN unnest(ARRAY[1], ARRAY[2]) n (id, b) USING (id)",
        "SELECT *, l IS NULL AS b FROM %s l JOIN (SELECT 1 AS id, 1 + 1) n USING (id)",
        "SELECT a FROM (%s l JOIN (SELECT 1 AS one) n ON l IS NOT NULL) j (a, b, c)",
        "SELECT j::text FROM (%s l JOIN (SELECT 1 AS one) n ON l IS NOT NULL) j"
      })
  void refusesAColumnThatThePrintedViewWouldLack(String query) throws SQLException {
    client.execute(
        """
        CREATE VIEW meaning_source AS TABLE meaning_rates;
        CREATE VIEW meaning_view AS %s;
        CREATE VIEW meaning_outer AS %s;
        SAVEPOINT views"""
            .formatted(query.formatted("meaning_lanes"), query.formatted("meaning_source")));
    client.assertFails("0A000", "ALTER TABLE meaning_lanes ADD toll integer");
    client.execute("ROLLBACK TO views; ALTER TABLE meaning_rates ADD toll integer");
    client.assertFails("0A000", "CREATE OR REPLACE VIEW meaning_source AS TABLE meaning_rates");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT count(m) FROM (SELECT %s m FROM meaning_rates s GROUP BY ROLLUP (id, %s)) z",
        "SELECT %s FROM meaning_rates s GROUP BY %s",
        "SELECT DISTINCT %2$s FROM meaning_rates s ORDER BY %2$s",
        "SELECT DISTINCT ON (%1$s) id FROM meaning_rates s ORDER BY %1$s"
      })
  void printsEqualSubqueriesAlike(String query) throws SQLException {
    for (String qualifier : List.of("l", "meaning_lanes", "public.meaning_lanes")) {
      String subquery =
          "(SELECT max(%sdistance) FROM meaning_lanes%s WHERE %sid = s.id AND %sprice > 0)";
      String alias = qualifier.equals("l") ? " l" : "";
      client.execute(
          "CREATE VIEW meaning_view AS "
              + query.formatted(
                  subquery.formatted(qualifier + ".", alias, qualifier + ".", "s."),
                  subquery.formatted("", alias, "", "")));
      client.execute("SAVEPOINT view");
      List<String> expected = client.queryRows("TABLE meaning_view");
      for (List<String> changes :
          List.of(
              List.of("RENAME TO s"),
              List.of("ADD price integer", "RENAME id TO code", "RENAME TO meaning_routes"),
              List.of("RENAME id TO code", "RENAME distance TO id"),
              List.of("RENAME distance TO price"))) {
        for (String change : changes) {
          client.execute("ALTER TABLE meaning_lanes " + change);
          String definition = client.queryValue("SELECT pg_get_viewdef('meaning_view')");
          assertThat(client.queryRows(definition)).as(definition).isEqualTo(expected);
        }
        client.execute("ROLLBACK TO view");
      }
      client.execute("ROLLBACK TO tables");
    }
  }

  @Test
  void keepsTheSchemaOfAStarBelowAnAliasWithItsTableName() throws SQLException {
    client.execute(
        """
        CREATE VIEW meaning_view AS
        SELECT (SELECT public.meaning_lanes.*::text FROM (SELECT 0, 0) meaning_lanes) AS lane
        FROM meaning_lanes, meaning_rates;
        ALTER TABLE meaning_rates RENAME TO meaning_prices""");
    String definition = client.queryValue("SELECT pg_get_viewdef('meaning_view')");
    assertThat(client.queryValue(definition)).as(definition).isEqualTo("(1,10)");
  }

  @Test
  void renamesAWholeRowWhoseTableAnInnerAliasWouldHide() throws SQLException {
    client.execute(
        """
        CREATE VIEW meaning_view AS
        SELECT s.meaning_lanes, d, (SELECT meaning_lanes FROM (SELECT 7 AS meaning_lanes) c, public.meaning_lanes) AS c
        FROM (SELECT meaning_lanes::text,
            (SELECT public.meaning_lanes.distance || meaning_lanes::text FROM (SELECT 0 AS distance) meaning_lanes) AS d
          FROM meaning_lanes) s;
        ALTER TABLE meaning_lanes RENAME id TO code""");
    for (String query :
        List.of("TABLE meaning_view", client.queryValue("SELECT pg_get_viewdef('meaning_view')"))) {
      assertThat(client.queryValue(query)).as(query).isEqualTo("(1,10)|10(0)|7");
    }
  }

  @Test
  void qualifiesATableThatIsRenamedToTheNameOfAWithQuery() throws SQLException {
    client.execute(
        """
        CREATE VIEW meaning_view AS
        WITH meaning_totals AS (SELECT 7 AS id) SELECT id FROM meaning_lanes;
        ALTER TABLE meaning_lanes RENAME TO meaning_totals""");
    assertThat(client.queryValue(client.queryValue("SELECT pg_get_viewdef('meaning_view')")))
        .isEqualTo("1");
  }

  @Test
  void addsAColumnThatNoViewWouldUse() throws SQLException {
    client.execute(
        """
        CREATE VIEW meaning_view AS
          SELECT l.distance * r.price AS price FROM meaning_lanes l NATURAL JOIN (TABLE meaning_rates) r;
        ALTER TABLE meaning_lanes ADD toll integer DEFAULT 99""");
    assertThat(client.queryValue("TABLE meaning_view")).isEqualTo("200");
  }

  @Test
  void refusesAnotherTypeForAColumnOfAView() throws SQLException {
    client.execute(
        """
        CREATE VIEW meaning_view AS SELECT 7 AS amount, 1.5 AS factor, 'a'::varchar(3) AS code;
        CREATE OR REPLACE VIEW meaning_view AS SELECT 8 AS amount, 22.75 * 2 AS factor, 'b'::varchar(3) AS code;
        SAVEPOINT view""");
    for (String columns :
        List.of(
            "7.0 AS amount, 1.5 AS factor, 'a'::varchar(3) AS code",
            "7 AS amount, 1.5 AS factor, 'a'::varchar(4) AS code")) {
      client.assertFails("42P16", "CREATE OR REPLACE VIEW meaning_view AS SELECT " + columns);
      client.execute("ROLLBACK TO view");
    }
  }

  @Test
  void acceptsAReplacementWhoseModifiersTheBinderLoses() throws SQLException {
    client.execute(
        """
        CREATE TABLE meaning_regions (region varchar(10), cost numeric(12, 2));
        CREATE VIEW meaning_view AS TABLE meaning_regions;
        CREATE OR REPLACE VIEW meaning_view AS SELECT region, cost FROM meaning_regions GROUP BY ROLLUP (region, cost);
        CREATE OR REPLACE VIEW meaning_view AS
          WITH RECURSIVE r AS (TABLE meaning_regions UNION TABLE r) TABLE r;
        CREATE OR REPLACE VIEW meaning_view AS TABLE meaning_regions""");
    assertThat(client.queryRows("TABLE meaning_view")).isEmpty();
  }

  @Test
  void createsAViewOfMoreThanHalfTheLimitOfQueries() throws SQLException {
    client.execute(
        "CREATE VIEW meaning_0 AS SELECT 1 AS id WHERE "
            + "EXISTS (SELECT) AND ".repeat(110)
            + "true");
    client.execute(
        "CREATE VIEW meaning_1 AS SELECT 1 AS id WHERE "
            + "EXISTS (TABLE meaning_0) AND ".repeat(100)
            + "true");
    assertThat(
            client.queryValue(
                "SELECT column_name FROM information_schema.columns WHERE table_name = 'meaning_1'"))
        .isEqualTo("id");
  }

  @Test
  void definesAViewWithoutTheColumnsThatItOmits() throws SQLException {
    client.execute("CREATE VIEW meaning_view (rolname, oid) AS SELECT * FROM pg_roles -- all");
    String definition =
        client.queryValue("SELECT definition FROM convoy.definitions WHERE name = 'meaning_view'");
    assertThat(definition).contains("AS SELECT \"rolname\", \"oid\" FROM (");
    client.execute("DROP VIEW meaning_view; " + definition);
    assertThat(client.queryRows("TABLE meaning_view")).contains("convoy|10");
  }

  @Test
  void refusesAReplacementThatMakesAnotherViewTooDeep() throws SQLException {
    client.execute("CREATE VIEW meaning_0 AS SELECT 1 AS id");
    client.execute(
        "CREATE VIEW meaning_1 AS "
            + "SELECT id FROM (".repeat(59)
            + "TABLE meaning_0"
            + ") s".repeat(59));
    client.assertFails(
        "54001",
        "CREATE OR REPLACE VIEW meaning_0 AS "
            + "SELECT id FROM (".repeat(50)
            + "SELECT 1 AS id"
            + ") s".repeat(50));
  }

  @Test
  void followsTheDependenciesThatAReplacementHasChanged() throws SQLException {
    client.execute(
        """
        CREATE VIEW meaning_0 AS SELECT id FROM meaning_lanes; CREATE VIEW meaning_1 AS TABLE meaning_0;
        CREATE VIEW meaning_2 AS TABLE meaning_1;
        CREATE OR REPLACE VIEW meaning_1 AS SELECT id FROM meaning_rates;
        CREATE OR REPLACE VIEW meaning_0 AS TABLE meaning_2;
        DROP TABLE meaning_lanes CASCADE""");
    assertThat(
            client.queryRows(
                "SELECT name FROM convoy.definitions WHERE name ~ '^meaning_' AND kind = 'view' ORDER BY creation_order"))
        .containsExactly("meaning_1", "meaning_2", "meaning_0");
  }

  @Test
  void dropsTheViewsThatReachAnOwnedTableThroughAReplacedView() throws SQLException {
    client.execute(
        """
        CREATE ROLE meaning_owner; ALTER TABLE meaning_rates OWNER TO meaning_owner;
        CREATE VIEW meaning_0 AS SELECT 1 AS id; CREATE VIEW meaning_1 AS TABLE meaning_0;
        CREATE OR REPLACE VIEW meaning_0 AS SELECT id FROM meaning_rates;
        DROP OWNED BY meaning_owner CASCADE""");
    assertThat(client.queryRows("SELECT viewname FROM pg_views WHERE viewname ~ '^meaning_'"))
        .isEmpty();
  }

  @Test
  void describesAViewWithoutTheTemporaryTablesOfTheSession() throws SQLException {
    client.execute(
        "CREATE VIEW meaning_view AS SELECT price FROM meaning_rates; CREATE TEMP TABLE meaning_rates (note text)");
    assertThat(
            client.queryValue(
                "SELECT column_name, data_type FROM information_schema.columns WHERE table_name = 'meaning_view'"))
        .isEqualTo("price|integer");
  }

  @Test
  void restoresAViewOfAllColumnsOfAnEarlierReleasesSystemTable() throws SQLException {
    client.execute(
        """
        CREATE VIEW meaning_logins (oid, rolname, rolsuper, rolcanlogin, rolcanwrite, rolconfig, rolinherit, rolcreaterole,
          rolcreatedb, rolreplication, rolbypassrls, rolconnlimit, rolpassword, rolvaliduntil) AS SELECT * FROM pg_roles;
        CREATE VIEW meaning_swapped (oid, rolname) AS SELECT rolname, oid FROM meaning_logins;
        CREATE VIEW meaning_inner_star (oid, rolname) AS SELECT rolname, oid FROM (TABLE pg_roles) r""");
    assertThat(client.queryRows("SELECT oid FROM meaning_inner_star")).contains("convoy");
    assertThat(
            client.queryValue(
                "SELECT rolcanwrite, rolconnlimit, rolinherit FROM meaning_logins WHERE rolname = 'convoy'"))
        .isEqualTo("t|-1|t");
    assertThat(client.queryValue("SELECT oid FROM meaning_swapped WHERE rolname = 10"))
        .isEqualTo("convoy");
  }

  @Test
  void prefersACatalogViewToATableOfItsName() throws SQLException {
    client.execute("CREATE TABLE pg_user AS SELECT 'nobody' AS usename");
    assertThat(client.queryRows("SELECT usename FROM pg_user")).contains("convoy");
    assertThat(client.queryRows("SELECT usename FROM public.pg_user")).containsExactly("nobody");
  }
}
