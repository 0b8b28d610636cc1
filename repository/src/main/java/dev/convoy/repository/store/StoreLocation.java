package dev.convoy.repository.store;

import dev.convoy.types.Tag;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * Where an {@link ObjectStore} is.
 *
 * @param uri an absolute path, or s3://BUCKET/PREFIX without a final slash
 * @param endpoint null for Amazon S3
 * @param keys null to use the AWS variables of the process that opens the store
 */
@Tag("StoreLocation")
public record StoreLocation(
    String uri, @Nullable String endpoint, String region, @Nullable AccessKeys keys) {
  public static final String S3_SCHEME = "s3://";

  /** Returns the URI with the server, since the name of a bucket is unique only on one. */
  public String formatAddress() {
    return endpoint == null ? uri : uri + " at " + endpoint.replaceFirst("/+$", "");
  }

  public ObjectStore openStore() {
    return uri.startsWith(S3_SCHEME) ? new S3Store(this) : new DirectoryStore(Path.of(uri));
  }

  @Override
  public String toString() {
    return uri;
  }
}
