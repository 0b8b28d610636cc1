package dev.convoy.testing;

import dev.convoy.server.NodePorts;
import dev.convoy.testsupport.PortRange;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A cluster that bin/convoy runs from the test class path, in a temporary directory. Nodes are
 * numbered from 1.
 */
public final class TestCluster implements AutoCloseable {
  public static final Path LAUNCHER = Path.of("../bin/convoy").toAbsolutePath().normalize();

  private static @Nullable TestCluster shared;

  private final Path directory;

  private final PortRange ports = PortRange.reserve();

  /** Starts a cluster. {@code options} are further options of {@code cluster start}. */
  public TestCluster(int nodeCount, int shardCount, String... options) {
    try {
      directory = Files.createTempDirectory("convoy-cluster");
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    List<String> arguments =
        new ArrayList<>(
            List.of(
                "--nodes",
                "" + nodeCount,
                "--shards",
                "" + shardCount,
                "--port",
                "" + ports.getFirstPort(),
                "--cores",
                "2"));
    if (!List.of(options).contains("--memory")) {
      arguments.addAll(List.of("--memory", "1g"));
    }
    arguments.addAll(List.of(options));
    DeadNodeReporter.watchDirectory(directory);
    startNodes(arguments.toArray(String[]::new));
  }

  /**
   * Returns a cluster of 3 nodes and 8 shards that lasts until the JVM exits. Its users name their
   * tables apart.
   */
  public static synchronized TestCluster getShared() {
    if (shared == null) {
      shared = new TestCluster(3, 8);
      Runtime.getRuntime().addShutdownHook(new Thread(shared::close));
    }
    return shared;
  }

  /** Starts the data node 1, and the gateway 2, which can plan for it. */
  public static TestCluster startWithGateway() {
    TestCluster cluster = new TestCluster(1, 4);
    runConvoy(
            "cluster",
            "start",
            "--directory=" + cluster.getDirectory(),
            "--nodes=2",
            "--",
            "--role=gateway",
            "--warm-up-rounds=0")
        .getCheckedOutput();
    return cluster;
  }

  public static Map<String, String> getLauncherEnvironment() {
    return Map.of(
        "CONVOY_CLASSPATH",
        System.getProperty("java.class.path"),
        "JAVA_HOME",
        System.getProperty("java.home"));
  }

  public static CommandResult runConvoy(String... arguments) {
    return CommandResult.run(
        getLauncherEnvironment(),
        Stream.concat(Stream.of(LAUNCHER.toString()), Stream.of(arguments)).toList());
  }

  /** Starts the nodes that are down, and waits until all are up. */
  public void startNodes(String... options) {
    runConvoy(
            Stream.concat(
                    Stream.of("cluster", "start", "--directory", directory.toString()),
                    Stream.concat(Stream.of(options), Stream.of("--", "--warm-up-rounds=0")))
                .toArray(String[]::new))
        .getCheckedOutput();
  }

  public Path getDirectory() {
    return directory;
  }

  public Path getDataDirectory(int nodeId) {
    return directory.resolve("node-" + nodeId);
  }

  public int getSqlPort(int nodeId) {
    return ports.getPort((nodeId - 1) * NodePorts.COUNT);
  }

  public int getHttpPort(int nodeId) {
    return new NodePorts(getSqlPort(nodeId)).getHttpPort();
  }

  /** Returns the value of a node's Prometheus metric {@code name}, which has no labels. */
  public double readMetric(int nodeId, String name) throws IOException {
    try (InputStream page =
        URI.create("http://127.0.0.1:" + getHttpPort(nodeId) + "/metrics").toURL().openStream()) {
      return new String(page.readAllBytes(), StandardCharsets.UTF_8)
          .lines()
          .filter(line -> line.startsWith(name + " "))
          .mapToDouble(line -> Double.parseDouble(line.substring(name.length())))
          .findFirst()
          .orElseThrow();
    }
  }

  public String getJdbcUrl(int nodeId) {
    return "jdbc:postgresql://127.0.0.1:" + getSqlPort(nodeId) + "/convoy?user=convoy";
  }

  public Connection connect(int nodeId) throws SQLException {
    return DriverManager.getConnection(getJdbcUrl(nodeId));
  }

  /** Returns the variables with which libpq and similar clients reach node 1. */
  public Map<String, String> getClientEnvironment() {
    return Map.of(
        "PGHOST",
        "127.0.0.1",
        "PGPORT",
        "" + getSqlPort(1),
        "PGUSER",
        "convoy",
        "PGDATABASE",
        "convoy");
  }

  /** Returns the process of a node that is running. */
  public ProcessHandle getProcess(int nodeId) throws IOException {
    return ProcessHandle.of(
            Long.parseLong(Files.readString(directory.resolve("node-" + nodeId + ".pid")).strip()))
        .orElseThrow();
  }

  @Override
  public void close() {
    DeadNodeReporter.unwatchDirectory(directory);

    runConvoy("cluster", "stop", "--directory", directory.toString()).getCheckedOutput();
    CommandResult.run(Map.of(), List.of("rm", "-rf", directory.toString())).getCheckedOutput();
    ports.close();
  }

  /**
   * {@code user} is the name of a role without a password, optionally followed by further URL
   * parameters.
   */
  public SqlClient connectAs(int nodeId, String user) throws SQLException {
    return new SqlClient(
        DriverManager.getConnection(getJdbcUrl(nodeId).replace("user=convoy", "user=" + user)));
  }
}
