package dev.convoy.types;

import org.jspecify.annotations.Nullable;

/**
 * The collations other than C. All order by code point, so only the case and class of a character
 * differ.
 */
@Tag("Collation")
public enum Collation {
  /** Letters outside ASCII have their simple Unicode case mapping. */
  C_UTF8;

  /** Returns null for the aliases of C. Raises 0A000 for any other collation. */
  public static @Nullable Collation resolveName(String name) {
    return switch (name) {
      case "C", "POSIX", "default", "ucs_basic" -> null;
      case "C.utf8", "C.UTF-8", "pg_c_utf8" -> C_UTF8;
      default -> throw SqlException.createUnsupported("collation \"" + name + "\"");
    };
  }

  public String getSqlName() {
    return "C.utf8";
  }
}
