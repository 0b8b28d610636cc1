package dev.convoy.server.subscription;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.collect.MapDifference;
import com.google.common.collect.Maps;
import dev.convoy.cluster.schema.PublishedTable;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;

/** Compares a table in two catalog reads, between which any DDL may have run. */
record TableChanges(PublishedTable previous, PublishedTable current) {
  /**
   * Returns whether both definitions were in effect all the time between the reads. A new file does
   * not count: the stream has TRUNCATE, and {@link #findCopyReason} judges the other causes.
   */
  boolean isUnchanged() {
    return previous
            .withStorage(List.of(), previous.versions())
            .equals(current.withStorage(List.of(), current.versions()))
        && Lists.transform(previous.heaps(), PublishedTable.Heap::oid)
            .equals(Lists.transform(current.heaps(), PublishedTable.Heap::oid));
  }

  /**
   * Returns whether COPY has printed the rows of a snapshot with the definition {@code previous}.
   * The source takes the columns, labels and row filters from its latest catalog. {@link
   * TableCopier} has checked the columns of each COPY, but the text of its row filter may have been
   * produced after a rename.
   */
  boolean hasSameOutput() {
    Map<Long, PublishedTable.Heap> heaps =
        Maps.uniqueIndex(current.heaps(), PublishedTable.Heap::oid);
    return hasSameMembership()
        && previous.heaps().stream()
            .allMatch(old -> heaps.getOrDefault(old.oid(), old).rowFilter().equals(old.rowFilter()))
        && previous.attributes().stream()
            .allMatch(
                old ->
                    current
                        .findAttribute(old.number())
                        .filter(attribute -> attribute.typeOid() == old.typeOid())
                        .map(TableChanges::listStructureVersions)
                        .filter(
                            versions ->
                                old.enumDefinition() == null
                                    ? versions.equals(listStructureVersions(old))
                                    : versions.containsAll(old.typeVersions()))
                        .isPresent());
  }

  /** Omits the names of objects, or each CREATE would restart the copy. See {@link CopiedNames}. */
  private static List<String> listStructureVersions(PublishedTable.Attribute attribute) {
    return attribute.typeVersions().stream()
        .filter(version -> !version.startsWith(SourceCatalog.NAMES_PREFIX))
        .toList();
  }

  private boolean hasSameMembership() {
    return previous.membership().equals(current.membership())
        && previous.isPublishedViaRoot() == current.isPublishedViaRoot()
        && (previous.versions() == null
            || previous
                .versions()
                .contentVersion()
                .equals(requireNonNull(current.versions()).contentVersion()));
  }

  /** See {@link ColumnChanges#findCopyReason}. */
  Optional<String> findCopyReason(Predicate<PublishedTable.Attribute> isStoredAsText) {
    if (!hasSameMembership() || !previous.keyNumbers().equals(current.keyNumbers())) {
      return Optional.of("its publication or its key has changed");
    }
    MapDifference<Long, PublishedTable.Heap> heaps =
        Maps.difference(
            Maps.uniqueIndex(previous.heaps(), PublishedTable.Heap::oid),
            Maps.uniqueIndex(current.heaps(), PublishedTable.Heap::oid));
    if (!heaps.entriesOnlyOnLeft().isEmpty()
        || heaps.entriesOnlyOnRight().values().stream().anyMatch(PublishedTable.Heap::isAttached)) {
      return Optional.of("a partition was attached, detached or dropped");
    }
    // The first file of a relation is named after its OID.
    if (heaps.entriesOnlyOnRight().values().stream()
        .anyMatch(heap -> heap.fileNode() != heap.oid())) {
      return Optional.of("a new partition was rewritten");
    }
    boolean isRewritten = false;
    for (var difference : heaps.entriesDiffering().values()) {
      PublishedTable.Heap oldHeap = requireNonNull(difference.leftValue());
      PublishedTable.Heap newHeap = requireNonNull(difference.rightValue());
      if (!oldHeap.attachment().equals(newHeap.attachment())) {
        return Optional.of("a partition was detached and attached again");
      }
      if (!oldHeap.rowFilter().equals(newHeap.rowFilter())) {
        return Optional.of("its row filter has changed");
      }
      if (oldHeap.fileNode() != newHeap.fileNode()) {
        if (oldHeap.persistenceVersion() != newHeap.persistenceVersion()) {
          return Optional.of("it was rewritten, and may have been unlogged or computed again");
        }
        isRewritten = true;
      }
    }
    if (isRewritten && current.isPublishedViaRoot()) {
      return Optional.of("a partition may have been truncated");
    }
    return new ColumnChanges(previous, current).findCopyReason(isRewritten, isStoredAsText);
  }
}
