package dev.convoy.testing;

import dev.convoy.testsupport.PortRange;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A PostgreSQL server with locale C, which gives the expected answers. The shared one lasts until
 * the JVM exits.
 */
public final class ReferenceServer implements AutoCloseable {
  private static final Path DEBIAN_INSTALLATIONS = Path.of("/usr/lib/postgresql");
  private static final boolean IS_ROOT = System.getProperty("user.name").equals("root");

  private static @Nullable ReferenceServer shared;

  private final Path directory;
  private final int port = PortRange.reserve().getFirstPort();

  private final @Nullable Path installation;
  private final String options;

  /**
   * Starts the server in {@code installation}, or the system's if that is null, with further {@code
   * options}.
   */
  public ReferenceServer(@Nullable Path installation, String options) throws IOException {
    this.installation = installation;
    this.options = options;
    directory = Files.createTempDirectory("convoy-postgres");
    if (IS_ROOT) {
      CommandResult.run(Map.of(), List.of("chown", "postgres", directory.toString()))
          .getCheckedOutput();
    }
    runProgram(
        "initdb",
        "--username=convoy",
        "--auth=trust",
        "--locale=C",
        "--encoding=UTF8",
        "--no-sync");
    start();
  }

  public void start() {
    runProgram(
        "pg_ctl",
        "start",
        "--wait",
        "--log=" + directory.resolve("server.log"),
        "--options=-p "
            + port
            + " -h 127.0.0.1 -k "
            + directory
            + " -c fsync=off -c jit=off -c log_min_messages=fatal "
            + options);
  }

  public static synchronized ReferenceServer getShared() throws IOException {
    if (shared == null) {
      shared = new ReferenceServer(null, "");
      Runtime.getRuntime().addShutdownHook(new Thread(shared::close));
    }
    return shared;
  }

  public int getPort() {
    return port;
  }

  public Connection connect() throws SQLException {
    return DriverManager.getConnection(
        "jdbc:postgresql://127.0.0.1:" + port + "/postgres?user=convoy");
  }

  public Path getDirectory() {
    return directory;
  }

  /** Stops without a checkpoint, as a crash does. */
  public void kill() {
    runProgram("pg_ctl", "stop", "--mode=immediate");
  }

  @Override
  public void close() {
    kill();
    CommandResult.run(Map.of(), List.of("rm", "-rf", directory.toString())).getCheckedOutput();
  }

  /** PostgreSQL refuses to run as root. */
  private void runProgram(String name, String... arguments) {
    List<String> command =
        new ArrayList<>(IS_ROOT ? List.of("runuser", "-u", "postgres", "--") : List.of());
    command.add(
        installation == null
            ? findProgram(name)
            : installation.resolve("bin").resolve(name).toString());
    command.addAll(List.of(arguments));
    CommandResult.run(Map.of("PGDATA", directory.toString()), command).getCheckedOutput();
  }

  /** Debian keeps the server's programs out of PATH. */
  private static String findProgram(String name) {
    try (Stream<Path> versions = Files.list(DEBIAN_INSTALLATIONS)) {
      return versions
          .map(version -> version.resolve("bin").resolve(name))
          .filter(Files::isExecutable)
          .map(Path::toString)
          .min(Comparator.naturalOrder())
          .orElse(name);
    } catch (IOException _) {
      return name;
    }
  }
}
