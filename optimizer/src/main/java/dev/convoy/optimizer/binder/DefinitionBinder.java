package dev.convoy.optimizer.binder;

import dev.convoy.parser.syntax.ConstraintDefinition;
import dev.convoy.parser.syntax.Option;
import dev.convoy.parser.syntax.QualifiedName;
import dev.convoy.parser.syntax.Statement;
import dev.convoy.plan.catalog.ColumnDescriptor;
import dev.convoy.plan.catalog.RelationDescriptor;
import dev.convoy.plan.catalog.SchemaNames;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.catalog.TableDistribution;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.format.Strings;
import dev.convoy.types.function.TypeCoercion;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Binds CREATE TABLE. */
final class DefinitionBinder {
  private static final int MAX_COLUMN_COUNT = 1600;

  /** PostgreSQL's storage parameters, which tools send and which mean nothing here. */
  private static final Pattern IGNORED_OPTION =
      Pattern.compile("fillfactor|parallel_workers|autovacuum_\\w+");

  private static final Pattern UNSUPPORTED_OPTION =
      Pattern.compile(
          "oids|toast_tuple_target|vacuum_\\w+|log_autovacuum_min_duration|user_catalog_table");

  private final BindingContext context;

  DefinitionBinder(BindingContext context) {
    this.context = context;
  }

  static void rejectDuplicateNames(List<String> columnNames) {
    Set<String> seenNames = new HashSet<>();
    for (String name : columnNames) {
      if (!seenNames.add(name)) {
        throw new SqlException(
            SqlState.DUPLICATE_COLUMN, "column \"" + name + "\" specified more than once");
      }
    }
  }

  /** Validates the default of {@code column}, and makes its time literals absolute. */
  ColumnDescriptor bindNewDefault(ColumnDescriptor column) {
    return column.defaultSql() == null
        ? column
        : column.withDefault(
            context.textNormalizer.makeAbsolute(
                column.defaultSql(), () -> TargetTable.bindDefault(context, column)));
  }

  /**
   * As {@link #bindNewDefault}, for a domain or a parameter. Only the default of a table follows
   * the rename of a sequence.
   */
  ColumnDescriptor bindIndependentDefault(ColumnDescriptor column) {
    ColumnDescriptor bound = bindNewDefault(column);
    if (Expressions.usesSequence(TargetTable.bindDefault(context, bound))) {
      throw SqlException.createUnsupported("a sequence in the default of a domain or parameter");
    }
    return bound;
  }

  BoundStatement bindCreateTable(Statement.CreateTable create) {
    ColumnSequences sequences =
        new ColumnSequences(
            context,
            context.catalog.resolveSchema(
                context.searchPath.getCreationSchema(context.catalog, create.name())),
            create.name().name());
    TableElements elements = new TableElements(context, create, sequences);
    TableDescriptor table =
        PrimaryKeyNames.assignFirstName(
            context,
            createNamedTable(
                create.name(),
                elements.getColumns().stream().map(this::bindNewDefault).toList(),
                elements.getPrimaryKey(),
                elements.getOptions()),
            elements.getPrimaryKeyName());
    UniqueIndexDraft indexes = new UniqueIndexDraft(context, List.of());
    ConstraintDraft constraints = new ConstraintDraft(context, List.of(), indexes);
    for (ConstraintDefinition constraint : elements.getConstraints()) {
      if (constraint instanceof ConstraintDefinition.Unique unique) {
        constraints.rejectCheckName(table, unique.name());
        indexes.addUnlessRedundant(table, unique);
      } else if (constraint instanceof ConstraintDefinition.Check check) {
        constraints.addCheck(
            table, new ConstraintDefinition.Check(check.name(), check.conditionSql(), true));
      }
    }
    for (ConstraintDefinition constraint : elements.getConstraints()) {
      if (constraint instanceof ConstraintDefinition.ForeignKey key) {
        constraints.addForeignKey(new RelationDescriptor.Table(0, table, List.of()), key);
      }
    }
    return new BoundStatement.CreateTable(
        table,
        create.ifNotExists(),
        null,
        null,
        elements.getComments(),
        constraints.getConstraints(),
        sequences.getChanges(),
        indexes.getChanges().created());
  }

  BoundStatement.CreateTable bindCreateTableAs(Statement.CreateTableAs create) {
    Relation relation =
        QueryBinder.bindQuery(Scope.createRoot(context), create.query())
            .renameColumns(create.name().name(), create.columnNames())
            .removeOrder()
            .projectValues(context);
    List<Expression> values = coerceToDeclaredTypes(context, relation);
    values.forEach(value -> ZeroBasedArrays.checkStorable(value.type(), value.type()));
    List<ColumnDescriptor> columns =
        IntStream.range(0, values.size())
            .mapToObj(
                index ->
                    new ColumnDescriptor(
                        relation.names().get(index), values.get(index).type(), true, null))
            .toList();
    return new BoundStatement.CreateTable(
        createNamedTable(create.name(), columns, List.of(), create.options()),
        create.ifNotExists(),
        create.withData() ? Binder.createQuery(context, relation.withValues(values)) : null,
        null,
        List.of(),
        List.of(),
        BoundStatement.SequenceChanges.NONE,
        List.of());
  }

