package dev.convoy.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.testing.CommandResult;
import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TransferTest {
  private static final List<String> EXPECTED_ROWS =
      List.of("1|Köln, Süd|1234.50|2026-02-01", "2|null|0.75|2026-12-31");

  private final TestCluster cluster = TestCluster.getShared();
  private SqlClient client;
  @TempDir Path directory;

  @BeforeEach
  void createTable() throws SQLException {
    client = new SqlClient(cluster.connect(2));
    client.execute(
        "DROP TABLE IF EXISTS import_items, import_new, import_orders, \"Import Notes\" CASCADE; CREATE TABLE import_items (item_id integer PRIMARY KEY, city text, price numeric(9, 2), day date)");
  }

  @AfterEach
  void disconnect() throws SQLException {
    client.close();
  }

  @Test
  void importsCsvAsPeopleSaveIt() throws Exception {
    String clean =
        "item_id,city,price,day\n1,\"Köln, Süd\",1234.5,2026-02-01\n2,,0.75,2026-12-31\n";
    assertImported(clean.getBytes(UTF_8));
    assertImported(
        "item_id, extra, city, price, day\n1, x, \"Köln, Süd\", 1234.5, 2026-02-01\n2, y, , 0.75, 2026-12-31"
            .getBytes(UTF_8),
        "--ignore-extra-columns");
    assertImported(
        "item_id, city, price, day\n1.0,\"Köln, Süd\", 1234.5, 2026-02-01\n2.00, , 0.75, 2026-12-31"
            .getBytes(UTF_8));
    assertImported(clean.getBytes(StandardCharsets.UTF_16));
    assertImported(clean.getBytes(StandardCharsets.ISO_8859_1), "--encoding=latin1");
    assertImported(
        "\uFEFFPrice list;;;\r\n\r\nDay;CITY;Item ID;Price\r\n1.2.2026;Köln, Süd;1;1.234,5\r\n;;;\r\n31.12.2026;;2; 0,75\r\n"
            .getBytes(UTF_8),
        "--decimal-comma");
    assertImported(
        "1\tKöln, Süd\t1,234.50\t02/01/2026\n2\tNA\t.75\t12/31/2026".getBytes(UTF_8),
        "--no-header",
        "--date-order=mdy",
        "--decimal-point",
        "--null=NA");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "item_id,day\\n1,2026-01-01\\n\\n2,01/02/2026 | line 4, column day, value \"01/02/2026\": the order of day and month is unclear; use --date-order",
        "item_id;price\\n1;1.234 | --decimal-comma",
        "item_id,city\\n1.000,Bonn | --decimal-point",
        "item_id,colour\\n1,red | no column \"colour\"",
        "1,Bonn,2,2026-01-01 | --no-header",
        "item_id,city\\n1,Köln | --encoding",
        "item_id,city\\n1,a,b | line 2 has 3 fields",
        "Title\\nitem_id,price\\n1,2\\n\\n2,free | line 5, column price: \"free\""
      })
  void namesTheCauseOfAnUnreadableFileAndStoresNothing(String content, String expectedMessage)
      throws Exception {
    CommandResult result =
        importFile(
            "import_items.csv", content.replace("\\n", "\n").getBytes(StandardCharsets.ISO_8859_1));
    assertThat(result.exitStatus()).isEqualTo(1);
    assertThat(result.output()).contains(expectedMessage).doesNotContain("Exception");
    assertThat(client.queryRows("TABLE import_items")).isEmpty();
  }

  @Test
  void refusesANewColumnOfNumbersWithAStrayValueUnlessItIsDeclaredText() throws Exception {
    byte[] content = "id,day\n1,31 Jan 2026\n2,\"Feb 1, 2026\"\nTotal,\n".getBytes(UTF_8);
    CommandResult refused = importFile("import_new.csv", content);
    assertThat(refused.exitStatus()).isEqualTo(1);
    assertThat(refused.output()).contains("line 4, column id, value \"Total\"", "--text id");

    importFile("import_new.csv", content, "--text=ID").getCheckedOutput();
    assertThat(client.queryRows("SELECT * FROM import_new ORDER BY id"))
        .containsExactly("1|2026-01-31", "2|2026-02-01", "Total|null");
  }

  @ParameterizedTest
  @ValueSource(strings = {"red, green, blue", "a;b;c;d", "a|b|c"})
  void ignoresOtherDelimitersInsideText(String text) throws Exception {
    importFile("import_new.csv", ("name,note\nx,plain\ny,\"" + text + "\"\n").getBytes(UTF_8))
        .getCheckedOutput();
    assertThat(client.queryRows("SELECT name, note FROM import_new ORDER BY name"))
        .containsExactly("x|plain", "y|" + text);
  }

  @Test
  void refusesAFileThatTwoDelimitersFitEquallyWell() throws Exception {
    byte[] content = "Name, Vorname;Betrag\nA, B;15\nC, D;25\n".getBytes(UTF_8);
    assertThat(importFile("import_new.csv", content).output())
        .contains("the separator is unclear", "--delimiter");

    importFile("import_new.csv", content, "--delimiter=;").getCheckedOutput();
    assertThat(client.queryRows("SELECT * FROM import_new ORDER BY 2"))
        .containsExactly("A, B|15", "C, D|25");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "id,name\\n1,\"Big\" Joe\\n2,Ann | line 2",
        "id,\"full\" name\\n1,Joe | line 1",
        "name\\nSmith, John\\nDoe, Jane | the header is unclear",
        "note\\nplain\\nred,green | the header is unclear",
        "name,city\\nSmith,John,Bonn\\nDoe,Jane,Ulm | --skip-lines 1"
      })
  void refusesAMalformedFileInsteadOfChoosingAnotherHeader(String content, String expectedMessage)
      throws Exception {
    CommandResult result =
        importFile("import_new.csv", content.replace("\\n", "\n").getBytes(UTF_8));
    assertThat(result.exitStatus()).isEqualTo(1);
    assertThat(result.output()).contains(expectedMessage);
    client.assertFails("42P01", "TABLE import_new");
  }

  @Test
  void importsParquetDatesOutsideFourDigitYears() throws Exception {
    Path file = directory.resolve("import_new.parquet");
    try (Connection duckdb = DriverManager.getConnection("jdbc:duckdb:")) {
      new SqlClient(duckdb)
          .execute(
              """
          COPY (SELECT value::date AS day, value::timestamp AS local_time, value::timestamptz AS instant
            FROM (VALUES ('10000-01-01 04:59:59.5+00'), ('0044-03-15 (BC) 10:00:00+00'), ('infinity'), ('-infinity')) t(value)) TO '%s'"""
                  .formatted(file));
    }
    runCommand(cluster, "import", file.toString()).getCheckedOutput();
    assertThat(
            client.queryRows(
                "SELECT day::text, local_time::text, local_time = instant AT TIME ZONE 'UTC' FROM import_new ORDER BY instant"))
        .containsExactly(
            "-infinity|-infinity|t",
            "0044-03-15 BC|0044-03-15 10:00:00 BC|t",
            "10000-01-01|10000-01-01 04:59:59.5|t",
            "infinity|infinity|t");
  }

  @Test
  void importsADumpOfInsertStatements() throws SQLException {
    runCommand(
            cluster,
            "import",
            "src/test/resources/clients/dump_inserts.sql",
            "--omit-generated-columns",
            "--text=*")
        .getCheckedOutput();
    try {
      assertThat(client.queryRows("SELECT a, b FROM dump_parent")).containsExactly("1|2");
      assertThat(client.queryRows("TABLE dump_counts")).containsExactly("1|x, DEFAULT|1");
      assertThat(client.queryRows("TABLE dump_items")).containsExactly("1|x, DEFAULT|101");
      assertThat(client.queryValue("INSERT INTO dump_items (id) VALUES (2) RETURNING label"))
          .isEqualTo("AUTO GENERATED VALUE");
      client.assertFails("23502", "INSERT INTO dump_items VALUES (3, NULL)");
    } finally {
      client.execute("DROP TABLE dump_parent, dump_items CASCADE");
    }
  }

  @Test
  void createsATableWithInferredTypes() throws Exception {
    String output =
        importFile(
                "Import New.csv",
                "ID,Zip Code,Amount,Paid,Seen At\n1,01067,2.5,TRUE,2026-01-01 10:00\n2,80331,-10.25,,2026-01-02\n"
                    .getBytes(UTF_8),
                "--shard-key=import_new=zip_code")
            .getCheckedOutput();
    assertThat(output)
        .contains(
            "id bigint, zip_code text, amount numeric(18,2), paid boolean, seen_at timestamp",
            "shard key zip_code, sort key seen_at");
    assertThat(client.queryRows("SELECT * FROM import_new ORDER BY id"))
        .containsExactly(
            "1|01067|2.50|t|2026-01-01 10:00:00", "2|80331|-10.25|null|2026-01-02 00:00:00");
  }

  @ParameterizedTest
  @ValueSource(strings = {"snappy", "zstd", "gzip", "lz4"})
  void importsParquet(String compression) throws Exception {
    Path file = directory.resolve("import_new.parquet");
    try (Connection duckdb = DriverManager.getConnection("jdbc:duckdb:")) {
      new SqlClient(duckdb)
          .execute(
              """
          COPY (SELECT range AS id, CASE WHEN range > 0 THEN 'a"' || chr(10) END AS label, (range / 8)::decimal(20, 3) AS amount, 4000000000::uinteger AS wide, range / 2 AS half,
            DATE '2026-01-01' AS day, TIMESTAMP '2026-01-01 10:00:00' AS seen_at, range = 1 AS flag FROM range(30000)) TO '%s' (COMPRESSION %s)"""
                  .formatted(file, compression));
    }
    runCommand(cluster, "import", file.toString()).getCheckedOutput();
    assertThat(client.queryValue("SELECT count(*), count(label), sum(amount) FROM import_new"))
        .isEqualTo("30000|29999|56248125.000");
    assertThat(client.queryValue("SELECT * FROM import_new WHERE id = 1"))
        .isEqualTo("1|a\"\n|0.125|4000000000|0.5|2026-01-01|2026-01-01 10:00:00|t");
  }

  @Test
  void refusesAColumnWhoseOrderWouldChangeAsText() throws Exception {
    assertThat(
            importFile(
                    "import_new.csv",
                    "id,seen\n1,2026-01-01 10:00+02\n2,2026-01-01 9:00\n".getBytes(UTF_8))
                .output())
        .contains("with and without an offset", "--text seen");
  }

  @Test
  void importsParquetTimeJsonAndBinaryColumns() throws Exception {
    Path file = directory.resolve("import_new.parquet");
    try (Connection duckdb = DriverManager.getConnection("jdbc:duckdb:")) {
      new SqlClient(duckdb)
          .execute(
              "COPY (SELECT TIME '09:00' AS cutoff, '[1]'::json AS body, '\\xFF'::blob AS seal) TO '"
                  + file
                  + "'");
    }

    runCommand(cluster, "import", file.toString()).getCheckedOutput();
    assertThat(
            client.queryRows(
                "SELECT cutoff + INTERVAL '16 hours', body ->> 0, get_byte(seal, 0) FROM import_new"))
        .containsExactly("01:00:00|1|255");
  }

  @Test
  void importsADump() throws SQLException {
    String output =
        runCommand(
                cluster,
                "import",
                "src/test/resources/clients/dump.sql",
                "--replicate=Import Notes")
            .getCheckedOutput(3);
    assertThat(output)
        .contains(
            "table sales.import_orders: shard key order_id, sort key placed_on",
            "All rows are loaded.",
            "left out: sales.import_orders.updated_at: the precision",
            "left out: CREATE INDEX",
            "FOREIGN KEY");
    client.execute("SET search_path = public, sales");
    assertThat(client.queryValue("SELECT pg_typeof(updated_at)::text FROM import_orders LIMIT 1"))
        .isEqualTo("timestamp with time zone");
    assertThat(client.queryValue("SELECT pg_typeof(details)::text FROM import_orders LIMIT 1"))
        .isEqualTo("jsonb");
    assertThat(client.queryRows("SELECT * FROM import_totals")).containsExactly("2|12.50");
    assertThat(client.queryValue("SELECT \"Text\" FROM \"Import Notes\"")).isEqualTo("a;\nb");
    client.assertFails("23514", "UPDATE import_orders SET total = -1");
    client.assertFails(
        "23505", "INSERT INTO import_orders (order_id, placed_on) VALUES (1, current_date)");
    assertThat(
            client.queryValue(
                "INSERT INTO import_orders (order_id, placed_on) VALUES (9, current_date) RETURNING status"))
        .isEqualTo("new;");
  }

  @Test
  void restoresOneSnapshotIntoAnotherCluster() throws Exception {
    try (TestCluster source = new TestCluster(1, 2);
        TestCluster target = new TestCluster(1, 3);
        SqlClient writer = new SqlClient(source.connect(1));
        SqlClient reader = new SqlClient(target.connect(1));
        ExecutorService executor = Executors.newSingleThreadExecutor()) {
      writer.execute(
          """
          CREATE TABLE credits (id bigint PRIMARY KEY, "Note" text DEFAULT 'a''b', ratio float8) WITH (sort_key = 'Note'); CREATE TABLE debits (id bigint) WITH (distribution = 'replicated');
          INSERT INTO credits SELECT id, E'line\\n' || id, 1.0::float8 / id FROM generate_series(1, 50000) id; INSERT INTO debits SELECT id FROM credits;
          CREATE INDEX ON credits (ratio) INCLUDE (id) WHERE id > 9;
          CREATE VIEW z_counts AS SELECT (SELECT count(*) FROM credits) c, (SELECT count(*) FROM debits) d; CREATE VIEW a_balance AS SELECT c - d FROM z_counts;
          CREATE USER analyst PASSWORD 'secret'; ALTER ROLE analyst SET statement_timeout = '1min';
          CREATE ROLE z_team; GRANT z_team TO analyst; ALTER ROLE analyst CONNECTION LIMIT 5 VALID UNTIL '2099-01-01'; GRANT SELECT, INSERT ON credits TO z_team, PUBLIC;
          ALTER VIEW a_balance OWNER TO analyst; GRANT SELECT ON z_counts TO z_team;
          GRANT CREATE ON SCHEMA public TO z_team; ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO z_team;
          ALTER ROLE ALL SET lock_timeout = '1min'; CREATE TEMP TABLE scratch (id integer)""");
      AtomicBoolean isDone = new AtomicBoolean();
      Future<?> writes =
          executor.submit(
              () -> {
                for (int id = -1; !isDone.get(); id--) {
                  writer.execute(
                      "INSERT INTO credits (id) VALUES (%d); INSERT INTO debits VALUES (%d)"
                          .formatted(id, id));
                }
                return true;
              });
      CommandResult backup =
          runCommand(source, "backup", "--directory", directory.toString(), "--part-rows=9000");
      isDone.set(true);
      writes.get();
      backup.getCheckedOutput();
      runCommand(target, "restore", "--directory", directory.toString()).getCheckedOutput();
      assertThat(reader.queryValue("TABLE a_balance")).isEqualTo("0");
      for (String query :
          List.of(
              "SELECT * FROM credits WHERE id > 0 ORDER BY id",
              "SELECT definition FROM convoy.definitions ORDER BY name")) {
        assertThat(reader.queryRows(query)).isEqualTo(writer.queryRows(query));
      }
      assertThat(runCommand(target, "restore", "--directory", directory.toString()).output())
          .contains("already exists");
    }
  }

  @Test
  void updatesExistingRowsInTheColumnsOfTheFile() throws Exception {
    client.execute("INSERT INTO import_items VALUES (1, 'Bonn', 5), (2, 'Ulm', 6)");
    importFile("import_items.csv", "price,item_id\n7,2\n8,3\n".getBytes(UTF_8), "--upsert")
        .getCheckedOutput();
    assertThat(
            importFile("import_items.csv", "price,item_id\n1,2\n2,2\n".getBytes(UTF_8), "--upsert")
                .output())
        .contains("several rows have the key [item_id] = [2]");
    assertThat(client.queryRows("SELECT item_id, city, price FROM import_items ORDER BY 1"))
        .containsExactly("1|Bonn|5.00", "2|Ulm|7.00", "3|null|8.00");
  }

  @Test
  void resumesABackupAtItsSnapshotAndARestoreOfOneTable() throws Exception {
    String directoryOption = "--directory=" + directory;
    try (TestCluster source = new TestCluster(1, 2);
        SqlClient writer = new SqlClient(source.connect(1));
        ExecutorService executor = Executors.newSingleThreadExecutor()) {
      writer.execute(
          """
          CREATE TABLE visits AS SELECT id, 'city ' || id % 50 AS city, date '2026-01-01' + nullif(id % 40, 9) AS day FROM generate_series(1, 4000) id;
          CREATE INDEX visits_by_city ON visits (city); CREATE TABLE untouched AS SELECT 1 AS id""");
      List<String> expectedRows = writer.queryRows("SELECT * FROM visits ORDER BY 1");
      Future<CommandResult> backup =
          executor.submit(
              () -> runCommand(source, "backup", directoryOption, "--part-rows=20", "--jobs=1"));
      while (!Files.exists(directory.resolve("plan.properties")) && !backup.isDone()) {
        Thread.sleep(1);
      }
      Path obstacle = Files.createDirectory(directory.resolve("part-37.copy.gz.new"));
      assertThat(backup.get().exitStatus()).isEqualTo(1);
      Files.delete(obstacle);
      writer.execute("DELETE FROM visits");
      writer.execute("DROP TABLE visits");
      runCommand(source, "backup", directoryOption, "--resume").getCheckedOutput();

      Path part = directory.resolve("part-20.copy.gz");
      byte[] content = Files.readAllBytes(part);
      Files.write(part, Arrays.copyOf(content, content.length / 2));
      assertThat(runCommand(source, "restore", directoryOption, "--table=visits").exitStatus())
          .isEqualTo(1);
      Files.write(part, content);
      runCommand(source, "restore", directoryOption, "--table=visits", "--resume")
          .getCheckedOutput();
      assertThat(writer.queryRows("SELECT * FROM visits ORDER BY 1")).isEqualTo(expectedRows);
      assertThat(
              writer.queryRows(
                  "SELECT name FROM convoy.definitions WHERE kind IN ('table', 'index') ORDER BY 1"))
          .containsExactly("untouched", "visits", "visits_by_city");
    }
  }

  @Test
  void restoresABackupOfTheFirstFormatWithAZeroByte() throws Exception {
    Files.writeString(
        directory.resolve("manifest.properties"),
        """
        format=1
        snapshot_version=7
        statement_count=1
        statement.0=CREATE TABLE "import_new" ("id" integer, "note" text) WITH (shard_key = 'id')
        table_count=1
        table.0.name=import_new
        table.0.row_count=2
        """);
    try (var output =
        new GZIPOutputStream(Files.newOutputStream(directory.resolve("table-0.copy.gz")))) {
      output.write("1\ta\0b\n2\t\\N\n".getBytes(UTF_8));
    }
    runCommand(cluster, "restore", "--directory=" + directory).getCheckedOutput();
    assertThat(client.queryRows("SELECT * FROM import_new ORDER BY 1"))
        .containsExactly("1|a\uFFFDb", "2|null");
  }

  private void assertImported(byte[] content, String... options) throws IOException, SQLException {
    importFile("import_items.csv", content, options).getCheckedOutput();
    assertThat(client.queryRows("DELETE FROM import_items RETURNING *"))
        .containsExactlyInAnyOrderElementsOf(EXPECTED_ROWS);
  }

  private CommandResult importFile(String name, byte[] content, String... options)
      throws IOException {
    return runCommand(
        cluster,
        Stream.concat(
                Stream.of("import", Files.write(directory.resolve(name), content).toString()),
                Stream.of(options))
            .toArray(String[]::new));
  }

  private static CommandResult runCommand(TestCluster target, String... arguments) {
    return TestCluster.runConvoy(
        Stream.concat(Stream.of(arguments), Stream.of("--hosts=127.0.0.1:" + target.getSqlPort(1)))
            .toArray(String[]::new));
  }
}
