package dev.convoy.cluster.schema;

import static java.util.Objects.requireNonNull;

import dev.convoy.types.Tag;
import dev.convoy.types.io.Appended;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The definition of a table in a PostgreSQL database, as far as its publications include it.
 *
 * @param maxAttributeNumber includes the dropped and the unpublished columns
 * @param keyNumbers the numbers of the unique columns that each update and delete names; empty if
 *     there are none
 * @param membership changes if the table leaves and rejoins a publication, or the publication's
 *     options change
 * @param isPublishedViaRoot whether the stream names this table in place of its partitions
 * @param heaps the table itself, or its leaf partitions
 * @param versions null if it was stored below cluster version 5
 */
@Tag("PublishedTable")
public record PublishedTable(
    long oid,
    String schema,
    String name,
    List<Attribute> attributes,
    int maxAttributeNumber,
    List<Integer> keyNumbers,
    String membership,
    boolean isPublishedViaRoot,
    List<Heap> heaps,
    @Appended @Nullable Versions versions) {
  /**
   * Reveals changes that were reverted between two reads of the catalog.
   *
   * @param contentVersion changes if the key is created again, or another row filter was in effect
   * @param nameVersion changes if the table or its schema is renamed
   * @param detachVersion changes if any table may have ceased to be a partition; empty unless this
   *     table is partitioned, or has had a child
   * @param hasChildren whether a table INHERITS from it
   */
  @Tag("PublishedVersions")
  public record Versions(
      String contentVersion, String nameVersion, String detachVersion, boolean hasChildren) {}

  /**
   * A column.
   *
   * @param typeName that of the base type, for a domain
   * @param xmin the transaction that last changed the column's definition
   * @param typeVersions one for each enum label and composite field, at any depth of the type
   */
  @Tag("PublishedAttribute")
  public record Attribute(
      int number,
      String name,
      long typeOid,
      int typeModifier,
      String typeName,
      @Nullable String collation,
      @Nullable EnumDefinition enumDefinition,
      boolean isNullable,
      long xmin,
      List<String> typeVersions) {}

  /** The enum of a column, or of its elements. Both lists are in sort order. */
  @Tag("PublishedEnum")
  public record EnumDefinition(
      String schema, String name, List<String> labels, List<Long> labelOids) {
    /** Returns whether both describe one type of the source, at any two times. */
    public boolean isSameType(EnumDefinition other) {
      return !Collections.disjoint(labelOids, other.labelOids);
    }

    public boolean hasRenamedLabel(EnumDefinition previous) {
      return IntStream.range(0, labels.size())
          .anyMatch(
              index -> {
                int previousIndex = previous.labelOids.indexOf(labelOids.get(index));
                return previousIndex >= 0
                    && !previous.labels.get(previousIndex).equals(labels.get(index));
              });
    }
  }

  /**
   * A relation that stores rows.
   *
   * @param fileNode changes with TRUNCATE and with each rewrite
   * @param isAttached whether it may have had rows before it became a partition
   * @param rowFilter the condition of the published rows
   * @param attachment changes if it, or an ancestor below the table, is detached and attached again
   * @param persistenceVersion changes with {@code fileNode} if it may have been unlogged in
   *     between, or has another generation expression
   * @param isLogged false for an unlogged or foreign partition, whose changes the stream omits
   */
  @Tag("PublishedHeap")
  public record Heap(
      long oid,
      long fileNode,
      boolean isAttached,
      String rowFilter,
      String attachment,
      long persistenceVersion,
      boolean isLogged) {}

  /**
   * Returns this definition as an earlier one of {@code successor}, whose columns correspond by
   * name.
   */
  public PublishedTable renumberAs(PublishedTable successor) {
    Map<String, Integer> numbers = new HashMap<>();
    attributes.forEach(attribute -> numbers.put(attribute.name, -1 - numbers.size()));
    successor.attributes.forEach(attribute -> numbers.put(attribute.name, attribute.number));
    return new PublishedTable(
        successor.oid,
        schema,
        name,
        attributes.stream()
            .map(
                old ->
                    new Attribute(
                        requireNonNull(numbers.get(old.name)),
                        old.name,
                        old.typeOid,
                        old.typeModifier,
                        old.typeName,
                        old.collation,
                        old.enumDefinition,
                        old.isNullable,
                        old.xmin,
                        old.typeVersions))
            .toList(),
        successor.maxAttributeNumber,
        listKeyNames().stream().map(numbers::get).toList(),
        membership,
        isPublishedViaRoot,
        heaps,
        versions);
  }

  public PublishedTable withStorage(List<Heap> newHeaps, @Nullable Versions newVersions) {
    return new PublishedTable(
        oid,
        schema,
        name,
        attributes,
        maxAttributeNumber,
        keyNumbers,
        membership,
        isPublishedViaRoot,
        newHeaps,
        newVersions);
  }

  public PublishedTable withMembership(String newMembership) {
    return new PublishedTable(
        oid,
        schema,
        name,
        attributes,
        maxAttributeNumber,
        keyNumbers,
        newMembership,
        isPublishedViaRoot,
        heaps,
        versions);
  }

  public String getLabel() {
    return schema + "." + name;
  }

  public Optional<Attribute> findAttribute(int number) {
    return attributes.stream().filter(attribute -> attribute.number() == number).findFirst();
  }

  public Optional<Heap> findHeap(long heapOid) {
    return heaps.stream().filter(heap -> heap.oid() == heapOid).findFirst();
  }

  public List<String> listColumnNames() {
    return attributes.stream().map(Attribute::name).toList();
  }

  public List<String> listKeyNames() {
    return keyNumbers.stream().map(number -> findAttribute(number).orElseThrow().name()).toList();
  }
}
