package dev.convoy.server.system;

import static dev.convoy.server.system.SchemaFormatter.qualifyName;
import static dev.convoy.server.system.SchemaFormatter.quoteName;

import com.google.common.collect.ImmutableMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Streams;
import dev.convoy.cluster.access.Privilege;
import dev.convoy.cluster.schema.CatalogMap;
import dev.convoy.cluster.schema.SequencePosition;
import dev.convoy.optimizer.binder.SearchPath;
import dev.convoy.optimizer.binder.StoredViews;
import dev.convoy.parser.syntax.QualifiedName;
import dev.convoy.plan.catalog.Catalog;
import dev.convoy.plan.catalog.CommentKeys;
import dev.convoy.plan.catalog.DefinitionRewriter;
import dev.convoy.plan.catalog.DomainDescriptor;
import dev.convoy.plan.catalog.IndexDescriptor;
import dev.convoy.plan.catalog.RelationDescriptor;
import dev.convoy.plan.catalog.SchemaNames;
import dev.convoy.plan.catalog.SequenceReferences;
import dev.convoy.plan.catalog.TableConstraint;
import dev.convoy.plan.catalog.TableConstraint.RowSecurity;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.catalog.ViewDescriptor;
import dev.convoy.repository.BackupCatalog;
import dev.convoy.server.security.Securable;
import dev.convoy.types.Cancellation;
import dev.convoy.types.DefaultCollation;
import dev.convoy.types.IdentityKind;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Computes the rows of {@code convoy.definitions}. */
final class DefinitionLister {
  private final SystemContext context;
  private final boolean requiresPositions;
  private final Catalog catalog;
  private final StoredViews views;
  private final DefinitionRewriter qualifier;
  private final Multiset<QualifiedName> relationNames;
  private final List<Definition> definitions = new ArrayList<>();

  /** With {@code requiresPositions}, a sequence whose position is unknown raises 55000. */
  DefinitionLister(SystemContext context, boolean requiresPositions) {
    this.context = context;
    this.requiresPositions = requiresPositions;
    catalog = context.snapshot().getCatalog();
    views = context.getStoredViews();
    qualifier = BuiltInCalls.createBackupQualifier(catalog);
    relationNames =
        CatalogRelation.listAll(context).stream()
            .map(relation -> new QualifiedName(relation.schema().name(), relation.name()))
            .collect(ImmutableMultiset.toImmutableMultiset());
  }

  /**
   * Returns the definitions in an order in which they can be run with the search path {@code
   * public}. Only a superuser gets the roles and privileges.
   */
  List<Definition> listDefinitions() {
    List<RelationDescriptor> objects =
        views
            .sortForCreation(
                Securable.listOwnableObjects(catalog).stream()
                    .sorted(
                        Comparator.comparing(
                                (RelationDescriptor object) -> object.findQuery().isPresent())
                            .thenComparing(RelationDescriptor.Table.class::isInstance)
                            .thenComparing(
                                object ->
                                    object.findQuery().isEmpty()
                                        && !object.dependencies().isEmpty()))
                    .toList())
            .stream()
            .map(qualifier::rewriteObject)
            .toList();
    DefaultCollation collation = catalog.getDefaultCollation();
    // Only a backup lists it. One that names no collation has the legacy one.
    if (requiresPositions && !collation.isLegacy()) {
      addDefinition(
          BackupCatalog.Definition.COLLATION_KIND,
          null,
          collation.getSqlName(),
          collation.formatAlteration());
    }
    objects.forEach(this::addObject);
    if (context.authorizer().isSuperuser()) {
      new AccessFormatter(context.getAccessCatalog()).formatAll(catalog, this::addDefinition);
    }
    for (RelationDescriptor object : objects) {
      if (object instanceof RelationDescriptor.Table table
          && table.materialization() != null
          && table.isPopulated()) {
        addDefinition(
            "refresh",
            object,
            "REFRESH MATERIALIZED VIEW " + qualifyName(object.schema(), object.name()));
      }
      if (object instanceof DomainDescriptor domain) {
        domain.checks().stream()
            .filter(check -> !check.isValidated())
            .forEach(check -> addConstraint(domain, check, SchemaFormatter.formatCheck(check)));
      }
      if (object instanceof RelationDescriptor.Table table) {
        addChecks(table);
        addRowSecurity(table);
      }
    }
    return definitions;
  }

