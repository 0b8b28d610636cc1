package dev.convoy.server.subscription;

import com.google.common.primitives.Longs;
import dev.convoy.cluster.schema.PublishedTable;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Checks the copied values of regclass and similar types. COPY prints the names in the latest
 * catalog, so each referenced object must have kept its name since the snapshot.
 */
final class CopiedNames {
  /** Generates a query for each OID inside the given columns of the relation copied_rows. */
  private static final String REFERENCE_QUERIES =
      """
      WITH RECURSIVE part (type_oid, query) AS (
        SELECT atttypid, format('SELECT %I AS v FROM copied_rows', attname) COLLATE "C" FROM pg_attribute
        WHERE attrelid = ? AND attname = ANY (?::name[])
        UNION ALL SELECT child.type_oid, format('SELECT %s AS v FROM (%s) parent', expression, query) COLLATE "C"
        FROM part JOIN pg_type t ON t.oid = type_oid, LATERAL (
          SELECT typbasetype, 'v' WHERE typtype = 'd'
          UNION ALL SELECT typelem, 'unnest(v)' WHERE typelem <> 0 AND typlen = -1
          UNION ALL SELECT atttypid, format('(v).%I', attname) FROM pg_attribute WHERE attrelid = typrelid AND attnum > 0
          UNION ALL SELECT rngsubtype, bound FROM pg_range, unnest(ARRAY['lower(v)', 'upper(v)']) bound WHERE rngtypid = t.oid
          UNION ALL SELECT rngtypid, 'unnest(v)' FROM pg_range WHERE rngmultitypid = t.oid) child (type_oid, expression))
      SELECT CASE typname WHEN 'aclitem' THEN 'SELECT oid FROM pg_roles'
        ELSE format('SELECT DISTINCT v::oid FROM (%s) parent', query) END
      FROM part JOIN pg_type ON oid = type_oid WHERE oid < 16384 AND typname ~ '^(reg|aclitem)'
      """;

  /**
   * The names on which the text of the given OIDs depends, and the versions of their rows. Unlike
   * its row of pg_class, the row type of a table changes with a rename, but not with TRUNCATE or
   * GRANT, so its version counts as a part of the name.
   */
  private static final String VERSIONS =
      """
      WITH referenced AS (SELECT unnest(?::int8[])::oid AS oid),
      printed_type AS (TABLE referenced
        UNION SELECT unnest(proargtypes) FROM referenced JOIN pg_proc USING (oid)
        UNION SELECT unnest(ARRAY[oprleft, oprright]) FROM referenced JOIN pg_operator USING (oid)),
      object (oid, name, version, schema_oid) AS (
        SELECT c.oid, concat(t.xmin, ':', relname), coalesce(t.xmin, c.xmin)::text, relnamespace
        FROM referenced JOIN pg_class c USING (oid) LEFT JOIN pg_type t ON t.oid = reltype
        UNION ALL SELECT t.oid, t.typname::text, t.xmin::text, t.typnamespace FROM printed_type JOIN pg_type p USING (oid),
          unnest(ARRAY[p.oid, p.typelem]) type_oid JOIN pg_type t ON t.oid = type_oid
        UNION ALL SELECT oid, proname::text, o.xmin::text, pronamespace FROM referenced JOIN pg_proc o USING (oid)
        UNION ALL SELECT oid, oprname::text, o.xmin::text, oprnamespace FROM referenced JOIN pg_operator o USING (oid)
        UNION ALL SELECT oid, cfgname::text, o.xmin::text, cfgnamespace FROM referenced JOIN pg_ts_config o USING (oid)
        UNION ALL SELECT oid, dictname::text, o.xmin::text, dictnamespace FROM referenced JOIN pg_ts_dict o USING (oid)
        UNION ALL SELECT oid, collname::text, o.xmin::text, collnamespace FROM referenced JOIN pg_collation o USING (oid)
        UNION ALL SELECT oid, '', '', oid FROM referenced JOIN pg_namespace USING (oid)
        UNION ALL SELECT oid, rolname::text, %s::text, 0 FROM referenced JOIN %s o USING (oid))
      SELECT (o.oid, name, n.oid, nspname)::text, version || concat(':', n.xmin)
      FROM object o LEFT JOIN pg_namespace n ON n.oid = schema_oid
      """;

  /** {@code version} is null for a role if the user cannot read pg_authid. */
  record ObjectVersion(String name, @Nullable String version) {}

