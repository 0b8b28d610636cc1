package dev.convoy.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.testing.CommandResult;
import dev.convoy.testing.ReferenceServer;
import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An import of the output of pg_dump gives PostgreSQL's answers, or is refused. */
class PostgresDumpTest {
  private final TestCluster cluster = TestCluster.getShared();
  private SqlClient postgres;
  private SqlClient convoy;
  @TempDir Path directory;

  @BeforeEach
  void createSchema() throws Exception {
    convoy = new SqlClient(cluster.connect(1));
    convoy.execute("CREATE SCHEMA dump_source; SET search_path = dump_source");
    postgres = new SqlClient(ReferenceServer.getShared().connect());
    postgres.execute("CREATE SCHEMA dump_source; SET search_path = dump_source");
  }

  @AfterEach
  void dropSchema() throws Exception {
    postgres.execute("DROP SCHEMA dump_source CASCADE");
    postgres.close();
    convoy.execute("DROP SCHEMA dump_source CASCADE");
    convoy.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"--format=plain", "--inserts", "--quote-all-identifiers"})
  void keepsDomains(String dumpOption) throws Exception {
    postgres.execute(
        """
        CREATE DOMAIN amount AS numeric(12, 2) DEFAULT 7 CHECK (VALUE >= 0);
        CREATE DOMAIN "Price" AS amount NOT NULL;
        CREATE DOMAIN stops AS integer[];
        CREATE DOMAIN code AS varchar(20) COLLATE "C" DEFAULT ' NOT NULL' CHECK (VALUE IS NOT NULL);
        CREATE TABLE dumped_loads (id integer PRIMARY KEY, cost "Price", fee amount DEFAULT NULL,
          tolls "Price"[] DEFAULT ARRAY[1::"Price"], route stops, label code);
        CREATE VIEW dumped_costs AS SELECT max(cost), count(*) FILTER (WHERE cost > 1000::amount) FROM dumped_loads;
        INSERT INTO dumped_loads VALUES (1, 999.99, 9, '{9}', '{9}', 'a'), (2, 1550, 10, '{10}', '{10}', 'b'), (3, 50, NULL, NULL, NULL, 'c')""");
    importSchema(dumpOption).getCheckedOutput();
    for (String sql :
        new String[] {
          "TABLE dumped_costs",
          "SELECT id FROM dumped_loads ORDER BY tolls",
          "SELECT id FROM dumped_loads ORDER BY route",
          "INSERT INTO dumped_loads (id) VALUES (4) RETURNING *"
        }) {
      assertThat(convoy.queryRows(sql)).as(sql).isEqualTo(postgres.queryRows(sql));
    }
    convoy.assertFails("23502", "INSERT INTO dumped_loads VALUES (5, NULL)");
    convoy.assertFails("23514", "INSERT INTO dumped_loads VALUES (5, -1)");
  }

  @Test
  void refusesWhatWouldChangeAnAnswerUnlessAnOptionAcceptsIt() throws Exception {
    postgres.execute(
        """
        CREATE TYPE status AS ENUM ('booked', 'picked_up', 'delivered');
        CREATE DOMAIN cutoff AS timetz;
        CREATE COLLATION custom FROM "C";
        CREATE TABLE dumped_loads (id integer, status status DEFAULT 'booked', cutoff cutoff, payload tsvector, raw xml,
          city text COLLATE custom, twice integer GENERATED ALWAYS AS (id * 2) STORED);
        ALTER TABLE dumped_loads ENABLE ROW LEVEL SECURITY""");
    CommandResult refusal = importSchema("--format=plain");
    assertThat(refusal.exitStatus()).isEqualTo(1);
    assertThat(refusal.output())
        .contains(
            "--text dump_source.dumped_loads.cutoff",
            "--text dump_source.dumped_loads.payload",
            "--text dump_source.dumped_loads.city",
            "dumped_loads.twice")
        .doesNotContain("--text dump_source.dumped_loads.raw");
    convoy.assertFails("42P01", "TABLE dumped_loads");
    convoy.assertFails("42704", "SELECT NULL::status");

    importSchema(
            "--format=plain",
            "--text=dumped_loads.cutoff,payload,city",
            "--omit-generated-columns",
            "--omit-row-security")
        .getCheckedOutput();
    assertThat(convoy.queryValue("INSERT INTO dumped_loads VALUES (1) RETURNING status"))
        .isEqualTo("booked");
  }

  @Test
  void reportsLastWhatChangesLaterWrites() throws Exception {
    postgres.execute(
        """
        CREATE SEQUENCE numbers;
        CREATE TABLE dumped_loads (id serial UNIQUE, number bigint DEFAULT nextval('numbers'), transit interval day to hour, weight numeric(5, -2));
        CREATE UNIQUE INDEX ON dumped_loads (abs(id));
        INSERT INTO dumped_loads (transit, weight) VALUES ('9 days', 900), ('10 days', 1000)""");
    CommandResult result = importSchema("--format=plain");
    assertThat(result.exitStatus()).as(result.output()).isEqualTo(3);
    assertThat(result.output().substring(result.output().indexOf("All rows are loaded.")))
        .contains("abs(id)", "transit: the precision", "weight: the precision")
        .doesNotContain("DEFAULT", "UNIQUE (id)");
    String sql = "SELECT max(transit)::text, max(weight) FROM dumped_loads";
    assertThat(convoy.queryRows(sql)).isEqualTo(postgres.queryRows(sql));
  }

  @ParameterizedTest
  @CsvSource({
    "ON DELETE CASCADE, 3",
    "ON UPDATE SET NULL ON DELETE RESTRICT, 3",
    "ON DELETE SET DEFAULT, 3",
    "ON DELETE RESTRICT, 0"
  })
  void reportsAForeignKeyThatChangesRows(String actions, int exitStatus) throws Exception {
    postgres.execute(
        "CREATE TABLE dumped_loads (id integer PRIMARY KEY, parent_id integer REFERENCES dumped_loads %s)"
            .formatted(actions));
    CommandResult result = importSchema("--format=plain");
    assertThat(result.output()).contains(actions);
    assertThat(result.exitStatus()).isEqualTo(exitStatus);
  }

  @Test
  void keepsTheNameOfAPrimaryKey() throws Exception {
    postgres.execute("CREATE TABLE dumped_loads (id integer CONSTRAINT \"Load key\" PRIMARY KEY)");
    importSchema("--format=plain").getCheckedOutput();
    assertThat(
            convoy.queryRows(
                "INSERT INTO dumped_loads VALUES (1), (1) ON CONFLICT ON CONSTRAINT \"Load key\" DO NOTHING RETURNING id"))
        .containsExactly("1");
  }

  @Test
  void reportsAPrimaryKeyNameThatIsInUse() throws Exception {
    postgres.execute("CREATE TABLE dumped_loads (id integer CONSTRAINT dumped_key PRIMARY KEY)");
    convoy.execute("CREATE TABLE dumped_other (id integer CONSTRAINT dumped_key PRIMARY KEY)");
    try {
      assertThat(importSchema("--format=plain").getCheckedOutput())
          .contains("left out: dump_source.dumped_loads: the name dumped_key");
      convoy.assertFails("23505", "INSERT INTO dumped_loads VALUES (1), (1)");
    } finally {
      convoy.execute("DROP TABLE dumped_other");
    }
  }

  private CommandResult importSchema(String dumpOption, String... importOptions) throws Exception {
    Path dump = directory.resolve("dump.sql");
    Process process =
        new ProcessBuilder(
                "pg_dump",
                "--host=127.0.0.1",
                "--port=" + ReferenceServer.getShared().getPort(),
                "--username=" + postgres.queryValue("SELECT current_user"),
                "--schema=dump_source",
                "--file=" + dump,
                dumpOption,
                postgres.queryValue("SELECT current_database()"))
            .start();
    assertThat(process.errorReader().readAllAsString()).isEmpty();
    assertThat(process.waitFor()).isZero();
    return TransferCommands.runCommand(
        cluster,
        Stream.concat(Stream.of("import", dump, "--source-locale=C"), Stream.of(importOptions))
            .toArray());
  }

  @ParameterizedTest
  @ValueSource(strings = {"--format=plain", "--quote-all-identifiers"})
  void keepsEnumsFunctionsCollationsAndForeignKeys(String dumpOption) throws Exception {
    String typeSql = "CREATE TYPE status AS ENUM ('new', 'done')";
    postgres.execute(typeSql);
    postgres.execute(
        """
        CREATE TABLE dumped_loads (id integer PRIMARY KEY, parent_id integer REFERENCES dumped_loads,
          status status DEFAULT 'new', city text COLLATE "C.utf8");
        CREATE FUNCTION count_before(bound status = 'done') RETURNS bigint LANGUAGE sql
          BEGIN ATOMIC SELECT count(*) FROM dumped_loads WHERE status < bound; END""");
    postgres.execute(
        """
        CREATE VIEW dumped_report AS SELECT upper(city), count_before(bound => status) FROM dumped_loads ORDER BY status;
        INSERT INTO dumped_loads VALUES (1, NULL, 'done', 'köln'), (2, 1, 'new', 'łódź')""");
    convoy.execute("CREATE TYPE status AS ENUM ('done', 'new')");
    assertThat(importSchema(dumpOption).output())
        .contains("the cluster has another type dump_source.status");
    convoy.execute("DROP TYPE status; " + typeSql);
    importSchema(dumpOption).getCheckedOutput();
    assertThat(convoy.queryRows("TABLE dumped_report"))
        .hasSize(2)
        .isEqualTo(postgres.queryRows("TABLE dumped_report"));
    assertThat(
            convoy.queryRows(
                "SELECT conname FROM pg_constraint WHERE confrelid = 'dumped_loads'::regclass"))
        .containsExactly("dumped_loads_parent_id_fkey");
  }
}
