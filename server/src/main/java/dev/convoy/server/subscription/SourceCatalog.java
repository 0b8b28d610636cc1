package dev.convoy.server.subscription;

import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import dev.convoy.cluster.schema.PublishedTable;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Reads the definitions of the published tables. */
record SourceCatalog(SourceConnection connection, List<String> publicationNames) {
  /**
   * Gives each published partition the topmost ancestor through which it is published. Like the
   * stream, effective omits a partition's publications if another sends its changes as an
   * ancestor's. A partitioned table without partitions has no column list, so it gives the columns
   * only of a root without leaves. It avoids pg_publication_tables and pg_partition_ancestors,
   * which read the latest catalog instead of the snapshot; on version 18, the former also locks
   * each published table.
   */
  private static final String PUBLISHED =
      """
      WITH RECURSIVE publication AS (
        SELECT oid AS pubid, xmin AS pubxmin, puballtables, pubviaroot, to_jsonb(p) ->> 'pubgencols' AS gencols
        FROM pg_publication p WHERE pubname = ANY (?::text[])),
      covered (pubid, relid, path, is_root_logged) AS (
        SELECT pubid, c.oid, ARRAY[c.oid], relpersistence = 'p' FROM publication, pg_class c
        WHERE relkind IN ('r', 'p') AND relpersistence <> 't' AND c.oid >= 16384 AND (puballtables
          OR (pubid, c.oid) IN (SELECT prpubid, prrelid FROM pg_publication_rel)
          OR (pubid, relnamespace) IN (SELECT pnpubid, pnnspid FROM pg_publication_namespace))
        UNION ALL SELECT pubid, child, path || child, is_root_logged FROM covered, unnest(ARRAY(
          SELECT inhrelid FROM pg_inherits WHERE inhparent = relid AND NOT inhdetachpending
            AND (SELECT relkind = 'p' FROM pg_class c WHERE c.oid = relid))) child),
      topmost AS (
        SELECT DISTINCT ON (pubid, relid) pubid, relid, path,
          max(cardinality(path)) FILTER (WHERE is_root_logged) OVER (PARTITION BY pubid, relid) AS depth
        FROM covered ORDER BY pubid, relid, cardinality(path) DESC),
      member AS (
        SELECT p.*, relid, path, path[1] AS root, relkind = 'p' AND pubviaroot AS is_via_root,
          relkind = 'p' AND NOT pubviaroot AS is_empty, (
          SELECT r.oid FROM pg_publication_rel r WHERE prpubid = pubid AND prrelid = relid AND NOT EXISTS (
            SELECT FROM pg_publication_namespace WHERE pnpubid = pubid AND pnnspid = relnamespace)) AS entry
        FROM topmost JOIN publication p USING (pubid) JOIN pg_class c ON c.oid = relid
        WHERE CASE WHEN pubviaroot THEN depth = 1 ELSE depth > 0 AND (relkind <> 'p'
            OR NOT EXISTS (SELECT FROM pg_inherits WHERE inhparent = relid AND NOT inhdetachpending)) END
          AND NOT (puballtables AND (relpersistence <> 'p' OR pubviaroot AND relispartition
            OR EXISTS (SELECT FROM pg_publication_rel WHERE prpubid = pubid AND prrelid = path[1])))),
      published AS (
        SELECT relid, root, path, is_via_root, is_empty,
          ARRAY(SELECT attname FROM pg_attribute WHERE attrelid = relid AND attnum > 0 AND NOT attisdropped
            AND coalesce(attnum = ANY (e.prattrs::int2[]), attgenerated = '' OR attgenerated = 's' AND gencols = 's')
            ORDER BY 1) AS attnames,
          pg_get_expr(e.prqual, relid) AS rowfilter,
          concat_ws(':', pubid, pubxmin, r.oid, s.oid, (
            SELECT d.xmin FROM pg_depend d
            WHERE classid = 'pg_class'::regclass AND objid = c.oid AND objsubid = 0 AND r.oid IS NULL
              AND refclassid = 'pg_namespace'::regclass AND refobjid = pnnspid LIMIT 1)) AS membership
        FROM member JOIN pg_class c ON c.oid = root LEFT JOIN pg_publication_rel e ON e.oid = entry
        LEFT JOIN pg_publication_rel r ON r.prpubid = pubid AND r.prrelid = root
        LEFT JOIN pg_publication_namespace s ON pnpubid = pubid AND pnnspid = relnamespace),
      effective AS (
        SELECT relid, root, attnames, rowfilter FROM published
        WHERE NOT trim_array(path, 1) && ARRAY(SELECT relid FROM published WHERE is_via_root)
          AND NOT (is_empty AND root IN (SELECT root FROM published WHERE NOT is_empty))),
      descendant (root, oid, path, attachment) AS (
        SELECT DISTINCT root, root, ARRAY[root], '' FROM published UNION ALL
        SELECT root, inhrelid, path || inhrelid, concat(attachment, ':', i.xmin)
        FROM descendant d JOIN pg_inherits i ON inhparent = d.oid AND NOT inhdetachpending
        JOIN pg_class c ON c.oid = inhrelid AND relispartition),
      heap AS (
        SELECT d.*, string_agg(DISTINCT coalesce(rowfilter, 'true'), ' OR ') FILTER (WHERE relid IS NOT NULL) AS rowfilter
        FROM descendant d JOIN pg_class c ON c.oid = d.oid AND relkind <> 'p'
        CROSS JOIN unnest(path) ancestor LEFT JOIN effective p ON relid = ancestor AND p.root = d.root
        GROUP BY 1, 2, 3, 4)
      """;