  /** They are added after the rows, which need not satisfy one that is NOT VALID. */
  private void addChecks(RelationDescriptor.Table table) {
    table
        .listConstraints(TableConstraint.Check.class)
        .forEach(check -> addConstraint(table, check, SchemaFormatter.formatCheck(check)));
    for (TableConstraint.ForeignKey key : table.listConstraints(TableConstraint.ForeignKey.class)) {
      key.findReferencedTable(catalog, table)
          .ifPresent(
              referenced ->
                  addConstraint(
                      table, key, SchemaFormatter.formatForeignKey(key, referenced, false)));
    }
  }

  private void addConstraint(RelationDescriptor object, TableConstraint constraint, String sql) {
    String objectName = qualifyName(object.schema(), object.name());
    String comment = context.getComments(object).get(CommentKeys.getConstraintKey(constraint));
    addDefinition(
        "check",
        object,
        "ALTER %s %s ADD CONSTRAINT %s %s"
                .formatted(
                    object.getKind().getKeywords(), objectName, quoteName(constraint.name()), sql)
            + (comment == null
                ? ""
                : "; COMMENT ON CONSTRAINT %s ON %s IS %s"
                    .formatted(
                        quoteName(constraint.name()),
                        objectName,
                        SchemaFormatter.quoteLiteral(comment))));
  }

  /**
   * The policies of a table are one definition: without a restrictive one, the others would show
   * too many rows.
   */
  private void addRowSecurity(RelationDescriptor.Table table) {
    RowSecurity security = RowSecurity.of(table);
    String tableName = qualifyName(table.schema(), table.name());
    if (security.isEnabled()) {
      addDefinition(
          "row security", table, "ALTER TABLE " + tableName + " ENABLE ROW LEVEL SECURITY");
    }
    if (!security.policies().isEmpty()) {
      addDefinition(
          "policy",
          table,
          security.policies().stream()
              .map(policy -> SchemaFormatter.formatCreatePolicy(tableName, policy))
              .collect(Collectors.joining("; ")));
    }
    if (security.isForced()) {
      addDefinition(
          "forced row security", table, "ALTER TABLE " + tableName + " FORCE ROW LEVEL SECURITY");
    }
  }

