package dev.convoy.server.subscription;

import dev.convoy.cluster.schema.PublishedTable;
import dev.convoy.cluster.schema.PublishedTable.Attribute;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Compares a table's columns in two catalog reads, between which any DDL may have run. */
record ColumnChanges(PublishedTable previous, PublishedTable current) {
  /**
   * Returns why the stored rows and the stream may not determine the current values. {@code
   * isStoredAsText} accepts the previous columns whose local type is text.
   */
  Optional<String> findCopyReason(boolean isRewritten, Predicate<Attribute> isStoredAsText) {
    if (hasUnobservedColumn()) {
      return Optional.of("a column was newly published, or added and dropped again");
    }
    if (getDroppedCount() > 0
        && current.attributes().size() > previous.attributes().size() - getDroppedCount()) {
      // The stream would describe the dropped and the added column alike, if they shared a name.
      return Optional.of("a column was dropped, and another was added");
    }
    if (mayHaveExchangedNames()) {
      return Optional.of("two columns of its partitions may have exchanged their names");
    }
    for (Attribute attribute : current.attributes()) {
      Attribute old = previous.findAttribute(attribute.number()).orElse(null);
      if (old == null
          ? !attribute.typeVersions().isEmpty()
          : mayHaveChangedOutput(old, attribute, isStoredAsText)) {
        return Optional.of("the type of its column " + attribute.name() + " may have changed");
      }
      if ((isRewritten && isNewOrAltered(attribute))
          || (old != null
              && old.typeOid() != attribute.typeOid()
              && !(attribute.typeName().equals("text")
                  && old.typeName().matches("text|character varying(\\(\\d+\\))?")))
          || ((old == null || !old.name().equals(attribute.name()))
              && previous.listColumnNames().contains(attribute.name()))) {
        return Optional.of("its column " + attribute.name() + " was rewritten or replaced");
      }
    }
    return Optional.empty();
  }

  /** An added column takes the next number, so any other sequence hides a column's history. */
  private boolean hasUnobservedColumn() {
    List<Integer> addedNumbers =
        current.attributes().stream()
            .map(Attribute::number)
            .filter(number -> previous.findAttribute(number).isEmpty())
            .toList();
    if (addedNumbers.isEmpty() && current.attributes().size() == previous.attributes().size()) {
      return false;
    }
    return !addedNumbers.equals(
        IntStream.rangeClosed(previous.maxAttributeNumber() + 1, current.maxAttributeNumber())
            .boxed()
            .toList());
  }

  /** The fields of a partition in the stream are identified only by name and type. */
  private boolean mayHaveExchangedNames() {
    if (current.isPublishedViaRoot() || current.findHeap(current.oid()).isPresent()) {
      return false;
    }
    return current.attributes().stream().filter(this::isNewOrAltered).count() + getDroppedCount()
        > 1;
  }

  private long getDroppedCount() {
    return previous.attributes().stream()
        .filter(old -> current.findAttribute(old.number()).isEmpty())
        .count();
  }

  private boolean isNewOrAltered(Attribute attribute) {
    return previous
        .findAttribute(attribute.number())
        .filter(old -> old.xmin() == attribute.xmin())
        .isEmpty();
  }

  private static boolean mayHaveChangedOutput(
      Attribute old, Attribute attribute, Predicate<Attribute> isStoredAsText) {
    if (old.typeVersions().equals(attribute.typeVersions())) {
      // The source keeps the padding, which a local conversion removes.
      return old.typeName().startsWith("character(")
          && !old.typeName().equals(attribute.typeName());
    }
    // A new label may have had another name. If it is the only one, a local enum refuses that name.
    return attribute.enumDefinition() == null
        || attribute.typeVersions().size() != old.typeVersions().size() + 1
        || !attribute.typeVersions().containsAll(old.typeVersions())
        || isStoredAsText.test(old);
  }
}
