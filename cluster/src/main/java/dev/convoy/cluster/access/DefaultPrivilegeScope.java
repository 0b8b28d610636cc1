package dev.convoy.cluster.access;

import dev.convoy.types.Tag;
import java.util.Comparator;

/**
 * Selects the relations that {@code ownerName} creates in one schema, or in {@link #ALL_SCHEMAS}.
 */
@Tag("DefaultPrivilegeScope")
public record DefaultPrivilegeScope(String ownerName, long schemaId)
    implements Comparable<DefaultPrivilegeScope> {
  public static final long ALL_SCHEMAS = -1;

  @Override
  public int compareTo(DefaultPrivilegeScope other) {
    return Comparator.comparing(DefaultPrivilegeScope::ownerName)
        .thenComparingLong(DefaultPrivilegeScope::schemaId)
        .compare(this, other);
  }

  @Override
  public String toString() {
    return ownerName;
  }
}
