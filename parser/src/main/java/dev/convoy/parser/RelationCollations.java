package dev.convoy.parser;

import com.google.common.collect.Streams;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The collations of the columns of a table, view or FROM item.
 *
 * @param columns the leading columns, in order
 * @param remainder the collation of all other columns, which is NONE if there are none
 */
record RelationCollations(List<Column> columns, DerivedCollation remainder) {
  record Column(String name, DerivedCollation collation) {}

  static RelationCollations createUniform(DerivedCollation collation) {
    return new RelationCollations(List.of(), collation);
  }

  /** Returns a relation that has the columns of {@code parts} under any name and position. */
  static RelationCollations createUnordered(List<RelationCollations> parts) {
    boolean canBeC =
        parts.stream()
            .flatMap(
                part ->
                    Stream.concat(
                        part.columns.stream().map(Column::collation), Stream.of(part.remainder)))
            .anyMatch(DerivedCollation::canBeC);
    return createUniform(canBeC ? DerivedCollation.UNKNOWN : DerivedCollation.DEFAULT);
  }

  static RelationCollations concatenateAll(List<RelationCollations> parts) {
    return parts.size() == 1
        ? parts.getFirst()
        : parts.stream().anyMatch(part -> part.remainder != DerivedCollation.NONE)
            ? createUnordered(parts)
            : new RelationCollations(
                parts.stream().flatMap(part -> part.columns.stream()).toList(),
                DerivedCollation.NONE);
  }

  DerivedCollation getCollation(int index) {
    return index < columns.size() ? columns.get(index).collation() : remainder;
  }

  Stream<DerivedCollation> findCollations(String name) {
    return columns.stream().filter(column -> column.name().equals(name)).map(Column::collation);
  }

  /** Gives {@code names} to the leading columns. */
  RelationCollations renameColumns(List<String> names) {
    return new RelationCollations(
        Stream.concat(
                IntStream.range(0, names.size())
                    .mapToObj(index -> new Column(names.get(index), getCollation(index))),
                columns.stream().skip(names.size()))
            .toList(),
        remainder);
  }

  RelationCollations toDefaultIfComputed() {
    return new RelationCollations(
        columns.stream()
            .map(column -> new Column(column.name(), column.collation().toDefaultIfComputed()))
            .toList(),
        remainder);
  }

  /** Returns the result of a set operation. */
  RelationCollations mergeWith(RelationCollations other) {
    return columns.size() != other.columns.size()
        ? createUnordered(List.of(this, other))
        : new RelationCollations(
            Streams.zip(
                    columns.stream(),
                    other.columns.stream(),
                    (left, right) ->
                        new Column(left.name(), left.collation().mergeWith(right.collation())))
                .toList(),
            remainder.mergeWith(other.remainder));
  }
}
