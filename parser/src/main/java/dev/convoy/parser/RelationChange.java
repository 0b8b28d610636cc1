package dev.convoy.parser;

import dev.convoy.parser.syntax.QualifiedName;
import dev.convoy.types.ImmutableLists;
import java.util.Collections;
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
  /** With the qualifier of a call as its schema, this name denotes the rows of that function. */
  public static final String FUNCTION_RESULT_NAME = "";

  /** Returns the change of a FROM item that calls {@code function}, which returns such rows. */
  RelationChange withFunction(QualifiedName function, boolean hasOrdinality) {
    List<String> addedNames = hasOrdinality ? List.of("ordinality") : List.of();
    return new RelationChange(
        function.getSchema(),
        function.getSchema(),
        function,
        ImmutableLists.concatenate(oldColumnNames, addedNames),
        ImmutableLists.concatenate(columnNames, addedNames),
        ImmutableLists.concatenate(
            oldOrdinals, Collections.nCopies(addedNames.size(), oldColumnNames.size())));
  }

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