  private final SourceConnection latestConnection;
  private final boolean canReadRoleVersions;
  private final String versionsSql;
  private final Set<Long> referencedOids = ConcurrentHashMap.newKeySet();

  /** {@code latestConnection} is outside a transaction. */
  CopiedNames(SourceConnection latestConnection) {
    this.latestConnection = latestConnection;
    // pg_roles has no xmin.
    canReadRoleVersions =
        latestConnection
            .queryTexts("SELECT has_table_privilege('pg_authid', 'SELECT')")
            .contains("t");
    versionsSql =
        canReadRoleVersions
            ? VERSIONS.formatted("o.xmin", "pg_authid")
            : VERSIONS.formatted("NULL", "pg_roles");
  }

  static boolean isPrintedBy(PublishedTable table) {
    return table.attributes().stream().anyMatch(StreamedNames::isPrintedBy);
  }

  /** Records and returns the OIDs in the result of {@code rowsSql}. Several threads call it. */
  List<Long> addReferences(
      SourceConnection snapshotConnection, PublishedTable table, String rowsSql) {
    List<Long> oids = readReferences(snapshotConnection, table, rowsSql);
    referencedOids.addAll(oids);
    return oids;
  }

  /** Raises 0A000 if {@code oids} has a role whose reverted rename no version would show. */
  void requireRoleVersions(PublishedTable table, Collection<Long> oids) {
    if (!canReadRoleVersions
        && !oids.isEmpty()
        && readLatestVersions(oids).stream().anyMatch(object -> object.version() == null)) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "table %s has a regrole or aclitem value, whose name can be checked only in pg_authid; grant pg_read_all_data to the subscription's user on the source, and run ALTER SUBSCRIPTION ... ENABLE"
              .formatted(table.getLabel()));
    }
  }

  static List<Long> readReferences(
      SourceConnection snapshotConnection, PublishedTable table, String rowsSql) {
    String[] columnNames =
        table.attributes().stream()
            .filter(StreamedNames::isPrintedBy)
            .map(PublishedTable.Attribute::name)
            .toArray(String[]::new);
    if (columnNames.length == 0) {
      return List.of();
    }
    List<String> queries =
        snapshotConnection.queryTexts(REFERENCE_QUERIES, table.oid(), columnNames);
    return snapshotConnection
        .queryScript(
            "WITH copied_rows AS NOT MATERIALIZED (%s) SELECT oid FROM (%s) referenced (oid) WHERE oid <> 0"
                .formatted(rowsSql, String.join(" UNION ", queries)))
        .stream()
        .map(Long::valueOf)
        .toList();
  }

  /**
   * Call after the rows were copied. Raises 40001, which repeats the copy, after a rename or drop.
   * Returns whether a rename may have been reverted, which the catalog cannot tell from a GRANT.
   */
  boolean requireSameNames(SourceConnection snapshotConnection) {
    if (referencedOids.isEmpty()) {
      return false;
    }
    Set<ObjectVersion> latest = readLatestVersions(referencedOids);
    return !requireSnapshotNames(snapshotConnection, referencedOids, latest).equals(latest);
  }

  /** Returns the versions in the snapshot. Raises 40001 unless {@code latest} has their names. */
  Set<ObjectVersion> requireSnapshotNames(
      SourceConnection snapshotConnection, Collection<Long> oids, Set<ObjectVersion> latest) {
    Set<ObjectVersion> expected = readVersions(snapshotConnection, oids);
    if (!collectNames(expected).equals(collectNames(latest))) {
      throw createRenameFailure();
    }
    return expected;
  }

  synchronized Set<ObjectVersion> readLatestVersions(Collection<Long> oids) {
    return readVersions(latestConnection, oids);
  }

  static SqlException createRenameFailure() {
    return new SqlException(
        SqlState.SERIALIZATION_FAILURE,
        "an object that a value of regclass or a similar type names was renamed, altered or dropped during the copy");
  }

  private Set<ObjectVersion> readVersions(SourceConnection connection, Collection<Long> oids) {
    return Set.copyOf(
        connection.queryRows(
            versionsSql,
            row -> new ObjectVersion(row.getString(1), row.getString(2)),
            Longs.toArray(oids)));
  }

  private static Set<String> collectNames(Set<ObjectVersion> versions) {
    return versions.stream().map(ObjectVersion::name).collect(Collectors.toSet());
  }
}
