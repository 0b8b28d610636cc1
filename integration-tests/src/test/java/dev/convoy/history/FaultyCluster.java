package dev.convoy.history;

import dev.convoy.bench.client.ConnectionOptions;
import dev.convoy.runtime.DurableFiles;
import dev.convoy.server.NodePorts;
import dev.convoy.server.security.CredentialsGenerator;
import dev.convoy.testing.CommandResult;
import dev.convoy.testing.TestCluster;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.net.ssl.HttpsURLConnection;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;

/**
 * Node processes behind a {@link PartitionProxy}, with the operations from which faults are
 * composed. Node ids count from 1. A process id is the id of its node, negated for a second
 * process.
 */
final class FaultyCluster implements AutoCloseable {
  static final Duration REPLACEMENT_DELAY = Duration.ofSeconds(10);
  private static final String SECOND_PROCESS_HOST = "127.0.0.3";
  private static final int SHARD_COUNT = 8;
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final int HEALTH_TIMEOUT_MILLISECONDS = 2000;

  private final Path directory;
  private final Layout layout;

  /** The founders and the nodes that were added since. */
  private final Map<Integer, String> roles = new ConcurrentSkipListMap<>();

  private final int firstPort;
  private final List<String> nodeOptions;
  private final Map<Integer, Process> processes = new ConcurrentHashMap<>();
  private final PartitionProxy proxy = new PartitionProxy(processes);

  /** The length of each log file when its latest process started. */
  private final Map<Integer, Long> logOffsets = new ConcurrentHashMap<>();

  private final Map<Integer, Supplier<List<String>>> commandPrefixes = new ConcurrentHashMap<>();
  private final Map<Integer, String> classPaths = new ConcurrentHashMap<>();
  private int temporaryNodeId;

  /** Null without TLS. */
  private final @Nullable CredentialsGenerator credentials;

  private final Thread shutdownHook =
      new Thread(() -> processes.values().forEach(Process::destroyForcibly));

  /** {@code founderRoles} has the roles of the nodes from 1 on. */
  record Layout(
      List<String> founderRoles, int shardCount, Duration replacementDelay, int zoneCount) {
    Layout(List<String> founderRoles, int shardCount, Duration replacementDelay) {
      this(founderRoles, shardCount, replacementDelay, 0);
    }

    Layout withZones(int count) {
      return new Layout(founderRoles, shardCount, replacementDelay, count);
    }

    /** Returns the founders of each zone, which have consecutive ids. */
    List<List<Integer>> listZones() {
      return List.copyOf(
          IntStream.rangeClosed(1, founderRoles.size())
              .boxed()
              .collect(
                  Collectors.groupingBy(this::formatZoneSuffix, TreeMap::new, Collectors.toList()))
              .values());
    }

    private String formatZoneSuffix(int founderId) {
      return zoneCount == 0 ? "" : "@z" + (founderId - 1) * zoneCount / founderRoles.size();
    }

    /** With a {@code metadataNodeCount} of 0, every node has all roles. */
    static Layout create(int nodeCount, int metadataNodeCount) {
      List<String> roles = new ArrayList<>(Collections.nCopies(metadataNodeCount, "metadata"));
      roles.addAll(
          Collections.nCopies(
              nodeCount - metadataNodeCount, metadataNodeCount == 0 ? "all" : "data"));
      return new Layout(roles, SHARD_COUNT, REPLACEMENT_DELAY);
    }
  }

  FaultyCluster(
      Path directory, Layout layout, int firstPort, boolean usesTls, String... nodeOptions)
      throws IOException, InterruptedException, GeneralSecurityException {
    this.nodeOptions = List.of(nodeOptions);
    this.directory = Files.createDirectories(directory);
    this.layout = layout;
    this.firstPort = firstPort;
    credentials = usesTls ? new CredentialsGenerator(directory.resolve("credentials")) : null;
    if (credentials != null) {
      credentials.createCredentials(
          List.of("127.0.0.1", SECOND_PROCESS_HOST, PartitionProxy.ADDRESS.getHostAddress()));
    }
    Runtime.getRuntime().addShutdownHook(shutdownHook);
    for (String role : layout.founderRoles()) {
      var _ = addNode(role);
    }
  }

