package dev.convoy.optimizer.binder;

import dev.convoy.parser.syntax.QualifiedName;
import dev.convoy.parser.syntax.Statement;
import dev.convoy.parser.syntax.TableChange;
import dev.convoy.plan.catalog.CommentKeys;
import dev.convoy.plan.catalog.FunctionDescriptor;
import dev.convoy.plan.catalog.RelationDescriptor;
import dev.convoy.plan.catalog.SchemaNames;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.types.ObjectKind;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Resolves the object that a DDL statement names, and binds the statements that apply to every kind
 * of object.
 */
record ObjectBinder(BindingContext context) {
  /** Returns {@code object}. Raises 42809 unless it is of {@code kind}. */
  static RelationDescriptor checkKind(RelationDescriptor object, ObjectKind kind) {
    if (object.getKind() != kind) {
      throw createKindFailure(object.name(), kind.toString());
    }
    return object;
  }

  private static SqlException createKindFailure(String name, String noun) {
    return new SqlException(
        SqlState.WRONG_OBJECT_TYPE,
        "\"%s\" is not %s %s".formatted(name, noun.startsWith("i") ? "an" : "a", noun));
  }

  /** Counts indexes and system objects too. */
  boolean containsObject(QualifiedName name) {
    return isSchema(name)
        ? SchemaNames.isSystemSchema(name.name()) || findObject(name).isPresent()
        : context.findIndexSchema(name).isPresent();
  }

  RelationDescriptor getRelation(QualifiedName name) {
    return getObject(name, "relation");
  }

  /** Returns a user's object. {@code noun} is what an error calls it. */
  RelationDescriptor getObject(QualifiedName name, String noun) {
    if (!containsObject(name)) {
      SearchPath.checkSchemaExists(context.catalog, isSchema(name) ? name.name() : name.schema());
      throw new SqlException(SqlState.UNDEFINED_TABLE, noun + " \"" + name + "\" does not exist");
    }
    if (isIndex(name)) {
      throw createKindFailure(name.name(), noun.replace("relation", "table or view"));
    }
    return findObject(name)
        .orElseThrow(
            () ->
                new SqlException(
                    SqlState.INSUFFICIENT_PRIVILEGE,
                    "permission denied: \""
                        + name
                        + "\" is a system "
                        + (isSchema(name) ? "schema" : "table")));
  }

  /** As in PostgreSQL, TYPE also denotes a domain. */
  Optional<RelationDescriptor> findTypeOrFunction(ObjectKind kind, QualifiedName name) {
    return (kind == ObjectKind.FUNCTION
            ? new FunctionBinder(context).findFunction(name)
            : new UserTypes(context).findType(name))
        .map(object -> kind == ObjectKind.TYPE ? object : checkKind(object, kind));
  }

  RelationDescriptor getTypeOrFunction(ObjectKind kind, QualifiedName name) {
    SearchPath.checkSchemaExists(context.catalog, name.schema());
    return findTypeOrFunction(kind, name)
        .orElseThrow(
            () ->
                new SqlException(
                    kind == ObjectKind.FUNCTION
                        ? SqlState.UNDEFINED_FUNCTION
                        : SqlState.UNDEFINED_OBJECT,
                    kind + " \"" + name + "\" does not exist"));
  }

  String getPermanentSchema(QualifiedName name) {
    String schema = context.searchPath.getCreationSchema(context.catalog, name);
    if (!SchemaNames.isUserSchema(schema)) {
      throw SqlException.createUnsupported("a temporary type or function");
    }
    return schema;
  }

  String getSchemaOfNewType(QualifiedName name) {
    String schema = getPermanentSchema(name);
    if (context.catalog.findRelation(schema, name.name()).isPresent()) {
      throw new SqlException(
          SqlState.DUPLICATE_OBJECT, "type \"" + name.name() + "\" already exists");
    }
    return schema;
  }

  private Optional<RelationDescriptor> findObject(QualifiedName name) {
    return (isSchema(name) ? Optional.of(name) : context.resolveName(name))
        .flatMap(found -> context.catalog.findRelation(found.getSchema(), found.name()));
  }

  private static boolean isSchema(QualifiedName name) {
    return ObjectKind.NO_SCHEMA.equals(name.schema());
  }

  private boolean isIndex(QualifiedName name) {
    return context.findIndex(name).isPresent() || context.isPrimaryKey(name);
  }

