package dev.convoy.server.security;

import dev.convoy.cluster.access.Role;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The stored form of a role. Format 1 has no prefix, and dates from before there were table
 * privileges.
 */
final class RoleCodec {
  private static final String FORMAT_2_PREFIX = "2:";

  /** Holds the record, whose simple name is part of the encoding. */
  private interface Format1 {
    record Role(
        String name,
        boolean canLogin,
        boolean isSuperuser,
        boolean canWrite,
        @Nullable PasswordVerifier password,
        Map<String, String> settings) {}
  }

  private interface Format2 {
    record Role(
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
  }

  private RoleCodec() {}

  private static @Nullable String formatVerifier(@Nullable PasswordVerifier verifier) {
    return verifier == null ? null : verifier.toStoredForm();
  }

  static String encodeRole(Role role) {
    return FORMAT_2_PREFIX
        + AccessCatalog.encodeRecord(
            new Format2.Role(
                role.name(),
                role.id(),
                role.canLogin(),
                role.isSuperuser(),
                role.passwordVerifier() == null
                    ? null
                    : PasswordVerifier.parse(role.passwordVerifier()),
                role.groupNames(),
                role.connectionLimit(),
                role.validUntil(),
                role.settings(),
                role.ownSettings()));
  }

  static Role decodeRole(String text) {
    if (text.startsWith(FORMAT_2_PREFIX)) {
      Format2.Role role =
          AccessCatalog.decodeRecord(text.substring(FORMAT_2_PREFIX.length()), Format2.Role.class);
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
          role.ownSettings());
    }
    Format1.Role stored = AccessCatalog.decodeRecord(text, Format1.Role.class);
    return Role.create(stored.name(), 0)
        .withChanges(
            role -> {
              role.canLogin = stored.canLogin();
              role.isSuperuser = stored.isSuperuser();
              role.passwordVerifier = formatVerifier(stored.password());
              role.settings.putAll(stored.settings());
              // Every role could read all tables, and a writer could also alter and drop them.
              role.groupNames.add(PredefinedRole.READER.getRoleName());
              if (stored.canWrite()) {
                role.groupNames.add(PredefinedRole.WRITER.getRoleName());
                role.groupNames.add(PredefinedRole.OWNER.getRoleName());
              }
            });
  }
}