  /** Extends the types in nested by those that they contain. */
  private static final String NESTED_TYPES =
      """
      SELECT unnest(ARRAY[typbasetype, typelem]
        || ARRAY(SELECT f.atttypid FROM pg_attribute f WHERE f.attrelid = typrelid AND f.attnum > 0)
        || ARRAY(SELECT rngsubtype FROM pg_range WHERE oid IN (rngtypid, rngmultitypid)))
      FROM nested JOIN pg_type USING (oid)
      """;

  /** Starts the content version of a table whose partitions or publications differ in columns. */
  static final String COLUMN_CONFLICT_PREFIX = "conflict:";

  /** Starts the version of a type whose values print the names of objects. */
  static final String NAMES_PREFIX = "names:";

  /**
   * The versions of the enum labels and composite fields of the types in nested, and of the names
   * that they print.
   */
  private static final String TYPE_VERSIONS =
      """
      SELECT concat(e.oid, ':', e.xmin) FROM nested JOIN pg_enum e ON enumtypid = nested.oid UNION ALL
      SELECT concat(f.attrelid, ':', f.attnum, ':', f.xmin)
      FROM nested JOIN pg_type USING (oid) JOIN pg_attribute f ON f.attrelid = typrelid AND f.attnum > 0
      UNION ALL SELECT concat('%s', typname, ':', CASE typname
        WHEN 'regclass' THEN (SELECT sum(hashtext(concat(oid, oid::regclass))) FROM pg_class
          WHERE oid >= 16384 AND relnamespace::regnamespace::text !~ '^pg_')
        WHEN 'regtype' THEN (SELECT sum(hashtext(concat(oid, oid::regtype))) FROM pg_type
          WHERE oid >= 16384 AND typnamespace::regnamespace::text !~ '^pg_')
        WHEN 'regnamespace' THEN (SELECT sum(hashtext(concat(oid, nspname))) FROM pg_namespace WHERE nspname !~ '^pg_')
        WHEN 'regconfig' THEN (SELECT sum(hashtext(concat(oid, oid::regconfig))) FROM pg_ts_config)
        WHEN 'regdictionary' THEN (SELECT sum(hashtext(concat(oid, oid::regdictionary))) FROM pg_ts_dict)
        WHEN 'regcollation' THEN (SELECT sum(hashtext(concat(oid, oid::regcollation))) FROM pg_collation WHERE oid >= 16384)
        ELSE CASE
          WHEN typname ~ '^regproc' THEN (SELECT sum(hashtext(concat(oid, oid::regprocedure))) FROM pg_proc WHERE oid >= 16384)
          WHEN typname ~ '^regoper' THEN (SELECT sum(hashtext(concat(oid, oid::regoperator))) FROM pg_operator WHERE oid >= 16384)
          ELSE (SELECT sum(hashtext(concat(oid, rolname))) FROM pg_roles) END END)
      FROM nested JOIN pg_type USING (oid) WHERE oid < 16384 AND typname ~ '^(reg|aclitem)'
      """
          .formatted(NAMES_PREFIX);