  /** As in PostgreSQL, ALTER TABLE accepts every kind of relation. */
  private RelationDescriptor getAlteredObject(ObjectKind kind, QualifiedName name) {
    return kind == ObjectKind.TABLE ? getRelation(name) : checkKind(getRelation(name), kind);
  }

  private RelationDescriptor.Table getIndexedTable(QualifiedName indexName) {
    String schema = context.catalog.resolveSchema(context.findIndexSchema(indexName).orElseThrow());
    TableDescriptor table =
        context
            .findIndex(indexName)
            .flatMap(index -> context.catalog.findTableById(index.tableId()))
            .orElseGet(
                () ->
                    context.catalog.listTablesWithPrimaryKey(schema, indexName.name()).getFirst());
    return (RelationDescriptor.Table)
        context.catalog.findRelation(schema, table.name()).orElseThrow();
  }

  static BoundStatement skipMissing(String commandTag, QualifiedName name) {
    return new BoundStatement.Skipped(
        commandTag, "relation \"" + name + "\" does not exist, skipping");
  }

  BoundStatement bindAlter(Statement.AlterTable alter) {
    String commandTag = alter.getCommandTag();
    if (alter.ifExists() && !containsObject(alter.name())) {
      return skipMissing(commandTag, alter.name());
    }
    TableDescriptor table = context.findTable(alter.name()).orElse(null);
    if (table != null
        && alter.changes().getFirst()
            instanceof TableChange.RenameConstraint(String name, String newName)
        && readUniqueIndexes(table).findConstraint(name).isPresent()) {
      return bindRename(
          new Statement.Rename(
              ObjectKind.TABLE, new QualifiedName(table.schema(), name), false, false, newName));
    }
    if (!(alter.changes().getFirst() instanceof TableChange.RenameColumn rename)) {
      if (alter.kind() != ObjectKind.TABLE || context.findView(alter.name()).isPresent()) {
        throw SqlException.createUnsupported(
            "this action of "
                + commandTag
                + " on the "
                + getAlteredObject(alter.kind(), alter.name()).getKind()
                + " \""
                + alter.name()
                + "\"");
      }
      SearchPath.checkSchemaExists(
          context.catalog, containsObject(alter.name()) ? null : alter.name().schema());
      return new AlterTableBinder(context, context.getUserTable(alter.name()))
          .bindChanges(alter.changes());
    }
    if ((alter.kind() != ObjectKind.TABLE || context.findTable(alter.name()).isEmpty())
        && getAlteredObject(alter.kind(), alter.name()) instanceof RelationDescriptor.View view) {
      List<String> names = new ArrayList<>(view.columnNames());
      names.set(getOrdinal(view, rename.name()), rename.newName());
      DefinitionBinder.rejectDuplicateNames(names);
      return new BoundStatement.Replace(
          new RelationDescriptor.View(
              view.relationId(),
              view.descriptor().withNames(view.schema(), view.name(), names),
              view.dependencies()),
          commandTag);
    }
    return new AlterTableBinder(context, context.getStoredTable(alter.name()))
        .bindChanges(alter.changes());
  }

