package dev.convoy.cluster.schema;

import com.google.common.base.CaseFormat;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import dev.convoy.plan.catalog.IndexDescriptor;
import dev.convoy.plan.catalog.RelationDescriptor;
import dev.convoy.plan.catalog.TableConstraint;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.SqlType;
import dev.convoy.types.Tag;
import dev.convoy.types.io.RecordCodec;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** One step of DDL. A gateway applies it to its snapshot, and the commit log applies it again. */
@Tag("SchemaChange")
public sealed interface SchemaChange {
  /** Puts or removes an entry of a map that has no steps of its own below. */
  @Tag("Put")
  record Put(CatalogEntry entry) implements SchemaChange {}

  /** The table id also becomes the relation id. */
  @Tag("CreateTable")
  record CreateTable(TableDescriptor table) implements SchemaChange {}

  /** The indexes of {@code table} must have been dropped. */
  @Tag("DropTable")
  record DropTable(TableDescriptor table) implements SchemaChange {}

  /**
   * Gives a relation the new table id of {@code table}. The indexes of {@code previous} must have
   * been dropped.
   *
   * @param maxVersion the commit fails if one above this version has changed the rows of {@code
   *     previous}
   * @param droppedOrdinals the columns of {@code previous} that a rewrite omits; null for TRUNCATE
   */
  @Tag("ReplaceStorage")
  record ReplaceStorage(
      TableDescriptor previous,
      TableDescriptor table,
      long maxVersion,
      @Nullable List<Integer> droppedOrdinals)
      implements SchemaChange {
    public boolean isTruncation() {
      return droppedOrdinals == null;
    }
  }

  /** {@code previous} detects a concurrent change of the same table. */
  @Tag("AlterTable")
  record AlterTable(TableDescriptor previous, TableDescriptor table) implements SchemaChange {}

  /**
   * Replaces the constraints of {@code table}. {@code previous} detects a concurrent change of
   * them.
   */
  @Tag("SetConstraints")
  record SetConstraints(
      TableDescriptor table, List<TableConstraint> previous, List<TableConstraint> constraints)
      implements SchemaChange {}

  /** For an object without rows. */
  @Tag("CreateObject")
  record CreateObject(RelationDescriptor object) implements SchemaChange {}

  /** For an object without rows. It must still have the schema and name of {@code object}. */
  @Tag("ReplaceObject")
  record ReplaceObject(RelationDescriptor object) implements SchemaChange {}

  /** For an object without rows. A schema must be empty. */
  @Tag("DropObject")
  record DropObject(long relationId, String name) implements SchemaChange {}

  /** Gives any object another name or schema. The members of a schema follow it. */
  @Tag("RenameObject")
  record RenameObject(long relationId, CatalogContents.Name name, CatalogContents.Name newName)
      implements SchemaChange {}

  @Tag("RenameIndex")
  record RenameIndex(long indexId, String newName) implements SchemaChange {}

  /** Gives a predicate the new names of its columns. */
  @Tag("ReplacePredicate")
  record ReplacePredicate(long indexId, String predicateSql) implements SchemaChange {}

  /** Makes {@code table} a materialized view, or changes whether it is populated. */
  @Tag("Materialize")
  record Materialize(TableDescriptor table, RelationDescriptor.Materialization materialization)
      implements SchemaChange {}

  /**
   * {@code table} detects a concurrent change. An index that is not ready is built after the
   * commit.
   */
  @Tag("CreateIndex")
  record CreateIndex(TableDescriptor table, IndexDescriptor index) implements SchemaChange {}

  /** Fails if the changes of its list make the catalog grow beyond {@code maxBytes}. */
  @Tag("RequireDefinitionSize")
  record RequireDefinitionSize(long maxBytes) implements SchemaChange {}

  @Tag("DropIndex")
  record DropIndex(long indexId) implements SchemaChange {}

  /**
   * Appends to the spread keys of an index, unless it is gone or their count is not {@code
   * expectedCount}.
   */
  @Tag("SpreadKeys")
  record SpreadKeys(long indexId, int expectedCount, List<@Nullable Object> keys)
      implements SchemaChange {}

  /** Fails if the build already has units. */
  @Tag("PlanIndexBuild")
  record PlanIndexBuild(long indexId, IndexBuild.Units units) implements SchemaChange {}

  /** Commits with the rows of {@code unit}. Fails if the unit is already copied. */
  @Tag("FinishBuildUnit")
  record FinishBuildUnit(long indexId, int unit) implements SchemaChange {}

  /** Makes the index ready. */
  @Tag("FinishIndexBuild")
  record FinishIndexBuild(long indexId) implements SchemaChange {}