  private static final String ATTRIBUTES =
      """
      SELECT root, attnum, attname, atttypid, atttypmod, base.name, collname,
        NOT attnotnull OR EXISTS (
          SELECT FROM pg_constraint WHERE conrelid = root AND contype = 'n' AND NOT convalidated AND conkey = ARRAY[attnum]),
        a.xmin::text, labels.*,
        ARRAY(WITH RECURSIVE nested (oid) AS (SELECT atttypid UNION %s) %s ORDER BY 1)
      FROM (SELECT DISTINCT root, unnest(attnames) AS name FROM effective) p
      JOIN pg_attribute a ON attrelid = root AND attname = p.name
      LEFT JOIN pg_collation l ON l.oid = attcollation, LATERAL (
        WITH RECURSIVE chain (oid, modifier, depth) AS (
          SELECT atttypid, atttypmod, 0 UNION ALL
          SELECT typbasetype, typtypmod, depth + 1 FROM chain JOIN pg_type USING (oid) WHERE typtype = 'd')
        SELECT oid, format_type(oid, modifier) AS name FROM chain ORDER BY depth DESC LIMIT 1) base
      LEFT JOIN LATERAL (
        SELECT nspname, typname, array_agg(enumlabel::text ORDER BY enumsortorder),
          array_agg(e.oid::int8 ORDER BY enumsortorder)
        FROM pg_enum e JOIN pg_type t ON t.oid = enumtypid JOIN pg_namespace n ON n.oid = typnamespace
        WHERE enumtypid = (SELECT coalesce(nullif(typelem, 0), oid) FROM pg_type WHERE oid = base.oid)
        GROUP BY 1, 2) labels ON true
      ORDER BY attnum
      """
          .formatted(NESTED_TYPES, TYPE_VERSIONS);

  /**
   * Whether the row u of pg_attribute is from the command that created the system column s. A later
   * change overwrites cmin, even if it is rolled back.
   */
  private static final String IS_ORIGINAL_COLUMN =
      "u.xmin = s.xmin AND u.cmin = s.cmin AND u.xmax = 0 AND s.xmax = 0";

  /**
   * ATTACH PARTITION updates the user columns' rows, but not those of the system columns. SET
   * UNLOGGED replaces the TOAST table, unlike TRUNCATE and VACUUM FULL, and is refused for a table
   * that a publication names. SET EXPRESSION rewrites a single partition, and replaces a default.
   */
  private static final String HEAPS =
      """
      SELECT root, oid, relfilenode, EXISTS (SELECT FROM unnest(path[2:]) ancestor WHERE NOT EXISTS (
          SELECT FROM pg_attribute u JOIN pg_attribute s USING (attrelid)
          WHERE attrelid = ancestor AND u.attnum > 0 AND s.attnum = -1 AND %s OFFSET 0)),
        coalesce(rowfilter, 'true'), attachment,
        CASE WHEN oid IN (SELECT prrelid FROM pg_publication_rel WHERE prpubid IN (SELECT pubid FROM member))
          THEN coalesce((SELECT max(d.oid) FROM pg_attrdef d JOIN pg_attribute ON attrelid = adrelid AND attnum = adnum
            WHERE adrelid = c.oid AND attgenerated <> ''), 0)
          ELSE coalesce(nullif(reltoastrelid, 0), relfilenode) END,
        relkind = 'r' AND relpersistence = 'p'
      FROM heap JOIN pg_class c USING (oid) ORDER BY oid
      """
          .formatted(IS_ORIGINAL_COLUMN);

