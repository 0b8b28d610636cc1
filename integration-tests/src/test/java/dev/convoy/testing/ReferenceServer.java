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
 * A PostgreSQL server with locale C, which gives the expected answers. It lasts until the JVM
 * exits.
 */
public final class ReferenceServer {
  private static final Path DEBIAN_INSTALLATIONS = Path.of("/usr/lib/postgresql");
  private static final boolean IS_ROOT = System.getProperty("user.name").equals("root");

  private static @Nullable ReferenceServer shared;

  private final Path directory;
  private final int port = PortRange.reserve().getFirstPort();

  private ReferenceServer() throws IOException {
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
    runProgram(
        "pg_ctl",
        "start",
        "--wait",
        "--log=" + directory.resolve("server.log"),
        "--options=-p "
            + port
            + " -h 127.0.0.1 -k "
            + directory
            + " -c fsync=off -c jit=off -c log_min_messages=fatal");
  }

  public static synchronized ReferenceServer getShared() throws IOException {
    if (shared == null) {
      shared = new ReferenceServer();
      Runtime.getRuntime().addShutdownHook(new Thread(shared::stop));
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

  private void stop() {
    runProgram("pg_ctl", "stop", "--mode=immediate");
    CommandResult.run(Map.of(), List.of("rm", "-rf", directory.toString())).getCheckedOutput();
  }

  /** PostgreSQL refuses to run as root. */
  private void runProgram(String name, String... arguments) {
    List<String> command =
        new ArrayList<>(IS_ROOT ? List.of("runuser", "-u", "postgres", "--") : List.of());
    command.add(findProgram(name));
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
