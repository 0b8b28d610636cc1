package dev.convoy.cluster.migration.catalog;

import dev.convoy.cluster.schema.IndexBuild;
import dev.convoy.plan.catalog.IndexDescriptor;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.types.io.Appended;
import dev.convoy.types.io.Tag;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One step of DDL in a log entry below cluster version 4. */
@Tag("SchemaChange")
public sealed interface LegacyChange {

  record CreateTable(TableDescriptor table) implements LegacyChange {}

  /**
   * Fails if a commit above {@code maxVersion} has changed the table's rows.
   *
   * @param droppedOrdinals see {@link TableRewrite}; null without a rewrite, and in the entries of
   *     earlier releases
   */
  record DropTable(
      TableDescriptor table, long maxVersion, @Appended @Nullable List<Integer> droppedOrdinals)
      implements LegacyChange {}

  /** {@code previous} detects a concurrent change of the same table. */
  record AlterTable(TableDescriptor previous, TableDescriptor table) implements LegacyChange {}

  record CreateView(LegacyView view, boolean isReplaceAllowed) implements LegacyChange {}

  record DropView(LegacyView view) implements LegacyChange {}

  record SetProperty(String key, @Nullable String value) implements LegacyChange {}

  /**
   * {@code table} detects a concurrent change. An index that is not ready is built after the
   * commit.
   */
  record CreateIndex(TableDescriptor table, IndexDescriptor index) implements LegacyChange {}

  /** Fails if the changes of its list make the catalog grow beyond {@code maxBytes}. */
  record RequireDefinitionSize(long maxBytes) implements LegacyChange {}

  /** The {@link RequireDefinitionSize} of earlier releases, which counts retained snapshots too. */
  record RequireSize(long maxBytes) implements LegacyChange {}

  record DropIndex(long indexId) implements LegacyChange {}

  /**
   * Appends to the spread keys of an index, unless it is gone or their count is not {@code
   * expectedCount}.
   */
  record SpreadKeys(long indexId, int expectedCount, List<@Nullable Object> keys)
      implements LegacyChange {}

  /** Fails if the build already has units. */
  record PlanIndexBuild(long indexId, IndexBuild.Units units) implements LegacyChange {}

  /** Commits with the rows of {@code unit}. Fails if the unit is already copied. */
  record FinishBuildUnit(long indexId, int unit) implements LegacyChange {}

  /** Makes the index ready. */
  record FinishIndexBuild(long indexId) implements LegacyChange {}

  /**
   * Changes nothing, and fails unless the index is still being copied. A transaction whose deletes
   * may have missed rows that were not yet copied relies on the build to remove them.
   */
  record RequireCopying(long indexId) implements LegacyChange {}

  /**
   * Fails unless the property {@code key} has {@code value}, where null means that it is absent.
   */
  record RequireProperty(String key, @Nullable String value) implements LegacyChange {}

  /** Adds 1 to the property {@code key}, which counts as 0 if it is absent. */
  record IncrementProperty(String key) implements LegacyChange {}

  /**
   * Fails unless a table or view has {@code name} and, unless it is null, the {@link
   * LegacySchema#findDefinitionDigest digest} {@code definitionDigest}.
   */
  record RequireRelation(LegacySchema.Name name, @Nullable String definitionDigest)
      implements LegacyChange {}

  /** Fails unless {@code viewNames} are the {@link LegacySchema#listDependentNames dependents}. */
  record RequireDependents(String relationName, List<String> viewNames) implements LegacyChange {}
}
