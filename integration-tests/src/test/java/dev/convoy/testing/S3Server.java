package dev.convoy.testing;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Maps;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.convoy.testsupport.PortRange;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ProxySelector;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.function.BiConsumer;
import java.util.function.Function;

/** SeaweedFS on loopback, behind a proxy that can answer requests with errors. */
public final class S3Server implements AutoCloseable {
  public static final String BUCKET = "backups";
  public static final Map<String, String> KEY_VARIABLES =
      Map.of("AWS_ACCESS_KEY_ID", "TESTKEYID", "AWS_SECRET_ACCESS_KEY", "test-secret-key");

  private static final String PROGRAM =
      System.getProperty("s3.program", "../target/clients/seaweedfs/bin/weed");
  private static final Duration START_TIMEOUT = Duration.ofSeconds(90);
  private static final Set<String> CONNECTION_HEADERS =
      Set.of("host", "connection", "content-length", "expect", "transfer-encoding");

  private final PortRange ports = PortRange.reserve();
  private final int firstPort = Integer.getInteger("s3.firstPort", ports.getFirstPort());
  private final Process process;
  private final HttpServer proxy;
  private final HttpClient client;
  private volatile Function<HttpExchange, Optional<Fault>> faults = _ -> Optional.empty();

  /** An error response of S3. */
  public record Fault(int status, String code) {}

  public S3Server(Path directory) throws IOException, InterruptedException {
    Path configuration =
        Files.writeString(
            directory.resolve("s3.json"),
            """
        {"identities": [{"name": "test", "credentials": [{"accessKey": "%s", "secretKey": "%s"}], "actions": ["Admin", "Read", "List", "Write"]}]}"""
                .formatted(
                    KEY_VARIABLES.get("AWS_ACCESS_KEY_ID"),
                    KEY_VARIABLES.get("AWS_SECRET_ACCESS_KEY")));
    List<String> command =
        new ArrayList<>(
            List.of(
                "bash",
                "-c",
                "ulimit -d 2000000 && GOMEMLIMIT=512MiB exec \"$@\"",
                "bash",
                Path.of(PROGRAM).toAbsolutePath().toString(),
                "-logtostderr",
                "server",
                "-dir=" + directory,
                "-ip=127.0.0.1",
                "-ip.bind=127.0.0.1",
                "-master.telemetry=false",
                "-master.volumeSizeLimitMB=128",
                "-volume.max=32",
                "-volume.minFreeSpace=0",
                "-s3",
                "-s3.config=" + configuration,
                "-s3.port.iceberg=0",
                "-s3.localSocket=" + directory.resolve("s3.sock"),
                "-filer.localSocket=" + directory.resolve("filer.sock")));
    int port = firstPort;
    for (String service : List.of("s3", "filer", "master", "volume")) {
      command.add("-%s.port=%d".formatted(service, port++));
      command.add("-%s.port.grpc=%d".formatted(service, port++));
    }
    // As a proxy, the server gets the Host header that the signature covers.
    client =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .proxy(
                ProxySelector.of(
                    new InetSocketAddress(InetAddress.getLoopbackAddress(), firstPort)))
            .build();
    proxy =
        HttpServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), port),
            0,
            "/",
            this::handleExchange);
    proxy.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    proxy.start();
    process =
        new ProcessBuilder(command)
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("weed.log").toFile())
            .start();
    Runtime.getRuntime().addShutdownHook(new Thread(process::destroyForcibly));
    for (Stopwatch stopwatch = Stopwatch.createStarted(); !tryCreateBucket(); Thread.sleep(200)) {
      assertThat(process.isAlive() && stopwatch.elapsed().compareTo(START_TIMEOUT) < 0)
          .as("%s", Files.readString(directory.resolve("weed.log")))
          .isTrue();
    }
  }

  private boolean tryCreateBucket() {
    return CommandResult.run(
                Map.of(),
                List.of(
                    "curl",
                    "--fail",
                    "--noproxy",
                    "*",
                    "--max-time",
                    "5",
                    "--request",
                    "PUT",
                    "--aws-sigv4",
                    "aws:amz:us-east-1:s3",
                    "--user",
                    KEY_VARIABLES.get("AWS_ACCESS_KEY_ID")
                        + ":"
                        + KEY_VARIABLES.get("AWS_SECRET_ACCESS_KEY"),
                    "http://127.0.0.1:" + firstPort + "/" + BUCKET))
            .exitStatus()
        == 0;
  }

  public String getEndpoint() {
    return "http://127.0.0.1:" + proxy.getAddress().getPort();
  }

  public void setFaults(Function<HttpExchange, Optional<Fault>> newFaults) {
    faults = newFaults;
  }

  private void handleExchange(HttpExchange exchange) throws IOException {
    try (exchange) {
      byte[] requestBody = exchange.getRequestBody().readAllBytes();
      Fault fault = faults.apply(exchange).orElse(null);
      if (fault != null) {
        // As some servers do, it quotes the key id.
        sendResponse(
            exchange,
            fault.status(),
            "<Error><Code>%1$s</Code><Message>%1$s for %2$s</Message></Error>"
                .formatted(fault.code(), KEY_VARIABLES.get("AWS_ACCESS_KEY_ID"))
                .getBytes(UTF_8));
        return;
      }
      HttpRequest.Builder request =
          HttpRequest.newBuilder(URI.create(getEndpoint() + exchange.getRequestURI()))
              .method(
                  exchange.getRequestMethod(), HttpRequest.BodyPublishers.ofByteArray(requestBody));
      copyHeaders(exchange.getRequestHeaders(), request::header);
      HttpResponse<byte[]> response =
          client.sendAsync(request.build(), HttpResponse.BodyHandlers.ofByteArray()).join();
      copyHeaders(response.headers().map(), exchange.getResponseHeaders()::add);
      sendResponse(exchange, response.statusCode(), response.body());
    }
  }

  private static void copyHeaders(
      Map<String, List<String>> headers, BiConsumer<String, String> target) {
    Maps.filterKeys(headers, name -> !CONNECTION_HEADERS.contains(name.toLowerCase(Locale.ROOT)))
        .forEach((name, values) -> values.forEach(value -> target.accept(name, value)));
  }

  private static void sendResponse(HttpExchange exchange, int status, byte[] body)
      throws IOException {
    exchange.sendResponseHeaders(status, body.length == 0 ? -1 : body.length);
    new ByteArrayInputStream(body).transferTo(exchange.getResponseBody());
  }

  @Override
  public void close() {
    proxy.stop(0);
    client.shutdownNow();
    process.destroyForcibly().onExit().join();
    ports.close();
  }
}
