package dev.convoy.cluster.schema;

import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.catalog.ViewDescriptor;
import org.jspecify.annotations.Nullable;

/** One step of DDL. A gateway applies it to its snapshot, and the commit log applies it again. */
public sealed interface SchemaChange {
  record CreateTable(TableDescriptor table) implements SchemaChange {}

  /** Fails if a commit above {@code maxVersion} has changed the table's rows. */
  record DropTable(TableDescriptor table, long maxVersion) implements SchemaChange {}

  /** {@code previous} detects a concurrent change of the same table. */
  record AlterTable(TableDescriptor previous, TableDescriptor table) implements SchemaChange {}

  record CreateView(ViewDescriptor view, boolean isReplaceAllowed) implements SchemaChange {}

  record DropView(ViewDescriptor view) implements SchemaChange {}

  record SetProperty(String key, @Nullable String value) implements SchemaChange {}

  /**
   * Fails unless the property {@code key} has {@code value}, where null means that it is absent.
   */
  record RequireProperty(String key, @Nullable String value) implements SchemaChange {}
}
