package dev.convoy.parser;

import dev.convoy.parser.syntax.QualifiedName;
import java.util.List;
import java.util.stream.Stream;

/**
 * How a relation differs from the one for which a query was written.
 *
 * @param newName the name by which the query must now refer to it
 * @param oldOrdinals for each of {@code columnNames}, its index in {@code oldColumnNames}, or -1
 *     for an added column
 */
public record RelationChange(
    String oldSchema,
    String schema,
    QualifiedName newName,
    List<String> oldColumnNames,
    List<String> columnNames,
    List<Integer> oldOrdinals) {
  RelationChange withQualifiedName() {
    return new RelationChange(
        oldSchema,
        schema,
        new QualifiedName(schema, newName.name()),
        oldColumnNames,
        columnNames,
        oldOrdinals);
  }

  boolean changesColumns() {
    return !columnNames.equals(oldColumnNames) || oldOrdinals.contains(-1);
  }

  /** Returns this change followed by the addition of one column. */
  public RelationChange withAddedColumn() {
    return new RelationChange(
        oldSchema,
        schema,
        newName,
        oldColumnNames,
        Stream.concat(columnNames.stream(), Stream.of("added")).toList(),
        Stream.concat(oldOrdinals.stream(), Stream.of(-1)).toList());
  }
}
