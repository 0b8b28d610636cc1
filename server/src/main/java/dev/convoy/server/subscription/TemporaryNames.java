package dev.convoy.server.subscription;

import dev.convoy.cluster.schema.PublishedTable;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The versions of regclass and similar types omit temporary objects, which change often. A table
 * whose copy has the name of one gets their version as a part of its membership, so that their next
 * change copies it again. {@link StreamedNames} accepts no such name.
 */
final class TemporaryNames {
  /** A regular expression for the names of the temporary schemas. */
  static final String SCHEMA_PATTERN = "pg_(toast_)*temp_";

  private static final String VERSION_PREFIX = ",temporary:";

  private TemporaryNames() {}

  /** Returns {@code table} with the version in the snapshot of {@code connection}. */
  static PublishedTable addVersion(PublishedTable table, SourceConnection connection) {
    return table.withMembership(table.membership() + readVersion(connection));
  }

  /** Adds the version to each of {@code tables} whose stored definition has one. */
  static Map<Long, PublishedTable> addVersions(
      Map<Long, PublishedTable> tables,
      Collection<PublishedTable> stored,
      SourceConnection connection) {
    Set<Long> oids =
        stored.stream()
            .filter(TemporaryNames::hasVersion)
            .map(PublishedTable::oid)
            .collect(Collectors.toSet());
    Map<Long, PublishedTable> result = new LinkedHashMap<>(tables);
    result.replaceAll((oid, table) -> oids.contains(oid) ? addVersion(table, connection) : table);
    return result;
  }

  /** Returns the version, or an empty text unless one of {@code stored} has one. */
  static String readFingerprint(Collection<PublishedTable> stored, SourceConnection connection) {
    return stored.stream().anyMatch(TemporaryNames::hasVersion) ? readVersion(connection) : "";
  }

  private static boolean hasVersion(PublishedTable table) {
    return table.membership().contains(VERSION_PREFIX);
  }

  /** pg_depend has the temporary types and functions. */
  private static String readVersion(SourceConnection connection) {
    return VERSION_PREFIX
        + connection
            .queryTexts(
                """
                WITH temporary AS (SELECT oid FROM pg_namespace WHERE nspname ~ ?)
                SELECT coalesce(sum(hashtextextended(concat(oid, ':', name), 0)), 0) FROM (
                  SELECT oid, relname FROM pg_class WHERE relpersistence = 't' UNION ALL
                  SELECT objid, xmin::text FROM pg_depend
                  WHERE refclassid = 'pg_namespace'::regclass AND refobjid IN (TABLE temporary)) objects (oid, name)
                """,
                "^" + SCHEMA_PATTERN)
            .getFirst();
  }
}
