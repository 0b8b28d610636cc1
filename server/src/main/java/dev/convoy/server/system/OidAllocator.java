package dev.convoy.server.system;

import static dev.convoy.types.format.ObjectDirectory.FIRST_USER_OID;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import dev.convoy.cluster.schema.FixedOids;
import java.util.Collections;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import java.util.zip.CRC32C;

/**
 * Derives the OIDs of one listing of objects, so that they are the same in every statement and on
 * every node. A table or view has a block of OIDs, of which the first is its own.
 */
final class OidAllocator {
  static final int ARRAY_TYPE_OFFSET = 1;
  static final int ROW_TYPE_OFFSET = 2;

  /** The offset of a table's primary key constraint, or of a view's rule. */
  static final int CONSTRAINT_OFFSET = 3;

  private static final int BLOCK_SIZE = 8;
  private static final long FIRST_SYSTEM_OID = 11_000;
  private static final long FIRST_HASHED_OID = 1L << 30;

  /** Spreads the ids that differ in their upper half over the blocks. */
  private static final long BLOCKS_PER_ERA = 4_000_037;

  /** The catalog tables, whose OIDs programs may have built in. */
  private static final Map<String, String> CATALOG_TABLE_OIDS =
      Splitter.onPattern("\\s+")
          .withKeyValueSeparator('=')
          .split(
              """
          pg_am=2601 pg_attrdef=2604 pg_attribute=1249 pg_auth_members=1261 pg_class=1259 pg_collation=3456
          pg_constraint=2606 pg_database=1262 pg_depend=2608 pg_description=2609 pg_enum=3501 pg_extension=3079
          pg_foreign_table=3118 pg_index=2610 pg_inherits=2611 pg_namespace=2615 pg_opclass=2616
          pg_partitioned_table=3350 pg_policy=3256 pg_proc=1255 pg_publication=6104 pg_publication_namespace=6237
          pg_publication_rel=6106 pg_range=3541 pg_rewrite=2618 pg_sequence=2224 pg_shdescription=2396
          pg_statistic_ext=3381 pg_tablespace=1213 pg_trigger=2620 pg_type=1247""");

  private final Set<Long> usedOids = new HashSet<>();

  static boolean isCatalogTable(String name) {
    return CATALOG_TABLE_OIDS.containsKey(name);
  }

  /** Returns the OID of a system relation whose block starts at {@code blockOid}. */
  static long getSystemOid(String name, long blockOid) {
    String oid = CATALOG_TABLE_OIDS.get(name);
    return oid == null ? blockOid : Long.parseLong(oid);
  }

  static long getSystemBlock(int index) {
    return FIRST_SYSTEM_OID + (long) BLOCK_SIZE * index;
  }

  /** Excludes {@code fixed}, and the blocks that their dependent OIDs overlap, from allocation. */
  void reserveOids(FixedOids fixed) {
    Stream.concat(
            Stream.of(fixed.relationOid(), fixed.relationOid() + 1, fixed.primaryIndexOid()),
            fixed.oidsByIndexName().values().stream())
        .forEach(oid -> Collections.addAll(usedOids, oid, oid - oid % BLOCK_SIZE));
  }

  /**
   * Call it in the order of the ids, so that a new relation does not displace an older one. The
   * first block depends on {@code clusterId}, so that an OID in the restored rows of another
   * cluster denotes no relation of this one.
   */
  long allocateBlock(long clusterId, long relationId) {
    long blockCount = (FIRST_HASHED_OID - FIRST_USER_OID) / BLOCK_SIZE;
    long number =
        Math.floorMod(clusterId, blockCount / 2)
            + (relationId >>> Integer.SIZE) * BLOCKS_PER_ERA
            + Integer.toUnsignedLong((int) relationId);
    return allocateFrom(FIRST_USER_OID + BLOCK_SIZE * (number % blockCount));
  }

  /** Returns the OID of an object without an id, from a {@code key} that identifies it. */
  long allocateHashed(String key) {
    CRC32C checksum = new CRC32C();
    checksum.update(key.getBytes(UTF_8));
    return allocateFrom(FIRST_HASHED_OID + (checksum.getValue() >> 2));
  }

  private long allocateFrom(long firstCandidate) {
    long oid = firstCandidate;
    while (!usedOids.add(oid)) {
      oid += BLOCK_SIZE;
    }
    return oid;
  }
}