  /** Starts a node with the next id, and returns that id. */
  int addNode(String role) throws IOException {
    int nodeId = roles.size() + 1;
    roles.put(nodeId, role);
    setClockOffset(nodeId, Duration.ZERO);
    proxy.addNode(nodeId, getPorts(nodeId).getClusterPort());
    startNode(nodeId);
    return nodeId;
  }

  List<Integer> getNodeIds() {
    return List.copyOf(roles.keySet());
  }

  /**
   * Starts an empty node that has no clients, and returns its new id. Such nodes share their ports
   * and files, so only one may run.
   */
  int startTemporaryNode() throws IOException {
    int slot = roles.size() + 1;
    if (temporaryNodeId == 0) {
      setClockOffset(slot, Duration.ZERO);
      proxy.addNode(slot, getPorts(slot).getClusterPort());
    }
    temporaryNodeId = Math.max(slot, temporaryNodeId + 1);
    eraseDisk(slot);
    startNode(slot);
    return temporaryNodeId;
  }

  void killTemporaryNode() throws InterruptedException {
    killNodes(List.of(roles.size() + 1));
  }

  /** Starts another process as {@code nodeId}, with an empty disk, and returns its process id. */
  int startSecondProcess(int nodeId) throws IOException {
    eraseDisk(-nodeId);
    startNode(-nodeId);
    return -nodeId;
  }

  static String getListenHost(int processId) {
    return processId > 0 ? "127.0.0.1" : SECOND_PROCESS_HOST;
  }

