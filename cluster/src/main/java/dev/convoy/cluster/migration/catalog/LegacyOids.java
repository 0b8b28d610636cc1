package dev.convoy.cluster.migration.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import dev.convoy.cluster.schema.CatalogContents;
import dev.convoy.cluster.schema.CatalogEntry;
import dev.convoy.cluster.schema.CatalogMap;
import dev.convoy.cluster.schema.FixedOids;
import dev.convoy.plan.catalog.RelationDescriptor;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Before cluster version 4, a relation's OID was a hash of its name. Tables may store those OIDs,
 * so a converted relation keeps them.
 */
final class LegacyOids {
  private static final long FIRST_OID = 16_384;

  private final Set<Long> usedOids = new HashSet<>();

  private LegacyOids() {}

  static CatalogContents addFixedOids(CatalogContents contents) {
    LegacyOids oids = new LegacyOids();
    NavigableSet<Long> relationOids = new TreeSet<>();
    List<CatalogEntry> entries = new ArrayList<>();
    for (RelationDescriptor relation : contents.getMap(CatalogMap.RELATIONS).values()) {
      String prefix = relation.schema() + ".";
      long oid = oids.allocateOid(prefix + relation.name());
      Map<String, Long> oidsByIndexName = new TreeMap<>();
      List<Integer> keyColumnIds = List.of();
      if (relation instanceof RelationDescriptor.Table table) {
        keyColumnIds =
            table.descriptor().primaryKey().stream().map(table.columnIds()::get).toList();
        contents.listIndexes(table.descriptor().tableId()).stream()
            .map(index -> index.descriptor().storage().name())
            .forEachOrdered(name -> oidsByIndexName.put(name, oids.allocateOid(prefix + name)));
      }
      // The row type and the array type take the next two OIDs, so adjacent relations would share
      // one.
      if (relationOids.subSet(oid - 1, true, oid + 1, true).isEmpty()) {
        relationOids.add(oid);
        entries.add(
            CatalogMap.FIXED_OIDS.createEntry(
                relation.relationId(),
                new FixedOids(
                    oid,
                    oids.allocateOid(relation.name() + "_pkey"),
                    keyColumnIds,
                    oidsByIndexName)));
      }
    }
    return contents.withEntries(entries);
  }

  private long allocateOid(String name) {
    long oid = FIRST_OID + (Hashing.crc32c().hashString(name, UTF_8).padToLong() >> 2);
    while (!usedOids.add(oid)) {
      oid++;
    }
    return oid;
  }
}