  /**
   * Changes nothing, and fails unless the index is still being copied. A transaction whose deletes
   * may have missed rows that were not yet copied relies on the build to remove them.
   */
  @Tag("RequireCopying")
  record RequireCopying(long indexId) implements SchemaChange {}

  /**
   * Records that a role has become an owner, a grantee or a group. Two such steps do not conflict,
   * but each fails a concurrent {@link Require} of the count.
   */
  @Tag("CountRoleReference")
  record CountRoleReference(String roleName) implements SchemaChange {}

  /** Compares the newest catalog with what a statement has read, and changes nothing. */
  @Tag("Precondition")
  sealed interface Precondition extends SchemaChange {
    /** Throws 40001 if they differ. */
    void checkContents(CatalogContents contents);
  }

  /** Fails unless the key of {@code expected} has that value, or is absent if it has none. */
  @Tag("Require")
  record Require(CatalogEntry expected) implements Precondition {
    @Override
    public void checkContents(CatalogContents contents) {
      if (!Objects.equals(
          contents.getMap(CatalogMap.of(expected)).get(expected.key()), expected.value())) {
        throw new SqlException(
            SqlState.SERIALIZATION_FAILURE,
            "could not serialize access due to a concurrent change of the %s of \"%s\""
                .formatted(
                    CaseFormat.UPPER_CAMEL
                        .to(CaseFormat.LOWER_HYPHEN, expected.getClass().getSimpleName())
                        .replace('-', ' '),
                    describeKey(contents)));
      }
    }

    private String describeKey(CatalogContents contents) {
      return Optional.of(expected.key())
          .filter(_ -> CatalogMap.RELATION_ATTRIBUTES.contains(CatalogMap.of(expected)))
          .flatMap(relationId -> contents.findRelation((Long) relationId))
          .map(RelationDescriptor::name)
          .orElseGet(expected.key()::toString);
    }
  }

  /** Fails unless {@code name} denotes {@code relationId}, or no table or view if that is null. */
  @Tag("RequireName")
  record RequireName(CatalogContents.Name name, @Nullable Long relationId) implements Precondition {
    public static RequireName of(RelationDescriptor relation) {
      return new RequireName(CatalogContents.Name.of(relation), relation.relationId());
    }

    @Override
    public void checkContents(CatalogContents contents) {
      CatalogEditor.requireUnchanged(
          contents
              .findRelation(name)
              .map(RelationDescriptor::relationId)
              .equals(Optional.ofNullable(relationId)),
          name.name());
    }
  }

  /**
   * Fails if the parts of a relation on which the meaning of a query depends have changed. The log
   * replays the computation of {@code digest}.
   */
  @Tag("RequireDefinition")
  record RequireDefinition(long relationId, String name, String digest) implements Precondition {
    private record TableSignature(
        List<Integer> columnIds, List<SqlType> columnTypes, List<Integer> primaryKey) {}

    public static RequireDefinition of(RelationDescriptor relation) {
      Record definition =
          switch (relation) {
            case RelationDescriptor.Table table ->
                new TableSignature(
                    table.columnIds(),
                    table.descriptor().getColumnTypes(),
                    table.descriptor().primaryKey());
            case RelationDescriptor.View _,
                RelationDescriptor.Schema _,
                RelationDescriptor.TypeOrFunction _,
                RelationDescriptor.Sequence _ ->
                (Record) relation.withName("", "");
          };
      Hasher hasher = Hashing.sha256().newHasher();
      RecordCodec.writeExpanded(definition, hasher);
      return new RequireDefinition(
          relation.relationId(), relation.name(), hasher.hash().toString());
    }

    @Override
    public void checkContents(CatalogContents contents) {
      CatalogEditor.requireUnchanged(
          contents.findRelation(relationId).map(RequireDefinition::of).equals(Optional.of(this)),
          name);
    }
  }

  /**
   * Fails unless {@code viewIds} are the {@linkplain CatalogContents#listDependentIds dependents}
   * of the relation.
   */
  @Tag("RequireDependents")
  record RequireDependents(long relationId, String name, List<Long> viewIds)
      implements Precondition {
    @Override
    public void checkContents(CatalogContents contents) {
      CatalogEditor.requireUnchanged(contents.listDependentIds(relationId).equals(viewIds), name);
    }
  }

  /** Fails if an object {@linkplain DefaultCollations#findDependent depends} on the default. */
  @Tag("RequireNoCollationDependent")
  record RequireNoCollationDependent() implements Precondition {
    @Override
    public void checkContents(CatalogContents contents) {
      DefaultCollations.findDependent(contents)
          .ifPresent(
              dependent -> {
                throw CatalogContents.createConcurrentChangeFailure(dependent.name());
              });
    }
  }
}