  /**
   * The key is the primary key or identity index whose columns are in the replica identity of each
   * heap. A rename changes the row type. DETACH PARTITION changes the rows of the user columns;
   * after a DROP, only the delayed statistics show it.
   */
  private static final String TABLES =
      """
      , identity AS (
        SELECT indrelid, indisprimary, indisreplident, (indkey::int2[])[:indnkeyatts - 1]::int[] AS numbers,
          ARRAY(SELECT attname FROM pg_attribute
            WHERE attrelid = indrelid AND attnum = ANY ((indkey::int2[])[:indnkeyatts - 1])) AS names
        FROM pg_index WHERE (indisprimary OR indisreplident) AND indimmediate AND indisvalid)
      SELECT root, nspname, relname, membership, coalesce((
          SELECT numbers FROM identity k WHERE indrelid = p.root AND NOT EXISTS (
            SELECT FROM identity i JOIN pg_class l ON l.oid = i.indrelid
            WHERE (l.oid = p.root OR l.relkind <> 'p' AND l.oid IN (SELECT d.oid FROM descendant d WHERE d.root = p.root))
              AND (i.indisreplident OR l.relreplident = 'd') AND NOT i.names @> k.names)
          ORDER BY indisprimary DESC LIMIT 1), '{}'),
        root IN (SELECT relid FROM published WHERE is_via_root), relnatts,
        concat(
          ARRAY(SELECT coalesce(k.oid, indexrelid) FROM pg_index
            LEFT JOIN pg_constraint k ON conindid = indexrelid AND conrelid = indrelid AND contype IN ('p', 'u')
            WHERE indrelid = root AND (indisprimary OR indisreplident) ORDER BY 1),
          ARRAY(SELECT r.oid FROM pg_publication_rel r WHERE prpubid IN (SELECT pubid FROM member)
            AND prrelid IN (SELECT d.oid FROM descendant d WHERE d.root = p.root) ORDER BY 1),
          ARRAY(SELECT concat(s.oid, ':', d.xmin) FROM pg_depend d JOIN pg_publication_namespace s ON pnnspid = refobjid
            WHERE classid = 'pg_class'::regclass AND objid = root AND objsubid = 0
              AND refclassid = 'pg_namespace'::regclass AND pnpubid IN (SELECT pubid FROM member) ORDER BY 1)),
        concat(n.xmin, ':', (SELECT t.xmin FROM pg_type t WHERE t.oid = c.reltype)),
        CASE WHEN relkind = 'p' OR relhassubclass THEN concat(pg_stat_get_tuples_deleted('pg_inherits'::regclass), ':', (
          SELECT sum(hashtextextended(concat(f.oid, ':', u.xmin), 0))
          FROM pg_class f JOIN pg_attribute s ON s.attrelid = f.oid AND s.attnum = -1, LATERAL (
            SELECT xmin, cmin FROM pg_attribute WHERE attrelid = f.oid AND attnum > 0 AND NOT attisdropped
            ORDER BY attnum LIMIT 1) u
          WHERE f.relkind IN ('r', 'p', 'f') AND f.relpersistence <> 't' AND NOT (u.xmin = s.xmin AND u.cmin = s.cmin)))
          ELSE '' END,
        relkind = 'r' AND EXISTS (
          SELECT FROM pg_inherits JOIN pg_class k ON k.oid = inhrelid WHERE inhparent = root AND k.relpersistence <> 't'),
        root IN (SELECT root FROM effective GROUP BY 1 HAVING count(DISTINCT attnames) > 1)
      FROM (SELECT root, string_agg(DISTINCT membership, ',') AS membership FROM published GROUP BY 1) p
      JOIN pg_class c ON c.oid = root JOIN pg_namespace n ON n.oid = relnamespace ORDER BY root
      """;

  /** Returns the current tables by OID. The connection must be outside a transaction. */
  Map<Long, PublishedTable> readCurrentTables() {
    connection.executeSql("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY");
    Map<Long, PublishedTable> tables = readTables();
    connection.executeSql("COMMIT");
    return tables;
  }

