package dev.convoy.server.security;

import java.util.Map;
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

  private RoleCodec() {}

  static String encodeRole(Role role) {
    return FORMAT_2_PREFIX + AccessCatalog.encodeRecord(role);
  }

  static Role decodeRole(String text) {
    if (text.startsWith(FORMAT_2_PREFIX)) {
      return AccessCatalog.decodeRecord(text.substring(FORMAT_2_PREFIX.length()), Role.class);
    }
    Format1.Role stored = AccessCatalog.decodeRecord(text, Format1.Role.class);
    return Role.create(stored.name(), 0)
        .withChanges(
            role -> {
              role.canLogin = stored.canLogin();
              role.isSuperuser = stored.isSuperuser();
              role.password = stored.password();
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
