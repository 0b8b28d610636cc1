package dev.convoy.cli;

import dev.convoy.bench.BenchMain;
import dev.convoy.cli.transfer.client.Client;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "demo",
    description =
        "Start a local cluster, load sample freight data, answer two questions, and follow a live"
            + " stream with a dashboard.")
final class DemoCommand implements Callable<Integer> {
  private static final int SHOWN_ROW_COUNT = 5;
  private static final int WARM_UP_RUN_COUNT = 3;

  private record Question(String text, List<String> columnNames, String sql) {}

  private static final List<Question> QUESTIONS =
      List.of(
          new Question(
              "Which shipments cost more than the 30-day average of their lane?",
              List.of("shipment_id", "lane_id", "cost"),
              """
              SELECT s.shipment_id, s.lane_id, s.cost
              FROM shipments s
              WHERE s.ship_date = DATE '2026-12-31'
                AND s.cost > (SELECT avg(p.cost) FROM shipments p
                              WHERE p.lane_id = s.lane_id
                                AND p.ship_date BETWEEN s.ship_date - 30 AND s.ship_date - 1)
              ORDER BY s.cost DESC, s.shipment_id\
              """),
          new Question(
              "Which carriers had no late delivery on any lane that they served last week?",
              List.of("carrier_id", "name"),
              """
              SELECT c.carrier_id, c.name
              FROM carriers c
              WHERE NOT EXISTS (SELECT 1 FROM shipments served
                                WHERE served.carrier_id = c.carrier_id
                                  AND served.ship_date BETWEEN DATE '2026-12-24' AND DATE '2026-12-30'
                                  AND EXISTS (SELECT 1 FROM shipments late
                                              WHERE late.carrier_id = c.carrier_id
                                                AND late.lane_id = served.lane_id
                                                AND late.delivered_at > late.promised_at))
              ORDER BY c.carrier_id\
              """));

  @Option(
      names = "--directory",
      description = "The directory of the cluster. Its freight tables are replaced.")
  private Path directory =
      Path.of(
          System.getenv().getOrDefault("HOME", System.getProperty("user.home")), ".convoy", "demo");

  @Option(names = "--port", description = "The first of nine ports. Default: 5544.")
  private @Nullable Integer port;

  @Option(
      names = "--shipments-per-day",
      description = "The daily volume of the 45 days of sample data.")
  private int shipmentsPerDay = 10_000;

  @Option(
      names = "--stream-s",
      description = "The duration of the live stream in seconds; 0 omits it.")
  private int streamSeconds = 10;

  @Override
  public Integer call() throws IOException, InterruptedException, SQLException, ExecutionException {
    System.out.println("Starting 3 nodes with 8 shards of 3 replicas in " + directory);
    ClusterCommand.Start start = new ClusterCommand.Start();
    new CommandLine(start)
        .parseArgs(
            Stream.concat(
                    Stream.of("--directory=" + directory, "--memory=1g"),
                    Stream.ofNullable(port).map(first -> "--port=" + first))
                .toArray(String[]::new));
    LocalNode node = start.startCluster();
    String hosts = "--hosts=" + LocalNode.HOST + ":" + node.ports().sqlPort();
    int status =
        BenchMain.executeCommand(
            "freight",
            "load",
            hosts,
            "--days=45",
            "--shipments-per-day=" + shipmentsPerDay,
            "--jobs=2");
    if (status == 0) {
      try (Client client = Client.connect(node.createConnectionOptions(), 0)) {
        client.execute("SET convoy.enable_cache = off");
        for (Question question : QUESTIONS) {
          answerQuestion(client, question);
        }
      }
      if (streamSeconds > 0) {
        new DemoDashboard(node.createConnectionOptions(), Duration.ofSeconds(streamSeconds))
            .followStream();
      }
    }
    System.out.printf(
        "%nConnect:      %s%nStatus page:  http://%s:%d/%nStop:         %s cluster stop --directory"
            + " %s%n",
        node.getPsqlCommand(),
        LocalNode.HOST,
        node.ports().getHttpPort(),
        LocalCluster.getLauncher(),
        node.clusterDirectory());
    return status;
  }

  private static void answerQuestion(Client client, Question question) throws SQLException {
    for (int run = 0; run < WARM_UP_RUN_COUNT; run++) {
      client.execute(question.sql());
    }
    long startNanos = System.nanoTime();
    List<List<String>> rows = client.queryRows(question.sql());
    long milliseconds = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
    List<String> counters =
        client
            .queryRows("SELECT round_trip_count, round_trip_bound FROM convoy.last_query")
            .getFirst();
    System.out.printf(
        "%n%s%n%n%s%n%s",
        question.text(),
        question.sql().indent(4),
        TextTable.formatRows(
                question.columnNames(), rows.subList(0, Math.min(SHOWN_ROW_COUNT, rows.size())))
            .indent(4));
    System.out.printf(
        "%n    %d rows in %d ms (fourth run, cache off), with %s round trips; the plan allows %s at"
            + " any data size%n",
        rows.size(), milliseconds, counters.get(0), counters.get(1));
  }
}