  /** Returns the tables in the snapshot of the connection's transaction, by OID. */
  Map<Long, PublishedTable> readTables() {
    publicationNames.forEach(this::requirePublication);
    ListMultimap<Long, PublishedTable.Attribute> attributes =
        queryByTable(
            ATTRIBUTES,
            row ->
                new PublishedTable.Attribute(
                    row.getInt(2),
                    row.getString(3),
                    row.getLong(4),
                    row.getInt(5),
                    row.getString(6),
                    row.getString(7),
                    row.getString(10) == null
                        ? null
                        : new PublishedTable.EnumDefinition(
                            row.getString(10),
                            row.getString(11),
                            List.of((String[]) row.getArray(12).getArray()),
                            List.of((Long[]) row.getArray(13).getArray())),
                    row.getBoolean(8),
                    row.getLong(9),
                    List.of((String[]) row.getArray(14).getArray())));
    ListMultimap<Long, PublishedTable.Heap> heaps =
        queryByTable(
            HEAPS,
            row ->
                new PublishedTable.Heap(
                    row.getLong(2),
                    row.getLong(3),
                    row.getBoolean(4),
                    row.getString(5),
                    row.getString(6),
                    row.getLong(7),
                    row.getBoolean(8)));
    if (heaps.values().stream().map(PublishedTable.Heap::oid).distinct().count() < heaps.size()) {
      throw SqlException.createUnsupported(
          "subscribing to a partition and to its parent through different publications");
    }
    return Maps.uniqueIndex(
        queryByTable(
                TABLES,
                row -> {
                  long oid = row.getLong(1);
                  List<Integer> key = List.of((Integer[]) row.getArray(5).getArray());
                  boolean isKeyPublished =
                      attributes.get(oid).stream()
                          .map(PublishedTable.Attribute::number)
                          .toList()
                          .containsAll(key);
                  return new PublishedTable(
                      oid,
                      row.getString(2),
                      row.getString(3),
                      List.copyOf(attributes.get(oid)),
                      row.getInt(7),
                      isKeyPublished ? key : List.of(),
                      row.getString(4),
                      row.getBoolean(6),
                      List.copyOf(heaps.get(oid)),
                      new PublishedTable.Versions(
                          (row.getBoolean(12) ? COLUMN_CONFLICT_PREFIX : "") + row.getString(8),
                          row.getString(9),
                          row.getString(10),
                          row.getBoolean(11)));
                })
            .values(),
        PublishedTable::oid);
  }

  private <T> ListMultimap<Long, T> queryByTable(String sql, SourceConnection.RowMapper<T> mapper) {
    return ImmutableListMultimap.copyOf(
        connection.queryRows(
            PUBLISHED + sql,
            row -> Map.entry(row.getLong(1), mapper.mapRow(row)),
            (Object) publicationNames.toArray(String[]::new)));
  }

