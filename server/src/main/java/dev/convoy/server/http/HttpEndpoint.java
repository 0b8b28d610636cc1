package dev.convoy.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.BasicAuthenticator;
import com.sun.net.httpserver.HttpContext;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import dev.convoy.cluster.NodeState;
import dev.convoy.server.security.AccessPolicy;
import dev.convoy.server.security.Credentials;
import dev.convoy.server.security.PasswordVerifier;
import dev.convoy.server.statement.NodeServices;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.InetSocketAddress;
import java.util.Locale;
import java.util.concurrent.Executors;

/**
 * The HTTP server. With credentials it uses TLS, and all but /health needs the password of a role.
 */
public final class HttpEndpoint implements AutoCloseable {
  /** Followed by a node id. */
  public static final String ABANDON_PATH = "/admin/abandon-node/";

  /** Required by commands. A page of another origin cannot make a browser send it. */
  public static final String COMMAND_HEADER = "Convoy-Command";

  private static final String TEXT_TYPE = "text/plain; charset=utf-8";
  private static final String REALM = "Convoy";

  static {
    System.setProperty("jdk.httpserver.maxConnections", "256");
    System.setProperty("sun.net.httpserver.maxReqTime", "30");
    System.setProperty("sun.net.httpserver.nodelay", "true");
  }

  private final HttpServer server;

  public HttpEndpoint(
      InetSocketAddress address,
      NodeServices node,
      AccessPolicy policy,
      PrometheusRegistry registry)
      throws IOException {
    Credentials credentials = policy.credentials();
    server =
        credentials == null ? HttpServer.create(address, 0) : createTlsServer(address, credentials);
    server.createContext(
        "/health",
        exchange -> {
          NodeState state = node.cluster().getState();
          sendResponse(
              exchange,
              state == NodeState.UP
                  ? HttpURLConnection.HTTP_OK
                  : HttpURLConnection.HTTP_UNAVAILABLE,
              TEXT_TYPE,
              state.name().toLowerCase(Locale.ROOT) + "\n");
        });
    HttpContext metrics =
        server.createContext(
            "/metrics",
            exchange -> {
              ByteArrayOutputStream body = new ByteArrayOutputStream();
              PrometheusTextFormatWriter.create().write(body, registry.scrape());
              sendResponse(
                  exchange,
                  HttpURLConnection.HTTP_OK,
                  PrometheusTextFormatWriter.CONTENT_TYPE,
                  body.toString(UTF_8));
            });
    if (credentials != null) {
      metrics.setAuthenticator(
          new BasicAuthenticator(REALM, UTF_8) {
            @Override
            public boolean checkCredentials(String userName, String password) {
              PasswordVerifier verifier = policy.getChallenge(userName).password();
              return verifier != null && verifier.matchesPassword(password);
            }
          });
    }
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

  private static void sendResponse(
      HttpExchange exchange, int status, String contentType, String body) throws IOException {
    try (exchange) {
      byte[] bytes = body.getBytes(UTF_8);
      boolean hasBody = !exchange.getRequestMethod().equals("HEAD");
      exchange.getResponseHeaders().set("Content-Type", contentType);
      exchange.sendResponseHeaders(status, hasBody ? bytes.length : -1);
      if (hasBody) {
        exchange.getResponseBody().write(bytes);
      }
    }
  }
}
