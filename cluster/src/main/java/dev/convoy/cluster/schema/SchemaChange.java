package dev.convoy.cluster.schema;

import dev.convoy.plan.catalog.IndexDescriptor;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.catalog.ViewDescriptor;
import dev.convoy.types.io.Appended;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One step of DDL. A gateway applies it to its snapshot, and the commit log applies it again. */
public sealed interface SchemaChange {
  /** Returns whether this step only compares the schema with what a statement has read. */
  default boolean isPrecondition() {
    return this instanceof RequireProperty
        || this instanceof RequireRelation
        || this instanceof RequireDependents;
  }

  record CreateTable(TableDescriptor table) implements SchemaChange {}

  /**
   * Fails if a commit above {@code maxVersion} has changed the table's rows.
   *
   * @param droppedOrdinals see {@link TableRewrite}; null without a rewrite, and in the entries of
   *     earlier releases
   */
  record DropTable(
      TableDescriptor table, long maxVersion, @Appended @Nullable List<Integer> droppedOrdinals)
      implements SchemaChange {}

  /** {@code previous} detects a concurrent change of the same table. */
  record AlterTable(TableDescriptor previous, TableDescriptor table) implements SchemaChange {}

  record CreateView(ViewDescriptor view, boolean isReplaceAllowed) implements SchemaChange {}

  record DropView(ViewDescriptor view) implements SchemaChange {
    /** Keeps only the name, because the definition may be large. */
    public DropView {
      view = new ViewDescriptor(view.schema(), view.name(), List.of(), "", List.of());
    }
  }

  record SetProperty(String key, @Nullable String value) implements SchemaChange {
    /** The properties that a node reads from its closed replica, to check passwords. */
    public static final String ROLE_KEY_PREFIX = "role/";
  }

  /**
   * {@code table} detects a concurrent change. An index that is not ready is built after the
   * commit.
   */
  record CreateIndex(TableDescriptor table, IndexDescriptor index) implements SchemaChange {}

  /** Fails if the changes of its list make the catalog grow beyond {@code maxBytes}. */
  record RequireDefinitionSize(long maxBytes) implements SchemaChange {}

  /** The {@link RequireDefinitionSize} of earlier releases, which counts retained snapshots too. */
  record RequireSize(long maxBytes) implements SchemaChange {}

  record DropIndex(long indexId) implements SchemaChange {}

  /**
   * Appends to the spread keys of an index, unless it is gone or their count is not {@code
   * expectedCount}.
   */
  record SpreadKeys(long indexId, int expectedCount, List<@Nullable Object> keys)
      implements SchemaChange {}

  /** Fails if the build already has units. */
  record PlanIndexBuild(long indexId, IndexBuild.Units units) implements SchemaChange {}

  /** Commits with the rows of {@code unit}. Fails if the unit is already copied. */
  record FinishBuildUnit(long indexId, int unit) implements SchemaChange {}

  /** Makes the index ready. */
  record FinishIndexBuild(long indexId) implements SchemaChange {}

  /**
   * Changes nothing, and fails unless the index is still being copied. A transaction whose deletes
   * may have missed rows that were not yet copied relies on the build to remove them.
   */
  record RequireCopying(long indexId) implements SchemaChange {}

  /**
   * Fails unless the property {@code key} has {@code value}, where null means that it is absent.
   */
  record RequireProperty(String key, @Nullable String value) implements SchemaChange {}

  /** Adds 1 to the property {@code key}, which counts as 0 if it is absent. */
  record IncrementProperty(String key) implements SchemaChange {}

  /**
   * Fails unless a table or view has {@code name} and, unless it is null, the {@link
   * CatalogContents#findDefinitionDigest digest} {@code definitionDigest}.
   */
  record RequireRelation(CatalogContents.Name name, @Nullable String definitionDigest)
      implements SchemaChange {}

  /**
   * Fails unless {@code viewNames} are the {@link CatalogContents#listDependentNames dependents}.
   */
  record RequireDependents(String relationName, List<String> viewNames) implements SchemaChange {}
}
