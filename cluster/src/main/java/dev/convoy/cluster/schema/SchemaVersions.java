package dev.convoy.cluster.schema;

import dev.convoy.plan.catalog.DefinitionRewriter;
import dev.convoy.plan.catalog.DomainDescriptor;
import dev.convoy.plan.catalog.EnumDescriptor;
import dev.convoy.plan.catalog.FunctionDescriptor;
import dev.convoy.plan.catalog.ObjectReferences;
import dev.convoy.plan.catalog.RelationDescriptor;
import dev.convoy.types.ConflictReason;
import dev.convoy.types.EnumType;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlType;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.UnaryOperator;

/**
 * The committed catalog in the snapshot of a REPEATABLE READ transaction, and the latest one.
 * Neither has the transaction's own changes. A new label of an enum counts as no change, because
 * each older value keeps its meaning.
 */
public record SchemaVersions(CatalogContents snapshot, CatalogContents latest) {
  /**
   * Returns whether {@code name} denotes nothing in both, or one {@linkplain #isUnchanged
   * unchanged} object.
   */
  public boolean isNameUnchanged(CatalogContents.Name name) {
    Optional<Long> relationId = snapshot.findRelation(name).map(RelationDescriptor::relationId);
    return relationId.equals(latest.findRelation(name).map(RelationDescriptor::relationId))
        && relationId.map(this::isUnchanged).orElse(true);
  }

  /** Returns whether {@code name} has the same overloads in both. */
  public boolean areFunctionsUnchanged(CatalogContents.Name name) {
    List<FunctionDescriptor> functions = listOverloads(snapshot, name);
    return functions.size() == listOverloads(latest, name).size()
        && functions.stream().map(RelationDescriptor::relationId).allMatch(this::isUnchanged);
  }

  /**
   * Returns whether a reference to the object has the same meaning in both. The rows of a table are
   * read with the columns of the snapshot, and a sequence is called with its latest options.
   */
  public boolean isUnchanged(long relationId) {
    RelationDescriptor object = snapshot.findRelation(relationId).orElse(null);
    RelationDescriptor latestObject = latest.findRelation(relationId).orElse(null);
    if (object == null || latestObject == null || object.equals(latestObject)) {
      return Objects.equals(object, latestObject);
    }
    return CatalogContents.Name.of(object).equals(CatalogContents.Name.of(latestObject))
        && ObjectReferences.of(object).enumTypes().stream().allMatch(this::hasUnchangedLabels)
        && switch (object) {
          case RelationDescriptor.Table _, RelationDescriptor.Schema _ -> true;
          case RelationDescriptor.Sequence sequence ->
              sequence.identity() == ((RelationDescriptor.Sequence) latestObject).identity();
          case EnumDescriptor(EnumType type) -> hasUnchangedLabels(type);
          case RelationDescriptor.View _, DomainDescriptor _, FunctionDescriptor _ ->
              refreshEnums(object).equals(latestObject);
        };
  }

  /** Returns {@code object} with the latest definitions of the enums of its columns. */
  public RelationDescriptor refreshEnums(RelationDescriptor object) {
    return new DefinitionRewriter(
            column ->
                Optional.ofNullable(column.type().getScalarType().enumType())
                    .flatMap(this::findLatestEnum)
                    .map(
                        type ->
                            column.withType(column.type().withScalarType(SqlType.createEnum(type))))
                    .orElse(column),
            UnaryOperator.identity())
        .rewriteObject(object);
  }

  private static List<FunctionDescriptor> listOverloads(
      CatalogContents contents, CatalogContents.Name name) {
    return contents.listFunctions(name.name()).stream()
        .filter(function -> function.schema().equals(name.schema()))
        .toList();
  }

  private boolean hasUnchangedLabels(EnumType type) {
    return findLatestEnum(type)
        .filter(
            later -> type.sortKeys().stream().map(later::getLabel).toList().equals(type.labels()))
        .isPresent();
  }

  private Optional<EnumType> findLatestEnum(EnumType type) {
    return latest.findRelation(type.typeId()).map(object -> ((EnumDescriptor) object).type());
  }

  /**
   * Returns the 40001 for a change of the object {@code name}, which no retry of the statement
   * avoids.
   */
  public static SqlException createConflict(String name) {
    return SqlException.createConflict(
        ConflictReason.TRANSACTION_INVALID,
        CatalogContents.createConcurrentChangeFailure(name).getMessage(),
        null);
  }
}
