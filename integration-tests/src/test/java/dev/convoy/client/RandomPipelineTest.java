package dev.convoy.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.testing.ReferenceServer;
import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.io.IOException;
import java.math.BigDecimal;
import java.sql.BatchUpdateException;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Types;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Sends random batches of writes to Convoy and PostgreSQL, and compares the result of each
 * statement, the statement that fails, and the tables. Options: {@code -Dpipeline.seed} and {@code
 * -Dpipeline.batches}.
 */
class RandomPipelineTest {
  private static final long SEED = Long.getLong("pipeline.seed", 1);
  private static final int BATCH_COUNT = Integer.getInteger("pipeline.batches", 70);
  private static final List<String> TABLES = List.of("pipeline_loads", "pipeline_stops");
  private static final Pattern PLACEHOLDER = Pattern.compile("\\{(\\w+)}");
  private static final String INSERT =
      "INSERT INTO # AS t (id, zone, n, cost, label) VALUES ({id}, {zone}, {n}, {cost}, {label})";
  private static final String UPSERT = INSERT + " ON CONFLICT (id, zone) DO UPDATE SET ";
  private static final String BY_KEY = " WHERE id = {id} AND zone = {zone}";
  private static final List<String> TEMPLATES =
      List.of(
          INSERT,
          INSERT.replace("{id}", "{newId}"),
          "INSERT INTO # VALUES ({newId}, {zone}, DEFAULT), ({newId}, 'a', {n})",
          "INSERT INTO # (id, zone, n) VALUES ({newId}, {zone}, (SELECT count(*) FROM pipeline_loads))",
          INSERT + " ON CONFLICT DO NOTHING",
          UPSERT + "n = excluded.n, cost = excluded.cost, label = excluded.label",
          UPSERT + "n = t.n + 1",
          UPSERT + "n = excluded.n WHERE t.n < excluded.n",
          UPSERT + "n = t.n + {n}, label = {label} WHERE t.cost > {cost}",
          UPSERT + "n = (SELECT count(*) FROM # WHERE n > 20)",
          UPSERT + "id = t.id + 1",
          "UPDATE # SET n = {n}, cost = {cost}, label = {label}" + BY_KEY,
          "UPDATE # SET n = n + 1" + BY_KEY,
          "UPDATE # SET cost = cost + {cost}, label = coalesce({label}, label)" + BY_KEY,
          "UPDATE # SET n = 100 / (n - {n}), cost = DEFAULT" + BY_KEY,
          "UPDATE # SET n = {n}" + BY_KEY + " AND n < {n}",
          "UPDATE # SET n = n + 1 WHERE {id} = id",
          "UPDATE # SET n = {n} WHERE n = {n}",
          "UPDATE # SET id = {id}" + BY_KEY,
          "UPDATE # SET n = (SELECT count(*) FROM pipeline_stops WHERE n > 20)" + BY_KEY,
          "DELETE FROM #" + BY_KEY,
          "UPDATE # SET n = n + 1 WHERE n < {n} AND (id, zone) IN ("
              + "({id}, {zone}), ".repeat(8)
              + "(2, 'a'))",
          "DELETE FROM # WHERE "
              + "zone = {zone} AND id = {id} OR ".repeat(8)
              + "id = {id} AND zone = 'a'",
          INSERT + ", ({id}, 'a', 1, 1, 'two') ON CONFLICT DO NOTHING",
          INSERT + ", ({id}, 'a', 1, 1, 'two') ON CONFLICT (id, zone) DO UPDATE SET n = t.n + 1",
          "DELETE FROM # WHERE (id, zone) = ({id}, {zone}) AND cost > {cost}",
          "DELETE FROM # WHERE (id, zone) IN (({id}, {zone}), ({id}, {zone}))");

  private record Write(String template, List<@Nullable Object> values) {
    String formatWithNumbers() {
      AtomicInteger number = new AtomicInteger();
      return PLACEHOLDER.matcher(template).replaceAll(_ -> "\\$" + number.incrementAndGet());
    }
  }

