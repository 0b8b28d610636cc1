package dev.convoy.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.server.NodeConfiguration;
import dev.convoy.server.NodePorts;
import dev.convoy.testing.CommandResult;
import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import dev.convoy.testsupport.PortRange;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Two nodes with credentials, started as an operator starts them. They listen on loopback only. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class SecurityTest {
  @TempDir static Path directory;
  private static final List<Process> nodes = new ArrayList<>();
  private static int port;

  @BeforeAll
  static void startNodes() throws Exception {
    port = PortRange.reserve().getFirstPort();
    Path peers =
        Files.writeString(
            directory.resolve("peers"),
            "1=127.0.0.1:%d\n2=127.0.0.1:%d\n".formatted(port, port + NodePorts.COUNT));
    TestCluster.runConvoy(
            "credentials",
            "--directory",
            directory.resolve("credentials").toString(),
            "--peers-file",
            peers.toString())
        .getCheckedOutput();
    for (int nodeId = 1; nodeId <= 2; nodeId++) {
      startNode(nodeId);
    }
    waitUntilUp();
  }

  private static void waitUntilUp() {
    assertThat(
            runCurl(
                "/health", "--fail", "--retry", "90", "--retry-delay", "1", "--retry-all-errors"))
        .endsWith("up\n200");
  }

  private static void startNode(int nodeId) throws IOException {
    ProcessBuilder builder =
        new ProcessBuilder(
            TestCluster.LAUNCHER.toString(),
            "node",
            "--directory=" + directory.resolve("node-" + nodeId),
            "--node-id=" + nodeId,
            "--peers-file=" + directory.resolve("peers"),
            "--credentials=" + directory.resolve("credentials/node"),
            "--memory=512m",
            "--cores=1",
            "--shards=2",
            "--warm-up-rounds=5",
            "--max-connections=4");
    builder.environment().putAll(TestCluster.getLauncherEnvironment());
    nodes.add(
        builder
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("node-" + nodeId + ".log").toFile())
            .start());
  }

  @AfterAll
  static void stopNodes() throws InterruptedException {
    for (Process node : nodes) {
      node.destroyForcibly().waitFor();
    }
  }

  @Test
  void refusesToListenBeyondLoopbackWithoutCredentials() throws IOException {
    assertThatThrownBy(
            () ->
                new NodeConfiguration(
                    null,
                    "test",
                    InetAddress.ofLiteral("0.0.0.0"),
                    new NodePorts(port),
                    null,
                    1,
                    0))
        .hasMessageContaining("requires --credentials");
  }

  @Test
  void runsQueriesOverVerifiedTls() throws Exception {
    try (SqlClient client = connect("verify-full", "convoy", readPassword())) {
      client.execute("CREATE TABLE secured AS SELECT generate_series(1, 100) AS id");
      assertThat(client.queryValue("SELECT sum(id) FROM secured")).isEqualTo("5050");
    }
    assertThat(
            CommandResult.run(
                    Map.of("PGPASSWORD", readPassword()),
                    List.of(
                        "psql",
                        "-XAtc",
                        "SELECT 1",
                        "host=localhost hostaddr=127.0.0.1 user=convoy sslmode=verify-full port="
                            + port
                            + " sslrootcert="
                            + getRootCertificate()))
                .getCheckedOutput())
        .isEqualTo("1\n");
  }

  @Test
  void refusesPlainTextAndWrongPasswords() throws Exception {
    assertThatThrownBy(() -> connect("disable", "convoy", readPassword()))
        .hasMessageContaining("requires TLS");
    assertThatThrownBy(() -> connect("require", "convoy", "wrong"))
        .hasMessageContaining("password authentication failed");
    assertThatThrownBy(() -> connect("require", "nobody", readPassword()))
        .hasMessageContaining("password authentication failed");
  }

  @Test
  @Timeout(180)
  void finishesTheWarmUpAndRemovesItsFiles() throws Exception {
    Path log = directory.resolve("node-2.log");
    while (!Files.readString(log).contains("Warm-up")) {
      Thread.sleep(200);
    }
    assertThat(log).content().contains("Warm-up finished");
    assertThat(directory.resolve("node-2/warm-up")).doesNotExist();
  }

  @Test
  void limitsConnections() throws Exception {
    List<SqlClient> clients = new ArrayList<>();
    try {
      assertThatThrownBy(
              () -> {
                while (clients.size() < 5) {
                  clients.add(connect("require", "convoy", readPassword()));
                }
              })
          .hasMessageContaining("too many clients");
    } finally {
      for (SqlClient client : clients) {
        client.close();
      }
    }
  }

  @Test
  void refusesAnOversizedMessageAtOnce() throws IOException {
    try (Socket socket = new Socket(InetAddress.ofLiteral("127.0.0.1"), port)) {
      new DataOutputStream(socket.getOutputStream()).writeInt(1 << 30);
      assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
          .contains("08P01", "invalid message length");
    }
  }

  @Test
  void requiresAPasswordForHttp() throws IOException {
    assertThat(runCurl("/metrics")).endsWith("401");
    assertThat(runCurl("/", "--user", "convoy:wrong")).endsWith("401");
    assertThat(runCurl("/metrics", "--user", "convoy:" + readPassword()))
        .contains("convoy_round_trips_total")
        .endsWith("200");
    assertThat(
            runCurl(
                "/admin/abandon-node/2", "--request", "POST", "--user", "convoy:" + readPassword()))
        .endsWith("403");
  }

  @Test
  void showsARoleOnlyItsOwnStatementsAndRefusesItsCommands() throws Exception {
    String path;
    try (SqlClient client = connect("require", "convoy", readPassword())) {
      client.execute("CREATE USER viewer PASSWORD 'secret'");
      client.execute("SELECT 'of the superuser'");
      path = "/query/" + client.queryValue("SELECT query_id FROM convoy.last_query");
    }
    try (SqlClient client = connect("require", "viewer", "secret")) {
      client.execute("SELECT 'of the viewer'");
    }
    String administrator = "convoy:" + readPassword();
    assertThat(runCurl("/", "--user", administrator)).contains("of the superuser", "of the viewer");
    assertThat(runCurl(path, "--user", administrator)).contains("of the superuser");
    assertThat(runCurl("/", "--user", "viewer:secret"))
        .contains("of the viewer")
        .doesNotContain("of the superuser");
    assertThat(runCurl(path, "--user", "viewer:secret")).endsWith("404");
    for (String command : List.of("abandon-node/2", "confirm-disks", "accept-data-loss")) {
      assertThat(postCommand(command, "viewer:secret")).endsWith("403");
    }
    assertThat(postCommand("abandon-node/2", administrator)).endsWith("503");
  }

  @Test
  void hidesTheDataDirectoryFromOtherUsers() throws IOException {
    assertThat(Files.getPosixFilePermissions(directory.resolve("node-1")))
        .isEqualTo(PosixFilePermissions.fromString("rwx------"));
  }

  @Test
  void refusesTheRecoveryPasswordWhileTheNodeIsUp() throws IOException {
    assertThat(runCurl("/metrics", "--user", "convoy:" + readRecoveryPassword())).endsWith("401");
    assertThatThrownBy(() -> connect("require", "convoy", readRecoveryPassword()))
        .hasMessageContaining("password authentication failed");
  }

  @Test
  @Order(Integer.MAX_VALUE - 3)
  @Timeout(180)
  void acceptsOnlyTheChangedPasswordAfterAnImmediateCrash() throws Exception {
    Files.copy(
        directory.resolve("node-1/administrator-password"), directory.resolve("initial-password"));
    try (SqlClient client = connect("require", "convoy", readPassword())) {
      client.execute("ALTER ROLE convoy PASSWORD 'changed'");
      stopNodes();
    }
    // Node 1 starts with the copy of node 2, which has not run the statement.
    Files.copy(
        directory.resolve("node-2/administrator-password"),
        directory.resolve("node-1/administrator-password"),
        StandardCopyOption.REPLACE_EXISTING);
    startNode(1);
    assertThat(fetchMetrics(readPassword())).endsWith("401");
    assertThat(postCommand("unknown", "convoy:" + readPassword())).endsWith("401");
    assertThat(postCommand("unknown", "convoy:changed")).endsWith("404");
  }

  /** Leaves the cluster without a majority. The previous test has changed the password. */
  @Test
  @Order(Integer.MAX_VALUE - 2)
  @Timeout(180)
  void acceptsNoPasswordThatIsOnlyInTheLog() throws Exception {
    startNode(2);
    waitUntilUp();
    Path copy = directory.resolve("node-1/administrator-password");
    byte[] content = Files.readAllBytes(copy);
    try (SqlClient client = connect("require", "convoy", "changed")) {
      client.execute("ALTER ROLE convoy PASSWORD 'logged'");
      stopNodes();
    }
    // The files are now those of a member that has not learned the outcome of the change.
    Files.write(copy, content);
    startNode(1);
    assertThat(fetchMetrics("logged")).endsWith("401");
    assertThat(fetchMetrics("changed")).endsWith("200");
  }

  @Test
  @Order(Integer.MAX_VALUE - 1)
  @Timeout(300)
  void acceptsOnlyTheRecoveryPasswordWithoutASavedCopy() throws Exception {
    stopNodes();
    Files.delete(directory.resolve("node-1/administrator-password"));
    startNode(1);
    assertThat(fetchMetrics(readPassword())).contains("recovery-password").endsWith("503");
    assertThat(fetchMetrics(readRecoveryPassword())).endsWith("200");

    // A node without a metadata replica takes the port, and reaches no other node.
    stopNodes();
    Files.copy(
        directory.resolve("node-1/topology"),
        Files.createDirectory(directory.resolve("node-3")).resolve("topology"));
    Files.writeString(
        directory.resolve("peers"),
        "1=127.0.0.1:%d\n3=127.0.0.1:%d\n".formatted(port + 2 * NodePorts.COUNT, port));
    startNode(3);
    assertThat(fetchMetrics(readPassword())).contains("cannot check the password").endsWith("503");
  }

  /** Node 3 gets the files of a node that was down during the changes of the password. */
  @Test
  @Order(Integer.MAX_VALUE)
  @Timeout(180)
  void refusesAReplacedPasswordOnAnIsolatedNode() throws Exception {
    stopNodes();
    Path data = directory.resolve("node-3");
    Files.move(data, directory.resolve("previous-node-3"));
    Files.copy(
        directory.resolve("node-1/topology"), Files.createDirectory(data).resolve("topology"));
    Files.copy(directory.resolve("initial-password"), data.resolve("administrator-password"));
    startNode(3);
    assertThat(fetchMetrics(readPassword())).contains("recovery-password").endsWith("503");
    assertThat(fetchMetrics(readRecoveryPassword())).endsWith("200");
  }

  /** Waits until the node listens. */
  private static String fetchMetrics(String password) throws InterruptedException {
    while (true) {
      try (var _ =
          new Socket(InetAddress.getLoopbackAddress(), new NodePorts(port).getHttpPort())) {
        break;
      } catch (IOException _) {
        Thread.sleep(200);
      }
    }
    return runCurl("/metrics", "--user", "convoy:" + password);
  }

  private static String postCommand(String command, String user) {
    return runCurl(
        "/admin/" + command, "--request", "POST", "--header", "Convoy-Command: 1", "--user", user);
  }

  private static SqlClient connect(String sslMode, String user, String password)
      throws SQLException {
    return new SqlClient(
        DriverManager.getConnection(
            "jdbc:postgresql://127.0.0.1:%d/convoy?sslmode=%s&sslrootcert=%s"
                .formatted(port, sslMode, getRootCertificate()),
            user,
            password));
  }

  private static String runCurl(String path, String... options) {
    return CommandResult.run(
            Map.of(),
            Stream.concat(
                    Stream.of(
                        "curl",
                        "--silent",
                        "--noproxy",
                        "*",
                        "--write-out",
                        "%{http_code}",
                        "--cacert",
                        getRootCertificate().toString(),
                        "https://127.0.0.1:" + new NodePorts(port).getHttpPort() + path),
                    Stream.of(options))
                .toList())
        .getCheckedOutput();
  }

  private static Path getRootCertificate() {
    return directory.resolve("credentials/node/ca.crt");
  }

  private static String readPassword() throws IOException {
    return Files.readString(directory.resolve("credentials/password")).strip();
  }

  private static String readRecoveryPassword() throws IOException {
    return Files.readString(directory.resolve("credentials/recovery-password")).strip();
  }
}
