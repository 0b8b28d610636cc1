package dev.convoy.plan.catalog;

import dev.convoy.types.Tag;
import java.util.List;

/**
 * The names that a relation and all its columns had when a stored text was bound, and their ids.
 * The result table of a function has an empty name, and the qualifier of the call as its schema.
 */
@Tag("RelationReference")
public record RelationReference(
    String schema,
    String name,
    long relationId,
    List<String> columnNames,
    List<Integer> columnIds) {
  public static RelationReference of(RelationDescriptor relation) {
    return new RelationReference(
        relation.schema(),
        relation.name(),
        relation.relationId(),
        relation.columnNames(),
        relation.columnIds());
  }

  public RelationReference withName(String newSchema, String newName) {
    return new RelationReference(newSchema, newName, relationId, columnNames, columnIds);
  }
}
