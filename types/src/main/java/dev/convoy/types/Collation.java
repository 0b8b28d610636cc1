package dev.convoy.types;

import org.jspecify.annotations.Nullable;

/**
 * Decides which characters have a case and a class. All collations order by code point. Null stands
 * for the {@link DefaultCollation}.
 */
@Tag("Collation")
public enum Collation {
  /** Letters outside ASCII have their simple Unicode case mapping. */
  C_UTF8,

  /** Only ASCII letters have a case. It is stored from cluster version 6 on. */
  C;

  /** Returns null for "default". Raises 0A000 for a collation that does not order by code point. */
  public static @Nullable Collation resolveName(String name) {
    return switch (name) {
      case "default" -> null;
      case "C", "POSIX", "ucs_basic" -> C;
      case "C.utf8", "C.UTF-8", "pg_c_utf8" -> C_UTF8;
      default -> throw SqlException.createUnsupported("collation \"" + name + "\"");
    };
  }

  /**
   * Returns the collation of an operation on two operands of equal strength. The default yields.
   * Two different collations conflict, which gives the default.
   */
  public static @Nullable Collation merge(@Nullable Collation first, @Nullable Collation second) {
    return first == null || first == second ? second : second == null ? first : null;
  }

  public String getSqlName() {
    return this == C ? "C" : "C.utf8";
  }
}
