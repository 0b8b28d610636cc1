package dev.convoy.server.statement;

import com.google.common.collect.Iterables;
import dev.convoy.cluster.Transaction;
import dev.convoy.cluster.access.AccessControlList;
import dev.convoy.cluster.schema.CatalogContents;
import dev.convoy.cluster.schema.CatalogMap;
import dev.convoy.cluster.schema.IndexState;
import dev.convoy.cluster.schema.PendingLoss;
import dev.convoy.cluster.schema.SchemaCatalog;
import dev.convoy.cluster.schema.SchemaChange;
import dev.convoy.optimizer.binder.BoundStatement;
import dev.convoy.optimizer.binder.LabelDependencies;
import dev.convoy.parser.syntax.Statement;
import dev.convoy.plan.catalog.ColumnDescriptor;
import dev.convoy.plan.catalog.CommentKeys;
import dev.convoy.plan.catalog.EnumDescriptor;
import dev.convoy.plan.catalog.FunctionDescriptor;
import dev.convoy.plan.catalog.IndexDescriptor;
import dev.convoy.plan.catalog.ObjectReferences;
import dev.convoy.plan.catalog.RelationDescriptor;
import dev.convoy.plan.catalog.RowPolicy;
import dev.convoy.plan.catalog.SchemaNames;
import dev.convoy.plan.catalog.SequenceReferences;
import dev.convoy.plan.catalog.TableConstraint.RowSecurity;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.server.activity.TemporarySchema;
import dev.convoy.server.security.AccessStore;
import dev.convoy.server.security.Authorizer;
import dev.convoy.server.security.Securable;
import dev.convoy.server.settings.Setting;
import dev.convoy.types.ObjectKind;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.vector.BatchSource;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Runs CREATE SCHEMA, and the statements that apply to every kind of object. */
public record ObjectWriter(StatementContext context) {
  public StatementResult createSchema(Statement.CreateSchema create) {
    AccessStore store = new AccessStore(context.transaction());
    Authorizer authorizer = context.authorizer();
    String ownerName =
        new PrivilegeWriter(
                context,
                authorizer,
                store,
                new RoleNames(store, authorizer.getRoleName(), context.session().getUserName()))
            .getOwnRoleName(create.owner());
    String name = Objects.requireNonNullElse(create.name(), ownerName);
    if (create.ifNotExists() && containsSchema(name)) {
      context.sendNotice("schema \"" + name + "\" already exists, skipping");
    } else {
      checkNewSchemaName(name);
      new SchemaPreconditions(context).prepareCreation(Securable.ofSchema(name).getRelationName());
      store.addObject(
          context
              .transaction()
              .createObject(relationId -> new RelationDescriptor.Schema(relationId, name)),
          AccessControlList.create(ownerName, Map.of()));
    }
    return new StatementResult.Command("CREATE SCHEMA");
  }

  public StatementResult createObject(RelationDescriptor.TypeOrFunction object) {
    checkBody(object);
    new SchemaPreconditions(context).requireSchema(object.schema());
    new AccessStore(context.transaction())
        .addObject(
            context.transaction().createObject(object::withId),
            AccessControlList.create(context.authorizer().getRoleName(), Map.of()));
    return new StatementResult.Command("CREATE " + object.getKind().getKeywords());
  }

  private void checkBody(RelationDescriptor object) {
    new SchemaPreconditions(context).requireLabels(object);
    if (object instanceof FunctionDescriptor) {
      new SchemaPreconditions(context).prepareRead(object.dependencies());
    }
    if (object instanceof FunctionDescriptor function
        && context.settings().isEnabled(Setting.CHECK_FUNCTION_BODIES)) {
      context.createBinder().checkBody(function);
    }
  }

