package dev.convoy.cluster.migration.catalog;

import dev.convoy.cluster.schema.IndexBuild;
import dev.convoy.plan.catalog.IndexDescriptor;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.types.Tag;
import dev.convoy.types.io.Appended;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One step of DDL in a log entry below cluster version 4. */
@Tag("SchemaChange")
public sealed interface LegacyChange {

  @Tag("CreateTable")
  record CreateTable(TableDescriptor table) implements LegacyChange {}

  /**
   * Fails if a commit above {@code maxVersion} has changed the table's rows.
   *
   * @param droppedOrdinals see {@link TableRewrite}; null without a rewrite, and in the entries of
   *     earlier releases
   */
  @Tag("DropTable")
  record DropTable(
      TableDescriptor table, long maxVersion, @Appended @Nullable List<Integer> droppedOrdinals)
      implements LegacyChange {}

  /** {@code previous} detects a concurrent change of the same table. */
  @Tag("AlterTable")
  record AlterTable(TableDescriptor previous, TableDescriptor table) implements LegacyChange {}

  @Tag("CreateView")
  record CreateView(LegacyView view, boolean isReplaceAllowed) implements LegacyChange {}

  @Tag("DropView")
  record DropView(LegacyView view) implements LegacyChange {}

  @Tag("SetProperty")
  record SetProperty(String key, @Nullable String value) implements LegacyChange {}

  /**
   * {@code table} detects a concurrent change. An index that is not ready is built after the
   * commit.
   */
  @Tag("CreateIndex")
  record CreateIndex(TableDescriptor table, IndexDescriptor index) implements LegacyChange {}

  /** Fails if the changes of its list make the catalog grow beyond {@code maxBytes}. */
  @Tag("RequireDefinitionSize")
  record RequireDefinitionSize(long maxBytes) implements LegacyChange {}

  /** The {@link RequireDefinitionSize} of earlier releases, which counts retained snapshots too. */
  @Tag("RequireSize")
  record RequireSize(long maxBytes) implements LegacyChange {}

  @Tag("DropIndex")
  record DropIndex(long indexId) implements LegacyChange {}

  /**
   * Appends to the spread keys of an index, unless it is gone or their count is not {@code
   * expectedCount}.
   */
  @Tag("SpreadKeys")
  record SpreadKeys(long indexId, int expectedCount, List<@Nullable Object> keys)
      implements LegacyChange {}

  /** Fails if the build already has units. */
  @Tag("PlanIndexBuild")
  record PlanIndexBuild(long indexId, IndexBuild.Units units) implements LegacyChange {}

  /** Commits with the rows of {@code unit}. Fails if the unit is already copied. */
  @Tag("FinishBuildUnit")
  record FinishBuildUnit(long indexId, int unit) implements LegacyChange {}

  /** Makes the index ready. */
  @Tag("FinishIndexBuild")
  record FinishIndexBuild(long indexId) implements LegacyChange {}

  /**
   * Changes nothing, and fails unless the index is still being copied. A transaction whose deletes
   * may have missed rows that were not yet copied relies on the build to remove them.
   */
  @Tag("RequireCopying")
  record RequireCopying(long indexId) implements LegacyChange {}

  /**
   * Fails unless the property {@code key} has {@code value}, where null means that it is absent.
   */
  @Tag("RequireProperty")
  record RequireProperty(String key, @Nullable String value) implements LegacyChange {}

  /** Adds 1 to the property {@code key}, which counts as 0 if it is absent. */
  @Tag("IncrementProperty")
  record IncrementProperty(String key) implements LegacyChange {}

  /**
   * Fails unless a table or view has {@code name} and, unless it is null, the {@link
   * LegacySchema#findDefinitionDigest digest} {@code definitionDigest}.
   */
  @Tag("RequireRelation")
  record RequireRelation(LegacySchema.Name name, @Nullable String definitionDigest)
      implements LegacyChange {}

  /** Fails unless {@code viewNames} are the {@link LegacySchema#listDependentNames dependents}. */
  @Tag("RequireDependents")
  record RequireDependents(String relationName, List<String> viewNames) implements LegacyChange {}
}
