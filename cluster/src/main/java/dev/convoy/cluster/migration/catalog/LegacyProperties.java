package dev.convoy.cluster.migration.catalog;

import dev.convoy.cluster.access.Role;
import dev.convoy.types.Tag;
import dev.convoy.types.io.RecordCodec;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Decodes the values of the properties of a {@link LegacySchema}. */
final class LegacyProperties {
  private static final String ROLE_FORMAT_2_PREFIX = "2:";

  @Tag("DefaultSettings")
  record DefaultSettings(Map<String, String> values) {}

  @Tag("PasswordVerifier")
  private record PasswordVerifier(
      int iterationCount, byte[] salt, byte[] storedKey, byte[] serverKey) {}

  /** Has no prefix, and dates from before there were table privileges. */
  @Tag("Role")
  private record Format1Role(
      String name,
      boolean canLogin,
      boolean isSuperuser,
      boolean canWrite,
      @Nullable PasswordVerifier password,
      Map<String, String> settings) {}

  @Tag("Role")
  private record Format2Role(
      String name,
      long id,
      boolean canLogin,
      boolean isSuperuser,
      @Nullable PasswordVerifier password,
      Set<String> groupNames,
      int connectionLimit,
      @Nullable Long validUntil,
      Map<String, String> settings,
      Map<String, String> ownSettings) {}

  private LegacyProperties() {}

  static <T> T decodeRecord(String value, Class<T> type) {
    return RecordCodec.decode(Base64.getDecoder().decode(value), type);
  }

  static Role decodeRole(String value) {
    if (value.startsWith(ROLE_FORMAT_2_PREFIX)) {
      Format2Role role =
          decodeRecord(value.substring(ROLE_FORMAT_2_PREFIX.length()), Format2Role.class);
      return new Role(
          role.name(),
          role.id(),
          role.canLogin(),
          role.isSuperuser(),
          formatVerifier(role.password()),
          role.groupNames(),
          role.connectionLimit(),
          role.validUntil(),
          role.settings(),
          role.ownSettings(),
          false,
          null);
    }
    Format1Role stored = decodeRecord(value, Format1Role.class);
    return Role.create(stored.name(), 0)
        .withChanges(
            role -> {
              role.canLogin = stored.canLogin();
              role.isSuperuser = stored.isSuperuser();
              role.passwordVerifier = formatVerifier(stored.password());
              role.settings.putAll(stored.settings());
              // Every role could read all tables, and a writer could also alter and drop them.
              role.groupNames.add("pg_read_all_data");
              if (stored.canWrite()) {
                role.groupNames.addAll(List.of("pg_write_all_data", "convoy_own_all_tables"));
              }
            });
  }

  private static @Nullable String formatVerifier(@Nullable PasswordVerifier verifier) {
    Base64.Encoder encoder = Base64.getEncoder();
    return verifier == null
        ? null
        : "SCRAM-SHA-256$"
            + verifier.iterationCount()
            + ":"
            + encoder.encodeToString(verifier.salt())
            + "$"
            + encoder.encodeToString(verifier.storedKey())
            + ":"
            + encoder.encodeToString(verifier.serverKey());
  }
}