  private final Random random = new Random(SEED);
  private int nextNewId = 1000;

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void givesTheResultsOfPostgres(boolean usesJdbc) throws Exception {
    TestCluster cluster = TestCluster.getShared();
    ReferenceServer reference = ReferenceServer.getShared();
    try (SqlClient actual = new SqlClient(cluster.connect(1));
        SqlClient expected = new SqlClient(reference.connect());
        PipelineClient actualPipeline = new PipelineClient(cluster.getSqlPort(2), "convoy");
        PipelineClient expectedPipeline = new PipelineClient(reference.getPort(), "postgres")) {
      createTables(actual);
      createTables(expected);
      for (int batchIndex = 0; batchIndex < BATCH_COUNT; batchIndex++) {
        List<Write> writes = drawBatch(batchIndex, usesJdbc ? 1 : 1 + random.nextInt(3));
        String begin =
            drawElement(List.of("", "", "BEGIN", "BEGIN ISOLATION LEVEL REPEATABLE READ"));
        String namePrefix = random.nextBoolean() ? "" : "s" + batchIndex + "_";
        String description = "seed %d, batch %d: %s %s".formatted(SEED, batchIndex, begin, writes);
        assertThat(
                usesJdbc
                    ? runJdbcBatch(actual, begin, writes)
                    : runPipeline(actualPipeline, begin, namePrefix, writes))
            .as(description)
            .isEqualTo(
                usesJdbc
                    ? runJdbcBatch(expected, begin, writes)
                    : runPipeline(expectedPipeline, begin, namePrefix, writes));
        for (String table : TABLES) {
          String query = "SELECT * FROM " + table + " ORDER BY id, zone";
          assertThat(actual.queryRows(query)).as(description).isEqualTo(expected.queryRows(query));
        }
      }
      dropTables(actual);
      dropTables(expected);
    }
  }

  private static void dropTables(SqlClient client) throws SQLException {
    client.execute("DROP TABLE IF EXISTS " + String.join(", ", TABLES));
  }

  private static void createTables(SqlClient client) throws SQLException {
    dropTables(client);
    for (String table : TABLES) {
      client.execute(
          """
          CREATE TABLE # (id integer, zone text, n integer NOT NULL DEFAULT 7,
            cost numeric(8, 2) DEFAULT 1.5, label varchar(4), PRIMARY KEY (id, zone));
          CREATE INDEX ON # (n);
          INSERT INTO # SELECT i, 'a', i % 40, i FROM generate_series(0, 150, 2) AS i
          """
              .replace("#", table));
    }
  }

  /** Each template is the first of some batch. One batch in four has an invalid value. */
  private List<Write> drawBatch(int batchIndex, int templateCount) {
    List<String> templates =
        Stream.iterate(TEMPLATES.get(batchIndex % TEMPLATES.size()), _ -> drawElement(TEMPLATES))
            .limit(templateCount)
            .map(
                template ->
                    template.replace("#", drawElement(TABLES))
                        + drawElement(List.of("", "", " RETURNING *", " RETURNING n + 1, id")))
            .toList();
    int keyCount = drawElement(List.of(8, 200, 200));
    int writeCount = 2 + random.nextInt(24);
    int invalidIndex = random.nextInt(4 * writeCount);
    List<Write> writes = new ArrayList<>();
    String template = templates.getFirst();
    while (writes.size() < writeCount) {
      List<String> kinds =
          PLACEHOLDER.matcher(template).results().map(match -> match.group(1)).toList();
      List<@Nullable Object> values = new ArrayList<>();
      kinds.forEach(kind -> values.add(drawValue(kind, keyCount)));
      if (writes.size() == invalidIndex) {
        int index = random.nextInt(values.size());
        // PostgreSQL checks the length of an assigned constant even if no row is updated.
        boolean isAssignedLabel = kinds.get(index).equals("label") && template.contains("UPDATE");
        values.set(index, isAssignedLabel || random.nextBoolean() ? null : "invalid");
      }
      writes.add(new Write(template, values));
      template = random.nextInt(3) == 0 ? drawElement(templates) : template;
    }
    return writes;
  }

