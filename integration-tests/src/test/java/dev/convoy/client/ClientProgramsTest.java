package dev.convoy.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.testing.CommandResult;
import dev.convoy.testing.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Runs psql, pgbench, Python and Node.js clients. bin/test installs their libraries under
 * target/clients.
 */
class ClientProgramsTest {
  private static final Path SCRIPTS = Path.of("src/test/resources/clients");
  private static final Path LIBRARIES = Path.of("../target/clients").toAbsolutePath().normalize();

  private final TestCluster cluster = TestCluster.getShared();

  @Test
  void psqlDescribesObjects() {
    runPsql(
        "DROP TABLE IF EXISTS psql_items CASCADE",
        "CREATE TABLE psql_items (id bigint PRIMARY KEY, price numeric(9, 2) DEFAULT 0, day date NOT NULL) WITH (sort_key = 'day')",
        "CREATE VIEW psql_days AS SELECT day FROM psql_items");
    assertThat(runPsql("\\dt psql*")).isEqualTo("public|psql_items|table|convoy\n");
    assertThat(runPsql("\\d psql_items"))
        .isEqualTo("id|bigint||not null|\nprice|numeric(9,2)|||0\nday|date||not null|\n");
    assertThat(runPsql("\\t off", "\\a", "\\d+ psql_items"))
        .contains("\"psql_items_pkey\" PRIMARY KEY", "Options: shard_key=id, sort_key=day");
    assertThat(runPsql("\\t off", "\\a", "\\d+ psql_days")).contains("SELECT day FROM psql_items");
    assertThat(runPsql("\\l", "\\dn", "\\du", "\\di psql*", "\\dv psql*", "\\df"))
        .contains("convoy|convoy|UTF8", "public|convoy", "psql_items_pkey|index", "psql_days|view");
  }

  @Test
  void psqlCopiesFiles(@TempDir Path directory) throws IOException {
    Path input =
        Files.writeString(directory.resolve("input.csv"), "id,note\r\n1,\"a,b\"\r\n2,\r\n");
    Path output = directory.resolve("output.csv");
    runPsql(
        "DROP TABLE IF EXISTS psql_notes",
        "CREATE TABLE psql_notes (id integer, note text)",
        "\\copy psql_notes from '" + input + "' csv header",
        "\\copy (SELECT * FROM psql_notes ORDER BY id) to '" + output + "' csv");
    assertThat(output).hasContent("1,\"a,b\"\n2,\n");
  }

  @Test
  void psqlCancelsOnInterrupt() {
    assertThat(
            run(
                    "timeout",
                    "--signal=INT",
                    "2",
                    "psql",
                    "-X",
                    "-c",
                    "SELECT count(*) FROM generate_series(1, 100000000000)")
                .output())
        .contains("canceling statement due to user request");
  }

  @Test
  void answersTheQueriesOfGrafana() {
    assertThat(
            run(
                    "psql",
                    "-XqAt",
                    "-v",
                    "ON_ERROR_STOP=1",
                    "-f",
                    SCRIPTS.resolve("grafana.sql").toString())
                .getCheckedOutput())
        .endsWith(
            """
        1500
        grafana_samples
        taken_at|timestamp with time zone
        metric|text
        value|double precision
        1767225600|a|2
        1767225900|a|5
        """);
  }

  @Test
  void pgbenchKeepsItsBalancesConsistent() {
    run("pgbench", "--initialize", "--quiet").getCheckedOutput();
    for (String protocol : List.of("simple", "prepared")) {
      assertThat(
              run(
                      "pgbench",
                      "--no-vacuum",
                      "--client=3",
                      "--transactions=10",
                      "--protocol=" + protocol)
                  .getCheckedOutput())
          .contains("processed: 30/30");
    }
    assertThat(
            runPsql(
                "SELECT count(*), sum(delta) = (SELECT sum(abalance) FROM pgbench_accounts) AND sum(delta) = (SELECT bbalance FROM pgbench_branches) FROM pgbench_history"))
        .isEqualTo("60|t\n");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "psycopg_client.py",
        "sqlalchemy_client.py",
        "adbc_client.py",
        "adbc_statements.py"
      })
  void servesPythonClients(String script) {
    run(LIBRARIES.resolve("python/bin/python").toString(), SCRIPTS.resolve(script).toString())
        .getCheckedOutput();
  }

  @Test
  void servesAsyncpg() {
    run("/usr/bin/python3", SCRIPTS.resolve("asyncpg_client.py").toString()).getCheckedOutput();
  }

  @Test
  void servesNodePostgres() {
    run(
            "env",
            "NODE_PATH=" + LIBRARIES.resolve("node_modules"),
            "node",
            SCRIPTS.resolve("node_client.js").toString())
        .getCheckedOutput();
  }

  private String runPsql(String... commands) {
    return run(Stream.concat(
                Stream.of("psql", "-XqAt", "-v", "ON_ERROR_STOP=1"),
                Stream.of(commands).map(command -> "--command=" + command))
            .toArray(String[]::new))
        .getCheckedOutput();
  }

  private CommandResult run(String... command) {
    return CommandResult.run(cluster.getClientEnvironment(), List.of(command));
  }
}
