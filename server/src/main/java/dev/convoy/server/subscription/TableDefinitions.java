package dev.convoy.server.subscription;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Utf8;
import dev.convoy.cluster.schema.CatalogContents;
import dev.convoy.cluster.schema.CatalogMap;
import dev.convoy.cluster.schema.DefaultCollations;
import dev.convoy.cluster.schema.PublishedTable;
import dev.convoy.cluster.schema.SchemaCatalog;
import dev.convoy.cluster.schema.Subscription;
import dev.convoy.optimizer.binder.StoredViews;
import dev.convoy.plan.catalog.ColumnDescriptor;
import dev.convoy.plan.catalog.ObjectReferences;
import dev.convoy.plan.catalog.RelationDescriptor;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.server.system.SchemaFormatter;
import dev.convoy.types.Collation;
import dev.convoy.types.DefaultCollation;
import dev.convoy.types.ObjectKind;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.SqlType;
import dev.convoy.types.TypeKind;
import dev.convoy.types.function.TypeCoercion;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Creates and changes the local tables, so that they can hold the rows of the published ones
 * exactly.
 */
record TableDefinitions(
    SubscriberSession session,
    Subscription subscription,
    SourceLocale sourceLocale,
    EnumWriter enums) {
  static final String TEMPORARY_PREFIX = "convoy_renamed_";

  /** Leaves room for a suffix within the 63 bytes of a name. */
  private static final int MAX_PREFIX_BYTES = 52;

  TableDefinitions(
      SubscriberSession session, Subscription subscription, SourceLocale sourceLocale) {
    this(session, subscription, sourceLocale, new EnumWriter(session, subscription));
  }

  /** Returns {@code name} with the first numeric suffix that {@code isUsed} rejects. */
  static String findUnusedName(String name, Predicate<String> isUsed) {
    String prefix = Utf8.encodedLength(name) > MAX_PREFIX_BYTES ? TEMPORARY_PREFIX : name + "_";
    return IntStream.iterate(1, suffix -> suffix + 1)
        .mapToObj(suffix -> prefix + suffix)
        .filter(isUsed.negate())
        .findFirst()
        .orElseThrow();
  }

  static String formatName(String schema, String name) {
    return SourceConnection.quoteName(schema) + "." + SourceConnection.quoteName(name);
  }

  /**
   * Creates the table or checks the existing one, and returns its relation id. If the source has
   * renamed the table that has its name here, it gets a temporary name until its copy commits.
   */
  long prepareTable(PublishedTable published) {
    CatalogContents.Name name = getName(published);
    if (needsTemporaryName(published)) {
      String unusedName = findUnusedTableName(name, List.of());
      createTable(published, unusedName);
      long relationId =
          session
              .readCatalog()
              .findRelation(new CatalogContents.Name(published.schema(), unusedName))
              .orElseThrow()
              .relationId();
      assignTemporaryName(relationId);
      return relationId;
    }
    String sqlName = formatName(published.schema(), published.name());
    if (!session.readCatalog().containsRelation(name)) {
      createTable(published, published.name());
    }
    session.executeSql("LOCK TABLE " + sqlName);
    CatalogContents contents = session.readCatalog();
    RelationDescriptor relation = contents.findRelation(name).orElseThrow();
    if (relation.getKind() != ObjectKind.TABLE) {
      throw new SqlException(SqlState.WRONG_OBJECT_TYPE, published.getLabel() + " is not a table");
    }
    contents
        .find(CatalogMap.SUBSCRIBED_TABLES, relation.relationId())
        .ifPresent(
            other -> {
              throw new SqlException(
                  SqlState.OBJECT_IN_USE,
                  "table %s belongs to subscription \"%s\"; rename it, or move it to another schema"
                      .formatted(published.getLabel(), other.subscriptionName()));
            });
    if (hasRows("TABLE " + sqlName)) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "table " + published.getLabel() + " is not empty; truncate or drop it");
    }
    checkColumns(getTable(relation.relationId()), published);
    return relation.relationId();
  }

  boolean needsTemporaryName(PublishedTable published) {
    return findTableWithSourceName(getName(published)).isPresent();
  }

  private void createTable(PublishedTable published, String name) {
    List<String> elements = new ArrayList<>();
    published
        .attributes()
        .forEach(
            attribute ->
                elements.add(
                    formatColumn(published, attribute)
                        + (attribute.isNullable() ? "" : " NOT NULL")));
    if (!published.keyNumbers().isEmpty()) {
      elements.add(formatKey(published));
    }
    session.executeSql(
        "CREATE SCHEMA IF NOT EXISTS " + SourceConnection.quoteName(published.schema()));
    session.executeSql(
        "CREATE TABLE %s (%s)"
            .formatted(formatName(published.schema(), name), String.join(", ", elements)));
  }

  /**
   * Renames a table that is no longer subscribed if one of {@code publishedTables} has taken its
   * name on the source, and returns the new name. A name that the user has chosen stays.
   */
  Optional<String> renameReleasedTable(
      long relationId, PublishedTable previous, Collection<PublishedTable> publishedTables) {
    CatalogContents.Name name = getName(previous);
    List<CatalogContents.Name> publishedNames =
        publishedTables.stream().map(TableDefinitions::getName).toList();
    if (!publishedNames.contains(name)
        || !CatalogContents.Name.of(lockTable(relationId)).equals(name)) {
      return Optional.empty();
    }
    String newName = findUnusedTableName(name, publishedNames);
    executeAlteration(relationId, "RENAME TO " + SourceConnection.quoteName(newName));
    return Optional.of(newName);
  }

  private String findUnusedTableName(
      CatalogContents.Name name, List<CatalogContents.Name> reservedNames) {
    CatalogContents contents = session.readCatalog();
    return findUnusedName(
        name.name(),
        candidate -> {
          CatalogContents.Name qualified = new CatalogContents.Name(name.schema(), candidate);
          return contents.containsRelation(qualified) || reservedNames.contains(qualified);
        });
  }

  /** Returns the subscription's table whose local name and stored source name are {@code name}. */
  private Optional<Long> findTableWithSourceName(CatalogContents.Name name) {
    CatalogContents contents = session.readCatalog();
    return contents
        .findRelation(name)
        .map(RelationDescriptor::relationId)
        .filter(
            relationId ->
                contents
                    .find(CatalogMap.SUBSCRIBED_TABLES, relationId)
                    .filter(table -> table.subscriptionName().equals(subscription.name()))
                    .filter(table -> getName(table.source()).equals(name))
                    .isPresent());
  }

  private void assignTemporaryName(long relationId) {
    executeAlteration(relationId, "RENAME TO " + TEMPORARY_PREFIX + relationId);
  }

  private boolean hasRows(String query) {
    return Boolean.TRUE.equals(
        requireNonNull(session.executeSql("SELECT EXISTS (" + query + ")"))
            .getVector(0)
            .getValue(0));
  }

  /** Returns whether a stored value may name a temporary object of the source. */
  boolean hasTemporaryName(long relationId, PublishedTable published) {
    return published.attributes().stream()
        .filter(StreamedNames::isPrintedBy)
        .anyMatch(
            attribute ->
                hasRows(
                    "SELECT FROM %s WHERE %s::text ~ '%s'"
                        .formatted(
                            lockName(relationId),
                            SourceConnection.quoteName(attribute.name()),
                            TemporaryNames.SCHEMA_PATTERN)));
  }

  private void checkColumns(TableDescriptor table, PublishedTable published) {
    for (PublishedTable.Attribute attribute : published.attributes()) {
      if (!canStore(table, published, attribute)) {
        throw new SqlException(
            SqlState.DATATYPE_MISMATCH,
            "table %s needs the source's column %s"
                .formatted(published.getLabel(), formatColumn(published, attribute)));
      }
    }
    for (ColumnDescriptor column : table.columns()) {
      if (!published.listColumnNames().contains(column.name())
          && (!column.isNullable() || column.defaultSql() != null)) {
        throw new SqlException(
            SqlState.INVALID_TABLE_DEFINITION,
            "the source does not publish column \"%s\" of table %s, so it must be nullable and have no default"
                .formatted(column.name(), published.getLabel()));
      }
    }
  }

  /** An existing text column is the user's request to store any type as text. */
  private boolean canStore(
      TableDescriptor table, PublishedTable published, PublishedTable.Attribute attribute) {
    return findType(table, attribute)
        .filter(type -> isText(type) || isAtLeast(type, chooseType(published, attribute)))
        .filter(type -> hasCollation(type, attribute) || isTextColumn(published, attribute))
        .isPresent();
  }

  private boolean hasCollation(SqlType type, PublishedTable.Attribute attribute) {
    return isUnicode(type) == hasUnicodeCollation(attribute)
        || session.findType(attribute.typeName()).filter(SqlType::isCollatable).isEmpty();
  }

  private static boolean isText(SqlType type) {
    return type.kind() == TypeKind.TEXT;
  }

  private boolean isUnicode(SqlType type) {
    return DefaultCollations.getDefault(session.readCatalog()).isUnicode(type.getCollation());
  }

  /**
   * Gives C.utf8 to each column that has only ASCII letters although it has others on the source.
   * Releases before 0.4.0 created such columns for a locale such as en_US. Returns whether there
   * was one.
   */
  boolean correctCollations(long relationId, PublishedTable published) {
    CatalogContents contents = session.readCatalog();
    DefaultCollation defaultCollation = DefaultCollations.getDefault(contents);
    List<String> unicodeNames =
        published.attributes().stream()
            .filter(this::hasUnicodeCollation)
            .map(PublishedTable.Attribute::name)
            .toList();
    List<ColumnDescriptor> columns =
        SubscriberSession.getTable(contents, relationId).columns().stream()
            .filter(column -> unicodeNames.contains(column.name()) && column.type().isCollatable())
            .filter(column -> !defaultCollation.isUnicode(column.type().getCollation()))
            .toList();
    for (ColumnDescriptor column : columns) {
      String typeName =
          ObjectReferences.formatDeclaredType(new SchemaCatalog(contents, Map.of()), column);
      try {
        executeAlteration(
            relationId,
            "ALTER COLUMN %s TYPE %s COLLATE \"C.utf8\""
                .formatted(SourceConnection.quoteName(column.name()), typeName));
      } catch (SqlException failure) {
        if (StoredViews.isTransient(failure)) {
          throw failure;
        }
        throw new SqlException(
            SqlState.FEATURE_NOT_SUPPORTED,
            "column %s.%s needs COLLATE \"C.utf8\" to map the case of its letters as the source does (%s); drop the views and policies that use it, run ALTER SUBSCRIPTION ... ENABLE, and create them again"
                .formatted(published.getLabel(), column.name(), failure.getMessage()),
            failure);
      }
    }
    return !columns.isEmpty();
  }

  private boolean hasUnicodeCollation(PublishedTable.Attribute attribute) {
    return "default".equals(attribute.collation())
        ? sourceLocale.isUnicode()
        : TypeMapping.hasUnicodeLetters(attribute.collation());
  }

  private boolean isTextColumn(PublishedTable published, PublishedTable.Attribute attribute) {
    return !Collections.disjoint(
        subscription.source().textColumnNames(),
        List.of(
            "*",
            attribute.name(),
            published.name() + "." + attribute.name(),
            published.getLabel() + "." + attribute.name()));
  }

  private static Optional<SqlType> findType(
      TableDescriptor table, PublishedTable.Attribute attribute) {
    return table.columns().stream()
        .filter(column -> column.name().equals(attribute.name()))
        .map(ColumnDescriptor::type)
        .findFirst();
  }

  private boolean isAtLeast(SqlType type, String requiredTypeName) {
    SqlType required =
        session.findType(requiredTypeName).orElseThrow().withCollation(type.getCollation());
    return type.equals(required) || TypeCoercion.isWidening(required, type);
  }

  /**
   * Follows a rename, unless the user has given the local table a name of its own. A table that
   * still has the new name gets a temporary one until its own rename is followed.
   */
  void renameTable(long relationId, PublishedTable previous, PublishedTable current) {
    CatalogContents.Name newName = getName(current);
    TableDescriptor table = lockTable(relationId);
    CatalogContents.Name localName = CatalogContents.Name.of(table);
    if (localName.equals(newName)
        || !(localName.equals(getName(previous))
            || table.name().equals(TEMPORARY_PREFIX + relationId))) {
      return;
    }
    findTableWithSourceName(newName).ifPresent(this::assignTemporaryName);
    if (!table.schema().equals(current.schema())) {
      String schema = SourceConnection.quoteName(current.schema());
      session.executeSql("CREATE SCHEMA IF NOT EXISTS " + schema);
      executeAlteration(relationId, "RENAME TO convoy_moved_" + relationId);
      renameConflictingKey(relationId, current.schema());
      executeAlteration(relationId, "SET SCHEMA " + schema);
    }
    executeAlteration(relationId, "RENAME TO " + SourceConnection.quoteName(current.name()));
  }

  /** The table that has the key's name in {@code schema} may leave only later. */
  private void renameConflictingKey(long relationId, String schema) {
    TableDescriptor table = getTable(relationId);
    CatalogContents contents = session.readCatalog();
    String keyName = table.getPrimaryKeyName();
    BiPredicate<String, String> isUsed =
        (keySchema, name) ->
            contents.containsRelation(new CatalogContents.Name(keySchema, name))
                || contents.listTables().stream()
                    .anyMatch(
                        other -> other.schema().equals(keySchema) && other.hasPrimaryKey(name));
    if (!table.primaryKey().isEmpty() && isUsed.test(schema, keyName)) {
      executeAlteration(
          relationId,
          "RENAME CONSTRAINT %s TO %s"
              .formatted(
                  SourceConnection.quoteName(keyName),
                  SourceConnection.quoteName(
                      findUnusedName(
                          keyName,
                          name ->
                              isUsed.test(schema, name) || isUsed.test(table.schema(), name)))));
    }
  }

  private static CatalogContents.Name getName(PublishedTable table) {
    return new CatalogContents.Name(table.schema(), table.name());
  }

  private void executeAlteration(long relationId, String action) {
    session.executeSql("ALTER TABLE " + lockName(relationId) + " " + action);
  }

  /** Returns the table, which no other transaction can rename or move from now on. */
  private TableDescriptor lockTable(long relationId) {
    session.startWrite(List.of(relationId)).snapshot().close();
    return getTable(relationId);
  }

  private String lockName(long relationId) {
    TableDescriptor table = lockTable(relationId);
    return formatName(table.schema(), table.name());
  }

  /** The table must have the columns of {@code previous}. */
  void updateEnums(long relationId, PublishedTable previous, PublishedTable current) {
    for (PublishedTable.Attribute attribute : current.attributes()) {
      PublishedTable.EnumDefinition definition = attribute.enumDefinition();
      if (definition != null
          && previous
              .findAttribute(attribute.number())
              .filter(
                  old ->
                      old.enumDefinition() != null
                          && ((definition.equals(old.enumDefinition())
                                  && enums
                                      .findWrittenDefinition(definition)
                                      .orElse(definition)
                                      .equals(definition))
                              || isStoredAsText(relationId, old)))
              .isEmpty()) {
        var _ = enums.writeEnum(definition);
      }
    }
  }

  boolean isStoredAsText(long relationId, PublishedTable.Attribute attribute) {
    return findType(getTable(relationId), attribute).filter(TableDefinitions::isText).isPresent();
  }

  /** Returns whether the column is of a local enum with a label that the source's enum lacks. */
  boolean hasOtherLabels(long relationId, PublishedTable.Attribute attribute) {
    PublishedTable.EnumDefinition definition = attribute.enumDefinition();
    return definition != null
        && findType(getTable(relationId), attribute)
            .map(type -> type.getScalarType().enumType())
            .filter(type -> !definition.labels().containsAll(type.labels()))
            .isPresent();
  }

  void dropNotNull(long relationId, String columnName) {
    executeAlteration(
        relationId, "ALTER COLUMN " + SourceConnection.quoteName(columnName) + " DROP NOT NULL");
  }

  void truncateTable(long relationId) {
    session.executeSql("TRUNCATE " + lockName(relationId));
  }

  /** {@code initialValues} has the added columns' values in the existing rows, by name. */
  void alterTable(
      long relationId,
      PublishedTable previous,
      PublishedTable current,
      Map<String, String> initialValues) {
    TableDescriptor table = getTable(relationId);
    Consumer<String> alter = action -> executeAlteration(relationId, action);
    updateEnums(relationId, previous, current);
    boolean replacesKey =
        !previous.keyNumbers().equals(current.keyNumbers())
            && previous
                .listKeyNames()
                .equals(
                    table.primaryKey().stream()
                        .map(ordinal -> table.columns().get(ordinal).name())
                        .toList());
    if (replacesKey && !table.primaryKey().isEmpty()) {
      alter.accept("DROP CONSTRAINT " + SourceConnection.quoteName(table.getPrimaryKeyName()));
    }
    // Two columns may have exchanged their names.
    List<String> renames = new ArrayList<>();
    for (PublishedTable.Attribute attribute : previous.attributes()) {
      String name = SourceConnection.quoteName(attribute.name());
      String newName =
          current
              .findAttribute(attribute.number())
              .map(changed -> SourceConnection.quoteName(changed.name()))
              .orElse(null);
      if (newName == null) {
        alter.accept("DROP COLUMN " + name);
      } else if (!newName.equals(name)) {
        alter.accept("RENAME COLUMN " + name + " TO " + TEMPORARY_PREFIX + attribute.number());
        renames.add("RENAME COLUMN " + TEMPORARY_PREFIX + attribute.number() + " TO " + newName);
      }
    }
    renames.forEach(alter);
    for (PublishedTable.Attribute attribute : current.attributes()) {
      PublishedTable.Attribute old = previous.findAttribute(attribute.number()).orElse(null);
      String alterColumn = "ALTER COLUMN " + SourceConnection.quoteName(attribute.name());
      if (old != null && !old.isNullable() && attribute.isNullable()) {
        dropNotNull(relationId, attribute.name());
      }
      if (old == null) {
        String value = initialValues.get(attribute.name());
        alter.accept(
            "ADD COLUMN "
                + formatColumn(current, attribute)
                + " DEFAULT "
                + (value == null ? "NULL" : SchemaFormatter.quoteLiteral(value)));
        alter.accept(alterColumn + " DROP DEFAULT");
      } else if (hasNewType(relationId, old, attribute)) {
        String typeName = chooseType(current, attribute);
        SqlType type = findType(getTable(relationId), attribute).orElseThrow();
        boolean hasNewCollation = !Objects.equals(old.collation(), attribute.collation());
        // A wider string type gives the same results, and a view would prevent its change.
        boolean mayStayWider =
            !hasNewCollation && (type.kind() == TypeKind.TEXT || type.kind() == TypeKind.VARCHAR);
        if (!isAtLeast(type, typeName)
            || (!mayStayWider && isChosenType(type, previous, old) && !isType(type, typeName))
            || (hasNewCollation && !hasCollation(type, attribute))) {
          alter.accept(
              "%s TYPE %s USING %s::text::%2$s"
                  .formatted(alterColumn, typeName, SourceConnection.quoteName(attribute.name())));
        }
      }
    }
    TableDescriptor altered = getTable(relationId);
    if (replacesKey
        && !current.keyNumbers().isEmpty()
        && (altered.shardKey() < 0
            || current.listKeyNames().contains(altered.columns().get(altered.shardKey()).name()))) {
      alter.accept("ADD " + formatKey(current));
    }
  }

  /** Returns whether {@code type} is that of a created table, and not a wider one of the user. */
  private boolean isChosenType(
      SqlType type, PublishedTable published, PublishedTable.Attribute attribute) {
    return attribute.enumDefinition() == null
        && findStoredType(attribute)
            .or(
                () ->
                    Optional.of("text")
                        .filter(
                            _ ->
                                isTextColumn(published, attribute)
                                    || TypeMapping.isTextEquivalent(attribute.typeName())))
            .flatMap(session::findType)
            .filter(chosen -> chosen.withCollation(type.getCollation()).equals(type))
            .isPresent();
  }

  private boolean isType(SqlType type, String typeName) {
    return session.findType(typeName).equals(Optional.of(type));
  }

  private Optional<String> findStoredType(PublishedTable.Attribute attribute) {
    return TypeMapping.findStoredType(
            attribute.typeName(), session.findType(attribute.typeName()).isPresent())
        .filter(name -> session.findType(name).isPresent());
  }

  private boolean hasNewType(
      long relationId, PublishedTable.Attribute old, PublishedTable.Attribute attribute) {
    if (old.enumDefinition() != null
        && attribute.enumDefinition() != null
        && isStoredAsText(relationId, attribute)) {
      return false;
    }
    return !old.typeName().equals(attribute.typeName())
        || !Objects.equals(old.collation(), attribute.collation())
        || !Objects.equals(old.enumDefinition(), attribute.enumDefinition());
  }

  TableDescriptor getTable(long relationId) {
    return SubscriberSession.getTable(session.readCatalog(), relationId);
  }

  private static String formatKey(PublishedTable published) {
    return published.listKeyNames().stream()
        .map(SourceConnection::quoteName)
        .collect(Collectors.joining(", ", "PRIMARY KEY (", ")"));
  }

  private String formatColumn(PublishedTable published, PublishedTable.Attribute attribute) {
    return SourceConnection.quoteName(attribute.name()) + " " + chooseType(published, attribute);
  }

  private String chooseType(PublishedTable published, PublishedTable.Attribute attribute) {
    if (attribute.enumDefinition() != null) {
      return enums.writeEnum(attribute.enumDefinition())
          + (attribute.typeName().endsWith("[]") ? "[]" : "");
    }
    Optional<String> storedType = findStoredType(attribute);
    if (storedType.isPresent()
        && (TypeMapping.isSupportedCollation(attribute.collation())
            || TypeMapping.isUnicodeCollation(attribute.collation()))) {
      return addCollation(storedType.get(), attribute);
    }
    String label = published.getLabel() + "." + attribute.name();
    if (!TypeMapping.isTextEquivalent(attribute.typeName())
        && !isTextColumn(published, attribute)) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "column %1$s: %2$s is not supported; omit it from the publication or, to store it as text, which compares and sorts by its bytes, add WITH (text_columns = '%1$s') to CREATE SUBSCRIPTION or REFRESH PUBLICATION"
              .formatted(
                  label,
                  storedType.isPresent()
                      ? "COLLATE " + attribute.collation()
                      : "the type " + attribute.typeName()));
    }
    return addCollation(storedType.orElse("text"), attribute);
  }

  /**
   * Adds a clause if {@code attribute} names a collation, or if {@code typeName} would have other
   * letters.
   */
  private String addCollation(String typeName, PublishedTable.Attribute attribute) {
    boolean needsUnicode = hasUnicodeCollation(attribute);
    return attribute.collation() == null
            || (attribute.collation().equals("default")
                && isUnicode(session.findType(typeName).orElseThrow()) == needsUnicode)
        ? typeName
        : typeName
            + " COLLATE "
            + SourceConnection.quoteName(
                (needsUnicode ? Collation.C_UTF8 : Collation.C).getSqlName());
  }
}
