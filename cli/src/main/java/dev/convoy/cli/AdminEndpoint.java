package dev.convoy.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.convoy.cluster.access.Role;
import dev.convoy.server.NodePorts;
import dev.convoy.server.http.HttpEndpoint;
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
import java.time.Duration;
import java.util.Base64;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The HTTP port of a node, which accepts commands while SQL does not work. */
final class AdminEndpoint {
  private static final Duration REQUEST_TIMEOUT = Duration.ofMinutes(1);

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

  /** Returns the body of the reply. */
  String sendCommand(String command) throws IOException, InterruptedException {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(url.resolve(HttpEndpoint.ADMIN_PATH + command))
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
      return response.body().strip();
    } catch (java.net.ConnectException failure) {
      throw new IOException("cannot connect to " + url, failure);
    }
  }
}
