package dev.convoy.repository.store;

import com.google.common.base.Strings;
import dev.convoy.types.Tag;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The credentials for S3. */
@Tag("AccessKeys")
public record AccessKeys(String keyId, String secretKey, @Nullable String sessionToken) {
  public static Optional<AccessKeys> readEnvironment() {
    String keyId = Strings.emptyToNull(System.getenv("AWS_ACCESS_KEY_ID"));
    String secretKey = Strings.emptyToNull(System.getenv("AWS_SECRET_ACCESS_KEY"));
    return keyId == null || secretKey == null
        ? Optional.empty()
        : Optional.of(
            new AccessKeys(
                keyId, secretKey, Strings.emptyToNull(System.getenv("AWS_SESSION_TOKEN"))));
  }

  /** Removes these keys from {@code text}, since a server may quote a request in its error. */
  String redactText(String text) {
    return Stream.of(sessionToken, secretKey, keyId)
        .filter(Objects::nonNull)
        .reduce(text, (result, key) -> result.replace(key, "..."));
  }

  @Override
  public String toString() {
    return "AccessKeys[...]";
  }
}