  private @Nullable Object drawValue(String kind, int keyCount) {
    return switch (kind) {
      case "id" -> drawRepresentation(random.nextInt(keyCount));
      case "newId" -> drawRepresentation(nextNewId++);
      case "zone" -> drawElement(List.of("a", "a", "a", "b"));
      case "n" -> drawRepresentation(random.nextInt(40));
      case "cost" ->
          random.nextInt(8) == 0
              ? null
              : BigDecimal.valueOf(random.nextInt(2000), random.nextInt(4));
      default -> random.nextInt(4) == 0 ? null : "l" + random.nextInt(100);
    };
  }

  private Object drawRepresentation(int value) {
    return drawElement(
        List.<Object>of(
            value,
            value,
            (short) value,
            (long) value,
            BigDecimal.valueOf(value),
            Integer.toString(value)));
  }

  private <T> T drawElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  private static List<String> runJdbcBatch(SqlClient client, String begin, List<Write> writes)
      throws SQLException {
    String sql = PLACEHOLDER.matcher(writes.getFirst().template()).replaceAll("?");
    boolean returnsRows = sql.contains("RETURNING");
    client.execute(begin);
    try (PreparedStatement statement =
        client
            .connection()
            .prepareStatement(
                sql, returnsRows ? Statement.RETURN_GENERATED_KEYS : Statement.NO_GENERATED_KEYS)) {
      for (Write write : writes) {
        int number = 1;
        for (Object value : write.values()) {
          if (value instanceof Number) {
            statement.setObject(number++, value);
          } else {
            statement.setObject(number++, value, Types.OTHER);
          }
        }
        statement.addBatch();
      }
      List<String> results = new ArrayList<>(List.of(Arrays.toString(statement.executeBatch())));
      if (returnsRows) {
        results.addAll(SqlClient.readRows(statement.getGeneratedKeys()).stream().sorted().toList());
      }
      return results;
    } catch (BatchUpdateException failure) {
      return List.of(
          failure.getSQLState(),
          String.valueOf(failure.getMessage()).replaceFirst("(?s)(Batch entry \\d+).*", "$1"));
    } finally {
      client.execute(begin.isEmpty() ? "" : "COMMIT");
    }
  }

  /** With an empty {@code namePrefix}, each write is parsed as the unnamed statement. */
  private static List<String> runPipeline(
      PipelineClient client, String begin, String namePrefix, List<Write> writes)
      throws IOException {
    sendCommand(client, begin);
    Map<List<?>, String> namesBySignature = new HashMap<>();
    for (Write write : writes) {
      List<?> signature =
          List.of(
              write.template(), write.values().stream().map(PipelineClient::getTypeOid).toList());
      String name = namesBySignature.getOrDefault(signature, "");
      if (name.isEmpty()) {
        name = namePrefix.isEmpty() ? "" : namePrefix + namesBySignature.size();
        namesBySignature.put(signature, name);
        client.sendParse(name, write.formatWithNumbers(), write.values());
      }
      client.sendExecution(name, write.values());
    }
    List<String> replies = client.synchronize();
    // The rows of one statement have no order.
    for (int start = 0, end = 0; end < replies.size(); end++) {
      if (!replies.get(end).startsWith("D")) {
        replies.subList(start, end).sort(null);
        start = end + 1;
      }
    }
    sendCommand(client, begin.isEmpty() ? "" : "COMMIT");
    replies.addAll(client.synchronize());
    return replies;
  }

  private static void sendCommand(PipelineClient client, String sql) throws IOException {
    client.sendParse("", sql, List.of());
    client.sendExecution("", List.of());
  }
}
