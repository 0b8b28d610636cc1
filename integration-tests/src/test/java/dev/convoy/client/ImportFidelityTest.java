package dev.convoy.client;

import static dev.convoy.client.TransferCommands.runCommand;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.testing.CommandResult;
import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An import of CSV or Parquet stores what the files say, or refuses them. */
class ImportFidelityTest {
  private static final String TABLE_OPTION = "--table=fidelity";

  private final TestCluster cluster = TestCluster.getShared();
  private SqlClient client;
  @TempDir Path directory;

  @BeforeEach
  void connect() throws SQLException {
    client = new SqlClient(cluster.connect(2));
    client.execute("SET TimeZone = 'UTC'");
  }

  @AfterEach
  void dropObjects() throws SQLException {
    client.execute(
        "DROP TABLE IF EXISTS fidelity, fidelity_other; DROP ROLE IF EXISTS fidelity_loader");
    client.close();
  }

  @Test
  void infersTypesFromAllFiles() throws Exception {
    importFiles(
            List.of(
                "amount,arrived,zip,seen\n1.5,2026-01-01,10115,2026-01-01 10:00\n",
                "zip;arrived;amount;seen\n01067;2026-01-02 18:30:00;0.04;2026-01-01 10:00+05\n"),
            "--text=seen")
        .getCheckedOutput();
    assertThat(client.queryRows("SELECT * FROM fidelity ORDER BY amount"))
        .containsExactly(
            "0.04|2026-01-02 18:30:00|01067|2026-01-01 10:00+05",
            "1.50|2026-01-01 00:00:00|10115|2026-01-01 10:00");
  }

  @Test
  void infersTypesFromAllParquetFiles() throws Exception {
    runCommand(
            cluster,
            "import",
            TABLE_OPTION,
            writeParquet("a", "SELECT 1.5::decimal(4, 1) AS amount, DATE '2026-01-01' AS day"),
            writeParquet(
                "b",
                "SELECT 0.04::decimal(4, 2) AS amount, TIMESTAMP '2026-01-02 18:30:00' AS day"))
        .getCheckedOutput();
    assertThat(client.queryRows("SELECT * FROM fidelity ORDER BY amount"))
        .containsExactly("0.04|2026-01-02 18:30:00", "1.5|2026-01-01 00:00:00");
  }

  @Test
  void keepsCodesAsTextAndReadsEverySpellingOfANumber() throws Exception {
    assertThat(
            importFiles(
                    List.of(
                        """
                        phone;prefix;address;change;whole
                        +4930123456;+49;192.168.100.200;+5;1
                        4722334455;+47;172.116.100.100;-3;2
                        """),
                    "--decimal-comma")
                .getCheckedOutput())
        .contains("phone text, prefix text, address text, change bigint");
    client.execute("DROP TABLE fidelity");
    assertThat(
            importFiles(
                    List.of(
                        "whole,small,tiny,exact\n1.0,1.25e+1,1e-300,1e-300\n2.0,0.5,2.5,0.12345678901234567891\n"))
                .getCheckedOutput())
        .contains("whole bigint, small numeric(18,1), tiny double precision, exact numeric\n");
  }

  @Test
  void roundsIntoAnExistingTableOnlyOnRequest() throws Exception {
    client.execute("CREATE TABLE fidelity (id integer, amount numeric(9, 1))");
    List<String> files = List.of("id,amount\n1,0.04\n");
    assertRefused(importFiles(files), "line 2, column amount, value \"0.04\"");
    importFiles(files, "--round").getCheckedOutput();
    assertThat(client.queryRows("TABLE fidelity")).containsExactly("1|0.0");
  }

