package dev.convoy.cluster.schema;

import dev.convoy.plan.catalog.EnumDescriptor;
import dev.convoy.plan.catalog.RelationDescriptor;
import dev.convoy.types.DefaultCollation;
import java.util.List;
import java.util.Optional;

/**
 * Reads and changes the {@link DefaultCollation} of a catalog, which is stored from cluster version
 * 6 on. An object is never stored under another default than the one that it was bound with: a
 * change requires that there is no dependent, and the first dependents require that there was no
 * change.
 */
public final class DefaultCollations {
  private static final String DATABASE_NAME = "convoy";

  private DefaultCollations() {}

  public static DefaultCollation getDefault(CatalogContents contents) {
    return contents
        .find(CatalogMap.DEFAULT_COLLATIONS, DATABASE_NAME)
        .orElse(DefaultCollation.LEGACY_C);
  }

  /** Returns a table, view, domain or function. The log replays this. */
  public static Optional<RelationDescriptor> findDependent(CatalogContents contents) {
    return contents.getMap(CatalogMap.RELATIONS).values().stream()
        .filter(
            relation ->
                !(relation instanceof RelationDescriptor.Schema
                    || relation instanceof RelationDescriptor.Sequence
                    || relation instanceof EnumDescriptor))
        .findFirst();
  }

  /**
   * Returns {@code contents} as it enters cluster version 6. Only dependents keep the legacy rules.
   */
  public static CatalogContents upgradeContents(CatalogContents contents) {
    return findDependent(contents).isPresent()
        ? contents
        : contents.withEntries(List.of(createEntry(DefaultCollation.C)));
  }

  /** Returns the steps that make {@code collation} the default, or raise 40001. */
  public static List<SchemaChange> planChange(DefaultCollation collation) {
    return List.of(
        new SchemaChange.RequireNoCollationDependent(),
        new SchemaChange.Put(createEntry(collation)));
  }

  /** Returns a step that fails if the default differs from that of {@code contents}. */
  public static SchemaChange.Precondition createPrecondition(CatalogContents contents) {
    return new SchemaChange.Require(createEntry(getDefault(contents)));
  }

  private static CatalogEntry createEntry(DefaultCollation collation) {
    return CatalogMap.DEFAULT_COLLATIONS.createEntry(
        DATABASE_NAME, collation.isLegacy() ? null : collation);
  }
}