  BoundStatement bindRename(Statement.Rename rename) {
    String commandTag = "ALTER " + rename.kind().getKeywords();
    QualifiedName name = rename.name();
    if (rename.kind().isTypeOrFunction()) {
      RelationDescriptor object = getTypeOrFunction(rename.kind(), name);
      QualifiedName target =
          rename.changesSchema()
              ? new QualifiedName(rename.newName(), object.name())
              : new QualifiedName(object.schema(), rename.newName());
      if (object instanceof FunctionDescriptor function) {
        new FunctionBinder(context)
            .checkRename(function, function.withName(target.getSchema(), target.name()));
      }
      return new BoundStatement.Rename(
          object,
          object instanceof FunctionDescriptor
              ? getPermanentSchema(target)
              : getSchemaOfNewType(target),
          target.name(),
          commandTag);
    }
    if (rename.ifExists() && !containsObject(name)) {
      return skipMissing(commandTag, name);
    }
    ObjectKind kind = rename.kind() == ObjectKind.INDEX ? ObjectKind.TABLE : rename.kind();
    if (kind == ObjectKind.TABLE && !rename.changesSchema() && isIndex(name)) {
      RelationDescriptor.Table table = getIndexedTable(name);
      requireUnusedName(table.schema(), rename.newName());
      return new BoundStatement.RenameIndex(
          table, context.findIndex(name).orElse(null), rename.newName(), commandTag);
    }
    RelationDescriptor object = getAlteredObject(kind, name);
    if (!rename.changesSchema()) {
      requireUnusedName(object.schema(), rename.newName());
      return new BoundStatement.Rename(object, object.schema(), rename.newName(), commandTag);
    }
    String schema =
        context.searchPath.getCreationSchema(
            context.catalog, new QualifiedName(rename.newName(), object.name()));
    if (!SchemaNames.isUserSchema(schema) || !SchemaNames.isUserSchema(object.schema())) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED, "cannot move objects into or out of temporary schemas");
    }
    if (!schema.equals(object.schema())) {
      if (object instanceof RelationDescriptor.Sequence sequence
          && sequence.ownerColumn() != null) {
        throw new SqlException(
            SqlState.FEATURE_NOT_SUPPORTED, "cannot move an owned sequence into another schema");
      }
      requireUnusedName(schema, object.name());
      if (object instanceof RelationDescriptor.Table table
          && !table.descriptor().primaryKey().isEmpty()) {
        requireUnusedName(schema, table.descriptor().getPrimaryKeyName());
      }
    }
    return new BoundStatement.Rename(object, schema, object.name(), commandTag);
  }

  void requireUnusedName(String schema, String name) {
    if (context.findIndexSchema(new QualifiedName(schema, name)).isPresent()) {
      throw new SqlException(SqlState.DUPLICATE_TABLE, "relation \"" + name + "\" already exists");
    }
  }

  BoundStatement bindComment(Statement.Comment comment) {
    QualifiedName name = comment.name();
    if (comment.kind().isTypeOrFunction()) {
      return new BoundStatement.Comment(
          getTypeOrFunction(comment.kind(), name), CommentKeys.OBJECT, comment.text());
    }
    if (comment.kind() == ObjectKind.INDEX && isIndex(name)) {
      RelationDescriptor.Table table = getIndexedTable(name);
      return new BoundStatement.Comment(
          table,
          context
              .findIndex(name)
              .map(CommentKeys::getIndexKey)
              .orElseGet(() -> CommentKeys.getPrimaryIndexKey(table)),
          comment.text());
    }
    RelationDescriptor object = getRelation(name);
    if (comment.columnName() != null) {
      return new BoundStatement.Comment(
          object,
          CommentKeys.getColumnKey(
              object.columnIds().get(getOrdinal(object, comment.columnName()))),
          comment.text());
    }
    if (comment.constraintName() == null) {
      return new BoundStatement.Comment(
          checkKind(object, comment.kind()), CommentKeys.OBJECT, comment.text());
    }
    if (object instanceof RelationDescriptor.Table table) {
      return new BoundStatement.Comment(
          table, getConstraintKey(table, comment.constraintName()), comment.text());
    }
    throw new SqlException(
        SqlState.UNDEFINED_OBJECT,
        "constraint \"%s\" for table \"%s\" does not exist"
            .formatted(comment.constraintName(), object.name()));
  }

  private String getConstraintKey(RelationDescriptor.Table table, String name) {
    if (table.descriptor().hasPrimaryKey(name)) {
      return CommentKeys.getPrimaryConstraintKey(table);
    }
    UniqueIndexDraft indexes = readUniqueIndexes(table.descriptor());
    return indexes
        .findConstraint(name)
        .map(CommentKeys::getConstraintKey)
        .orElseGet(
            () ->
                CommentKeys.getConstraintKey(
                    new ConstraintDraft(context, table.constraints(), indexes)
                        .getConstraint(table.descriptor(), name)));
  }

  private UniqueIndexDraft readUniqueIndexes(TableDescriptor table) {
    return new UniqueIndexDraft(context, context.catalog.listUniqueIndexes(table.tableId()));
  }

  static int getOrdinal(RelationDescriptor relation, String columnName) {
    int ordinal = relation.columnNames().indexOf(columnName);
    if (ordinal < 0) {
      throw new SqlException(
          SqlState.UNDEFINED_COLUMN,
          "column \"%s\" of relation \"%s\" does not exist".formatted(columnName, relation.name()));
    }
    return ordinal;
  }
}
