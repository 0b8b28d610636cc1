package dev.convoy.cli;

import dev.convoy.bench.client.ConnectionOptions;
import dev.convoy.cluster.NodeState;
import dev.convoy.cluster.node.NodeDirectory;
import dev.convoy.server.NodePorts;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import picocli.CommandLine;

/** One node of a local cluster. Its log and process id are kept beside its data directory. */
record LocalNode(Path clusterDirectory, int nodeId, NodePorts ports) {
  static final String HOST = "127.0.0.1";

  private static final int HEALTH_TIMEOUT_MILLIS = 2000;

  Path getDataDirectory() {
    return clusterDirectory.resolve("node-" + nodeId);
  }

  Path getLogFile() {
    return clusterDirectory.resolve("node-" + nodeId + ".log");
  }

  /** Returns a file that exists once the node has been up, and so has been a member. */
  Path getJoinMarker() {
    return clusterDirectory.resolve("node-" + nodeId + ".joined");
  }

  /** Returns the removed and abandoned ids that the node's data directory records. */
  Set<Integer> readRetiredIds() {
    try {
      return NodeDirectory.readRetiredIds(getDataDirectory());
    } catch (IOException _) {
      // The node reports an unreadable file itself, when it starts.
      return Set.of();
    }
  }

  String getPsqlCommand() {
    return "psql -h " + HOST + " -p " + ports.sqlPort() + " -U convoy convoy";
  }

  ConnectionOptions createConnectionOptions() {
    return CommandLine.populateCommand(
        new ConnectionOptions(), "--hosts=" + HOST + ":" + ports.sqlPort());
  }

  PidFile getPidFile() {
    return new PidFile(clusterDirectory.resolve("node-" + nodeId + ".pid"));
  }

  /** Starts the node in a session of its own, so that it outlives the terminal. */
  Process startProcess(List<String> options) throws IOException {
    List<String> command = new ArrayList<>();
    if (Files.isExecutable(Path.of("/usr/bin/setsid"))) {
      command.add("/usr/bin/setsid");
    }
    command.addAll(
        List.of(
            LocalCluster.getLauncher(),
            "node",
            "--directory",
            getDataDirectory().toString(),
            "--node-id",
            Integer.toString(nodeId),
            "--port",
            Integer.toString(ports.sqlPort()),
            "--pid-file",
            getPidFile().path().toString()));
    command.addAll(options);
    Process process =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(getLogFile().toFile()))
            .start();
    process.getOutputStream().close();
    return process;
  }

  /** A process that has not opened its ports yet is recovering, and one that is paused is down. */
  NodeState getState() throws IOException {
    if (getPidFile().findRunningPid().isEmpty()) {
      return NodeState.DOWN;
    }
    var connection =
        (HttpURLConnection)
            URI.create("http://" + HOST + ":" + ports.getHttpPort() + "/health")
                .toURL()
                .openConnection(java.net.Proxy.NO_PROXY);
    connection.setConnectTimeout(HEALTH_TIMEOUT_MILLIS);
    connection.setReadTimeout(HEALTH_TIMEOUT_MILLIS);
    try {
      return connection.getResponseCode() == HttpURLConnection.HTTP_OK
          ? NodeState.UP
          : NodeState.RECOVERING;
    } catch (SocketTimeoutException _) {
      return NodeState.DOWN;
    } catch (IOException _) {
      return NodeState.RECOVERING;
    } finally {
      connection.disconnect();
    }
  }

  /** Returns the first line after the byte {@code offset} of the log that has {@code text}. */
  Optional<String> findLogLine(long offset, String text) throws IOException {
    try (InputStream input = Files.newInputStream(getLogFile())) {
      input.skipNBytes(offset);
      return new String(input.readAllBytes(), StandardCharsets.ISO_8859_1)
          .lines()
          .filter(line -> line.contains(text))
          .findFirst();
    }
  }

  String readLastLogLines(int lineCount) throws IOException {
    List<String> lines = Files.readAllLines(getLogFile(), StandardCharsets.ISO_8859_1);
    return String.join("\n", lines.subList(Math.max(0, lines.size() - lineCount), lines.size()));
  }
}