  @Test
  void appliesTheDateOrderToEverySpelling() throws Exception {
    client.execute("CREATE TABLE fidelity (arrived timestamp, days date[])");
    List<String> files =
        List.of(
            """
            arrived;days
            01/02/2026, 10:00:00;{01/02/2026}
            1.2.2026, 10:00:00;{2026-02-01}
            Sun 01/02/2026;{1.2.2026}
            01. 02. 2026;{01-02-2026}
            """);
    assertRefused(importFiles(files), "--date-order");
    importFiles(files, "--date-order=dmy").getCheckedOutput();
    assertThat(client.queryRows("SELECT DISTINCT arrived::date, days::text FROM fidelity"))
        .containsExactly("2026-02-01|{2026-02-01}");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        ",city,country\\nHAM,Hamburg,Germany\\nOSL,Oslo,Norway | give every column a name",
        "code,city,\\nHAM,Hamburg,Germany\\nOSL,Oslo,Norway | give every column a name",
        "name,score\\nSmith,John,none\\nDoe,Jane,5 | quote the values",
        "code,\\nHAM,Hamburg\\nOSL,Oslo | give every column a name",
        "\uFEFFcity,code\\nBonn,DE\\n\uFEFFcity,code\\nOslo,NO | line 3 starts with a byte-order mark",
        "city,code\\nBonn,DE\\ncode,city\\nNO,Oslo | line 3 repeats the header",
        "id,price\\n1,$5.00\\n2,$10.00 | line 2, column price, value \"$5.00\": the amounts have a currency sign",
        "id,balance\\n1,5.00\\n2,(17.25) | line 3, column balance, value \"(17.25)\": a number must have",
        "id,balance\\n1,5-\\n2,17.25- | or use --text balance",
        "id,balance\\n1,\u22125\\n2,\uFF11\uFF0E\uFF15 | or use --text balance",
        "id,weight\\n1,12.5 kg\\n2,7 | line 2, column weight, value \"12.5 kg\": the numbers have a unit",
        "id;share\\n1;12,5%\\n2;7% | or use --text share",
        "order_id,city | has no rows, so the types of its columns are unknown",
        "id,day\\n1,25/12/2026\\n2,12/25/2026 | --date-order",
        "id;price\\n1;12,5\\n2;1,480.25 | --decimal-comma",
        "id;price\\n1;1,480\\n2;7 | --decimal-comma",
        "id\tprice\\n1\t1.480\\n2\t12,5 | --decimal-comma",
        "id;price\\n1;1,480\\n2;1e+05 | --decimal-comma",
        "id;price\\n1;1.480\\n2;1e+05 | --decimal-comma",
        "id,stops\\n1,\"1,2\" | --decimal-comma",
        "id,due_on\\n1,46054 | serial numbers of dates"
      })
  void refusesAnUnclearFileForANewTable(String content, String expectedMessage) throws Exception {
    CommandResult result = importFiles(List.of(content.replace("\\n", "\n")));
    assertThat(result.output()).contains(expectedMessage);
    assertThat(result.exitStatus()).isEqualTo(1);
    client.assertFails("42P01", "TABLE fidelity");
  }

  @Test
  void readsEachColumnByTheConventionThatItsValuesProve() throws Exception {
    List<String> files =
        List.of(
            """
            sent;due;weight;price;seat
            01/02/2026;01/02/2026 10:00;1.480;1,480;12A
            25/12/2026;12/25/2026 10:00;12,5;1,480.25;3B
            """);
    importFiles(files).getCheckedOutput();
    importFiles(files).getCheckedOutput();
    assertThat(
            client.queryRows("SELECT *, count(*) FROM fidelity GROUP BY 1, 2, 3, 4, 5 ORDER BY 1"))
        .containsExactly(
            "2026-02-01|2026-01-02 10:00:00|1480.0|1480.00|12A|2",
            "2026-12-25|2026-12-25 10:00:00|12.5|1480.25|3B|2");
  }

  @Test
  void ignoresNoDataAboveTheHeader() throws Exception {
    client.execute("CREATE TABLE fidelity (id integer, city text, code text)");
    assertRefused(importFiles(List.of("1,Bonn\nid,city\n2,Ulm\n")), "the header is unclear");
    assertRefused(
        importFiles(List.of("id,city\n1,Bonn\nid,city,code\n2,Ulm,DE\n")), "both name columns");
  }

  @Test
  void keepsRowsOfQuotedSpacesAndOfNullMarkers() throws Exception {
    client.execute("CREATE TABLE fidelity (note text)");
    importFiles(List.of("note\n\"\"\n\n\" \"\n \nNA\n"), "--null=NA").getCheckedOutput();
    assertThat(client.queryRows("TABLE fidelity")).containsExactlyInAnyOrder("", " ", "null");
  }

  @Test
  void skipsLinesWhateverQuotesTheyHave() throws Exception {
    client.execute("CREATE TABLE fidelity (id integer, size text)");
    importFiles(List.of("\"Pipes\r\n1,3\r\n2,5\"\r\n3,7\r\n"), "--skip-lines=1", "--no-header")
        .getCheckedOutput();
    assertThat(client.queryRows("TABLE fidelity")).containsExactlyInAnyOrder("1|3", "2|5\"", "3|7");
  }

  @Test
  void prefersTheColumnWhoseNameDiffersOnlyInCase() throws Exception {
    client.execute("CREATE TABLE fidelity (id integer, \"Margin %\" integer, margin integer)");
    assertRefused(importFiles(List.of("ID,Margin ($)\n1,500\n")), "fits each of the columns");
    importFiles(List.of("ID,Margin\n1,500\n")).getCheckedOutput();
    assertThat(client.queryRows("TABLE fidelity")).containsExactly("1|null|500");
  }

  @Test
  void upsertsAFileThatOmitsAColumnOfACheck() throws Exception {
    client.execute(
        """
        CREATE TABLE fidelity (id integer PRIMARY KEY, amount integer DEFAULT 0, paid integer, CHECK (paid <= amount));
        INSERT INTO fidelity VALUES (1, 100, 0)""");
    importFiles(List.of("id,paid\n1,60\n2,0\n"), "--upsert").getCheckedOutput();
    assertThat(importFiles(List.of("id,paid\n1,70\n2,5\n"), "--upsert").output())
        .contains("Failing row contains (2, 0, 5)");
    assertThat(client.queryRows("TABLE fidelity ORDER BY id")).containsExactly("1|100|60", "2|0|0");
  }

  @Test
  void upsertsAFileThatOmitsARequiredColumn() throws Exception {
    client.execute(
        "CREATE TABLE fidelity (id integer PRIMARY KEY, customer text NOT NULL, cost integer); INSERT INTO fidelity VALUES (1, 'Berg', 5)");
    importFiles(List.of("cost,id\n7,1\n"), "--upsert").getCheckedOutput();
    assertThat(importFiles(List.of("cost,id\n8,1\n9,2\n"), "--upsert").output())
        .contains("not-null");
    assertThat(client.queryRows("TABLE fidelity")).containsExactly("1|Berg|7");
  }

  @Test
  void keepsLeadingSpacesThatTheHeaderLacks() throws Exception {
    client.execute("CREATE TABLE fidelity (id integer, code text)");
    importFiles(List.of("id,code\n1,  7\n2, 12\n3,  9\n")).getCheckedOutput();
    assertThat(client.queryRows("SELECT code FROM fidelity ORDER BY id"))
        .containsExactly("  7", " 12", "  9");
  }

  @Test
  void roundsNoElementOfAnArray() throws Exception {
    client.execute("CREATE TABLE fidelity (id integer, rates numeric(5, 2)[])");
    assertRefused(importFiles(List.of("id,rates\n1,{1.234}\n")), "--round");
  }

  @Test
  void needsNoOptionForADatedTitleOrADailyCost() throws Exception {
    importFiles(List.of("Generated,2026-01-05\nid,lane,cost_per_day\n1,a,35000\n"))
        .getCheckedOutput();
    assertThat(client.queryRows("TABLE fidelity")).containsExactly("1|a|35000");
  }

  @Test
  void loadsTwoWordsThatResembleTheHeader() throws Exception {
    importFiles(List.of("from,to\nTo,From\n"), "--header").getCheckedOutput();
    assertThat(client.queryRows("TABLE fidelity")).containsExactly("To|From");
  }

  @Test
  void upsertsFilesInTheirOrder() throws Exception {
    client.execute("CREATE TABLE fidelity (id integer PRIMARY KEY, status text)");
    String firstDay =
        IntStream.range(0, 200_000)
            .mapToObj(id -> id + ",booked\n")
            .collect(Collectors.joining("", "id,status\n", ""));
    importFiles(List.of(firstDay, "id,status\n1,delivered\n"), "--upsert").getCheckedOutput();
    assertThat(client.queryValue("SELECT status FROM fidelity WHERE id = 1"))
        .isEqualTo("delivered");
  }

  @Test
  void namesEveryFileThatItHasNotLoaded() throws Exception {
    client.execute("CREATE TABLE fidelity (id integer, city text)");
    CommandResult result =
        importFiles(
            List.of("id,city\n1,Bonn\n", "id,city\n2,Ulm\nx,Hof\n", "id,city\n3,Kiel\n"),
            "--jobs=1");
    assertThat(result.exitStatus()).isEqualTo(1);
    assertThat(result.output())
        .contains("0.csv: 1 rows loaded", "1.csv: not loaded", "2.csv: not loaded");
    assertThat(client.queryRows("TABLE fidelity")).containsExactly("1|Bonn");
  }

  @Test
  void succeedsWithPrivilegesOnOneTableAndInTheZoneOfTheRole() throws Exception {
    client.execute(
        """
        CREATE TABLE fidelity (id integer, arrived timestamptz); CREATE TABLE fidelity_other (id integer);
        CREATE USER fidelity_loader; GRANT SELECT, INSERT ON fidelity TO fidelity_loader;
        ALTER ROLE fidelity_loader SET TimeZone = 'Europe/Berlin'""");
    Path file =
        Files.writeString(directory.resolve("fidelity.csv"), "id,arrived\n1,2026-07-01 10:00:00\n");
    CommandResult result =
        TransferCommands.runCommandInZone(
            "America/New_York", cluster, "import", file, "--user=fidelity_loader");
    assertThat(client.queryRows("SELECT arrived::text FROM fidelity"))
        .containsExactly("2026-07-01 08:00:00+00");
    assertThat(result.getCheckedOutput()).doesNotContain("ANALYZE");
  }

  @Test
  void refusesATruncatedGzipMember() throws Exception {
    client.execute("CREATE TABLE fidelity (id integer, code text)");
    ByteArrayOutputStream content = new ByteArrayOutputStream();
    content.write(compressText("id,code\n1,a\n"));
    byte[] secondMember = compressText("2,b\n");
    content.write(secondMember, 0, 5);
    Path file = Files.write(directory.resolve("fidelity.csv.gz"), content.toByteArray());
    assertRefused(runCommand(cluster, "import", file), "fidelity.csv.gz: ");
    content.write(secondMember, 5, secondMember.length - 5);
    runCommand(cluster, "import", Files.write(file, content.toByteArray())).getCheckedOutput();
    assertThat(client.queryValue("SELECT count(*) FROM fidelity")).isEqualTo("2");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "interval | 90000000::bigint | needs a unit",
        "date | '01/02/2026' | --date-order",
        "timestamp | '2026-01-01 10:00:00.123456789'::timestamp_ns | --round",
        "text | 'M#ller' | not valid UTF-8"
      })
  void refusesParquetValuesThatWouldChange(String type, String value, String expectedMessage)
      throws Exception {
    client.execute("CREATE TABLE fidelity (value " + type + ")");
    Path file = writeParquet("fidelity", "SELECT " + value + " AS value");
    String content = Files.readString(file, StandardCharsets.ISO_8859_1);
    Files.writeString(file, content.replace("M#ller", "Müller"), StandardCharsets.ISO_8859_1);
    assertRefused(runCommand(cluster, "import", file), expectedMessage);
  }

  @Test
  void storesARowOfEmptyStrings() throws Exception {
    client.execute("CREATE TABLE fidelity (id int, a text, b text)");
    importFiles(List.of("a,b\n\"\",\"\"\n,\n", "id,a,b\n,,\"\"\n\"\",\"\",\"\"\n"))
        .getCheckedOutput();
    assertThat(client.queryRows("SELECT coalesce(a, 'none'), coalesce(b, 'none') FROM fidelity"))
        .containsExactlyInAnyOrder("|", "none|");
  }

  @Test
  void refusesATrailingCommaInAFileOfOneColumn() throws Exception {
    client.execute("CREATE TABLE fidelity (name text)");
    List<String> contents = List.of("name\nBolt\nAcme,\n");
    assertRefused(importFiles(contents), "line 3 has 2 fields");
    assertRefused(importFiles(List.of("Acme,\nBolt\n"), "--no-header"), "--delimiter");
    importFiles(contents, "--delimiter=tab").getCheckedOutput();
    importFiles(contents, "--delimiter=,").getCheckedOutput();
    assertThat(client.queryRows("TABLE fidelity"))
        .containsExactlyInAnyOrder("Bolt", "Acme,", "Bolt", "Acme");
  }

  private void assertRefused(CommandResult result, String expectedMessage) throws SQLException {
    assertThat(client.queryRows("TABLE fidelity")).isEmpty();
    assertThat(result.output()).contains(expectedMessage);
    assertThat(result.exitStatus()).isEqualTo(1);
  }

  private CommandResult importFiles(List<String> contents, String... options) throws IOException {
    List<Object> arguments = new ArrayList<>(List.of("import", TABLE_OPTION));
    arguments.addAll(List.of(options));
    for (int index = 0; index < contents.size(); index++) {
      arguments.add(Files.writeString(directory.resolve(index + ".csv"), contents.get(index)));
    }
    return runCommand(cluster, arguments.toArray());
  }

  private Path writeParquet(String name, String query) throws SQLException {
    Path file = directory.resolve(name + ".parquet");
    try (SqlClient duckdb = new SqlClient(DriverManager.getConnection("jdbc:duckdb:"))) {
      duckdb.execute("COPY (%s) TO '%s' (COMPRESSION uncompressed)".formatted(query, file));
    }
    return file;
  }

  private static byte[] compressText(String text) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (GZIPOutputStream output = new GZIPOutputStream(bytes)) {
      output.write(text.getBytes(UTF_8));
    }
    return bytes.toByteArray();
  }
}