  boolean isFenced(int processId) {
    try (InputStream log = Files.newInputStream(getLogFile(processId))) {
      log.skipNBytes(logOffsets.get(processId));
      return new String(log.readAllBytes(), StandardCharsets.UTF_8)
          .contains("This process takes no further part in the cluster");
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /** Runs a {@code convoy admin} command that uses the HTTP port of {@code nodeId}, without TLS. */
  CommandResult runAdminCommand(int nodeId, String... arguments) {
    List<String> command = new ArrayList<>(List.of(TestCluster.LAUNCHER.toString(), "admin"));
    command.addAll(List.of(arguments));
    command.addAll(List.of("--url", "http://127.0.0.1:" + getPorts(nodeId).getHttpPort()));
    return CommandResult.run(TestCluster.getLauncherEnvironment(), command);
  }

  Layout getLayout() {
    return layout;
  }

  PartitionProxy getProxy() {
    return proxy;
  }

  NodePorts getPorts(int nodeId) {
    return new NodePorts(firstPort + (nodeId - 1) * NodePorts.COUNT);
  }

  Path getDataDirectory(int nodeId) {
    return directory.resolve("node-" + nodeId);
  }

  Path getLogFile(int nodeId) {
    return directory.resolve("node-" + nodeId + ".log");
  }

  private Path getBackupDirectory(int nodeId) {
    return directory.resolve("backup-" + nodeId);
  }

  ConnectionOptions createConnectionOptions() {
    List<String> arguments =
        new ArrayList<>(
            List.of(
                "--hosts",
                getNodeIds().stream()
                    .map(nodeId -> "127.0.0.1:" + getPorts(nodeId).sqlPort())
                    .collect(Collectors.joining(","))));
    if (credentials != null) {
      arguments.addAll(
          List.of(
              "--password-file",
              credentials.getPasswordFile().toString(),
              "--ssl-root-cert",
              credentials.getAuthorityCertificate().toString()));
    }
    return CommandLine.populateCommand(new ConnectionOptions(), arguments.toArray(String[]::new));
  }

  /** Makes the later processes of {@code nodeId} start through the command {@code prefix}. */
  void setCommandPrefix(int nodeId, Supplier<List<String>> prefix) {
    commandPrefixes.put(nodeId, prefix);
  }

  /** Makes the later processes of {@code nodeId} run the build on {@code classPath}. */
  void setClassPath(int nodeId, String classPath) {
    classPaths.put(nodeId, classPath);
  }

  void startNode(int processId) throws IOException {
    int nodeId = Math.abs(processId);
    String peers =
        IntStream.rangeClosed(1, layout.founderRoles().size())
            .mapToObj(
                id ->
                    id
                        + "="
                        + PartitionProxy.ADDRESS.getHostAddress()
                        + ":"
                        + getPorts(id).sqlPort()
                        + "/"
                        + layout.founderRoles().get(id - 1)
                        + layout.formatZoneSuffix(id))
            .collect(Collectors.joining(","));
    ProcessBuilder builder =
        new ProcessBuilder(
            TestCluster.LAUNCHER.toString(),
            "node",
            "--directory",
            getDataDirectory(processId).toString(),
            "--listen",
            getListenHost(processId),
            "--node-id",
            Integer.toString(roles.containsKey(nodeId) ? nodeId : temporaryNodeId),
            "--peers",
            peers,
            "--shards",
            Integer.toString(layout.shardCount()),
            "--replacement-delay-s",
            Long.toString(layout.replacementDelay().toSeconds()),
            "--role",
            roles.getOrDefault(nodeId, "all"),
            "--advertise",
            PartitionProxy.ADDRESS.getHostAddress(),
            "--port",
            Integer.toString(getPorts(nodeId).sqlPort()),
            "--memory",
            "768m",
            "--cores",
            "2");
    builder.command().addAll(nodeOptions);
    builder.command().addAll(0, commandPrefixes.getOrDefault(processId, List::of).get());
    if (credentials != null) {
      builder.command().addAll(List.of("--credentials", credentials.getNodeDirectory().toString()));
    }
    builder.environment().putAll(TestCluster.getLauncherEnvironment());
    builder
        .environment()
        .compute(
            "CONVOY_CLASSPATH", (_, classPath) -> classPaths.getOrDefault(processId, classPath));
    findClockLibrary()
        .ifPresent(
            library ->
                builder
                    .environment()
                    .putAll(
                        Map.of(
                            "LD_PRELOAD",
                            library.toString(),
                            "FAKETIME_TIMESTAMP_FILE",
                            getClockFile(nodeId).toString(),
                            "FAKETIME_CACHE_DURATION",
                            "1",
                            "FAKETIME_DONT_FAKE_MONOTONIC",
                            "1",
                            "FAKETIME_FORCE_MONOTONIC_FIX",
                            "0",
                            "NO_FAKE_STAT",
                            "1")));
    logOffsets.put(processId, getLogFile(processId).toFile().length());
    processes.put(
        processId,
        builder
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(getLogFile(processId).toFile()))
            .start());
  }

  /** Sends SIGKILL to all the nodes, and then waits for them. */
  void killNodes(List<Integer> nodeIds) throws InterruptedException {
    for (Process process :
        nodeIds.stream().map(nodeId -> processes.get(nodeId).destroyForcibly()).toList()) {
      process.waitFor();
    }
  }

  /** Sends SIGTERM to all the nodes, and then waits for them. */
  void stopNodes(List<Integer> nodeIds) {
    nodeIds.forEach(nodeId -> processes.get(nodeId).destroy());
    nodeIds.forEach(nodeId -> awaitExit(processes.get(nodeId)));
  }

  /** For a process that has exited, onExit waits for whichever process now has its id. */
  private static void awaitExit(Process process) {
    if (process.isAlive()) {
      process.onExit().join();
    }
  }

  void signalNode(int nodeId, String signal) {
    Process process = processes.get(nodeId);
    if (!process.isAlive()) {
      throw new IllegalStateException("node " + nodeId + " has exited before SIG" + signal);
    }
    runCommand("kill", "-" + signal, Long.toString(process.pid()));
  }

  /**
   * Returns libfaketime if the property {@code convoy.faketime} names it. Log times are then those
   * of the shifted clocks.
   */
  static Optional<Path> findClockLibrary() {
    return Optional.ofNullable(System.getProperty("convoy.faketime")).map(Path::of);
  }

  private Path getClockFile(int nodeId) {
    return directory.resolve("clock-" + nodeId).toAbsolutePath();
  }

  void setClockOffset(int nodeId, Duration offset) throws IOException {
    Path newFile =
        Files.writeString(
            directory.resolve("clock.new"),
            String.format(Locale.ROOT, "%+d%n", offset.toSeconds()));
    Files.move(newFile, getClockFile(nodeId), StandardCopyOption.ATOMIC_MOVE);
  }

  void setDiskFull(int nodeId, boolean isFull) {
    if (processes.get(nodeId).isAlive()) {
      runCommand(
          "prlimit",
          "--pid",
          Long.toString(processes.get(nodeId).pid()),
          "--fsize=" + (isFull ? "0" : "unlimited") + ":");
    }
  }

  private static void runCommand(String... command) {
    CommandResult.run(Map.of(), List.of(command)).getCheckedOutput();
  }

  /** Deletes everything but the logs from the directory of a closed cluster. */
  static void deleteDisks(Path directory) throws IOException {
    try (Stream<Path> paths = Files.list(directory)) {
      paths.filter(Files::isDirectory).forEach(disk -> runCommand("rm", "-rf", disk.toString()));
    }
  }

  /** Has the effect of a reboot on the machine of a stopped node. */
  void clearSharedMemory(int nodeId) throws IOException {
    DurableFiles.readFile(getDataDirectory(nodeId).resolve("cluster-id"))
        .ifPresent(
            clusterId ->
                runCommand(
                    "sh",
                    "-c",
                    "rm -f /dev/shm/convoy-$(id -u)/%s-node%d-*"
                        .formatted(HexFormat.of().formatHex(clusterId), nodeId)));
  }

  void eraseDisk(int nodeId) {
    runCommand("rm", "-rf", getDataDirectory(nodeId).toString());
    runCommand("mkdir", getDataDirectory(nodeId).toString());
  }

  /** Both processes must have exited. */
  void moveDisk(int sourceId, int targetId) throws IOException {
    eraseDisk(targetId);
    Files.move(
        getDataDirectory(sourceId),
        getDataDirectory(targetId),
        StandardCopyOption.REPLACE_EXISTING);
  }

  /** Makes every running node write its threads' stacks to its log. */
  void dumpThreads() throws InterruptedException {
    getNodeIds().stream()
        .filter(nodeId -> processes.get(nodeId).isAlive())
        .forEach(nodeId -> signalNode(nodeId, "QUIT"));
    Thread.sleep(HEALTH_TIMEOUT_MILLISECONDS);
  }

  /** Copies the disk of a node that is stopped. */
  void saveBackup(int nodeId) {
    runCommand("rm", "-rf", getBackupDirectory(nodeId).toString());
    runCommand(
        "cp", "-a", getDataDirectory(nodeId).toString(), getBackupDirectory(nodeId).toString());
  }

  boolean hasBackup(int nodeId) {
    return Files.isDirectory(getBackupDirectory(nodeId));
  }

  void restoreBackup(int nodeId) {
    eraseDisk(nodeId);
    runCommand("cp", "-a", getBackupDirectory(nodeId) + "/.", getDataDirectory(nodeId).toString());
  }

  /**
   * Inverts one byte in each of up to {@code fileCount} random files of a stopped node, and returns
   * their positions.
   */
  List<String> corruptFiles(int nodeId, int fileCount, Random random) throws IOException {
    List<Path> files;
    try (Stream<Path> paths = Files.walk(getDataDirectory(nodeId))) {
      files =
          new ArrayList<>(
              paths
                  .filter(path -> Files.isRegularFile(path) && path.toFile().length() > 0)
                  // The warm-up files are deleted at every start.
                  .filter(path -> !path.startsWith(getDataDirectory(nodeId).resolve("warm-up")))
                  .sorted()
                  .toList());
    }
    Collections.shuffle(files, random);
    List<String> positions = new ArrayList<>();
    for (Path file : files.subList(0, Math.min(fileCount, files.size()))) {
      byte[] bytes = Files.readAllBytes(file);
      // A preallocated file ends with zeros that nothing reads.
      int usedLength = bytes.length;
      while (usedLength > 1 && bytes[usedLength - 1] == 0) {
        usedLength--;
      }
      int offset = random.nextInt(usedLength);
      bytes[offset] = (byte) ~bytes[offset];
      Files.write(file, bytes);
      positions.add(getDataDirectory(nodeId).relativize(file) + "@" + offset);
    }
    return positions;
  }

  /**
   * Returns the nodes that are not up after {@code timeout}, or at once those whose process has
   * exited.
   */
  List<Integer> waitUntilUp(Duration timeout) throws InterruptedException {
    return waitUntilUp(getNodeIds(), timeout);
  }

  List<Integer> waitUntilUp(List<Integer> nodeIds, Duration timeout) throws InterruptedException {
    long deadline = System.nanoTime() + timeout.toNanos();
    while (true) {
      List<Integer> missing = nodeIds.stream().filter(nodeId -> !isUp(nodeId)).toList();
      if (missing.isEmpty()
          || System.nanoTime() > deadline
          || missing.stream().anyMatch(nodeId -> !processes.get(nodeId).isAlive())) {
        return missing;
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }

  private boolean isUp(int nodeId) {
    return fetchPage(nodeId, "/health").isPresent();
  }

  /**
   * Returns those of the metrics {@code names} that a node has not reported as 0 within {@code
   * timeout}.
   */
  List<String> waitUntilZero(int nodeId, List<String> names, Duration timeout)
      throws InterruptedException {
    long deadline = System.nanoTime() + timeout.toNanos();
    List<String> remaining = new ArrayList<>(names);
    while (!remaining.isEmpty() && System.nanoTime() - deadline < 0) {
      Thread.sleep(POLL_INTERVAL);
      List<String> lines = fetchPage(nodeId, "/metrics").orElse("").lines().toList();
      remaining.removeIf(name -> lines.contains(name + " 0.0"));
    }
    return remaining;
  }

  /** Returns nothing unless the node answers with status 200. */
  Optional<String> fetchPage(int processId, String path) {
    try {
      HttpURLConnection request =
          (HttpURLConnection)
              URI.create(
                      (credentials == null ? "http" : "https")
                          + "://"
                          + getListenHost(processId)
                          + ":"
                          + getPorts(Math.abs(processId)).getHttpPort()
                          + path)
                  .toURL()
                  .openConnection(java.net.Proxy.NO_PROXY);
      if (credentials != null) {
        SslContext context =
            SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .trustManager(credentials.getAuthorityCertificate().toFile())
                .build();
        ((HttpsURLConnection) request)
            .setSSLSocketFactory(((JdkSslContext) context).context().getSocketFactory());
        if (!path.equals("/health")) {
          String login = "convoy:" + Files.readString(credentials.getPasswordFile()).strip();
          request.setRequestProperty(
              "Authorization",
              "Basic "
                  + Base64.getEncoder().encodeToString(login.getBytes(StandardCharsets.UTF_8)));
        }
      }
      request.setConnectTimeout(HEALTH_TIMEOUT_MILLISECONDS);
      request.setReadTimeout(HEALTH_TIMEOUT_MILLISECONDS);
      try {
        return request.getResponseCode() == HttpURLConnection.HTTP_OK
            ? Optional.of(
                new String(request.getInputStream().readAllBytes(), StandardCharsets.UTF_8))
            : Optional.empty();
      } finally {
        request.disconnect();
      }
    } catch (IOException _) {
      return Optional.empty();
    }
  }

  @Override
  public void close() throws IOException {
    processes.values().forEach(process -> awaitExit(process.destroyForcibly()));
    Runtime.getRuntime().removeShutdownHook(shutdownHook);
    proxy.close();
  }
}
