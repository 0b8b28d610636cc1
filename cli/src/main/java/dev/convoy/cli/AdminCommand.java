package dev.convoy.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.convoy.bench.ConnectionOptions;
import dev.convoy.bench.Sql;
import dev.convoy.cli.transfer.Client;
import dev.convoy.server.NodePorts;
import dev.convoy.server.http.HttpEndpoint;
import dev.convoy.server.security.Role;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "admin",
    description =
        "Inspect and change the membership of a running cluster. To add a node, start it with a new id.",
    subcommands = {
      AdminCommand.Nodes.class,
      AdminCommand.RemoveNode.class,
      AdminCommand.AbandonNode.class
    })
final class AdminCommand {
  private static final Duration POLL_PERIOD = Duration.ofMillis(500);
  private static final Duration REQUEST_TIMEOUT = Duration.ofMinutes(1);

  @Command(name = "nodes", description = "List the nodes with their states and replica counts.")
  static final class Nodes implements Callable<Integer> {
    private static final List<String> COLUMNS =
        List.of(
            "node_id",
            "host",
            "roles",
            "state",
            "replica_count",
            "is_metadata_member",
            "is_leaving");

    @Mixin private ConnectionOptions connection = new ConnectionOptions();

    @Override
    public Integer call() throws SQLException {
      try (Client client = Client.connect(connection, 0)) {
        System.out.println(
            TextTable.formatRows(
                COLUMNS,
                client.queryRows(
                    "SELECT "
                        + String.join(", ", COLUMNS)
                        + " FROM convoy.nodes ORDER BY node_id")));
      }
      return 0;
    }
  }

  @Command(
      name = "remove-node",
      description = "Move all replicas off a node, and wait until it can be stopped.")
  static final class RemoveNode implements Callable<Integer> {
    @Parameters(paramLabel = "NODE_ID")
    private int nodeId;

    @Mixin private ConnectionOptions connection = new ConnectionOptions();

    @Override
    public Integer call() throws SQLException, InterruptedException {
      try (Client client = Client.connect(connection, 0)) {
        client.execute("SELECT convoy_remove_node(" + nodeId + ")");
        System.out.println(
            "Moving the replicas of node "
                + nodeId
                + ". This continues if you interrupt the command.");
        while (Sql.queryLong(
                client.connection(), "SELECT count(*) FROM convoy.nodes WHERE node_id = " + nodeId)
            > 0) {
          Thread.sleep(POLL_PERIOD);
        }
      }
      System.out.println(
          "Node " + nodeId + " has left the cluster. Stop it and delete its data directory.");
      return 0;
    }
  }

  @Command(
      name = "abandon-node",
      description =
          "Declare a node's disk lost for good, so that restarted replicas stop waiting for it. Uses the HTTP port, which works while SQL does not.")
  static final class AbandonNode implements Callable<Integer> {
    @Parameters(paramLabel = "NODE_ID")
    private int nodeId;

    @Option(
        names = "--url",
        description = "The HTTP port of a running node; https if it has credentials.")
    private URI url =
        URI.create(
            "http://"
                + LocalNode.HOST
                + ":"
                + new NodePorts(NodePorts.DEFAULT_SQL_PORT).getHttpPort());

    @Option(
        names = "--password-file",
        description = "The password file that 'convoy credentials' created.")
    private @Nullable Path passwordFile;

    @Option(names = "--ssl-root-cert", description = "The certificate of the cluster's authority.")
    private @Nullable Path rootCertificate;

    @Override
    public Integer call() throws IOException, InterruptedException {
      HttpRequest.Builder request =
          HttpRequest.newBuilder(url.resolve(HttpEndpoint.ABANDON_PATH + nodeId))
              .timeout(REQUEST_TIMEOUT)
              .header(HttpEndpoint.COMMAND_HEADER, "1")
              .POST(HttpRequest.BodyPublishers.noBody());
      if (passwordFile != null) {
        String login = Role.ADMINISTRATOR.name() + ":" + Files.readString(passwordFile).strip();
        request.header(
            "Authorization", "Basic " + Base64.getEncoder().encodeToString(login.getBytes(UTF_8)));
      }
      HttpClient.Builder builder = HttpClient.newBuilder();
      if (rootCertificate != null) {
        builder.sslContext(
            ((JdkSslContext)
                    SslContextBuilder.forClient()
                        .sslProvider(SslProvider.JDK)
                        .trustManager(rootCertificate.toFile())
                        .build())
                .context());
      }
      try (HttpClient client = builder.build()) {
        HttpResponse<String> response =
            client.send(request.build(), HttpResponse.BodyHandlers.ofString());
        if (response.statusCode() != HttpURLConnection.HTTP_OK) {
          throw new IOException(
              url
                  + " answered with status "
                  + response.statusCode()
                  + ": "
                  + response.body().strip());
        }
      } catch (java.net.ConnectException failure) {
        throw new IOException("cannot connect to " + url, failure);
      }
      System.out.println(
          "Node " + nodeId + " is abandoned. Never start it again with its old data directory.");
      return 0;
    }
  }

  private AdminCommand() {}
}
