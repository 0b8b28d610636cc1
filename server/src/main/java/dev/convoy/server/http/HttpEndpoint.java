package dev.convoy.server.http;

import static java.net.HttpURLConnection.HTTP_FORBIDDEN;
import static java.net.HttpURLConnection.HTTP_NOT_FOUND;
import static java.net.HttpURLConnection.HTTP_OK;
import static java.net.HttpURLConnection.HTTP_UNAUTHORIZED;
import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.sun.net.httpserver.Authenticator;
import com.sun.net.httpserver.BasicAuthenticator;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import dev.convoy.cluster.NodeState;
import dev.convoy.cluster.access.Role;
import dev.convoy.server.activity.RoleIdentity;
import dev.convoy.server.security.AccessPolicy;
import dev.convoy.server.security.Credentials;
import dev.convoy.server.statement.NodeServices;
import dev.convoy.server.system.FileDescriptors;
import dev.convoy.types.SqlException;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;

/**
 * The HTTP server. With credentials it uses TLS, and all but /health needs the password of a role.
 */
public final class HttpEndpoint implements AutoCloseable {
  /** Followed by the name and the argument of a command of {@link AdminCommands}. */
  public static final String ADMIN_PATH = "/admin/";

  /** Required by commands. A page of another origin cannot make a browser send it. */
  public static final String COMMAND_HEADER = "Convoy-Command";

  private static final int MAX_CONNECTION_COUNT = 256;

  private static final Pattern LOOPBACK_HOST =
      Pattern.compile("(localhost|127(\\.\\d+){3}|\\[::1])(:\\d+)?");

  private record Response(int status, String contentType, String body) {
    Response(int status, String text) {
      this(status, "text/plain; charset=utf-8", text + "\n");
    }

    Response(Html page) {
      this(HTTP_OK, "text/html; charset=utf-8", page.markup());
    }
  }

  static {
    System.setProperty(
        "jdk.httpserver.maxConnections",
        Long.toString(Math.min(MAX_CONNECTION_COUNT, FileDescriptors.readLimit() / 16)));
    System.setProperty("sun.net.httpserver.maxReqTime", "30");
    System.setProperty("sun.net.httpserver.nodelay", "true");
  }

  private final NodeServices node;
  private final NodeStates nodeStates;
  private final AccessPolicy policy;
  private final PrometheusRegistry registry;
  private final BooleanSupplier isWarm;
  private final HttpServer server;

  public HttpEndpoint(
      InetSocketAddress address,
      NodeServices node,
      NodeStates nodeStates,
      AccessPolicy policy,
      PrometheusRegistry registry,
      BooleanSupplier isWarm)
      throws IOException {
    this.node = node;
    this.nodeStates = nodeStates;
    this.policy = policy;
    this.registry = registry;
    this.isWarm = isWarm;
    Credentials credentials = policy.credentials();
    server =
        credentials == null ? HttpServer.create(address, 0) : createTlsServer(address, credentials);
    server.createContext("/", this::handleExchange);
    server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    server.start();
  }

  @Override
  public void close() {
    server.stop(0);
  }

  private static HttpServer createTlsServer(InetSocketAddress address, Credentials credentials)
      throws IOException {
    HttpsServer tlsServer = HttpsServer.create(address, 0);
    tlsServer.setHttpsConfigurator(new HttpsConfigurator(credentials.tlsContext()));
    return tlsServer;
  }

  private void handleExchange(HttpExchange exchange) throws IOException {
    try (exchange) {
      Response response;
      try {
        response = createResponse(exchange);
      } catch (SqlException failure) {
        response = new Response(HTTP_UNAVAILABLE, failure.getMessage());
        exchange
            .getResponseHeaders()
            .set("Refresh", Long.toString(OverviewPage.REFRESH_PERIOD.toSeconds()));
      }
      byte[] body = response.body().getBytes(UTF_8);
      boolean hasBody = !exchange.getRequestMethod().equals("HEAD");
      exchange.getResponseHeaders().set("Content-Type", response.contentType());
      exchange
          .getResponseHeaders()
          .set(
              "Content-Security-Policy",
              "default-src 'none'; style-src 'unsafe-inline'; frame-ancestors 'none'");
      exchange.getResponseHeaders().set("Cache-Control", "no-store");
      exchange.sendResponseHeaders(response.status(), hasBody ? body.length : -1);
      if (hasBody) {
        exchange.getResponseBody().write(body);
      }
    } catch (OutOfMemoryError failure) {
      // Ends only this connection. An uncaught error would halt the node.
      throw new IOException(failure);
    }
  }

