package dev.convoy.cli.transfer.backup;

import dev.convoy.repository.store.AccessKeys;
import dev.convoy.repository.store.StoreLocation;
import java.net.URI;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Option;

/** The options that locate a backup repository. */
public final class RepositoryOptions {
  private static final Pattern S3_URI = Pattern.compile("(?i:s3)://([\\w.-]+(?:/[^/]+)*)/*");
  private static final Pattern ANY_URI = Pattern.compile("\\p{Alpha}[\\w+.-]*:/.*");

  @Option(
      names = "--repository",
      paramLabel = "URI",
      showDefaultValue = Visibility.NEVER,
      description =
          "A directory that all nodes reach under this path, or s3://BUCKET/PREFIX. The keys are in AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY.")
  private String uri = "";

  @Option(
      names = "--s3-endpoint",
      paramLabel = "URL",
      showDefaultValue = Visibility.NEVER,
      description = "An S3 server other than Amazon's.")
  private @Nullable URI endpoint;

  @Option(
      names = "--s3-region",
      paramLabel = "REGION",
      defaultValue = "${env:AWS_REGION:-${env:AWS_DEFAULT_REGION:-us-east-1}}",
      description = "The region of the bucket.")
  private String region = "";

  /** Returns whether the command uses a repository, and not a logical backup. */
  boolean isSelected(boolean hasDirectory) {
    if (hasDirectory != uri.isEmpty()) {
      throw new IllegalArgumentException("specify either --directory or --repository");
    }
    return !hasDirectory;
  }

  public StoreLocation getLocation() {
    if (uri.isEmpty()) {
      throw new IllegalArgumentException("--repository is missing");
    }
    Matcher s3Uri = S3_URI.matcher(uri);
    if (s3Uri.matches()) {
      if (endpoint != null
          && (!String.valueOf(endpoint.getScheme()).matches("https?")
              || endpoint.getHost() == null
              || endpoint.getUserInfo() != null)) {
        throw new IllegalArgumentException(
            "--s3-endpoint must have the form https://HOST[:PORT] or http://HOST[:PORT]");
      }
      return new StoreLocation(
          StoreLocation.S3_SCHEME + s3Uri.group(1),
          endpoint == null ? null : endpoint.toString(),
          region,
          AccessKeys.readEnvironment().orElse(null));
    }
    if (ANY_URI.matcher(uri).matches() && !uri.startsWith("file:")) {
      throw new IllegalArgumentException(
          "--repository must be a directory or have the form s3://BUCKET/PREFIX");
    }
    if (endpoint != null) {
      throw new IllegalArgumentException(
          "--s3-endpoint needs a --repository of the form s3://BUCKET/PREFIX, not " + uri);
    }
    Path directory = uri.startsWith("file:") ? Path.of(URI.create(uri)) : Path.of(uri);
    return new StoreLocation(directory.toAbsolutePath().normalize().toString(), null, "", null);
  }
}
