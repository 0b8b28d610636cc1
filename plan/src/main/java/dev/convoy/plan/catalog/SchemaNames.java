package dev.convoy.plan.catalog;

import dev.convoy.types.ObjectKind;
import java.util.Set;

/** Classifies schemas by their names. */
public final class SchemaNames {
  public static final String PUBLIC = "public";
  public static final String PG_CATALOG = "pg_catalog";

  private static final Set<String> SYSTEM_SCHEMAS =
      Set.of(PG_CATALOG, "information_schema", "convoy");

  private SchemaNames() {}

  /**
   * Returns whether every release defines the contents of {@code schema}, and every role may read
   * them.
   */
  public static boolean isSystemSchema(String schema) {
    return SYSTEM_SCHEMAS.contains(schema);
  }

  /**
   * Returns whether CREATE SCHEMA accepts the name. No system or temporary schema has such a name.
   */
  public static boolean isUserSchema(String schema) {
    return !schema.startsWith("pg_")
        && !isSystemSchema(schema)
        && !schema.equals(IndexDescriptor.STORAGE_SCHEMA);
  }

  /** Returns the name of an object for a message, in which {@code public} is implied. */
  public static String describeName(String schema, String name) {
    return schema.equals(PUBLIC) || schema.equals(ObjectKind.NO_SCHEMA)
        ? name
        : schema + "." + name;
  }
}