  /**
   * The rows of a temporary table may be in the memory of its session, and no lock protects them.
   */
  private void requireAccessibleRows(TableDescriptor table) {
    if (TemporarySchema.isTemporary(table.schema())
        && !table.schema().equals(context.session().getTemporarySchema())) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "cannot alter or validate a column of temporary table \"%s\" of another session; repeat the statement after that session has dropped the table or ended"
              .formatted(table.name()));
    }
  }

  private void validateRows(BoundStatement.Validation validation) {
    requireAccessibleRows(validation.table());
    context.transaction().getLocks().requireLatestRows(validation.table());
    try (BatchSource source = new QueryRunner(context).openQuery(validation.query())) {
      var _ = source.readBatch();
    }
  }

  private void replaceObject(RelationDescriptor object) {
    context
        .transaction()
        .addPrecondition(
            SchemaChange.RequireDefinition.of(
                context.getCatalog().findRelation(object.relationId()).orElseThrow()));
    context.transaction().changeSchema(new SchemaChange.ReplaceObject(object));
  }

  private boolean containsSchema(String name) {
    return SchemaNames.isSystemSchema(name)
        || context.getCatalog().findRelation(ObjectKind.NO_SCHEMA, name).isPresent();
  }

  private void checkNewSchemaName(String name) {
    if (containsSchema(name) && !name.equals(SchemaNames.PG_CATALOG)) {
      throw new SqlException(SqlState.DUPLICATE_SCHEMA, "schema \"" + name + "\" already exists");
    }
    if (!SchemaNames.isUserSchema(name)) {
      throw new SqlException(
          SqlState.RESERVED_NAME,
          "unacceptable schema name \"" + name + "\": it is reserved for system schemas");
    }
  }

  public StatementResult dropObjects(BoundStatement.Drop drop) {
    for (BoundStatement.AlterTable alter :
        Iterables.filter(drop.alterations(), BoundStatement.AlterTable.class)) {
      if (!alter.droppedOrdinals().isEmpty()) {
        requireAccessibleRows(alter.oldTable());
      }
    }
    drop.notices().forEach(context::sendNotice);
    SchemaWriter tables = new SchemaWriter(context);
    Set<RelationDescriptor> objects = new LinkedHashSet<>();
    List<BoundStatement> alterations = drop.alterations();
    for (BoundStatement.AlterTable alter :
        Iterables.filter(alterations, BoundStatement.AlterTable.class)) {
      // A cascade also rewrites the tables of other roles.
      if (!context.authorizer().seesAllRows(Securable.of(alter.oldTable()))) {
        context.trace().hideKeyValues();
        context.trace().hideSourceValues();
      }
      tables.prepareAlteration(alter);
      objects.addAll(alter.dependents().objects());
      context.sendNotice("drop cascades to parts of table " + alter.oldTable().name());
    }
    objects.addAll(drop.objects());
    if (!objects.isEmpty()) {
      removeObjects(List.copyOf(objects));
    }
    Iterables.filter(alterations, BoundStatement.AlterTable.class).forEach(tables::applyAlteration);
    Iterables.filter(alterations, BoundStatement.AlterDomain.class)
        .forEach(alter -> replaceObject(alter.object()));
    return new StatementResult.Command(drop.commandTag());
  }

  private void removeObjects(List<RelationDescriptor> objects) {
    SchemaPreconditions preconditions = new SchemaPreconditions(context);
    preconditions.prepareChange(objects);
    preconditions.requireDependents(objects);
    dropDependentPolicies(objects);
    for (RelationDescriptor object : objects) {
      if (object instanceof RelationDescriptor.Table table) {
        recordRemoval(table);
        context.transaction().dropTable(removeDefaults(table.descriptor(), objects));
        context.residentTables().removeTable(table.descriptor());
      } else {
        context.transaction().addPrecondition(SchemaChange.RequireName.of(object));
        context.transaction().addPrecondition(SchemaChange.RequireDefinition.of(object));
        context
            .transaction()
            .changeSchema(new SchemaChange.DropObject(object.relationId(), object.name()));
      }
    }
  }

  /** Returns {@code table} as it is once the sequences among {@code droppedObjects} are gone. */
  private TableDescriptor removeDefaults(
      TableDescriptor table, List<RelationDescriptor> droppedObjects) {
    TableDescriptor changed = table;
    for (ColumnDescriptor column : table.columns()) {
      for (RelationDescriptor sequence :
          SequenceReferences.listSequences(context.getCatalog(), column)) {
        changed =
            droppedObjects.contains(sequence)
                ? SequenceReferences.replaceCalls(changed, sequence, null)
                : changed;
      }
    }
    return changed;
  }

  private void dropDependentPolicies(List<RelationDescriptor> objects) {
    Predicate<RowPolicy> isDependent =
        policy -> objects.stream().anyMatch(object -> policy.dependsOn(object.relationId()));
    for (RelationDescriptor relation :
        context.transaction().readLatestSchema().getMap(CatalogMap.RELATIONS).values()) {
      RowSecurity security = RowSecurity.of(relation);
      if (relation instanceof RelationDescriptor.Table table
          && Iterables.any(security.policies(), isDependent::test)) {
        replacePolicies(table, security.policies().stream().filter(isDependent.negate()));
      }
    }
  }

  void replacePolicies(RelationDescriptor.Table table, Stream<RowPolicy> policies) {
    context
        .transaction()
        .changeSchema(
            new SchemaChange.SetConstraints(
                table.descriptor(),
                table.constraints(),
                RowSecurity.of(table).withPolicies(policies).replaceIn(table.constraints())));
  }

  public StatementResult changeObject(BoundStatement.ObjectChange change) {
    new SchemaPreconditions(context).prepareChange(List.of(change.object()));
    return new StatementResult.Command(
        switch (change) {
          case BoundStatement.Rename rename -> {
            renameObject(rename);
            yield rename.commandTag();
          }
          case BoundStatement.RenameIndex rename -> {
            renameIndex(rename);
            yield rename.commandTag();
          }
          case BoundStatement.Replace(RelationDescriptor object, String commandTag) -> {
            checkBody(object);
            if (object instanceof EnumDescriptor changed) {
              EnumDescriptor previous =
                  (EnumDescriptor)
                      context.getCatalog().findRelation(changed.relationId()).orElseThrow();
              if (!previous.type().sortKeys().equals(changed.type().sortKeys())) {
                PendingLoss.rejectNewLabel(
                    context.transaction().readLatestSchema(), changed.type());
              }
              rejectOutdatedIndexes(previous, changed);
            }
            replaceObject(
                object instanceof RelationDescriptor.Sequence sequence
                    ? new SequenceWriter(context).prepareReplacement(sequence)
                    : object);
            yield commandTag;
          }
          case BoundStatement.AlterDomain alter -> {
            new SchemaPreconditions(context)
                .prepareRedefinition(
                    context.getCatalog().findRelation(alter.object().relationId()).orElseThrow());
            new SchemaPreconditions(context).requireLabels(alter.object());
            alter.validations().forEach(this::validateRows);
            replaceObject(alter.object());
            yield "ALTER DOMAIN";
          }
          case BoundStatement.Comment comment -> {
            changeComments(
                comment.object(),
                comments -> comments.compute(comment.key(), (_, _) -> comment.text()));
            yield "COMMENT";
          }
          case BoundStatement.Refresh refresh -> {
            new SchemaWriter(context).refreshView(refresh);
            yield "REFRESH MATERIALIZED VIEW";
          }
        });
  }

  /** The lock on the enum keeps further such indexes from being created. */
  private void rejectOutdatedIndexes(EnumDescriptor previous, EnumDescriptor changed) {
    CatalogContents latest = context.transaction().readLatestSchema();
    for (IndexState state : latest.getMap(CatalogMap.INDEXES).values()) {
      IndexDescriptor index = state.descriptor();
      if (latest
          .findRelationOfTable(index.tableId())
          .filter(table -> ObjectReferences.of(table).containsObject(previous))
          .filter(table -> LabelDependencies.isOutdated(table, index, previous, changed))
          .isPresent()) {
        throw new SqlException(
            SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
            "cannot change the labels of type %s, because the predicate of index \"%s\" reads them; drop the index and create it again afterwards"
                .formatted(previous.type(), index.storage().name()));
      }
    }
  }

  private void renameObject(BoundStatement.Rename rename) {
    RelationDescriptor object = rename.object();
    if (object instanceof RelationDescriptor.Schema) {
      checkNewSchemaName(rename.newName());
      context.getCatalog().listMembers(object.name()).forEach(this::recordRemoval);
    }
    recordRemoval(object);
    new SchemaPreconditions(context).requireSchema(rename.newSchema());
    new DependentRewriter(context).prepareRename(rename);
    SchemaChange change =
        new SchemaChange.RenameObject(
            object.relationId(),
            CatalogContents.Name.of(object),
            new CatalogContents.Name(rename.newSchema(), rename.newName()));
    if (object instanceof RelationDescriptor.Table table
        && !table.name().equals(rename.newName())) {
      new SchemaWriter(context)
          .renameTable(
              table.descriptor(),
              rename.newName(),
              () -> context.transaction().changeSchema(change));
    } else {
      context.transaction().changeSchema(change);
    }
    new DependentRewriter(context).followSequences(object);
  }

  private void renameIndex(BoundStatement.RenameIndex rename) {
    IndexDescriptor index = rename.index();
    if (index == null) {
      context
          .transaction()
          .alterTable(rename.object().descriptor().withPrimaryKeyName(rename.newName()));
      return;
    }
    context
        .transaction()
        .changeSchema(new SchemaChange.RenameIndex(index.getIndexId(), rename.newName()));
    changeComments(
        rename.object(),
        comments -> {
          String text = comments.remove(CommentKeys.getIndexKey(index));
          comments.compute(
              CommentKeys.getIndexKey(index.withName(rename.newName())), (_, _) -> text);
        });
  }

  /** Also removes the comments on dropped parts of {@code object}. */
  private void changeComments(RelationDescriptor object, Consumer<Map<String, String>> change) {
    Transaction transaction = context.transaction();
    transaction.addPrecondition(SchemaChange.RequireName.of(object));
    CatalogContents latest = transaction.readLatestSchema();
    Map<String, String> comments =
        new TreeMap<>(latest.find(CatalogMap.COMMENTS, object.relationId()).orElse(Map.of()));
    change.accept(comments);
    comments
        .keySet()
        .retainAll(
            CommentKeys.listKeys(
                latest.findRelation(object.relationId()).orElseThrow(),
                new SchemaCatalog(latest, Map.of())));
    transaction.putEntry(
        CatalogMap.COMMENTS, object.relationId(), comments.isEmpty() ? null : comments);
  }

  private void recordRemoval(RelationDescriptor object) {
    if (object instanceof RelationDescriptor.Table table) {
      new SchemaWriter(context).recordRemoval(table.descriptor());
    }
  }
}