  private void addObject(RelationDescriptor object) {
    String kind = object.getKind().toString();
    switch (object) {
      case RelationDescriptor.Schema schema -> {
        if (!schema.name().equals(SchemaNames.PUBLIC)) {
          addDefinition(kind, object, "CREATE SCHEMA " + quoteName(schema.name()));
        }
      }
      case RelationDescriptor.Sequence sequence -> {
        if (sequence.identity() == IdentityKind.NONE) {
          addDefinition(
              kind,
              object,
              "CREATE SEQUENCE %s AS %s %s; %s"
                  .formatted(
                      qualifyName(sequence.schema(), sequence.name()),
                      sequence.options().type(),
                      SchemaFormatter.formatSequenceOptions(sequence.options()),
                      formatPosition(sequence)));
        } else {
          return;
        }
      }
      case RelationDescriptor.TypeOrFunction definition ->
          addDefinition(kind, object, new TypeFormatter(catalog).formatCreation(definition));
      case RelationDescriptor.View view ->
          addDefinition(
              kind,
              object,
              SchemaFormatter.formatCreateView(
                  view.descriptor(),
                  formatQuery(view.descriptor()),
                  views.needsNamesAsText(view.descriptor())));
      case RelationDescriptor.Table stored -> {
        TableDescriptor table = stored.descriptor();
        TableDescriptor creatable =
            hasUnrestorableKeyName(table)
                ? table.withPrimaryKeyName(table.name() + TableDescriptor.PRIMARY_KEY_SUFFIX)
                : table;
        addDefinition(
            kind,
            object,
            stored
                .findQuery()
                .map(
                    query ->
                        SchemaFormatter.formatCreateMaterializedView(table, formatQuery(query)))
                .orElseGet(
                    () ->
                        SchemaFormatter.formatCreateTable(
                            catalog, removeIdentities(stored, creatable))));
        if (context
            .snapshot()
            .getContents()
            .find(CatalogMap.RESTORED_TABLES, table.tableId())
            .isPresent()) {
          addDefinition(
              BackupCatalog.Definition.OMISSION_KIND,
              object,
              "the remaining rows of table %s, which is not completely restored in the cluster of the backup"
                  .formatted(qualifyName(table.schema(), table.name())));
        }
        for (IndexDescriptor index : catalog.getIndexes(table.tableId())) {
          addDefinition(
              "index",
              table.schema(),
              index.storage().name(),
              index.belongsToConstraint()
                  ? "ALTER TABLE %s ADD CONSTRAINT %s UNIQUE %s"
                      .formatted(
                          qualifyName(table.schema(), table.name()),
                          quoteName(index.storage().name()),
                          SchemaFormatter.formatIndexColumns(
                              table, index, SchemaFormatter::quoteName))
                  : SchemaFormatter.formatCreateIndex(
                      table, qualifier.rewriteIndex(index), SchemaFormatter::quoteName));
        }
      }
    }
    catalog
        .listOwnedSequences(object.relationId())
        .forEach(sequence -> addOwnership(object, sequence));
    addComments(object);
  }

  /** A restore can give a key the name of a table or view, but no index that of a key. */
  private boolean hasUnrestorableKeyName(TableDescriptor table) {
    String name = table.getPrimaryKeyName();
    return relationNames.count(new QualifiedName(table.schema(), name)) > 1
        && catalog.findTable(table.schema(), name).isEmpty()
        && catalog.findView(table.schema(), name).isEmpty();
  }

  private TableDescriptor removeIdentities(RelationDescriptor relation, TableDescriptor table) {
    TableDescriptor changed = table;
    for (RelationDescriptor.Sequence sequence : catalog.listOwnedSequences(relation.relationId())) {
      changed =
          sequence.identity() == IdentityKind.NONE
              ? changed
              : SequenceReferences.replaceCalls(changed, sequence, null);
    }
    return changed;
  }

  private void addOwnership(RelationDescriptor table, RelationDescriptor.Sequence sequence) {
    String tableName = qualifyName(table.schema(), table.name());
    String sequenceName = qualifyName(sequence.schema(), sequence.name());
    int ordinal = table.columnIds().indexOf(sequence.getOwnerColumnId());
    String columnName = quoteName(table.columnNames().get(ordinal));
    if (sequence.identity() == IdentityKind.NONE) {
      addDefinition(
          "serial",
          table,
          "ALTER SEQUENCE %s OWNED BY %s.%s".formatted(sequenceName, tableName, columnName));
    } else {
      String options = SchemaFormatter.formatSequenceOptions(sequence.options());
      // ADD GENERATED gives the sequence the type of the column.
      boolean hasColumnType =
          table instanceof RelationDescriptor.Table stored
              && stored
                  .descriptor()
                  .getColumnTypes()
                  .get(ordinal)
                  .equals(sequence.options().type());
      addDefinition(
          "identity",
          table,
          "ALTER TABLE %s ALTER %s ADD GENERATED %s AS IDENTITY (SEQUENCE NAME %s%s; %s"
              .formatted(
                  tableName,
                  columnName,
                  sequence.identity().name().replace('_', ' '),
                  sequenceName,
                  hasColumnType
                      ? " " + options + ")"
                      : "); ALTER SEQUENCE %s AS %s %s"
                          .formatted(sequenceName, sequence.options().type(), options),
                  formatPosition(sequence)));
      addComments(sequence);
    }
  }

