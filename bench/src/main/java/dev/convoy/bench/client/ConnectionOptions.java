package dev.convoy.bench.client;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Properties;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that say how to reach a cluster. */
public final class ConnectionOptions {
  /** The values of the driver's preferQueryMode, whose default is EXTENDED. */
  public enum Protocol {
    SIMPLE,
    EXTENDED
  }

  private static final int DEFAULT_PORT = 5544;
  private static final int CONNECT_TIMEOUT_SECONDS = 10;

  /** The SQLSTATEs of a node that is unreachable, removed or starting. */
  private static final String UNAVAILABLE_STATE_PATTERN = "08...|57P0[13]";

  @Option(
      names = "--hosts",
      split = ",",
      arity = "1..*",
      paramLabel = "HOST[:PORT]",
      description = "The nodes over which connections are spread.")
  private List<String> hosts = List.of("127.0.0.1:" + DEFAULT_PORT);

  @Option(names = "--user", description = "The user name.")
  private String user = "convoy";

  @Option(names = "--database", description = "The database name.")
  private String database = "convoy";

  @Option(
      names = "--password-file",
      description = "A file that holds the password. Without it, PGPASSWORD is used.")
  private @Nullable Path passwordFile;

  @Option(
      names = "--ssl-root-cert",
      description =
          "The certificate of the cluster's authority, against which servers are verified.")
  private @Nullable Path rootCertificate;

  @Option(
      names = "--ssl-mode",
      description = "A libpq sslmode. Default: verify-full with --ssl-root-cert, else prefer.")
  private @Nullable String sslMode;

  private @Nullable String cachedPassword;
  private final Set<String> unavailableHosts = ConcurrentHashMap.newKeySet();

  public int getHostCount() {
    return hosts.size();
  }

  /**
   * Connects to host number {@code hostIndex}, modulo the host count. Reads fail after {@code
   * socketTimeout}, unless it is zero.
   */
  public Connection openConnection(int hostIndex, Duration socketTimeout) throws SQLException {
    return openConnection(hostIndex, socketTimeout, Protocol.SIMPLE);
  }

  public Connection openConnection(int hostIndex, Duration socketTimeout, Protocol protocol)
      throws SQLException {
    return openConnection(getHost(hostIndex), socketTimeout, protocol);
  }

  /** Connects with the extended protocol to host number {@code hostIndex}, and to no other. */
  public Connection openExtendedConnection(int hostIndex) throws SQLException {
    return openConnection(getHost(hostIndex), Duration.ZERO, Protocol.EXTENDED);
  }

  /** Connects to the first available host from number {@code hostIndex} on. */
  public Connection openAvailableConnection(int hostIndex) throws SQLException {
    return openAvailableConnection(hostIndex, Protocol.SIMPLE);
  }

  /**
   * As {@link #openAvailableConnection(int)}, with the extended protocol, by which a statement with
   * a fetch size reads its rows in parts.
   */
  public Connection openStreamingConnection(int hostIndex) throws SQLException {
    return openAvailableConnection(hostIndex, Protocol.EXTENDED);
  }

  /** Tries {@link #unavailableHosts} last, so that not every connection waits for their timeout. */
  private Connection openAvailableConnection(int hostIndex, Protocol protocol) throws SQLException {
    Set<String> skippedHosts = Set.copyOf(unavailableHosts);
    List<String> candidates =
        IntStream.range(0, hosts.size())
            .mapToObj(offset -> getHost(hostIndex + offset))
            .sorted(Comparator.comparing(skippedHosts::contains))
            .toList();
    for (String host : candidates.subList(0, candidates.size() - 1)) {
      try {
        Connection connection = openConnection(host, Duration.ZERO, protocol);
        unavailableHosts.remove(host);
        return connection;
      } catch (SQLException failure) {
        if (!String.valueOf(failure.getSQLState()).matches(UNAVAILABLE_STATE_PATTERN)) {
          throw failure;
        }
        if (unavailableHosts.add(host)) {
          System.err.println("convoy: skipping host " + host + ": " + failure.getMessage());
        }
      }
    }
    return openConnection(candidates.getLast(), Duration.ZERO, protocol);
  }

  private String getHost(int hostIndex) {
    return hosts.get(Math.floorMod(hostIndex, hosts.size()));
  }

  private Connection openConnection(String host, Duration socketTimeout, Protocol protocol)
      throws SQLException {
    Properties properties = new Properties();
    properties.setProperty("user", user);
    properties.setProperty(
        "sslmode",
        Objects.requireNonNullElse(sslMode, rootCertificate == null ? "prefer" : "verify-full"));
    properties.setProperty("preferQueryMode", protocol.name().toLowerCase(Locale.ROOT));
    properties.setProperty("connectTimeout", Integer.toString(CONNECT_TIMEOUT_SECONDS));
    properties.setProperty("loginTimeout", Integer.toString(3 * CONNECT_TIMEOUT_SECONDS));
    properties.setProperty("socketTimeout", Long.toString(socketTimeout.toSeconds()));
    if (rootCertificate != null) {
      properties.setProperty("sslrootcert", rootCertificate.toString());
    }
    String password = getPassword();
    if (password != null) {
      properties.setProperty("password", password);
    }
    return DriverManager.getConnection(
        "jdbc:postgresql://"
            + (host.matches(".*:\\d+") ? host : host + ":" + DEFAULT_PORT)
            + "/"
            + database,
        properties);
  }

  /** Reads {@code passwordFile} only once, because it may be a pipe. */
  private synchronized @Nullable String getPassword() {
    if (cachedPassword == null) {
      cachedPassword = readPassword();
    }
    return cachedPassword;
  }

  private @Nullable String readPassword() {
    try {
      return passwordFile == null
          ? System.getenv("PGPASSWORD")
          : Files.readString(passwordFile).strip();
    } catch (IOException failure) {
      throw new IllegalArgumentException(
          "cannot read --password-file " + passwordFile + ": " + failure, failure);
    }
  }
}