  /** Returns the columns of a projected relation without the modifiers that the binder derived. */
  static List<Expression> coerceToDeclaredTypes(BindingContext context, Relation relation) {
    DeclaredModifiers modifiers = new DeclaredModifiers(context, relation.plan());
    return relation.getColumns().stream()
        .map(
            column ->
                modifiers.isDeclared(column)
                    ? column
                    : context.coerce(column, TypeCoercion.removeModifiers(column.type())))
        .toList();
  }

  private TableDescriptor createNamedTable(
      QualifiedName name,
      List<ColumnDescriptor> columns,
      List<String> primaryKeyNames,
      List<Option> options) {
    String schema = context.searchPath.getCreationSchema(context.catalog, name);
    if (!schema.equals(QualifiedName.TEMPORARY_SCHEMA)) {
      return createTable(name.name(), columns, primaryKeyNames, options).withSchema(schema);
    }
    List<Option> storageOptions =
        options.stream().filter(option -> !option.equals(Option.ON_COMMIT_DROP)).toList();
    return createTable(name.name(), columns, primaryKeyNames, storageOptions)
        .withSchema(context.catalog.resolveSchema(QualifiedName.TEMPORARY_SCHEMA));
  }

  /** Returns a validated descriptor with the id 0. */
  TableDescriptor createTable(
      String name,
      List<ColumnDescriptor> columns,
      List<String> primaryKeyNames,
      List<Option> options) {
    List<String> names = columns.stream().map(ColumnDescriptor::name).toList();
    rejectDuplicateNames(names);
    if (columns.isEmpty() || columns.size() > MAX_COLUMN_COUNT) {
      throw SqlException.createUnsupported(
          "a table with "
              + columns.size()
              + " columns (the range is 1 to "
              + MAX_COLUMN_COUNT
              + ")");
    }
    List<Integer> primaryKey = getKeyOrdinals("the primary key", names, primaryKeyNames);
    primaryKey.forEach(ordinal -> IndexBinder.checkKeyType(columns.get(ordinal).type()));
    boolean isReplicated = false;
    List<Integer> shardKey = List.of();
    List<Integer> sortKey = List.of();
    for (Option option : options) {
      switch (option.name()) {
        case "shard_key" ->
            shardKey = getKeyOrdinals(option.name(), names, splitNames(option, names));
        case "sort_key" ->
            sortKey = getKeyOrdinals(option.name(), names, splitNames(option, names));
        case "distribution" ->
            isReplicated =
                switch (option.getValue().toLowerCase(Locale.ROOT)) {
                  case "replicated" -> true;
                  case "sharded" -> false;
                  default ->
                      throw createInvalidOption(
                          "distribution must be 'sharded' or 'replicated', not '"
                              + option.getValue()
                              + "'");
                };
        default -> {
          if (UNSUPPORTED_OPTION.matcher(option.name()).matches()) {
            throw SqlException.createUnsupported("the table parameter " + option.name());
          }
          if (!IGNORED_OPTION.matcher(option.name()).matches()) {
            throw createInvalidOption(
                "unrecognized parameter \""
                    + option.name()
                    + "\"; the parameters are shard_key, sort_key and distribution");
          }
        }
      }
    }
    if (shardKey.size() > (isReplicated ? 0 : 1)) {
      throw createInvalidOption(
          isReplicated ? "a replicated table has no shard_key" : "shard_key must name one column");
    }
    int shardOrdinal =
        isReplicated
            ? -1
            : Stream.concat(shardKey.stream(), primaryKey.stream()).findFirst().orElse(0);
    if (!isReplicated && !primaryKey.isEmpty() && !primaryKey.contains(shardOrdinal)) {
      throw new SqlException(
          SqlState.INVALID_TABLE_DEFINITION,
          "the primary key must contain the shard key \"" + names.get(shardOrdinal) + "\"");
    }
    List<ColumnDescriptor> constrainedColumns =
        columns.stream()
            .map(
                column ->
                    column.withNullable(
                        column.isNullable() && !primaryKeyNames.contains(column.name())))
            .toList();
    return new TableDescriptor(
        0,
        SchemaNames.PUBLIC,
        name,
        constrainedColumns,
        isReplicated ? TableDistribution.REPLICATED : TableDistribution.SHARDED,
        shardOrdinal,
        primaryKey,
        sortKey);
  }

  private static SqlException createInvalidOption(String message) {
    return new SqlException(SqlState.INVALID_PARAMETER_VALUE, message);
  }

  /**
   * Splits a list of column names. A name is taken as written if there is such a column, else as an
   * identifier.
   */
  private static List<String> splitNames(Option option, List<String> columnNames) {
    return option.values().stream()
        .flatMap(
            value ->
                columnNames.contains(value)
                    ? Stream.of(value)
                    : Arrays.stream(value.split(",", -1)).map(String::strip))
        .map(
            name ->
                columnNames.contains(name)
                    ? name
                    : name.startsWith("\"")
                        ? name.replace("\"", "")
                        : name.toLowerCase(Locale.ROOT))
        .map(name -> columnNames.contains(name) ? name : Strings.truncateName(name))
        .toList();
  }

  private static List<Integer> getKeyOrdinals(
      String keyName, List<String> columnNames, List<String> keyNames) {
    rejectDuplicateNames(keyNames);
    for (String name : keyNames) {
      if (!columnNames.contains(name)) {
        throw new SqlException(
            SqlState.UNDEFINED_COLUMN,
            "column \"" + name + "\" named in " + keyName + " does not exist");
      }
    }
    return keyNames.stream().map(columnNames::indexOf).toList();
  }
}
