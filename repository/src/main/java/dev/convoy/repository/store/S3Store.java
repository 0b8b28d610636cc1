package dev.convoy.repository.store;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.io.ByteArrayInputStream;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.AbortedException;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.PutObjectResponse;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.S3Object;

/**
 * Keeps objects in S3. The region, the keys and the defaults mode are explicit, so that the SDK
 * never asks an instance metadata service.
 */
final class S3Store implements ObjectStore {
  private static final int MAX_ATTEMPT_COUNT = 5;
  private static final int HTTP_RANGE_NOT_SATISFIABLE = 416;
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration ATTEMPT_TIMEOUT = Duration.ofMinutes(5);

  private final String bucket;
  private final String keyPrefix;
  private final AccessKeys keys;
  private final S3Client client;

  S3Store(StoreLocation location) {
    String[] parts =
        (location.uri().substring(StoreLocation.S3_SCHEME.length()) + "/").split("/", 2);
    bucket = parts[0];
    keyPrefix = parts[1];
    keys =
        Optional.ofNullable(location.keys())
            .or(AccessKeys::readEnvironment)
            .orElseThrow(
                () ->
                    new SqlException(
                        SqlState.IO_ERROR,
                        location
                            + " needs the environment variables AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY"));
    S3ClientBuilder builder =
        S3Client.builder()
            .defaultsMode(DefaultsMode.STANDARD)
            .region(Region.of(location.region()))
            .credentialsProvider(
                StaticCredentialsProvider.create(
                    keys.sessionToken() == null
                        ? AwsBasicCredentials.create(keys.keyId(), keys.secretKey())
                        : AwsSessionCredentials.create(
                            keys.keyId(), keys.secretKey(), keys.sessionToken())))
            .httpClientBuilder(
                defaults ->
                    new DisconnectingClient(
                        UrlConnectionHttpClient.builder()
                            .connectionTimeout(CONNECT_TIMEOUT)
                            .socketTimeout(READ_TIMEOUT)
                            .buildWithDefaults(defaults)))
            // Several other servers refuse or misread the trailing checksums that the SDK would
            // send.
            .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
            .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
            .serviceConfiguration(configuration -> configuration.chunkedEncodingEnabled(false))
            .overrideConfiguration(
                configuration ->
                    configuration
                        .addExecutionInterceptor(new ResponseValidator())
                        .apiCallAttemptTimeout(ATTEMPT_TIMEOUT)
                        .retryStrategy(
                            AwsRetryStrategy.standardRetryStrategy().toBuilder()
                                .maxAttempts(MAX_ATTEMPT_COUNT)
                                .circuitBreakerEnabled(false)
                                .build()));
    if (location.endpoint() != null) {
      builder.endpointOverride(URI.create(location.endpoint())).forcePathStyle(true);
    }
    client = builder.build();
  }

  @Override
  public void writeObject(String key, byte[] bytes) {
    var _ = sendRequest("write", key, () -> putObject(key, bytes, null));
  }

  @Override
  public boolean tryCreateObject(String key, byte[] bytes) {
    return sendRequest(
        "write",
        key,
        () -> {
          try {
            var _ = putObject(key, bytes, "*");
            return true;
          } catch (S3Exception failure) {
            if (failure.statusCode() != HttpURLConnection.HTTP_PRECON_FAILED
                && failure.statusCode() != HttpURLConnection.HTTP_CONFLICT) {
              throw failure;
            }
            // An earlier attempt may have succeeded, and lost its reply.
            return readObject(key).filter(stored -> Arrays.equals(stored, bytes)).isPresent();
          }
        });
  }

  /**
   * A socket has no timeout for writes, and an interrupt closes it only on a virtual thread. The
   * SDK does not repeat an interrupted request, so this timeout precedes the SDK's.
   */
  private PutObjectResponse putObject(String key, byte[] bytes, @Nullable String ifNoneMatch) {
    long timeoutSeconds = ATTEMPT_TIMEOUT.minusSeconds(5).toSeconds();
    for (int attemptCount = 1; ; attemptCount++) {
      FutureTask<PutObjectResponse> upload =
          new FutureTask<>(() -> sendObject(key, bytes, ifNoneMatch));
      Thread.startVirtualThread(upload);
      try {
        return upload.get(timeoutSeconds, TimeUnit.SECONDS);
      } catch (TimeoutException failure) {
        if (attemptCount == MAX_ATTEMPT_COUNT) {
          throw AbortedException.create("the upload exceeded " + timeoutSeconds + " s", failure);
        }
      } catch (InterruptedException failure) {
        Thread.currentThread().interrupt();
        throw AbortedException.create("the upload was cancelled", failure);
      } catch (ExecutionException failure) {
        Throwables.throwIfUnchecked(requireNonNull(failure.getCause()));
        throw new AssertionError(failure);
      } finally {
        upload.cancel(true);
      }
    }
  }

  private PutObjectResponse sendObject(String key, byte[] bytes, @Nullable String ifNoneMatch) {
    return client.putObject(
        request -> request.bucket(bucket).key(keyPrefix + key).ifNoneMatch(ifNoneMatch),
        RequestBody.fromContentProvider(
            () -> new ByteArrayInputStream(bytes), bytes.length, "application/octet-stream"));
  }

  @Override
  public Optional<byte[]> readObject(String key) {
    return getObject(key, null);
  }

  @Override
  public Optional<byte[]> readRange(String key, int offset, int length) {
    return getObject(key, "bytes=" + offset + "-" + (offset + length - 1));
  }

  private Optional<byte[]> getObject(String key, @Nullable String range) {
    return sendRequest(
        "read",
        key,
        () -> {
          try {
            return Optional.of(
                client
                    .getObjectAsBytes(
                        request -> request.bucket(bucket).key(keyPrefix + key).range(range))
                    .asByteArrayUnsafe());
          } catch (NoSuchKeyException _) {
            return Optional.empty();
          } catch (S3Exception failure) {
            if (failure.statusCode() != HTTP_RANGE_NOT_SATISFIABLE) {
              throw failure;
            }
            return Optional.of(new byte[0]);
          }
        });
  }

  @Override
  public Map<String, Long> listObjects(String prefix) {
    return sendRequest(
        "list",
        prefix,
        () ->
            client
                .listObjectsV2Paginator(
                    request -> request.bucket(bucket).prefix(keyPrefix + prefix))
                .contents()
                .stream()
                .collect(
                    Collectors.toMap(
                        object -> object.key().substring(keyPrefix.length()),
                        S3Object::size,
                        (_, size) -> size)));
  }

  @Override
  public void deleteObject(String key) {
    var _ =
        sendRequest(
            "delete",
            key,
            () -> client.deleteObject(request -> request.bucket(bucket).key(keyPrefix + key)));
  }

  private <T> T sendRequest(String action, String key, Supplier<T> request) {
    try {
      return request.get();
    } catch (SdkException | UncheckedIOException failure) {
      throw new SqlException(
          SqlState.IO_ERROR,
          "cannot %s s3://%s/%s%s: %s"
              .formatted(
                  action,
                  bucket,
                  keyPrefix,
                  key,
                  keys.redactText(String.valueOf(failure.getMessage()))));
    }
  }

  @Override
  public void close() {
    client.close();
  }
}