  private void requirePublication(String name) {
    List<String> isComplete =
        connection.queryTexts(
            "SELECT pubinsert AND pubupdate AND pubdelete AND pubtruncate FROM pg_publication WHERE"
                + " pubname = ?",
            name);
    if (isComplete.isEmpty()) {
      throw new SqlException(
          SqlState.UNDEFINED_OBJECT,
          "publication \""
              + name
              + "\" does not exist on the source; create it with CREATE PUBLICATION");
    }
    if (!isComplete.contains("t")) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "publication \""
              + name
              + "\" omits some kinds of changes; set its option publish to 'insert, update, delete,"
              + " truncate'");
    }
  }

  /**
   * Returns an added column's value in the older rows, for each heap that has not been rewritten
   * since {@code table} was read.
   */
  List<Optional<String>> readMissingValues(PublishedTable table, String columnName) {
    return connection.queryRows(
        """
        SELECT array_to_string(attmissingval, '') FROM pg_attribute JOIN pg_class c ON c.oid = attrelid
        WHERE relfilenode = ANY (?::int8[]) AND attname = ?
        """,
        row -> Optional.ofNullable(row.getString(1)),
        table.heaps().stream().mapToLong(PublishedTable.Heap::fileNode).toArray(),
        columnName);
  }

  /**
   * Returns a value that changes with the definition of any of {@code tables}, and with the set of
   * published tables. It is much cheaper than {@link #readTables}, and waits for no table lock.
   */
  String readFingerprint(Collection<PublishedTable> tables) {
    return connection
        .queryTexts(
            """
            WITH RECURSIVE root AS (SELECT unnest(?::int8[])::oid AS oid),
            tree AS (TABLE root UNION ALL
              SELECT unnest(ARRAY(SELECT inhrelid FROM pg_inherits WHERE inhparent = tree.oid)) FROM tree),
            nested (oid) AS (
              SELECT atttypid FROM pg_attribute WHERE attrelid = ANY (ARRAY(TABLE root)) AND attnum > 0 UNION %s)
            SELECT coalesce(sum(hashtextextended(version, 0)), 0) FROM (
              SELECT concat(oid, ':', xmin) FROM pg_class WHERE oid = ANY (ARRAY(TABLE tree))
              UNION ALL SELECT concat(oid, ':', xmin) FROM pg_class
                WHERE relkind IN ('r', 'p', 'f') AND relpersistence <> 't' AND (?
                  OR EXISTS (SELECT FROM pg_publication WHERE puballtables) OR EXISTS (TABLE pg_publication_namespace))
              UNION ALL SELECT pg_stat_get_tuples_deleted('pg_inherits'::regclass)::text
              UNION ALL SELECT xmin::text FROM pg_inherits WHERE inhrelid = ANY (ARRAY(TABLE tree))
              UNION ALL SELECT xmin::text FROM pg_attribute WHERE attrelid = ANY (ARRAY(TABLE root))
              UNION ALL SELECT xmin::text FROM pg_index WHERE indrelid = ANY (ARRAY(TABLE root))
              UNION ALL SELECT xmin::text FROM pg_constraint WHERE conrelid = ANY (ARRAY(TABLE root))
              UNION ALL SELECT xmin::text FROM pg_type WHERE oid = ANY (ARRAY(TABLE nested))
              UNION ALL SELECT xmin::text FROM pg_namespace
              UNION ALL SELECT xmin::text FROM pg_publication
              UNION ALL SELECT xmin::text FROM pg_publication_rel
              UNION ALL SELECT xmin::text FROM pg_publication_namespace
              UNION ALL %s) versions (version)
            """
                .formatted(NESTED_TYPES, TYPE_VERSIONS),
            tables.stream().mapToLong(PublishedTable::oid).toArray(),
            tables.stream().anyMatch(table -> table.findHeap(table.oid()).isEmpty()))
        .getFirst();
  }

  /**
   * Returns whether the relation may have been dropped or detached in or after {@code
   * transactionId}. Either leaves none of its user columns' rows unchanged.
   */
  boolean mayHaveBeenDetached(long oid, long transactionId) {
    return connection
        .queryTexts(
            """
            SELECT 1 FROM pg_attribute u JOIN pg_attribute s USING (attrelid)
            WHERE attrelid = ? AND u.attnum > 0 AND NOT u.attisdropped AND s.attnum = -1
              AND (age(u.xmin) > age(?::text::xid) OR %s)
            """
                .formatted(IS_ORIGINAL_COLUMN),
            oid,
            transactionId)
        .isEmpty();
  }

  /** Returns whether the relation may have been created in or after {@code transactionId}. */
  boolean mayHaveBeenCreated(long oid, long transactionId) {
    return connection
        .queryTexts(
            "SELECT 1 FROM pg_attribute WHERE attrelid = ? AND attnum = -1 AND age(xmin) > age(?::text::xid)",
            oid,
            transactionId)
        .isEmpty();
  }

  /** Returns the generated columns that {@code table} lacks. */
  List<String> listOmittedColumns(PublishedTable table) {
    return connection
        .queryTexts(
            "SELECT attname FROM pg_attribute WHERE attrelid = ? AND attgenerated <> '' AND NOT"
                + " attisdropped",
            table.oid())
        .stream()
        .filter(name -> !table.listColumnNames().contains(name))
        .toList();
  }
}
