package dev.convoy.types;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * What a null {@link SqlType#collation} means in a cluster, and by which rules its expressions
 * derive their collations. It changes only while no stored object depends on it.
 *
 * <p>Text that names no collation has null, so it has the same types and plans in every cluster. A
 * named collation is kept even if it equals the default, because it conflicts with the other one.
 */
@Tag("DefaultCollation")
public enum DefaultCollation {
  /**
   * C with the rules of release 0.3.1, under which its stored definitions keep their meaning. A
   * catalog or an index that stores no default collation has this one.
   */
  LEGACY_C("C.legacy"),
  C("C"),
  C_UTF8("C.utf8");

  /** The parameter of ALTER DATABASE ... SET that changes it. */
  public static final String SETTING_NAME = "lc_ctype";

  private final String sqlName;

  DefaultCollation(String sqlName) {
    this.sqlName = sqlName;
  }

  /** Raises 22023 unless {@code name} is a {@link #getSqlName} or an alias of one. */
  public static DefaultCollation parseName(String name) {
    String canonicalName =
        name.matches("C\\.(?i)utf-?8|pg_c_utf8")
            ? C_UTF8.sqlName
            : name.matches("c|POSIX") ? C.sqlName : name;
    return Arrays.stream(values())
        .filter(value -> value.sqlName.equals(canonicalName))
        .findFirst()
        .orElseThrow(
            () ->
                new SqlException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "invalid value for parameter \"%s\": \"%s\"; use 'C' or 'C.utf8'"
                        .formatted(SETTING_NAME, name)));
  }

  public String getSqlName() {
    return sqlName;
  }

  /** Returns the statement that makes this the default of a cluster. */
  public String formatAlteration() {
    return "ALTER DATABASE convoy SET %s = '%s'".formatted(SETTING_NAME, sqlName);
  }

  public boolean isLegacy() {
    return this == LEGACY_C;
  }

  public Collation getCollation() {
    return this == C_UTF8 ? Collation.C_UTF8 : Collation.C;
  }

  /** Returns whether text with {@code collation} has the letters of Unicode. */
  public boolean isUnicode(@Nullable Collation collation) {
    return (collation == null ? getCollation() : collation) == Collation.C_UTF8;
  }

  /** Returns null if {@code collation} equals this default. */
  public @Nullable Collation normalize(@Nullable Collation collation) {
    return collation == getCollation() ? null : collation;
  }

  /** As {@link #normalize(Collation)}, for the collation of {@code type}. */
  public SqlType normalize(SqlType type) {
    return type.withCollation(normalize(type.getCollation()));
  }
}
