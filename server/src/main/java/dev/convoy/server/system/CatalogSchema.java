package dev.convoy.server.system;

import com.google.common.base.Ascii;
import dev.convoy.server.activity.TemporarySchema;

/** A row of {@code pg_namespace}. The OIDs also appear in the SQL scripts. */
enum CatalogSchema {
  PG_CATALOG(11),
  PUBLIC(2200),
  INFORMATION_SCHEMA(13_000),
  CONVOY(13_001),
  /** The temporary schema of the session that reads the catalog. */
  PG_TEMP(13_002);

  private final long oid;

  CatalogSchema(long oid) {
    this.oid = oid;
  }

  static CatalogSchema of(String name) {
    return TemporarySchema.isTemporary(name) ? PG_TEMP : valueOf(Ascii.toUpperCase(name));
  }

  long getOid() {
    return oid;
  }

  String getName() {
    return Ascii.toLowerCase(name());
  }
}