  /**
   * The position is the furthest since the snapshot, and so beyond its values. It is hidden from a
   * role that may not read it.
   */
  private String formatPosition(RelationDescriptor.Sequence sequence) {
    if (!context.authorizer().hasPrivilege(Securable.of(sequence), Privilege.SELECT)) {
      return "";
    }
    SequencePosition position;
    try {
      position =
          context
              .cluster()
              .getSequences()
              .readFurthestPosition(sequence, context.snapshot(), Cancellation::checkCancellation);
    } catch (SqlException e) {
      if (requiresPositions || e.getState() != SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE) {
        throw e;
      }
      return BackupCatalog.Definition.UNKNOWN_POSITION;
    }
    return "SELECT setval(%s, %d, %b)"
        .formatted(
            SchemaFormatter.quoteLiteral(qualifyName(sequence.schema(), sequence.name())),
            position.lastValue(),
            position.isCalled());
  }

  private void addComments(RelationDescriptor object) {
    Map<String, String> comments = context.getComments(object);
    mapCommentTargets(object)
        .forEach(
            (key, target) -> {
              String text = comments.get(key);
              if (text != null) {
                addDefinition(
                    "comment",
                    object,
                    "COMMENT ON " + target + " IS " + SchemaFormatter.quoteLiteral(text));
              }
            });
  }

  private Map<String, String> mapCommentTargets(RelationDescriptor object) {
    String name = qualifyName(object.schema(), object.name());
    Map<String, String> targets =
        new LinkedHashMap<>(
            Map.of(CommentKeys.OBJECT, new TypeFormatter(catalog).formatIdentity(object)));
    Streams.forEachPair(
        object.columnIds().stream(),
        object.columnNames().stream(),
        (columnId, columnName) ->
            targets.put(
                CommentKeys.getColumnKey(columnId),
                "COLUMN " + name + "." + quoteName(columnName)));
    if (object instanceof RelationDescriptor.Table table) {
      String keyName = table.descriptor().getPrimaryKeyName();
      targets.put(
          CommentKeys.getPrimaryConstraintKey(table),
          "CONSTRAINT " + quoteName(keyName) + " ON " + name);
      targets.put(
          CommentKeys.getPrimaryIndexKey(table), "INDEX " + qualifyName(table.schema(), keyName));
      for (IndexDescriptor index : catalog.getIndexes(table.descriptor().tableId())) {
        targets.put(
            CommentKeys.getIndexKey(index),
            "INDEX " + qualifyName(table.schema(), index.storage().name()));
        targets.put(
            CommentKeys.getConstraintKey(index),
            "CONSTRAINT " + quoteName(index.storage().name()) + " ON " + name);
      }
    }
    return targets;
  }

  /** Adds a select list where CREATE VIEW would add the columns beyond the view's list of names. */
  private String formatQuery(ViewDescriptor view) {
    String sql = views.formatQuery(view, SearchPath.DEFAULT);
    return views
        .findSelectedNames(view)
        .map(
            names ->
                names.stream()
                    .map(SchemaFormatter::quoteName)
                    .collect(Collectors.joining(", ", "SELECT ", " FROM (" + sql + ") AS query")))
        .orElse(sql);
  }

  private void addDefinition(String kind, RelationDescriptor object, String sql) {
    addDefinition(
        kind,
        object instanceof RelationDescriptor.Schema ? null : object.schema(),
        object.name(),
        sql);
  }

  private void addDefinition(String kind, @Nullable String schema, String name, String sql) {
    definitions.add(new Definition(definitions.size(), kind, schema, name, sql));
  }
}