  private Response createResponse(HttpExchange exchange) throws IOException {
    String path = exchange.getRequestURI().getPath();
    if (path.equals("/health")) {
      NodeState state = node.cluster().getState();
      if (state == NodeState.UP && !isWarm.getAsBoolean()) {
        return new Response(HTTP_UNAVAILABLE, "warming up");
      }
      return new Response(
          state == NodeState.UP ? HTTP_OK : HTTP_UNAVAILABLE,
          state.name().toLowerCase(Locale.ROOT));
    }
    if (policy.credentials() != null) {
      Optional<Role> viewer = authenticate(exchange);
      return viewer.isPresent()
          ? routeRequest(exchange, path, viewer.get())
          : new Response(HTTP_UNAUTHORIZED, "the name and password of a role are required");
    }
    // A web page could otherwise reach this port through a host name that resolves to loopback.
    return LOOPBACK_HOST
            .matcher(Objects.toString(exchange.getRequestHeaders().getFirst("Host"), "localhost"))
            .matches()
        ? routeRequest(exchange, path, Role.ADMINISTRATOR)
        : new Response(
            HTTP_FORBIDDEN, "a node without credentials answers only to localhost and 127.0.0.1");
  }

  private Optional<Role> authenticate(HttpExchange exchange) {
    AtomicReference<Optional<Role>> role = new AtomicReference<>(Optional.empty());
    Authenticator.Result _ =
        new BasicAuthenticator("Convoy", UTF_8) {
          @Override
          public boolean checkCredentials(String userName, String password) {
            role.set(policy.checkPassword(userName, password));
            return requireNonNull(role.get()).isPresent();
          }
        }.authenticate(exchange);
    return requireNonNull(role.get());
  }

  private Response routeRequest(HttpExchange exchange, String path, Role viewer)
      throws IOException {
    RoleIdentity visibleOwner = viewer.isSuperuser() ? null : RoleIdentity.of(viewer);
    if (path.equals("/")) {
      return new Response(new OverviewPage(node, nodeStates, visibleOwner).renderPage());
    }
    if (path.equals("/metrics")) {
      ByteArrayOutputStream body = new ByteArrayOutputStream();
      PrometheusTextFormatWriter.create().write(body, registry.scrape());
      return new Response(HTTP_OK, PrometheusTextFormatWriter.CONTENT_TYPE, body.toString(UTF_8));
    }
    if (path.matches(StatementPage.PATH + "[1-8]?\\d{1,18}")) {
      return node.queryLog()
          .findStatement(Long.parseLong(path.substring(StatementPage.PATH.length())), visibleOwner)
          .map(statement -> new Response(new StatementPage(statement).renderPage()))
          .orElseGet(
              () ->
                  new Response(
                      HTTP_NOT_FOUND,
                      "the node of this statement no longer has it, or does not answer"));
    }
    if (path.startsWith(ADMIN_PATH) && exchange.getRequestMethod().equals("POST")) {
      if (!viewer.isSuperuser() || !exchange.getRequestHeaders().containsKey(COMMAND_HEADER)) {
        return new Response(
            HTTP_FORBIDDEN, "this command requires a superuser and the header " + COMMAND_HEADER);
      }
      return AdminCommands.runCommand(node.cluster(), path.substring(ADMIN_PATH.length()))
          .map(result -> new Response(HTTP_OK, result))
          .orElse(new Response(HTTP_NOT_FOUND, "no such command"));
    }
    return new Response(HTTP_NOT_FOUND, "not found");
  }
}
