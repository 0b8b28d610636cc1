package dev.convoy.optimizer.binder;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.convoy.parser.SqlParser;
import dev.convoy.parser.syntax.ConstraintDefinition;
import dev.convoy.parser.syntax.QualifiedName;
import dev.convoy.parser.syntax.Statement;
import dev.convoy.parser.syntax.TableChange;
import dev.convoy.parser.syntax.Term;
import dev.convoy.plan.catalog.Catalog;
import dev.convoy.plan.catalog.ColumnDescriptor;
import dev.convoy.plan.catalog.EnumDescriptor;
import dev.convoy.plan.catalog.IndexDescriptor;
import dev.convoy.plan.catalog.ObjectReferences;
import dev.convoy.plan.catalog.RelationDescriptor;
import dev.convoy.plan.catalog.SchemaNames;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.catalog.TableDistribution;
import dev.convoy.plan.catalog.TableStatistics;
import dev.convoy.plan.catalog.ViewDescriptor;
import dev.convoy.plan.expression.Call;
import dev.convoy.plan.expression.Cast;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.expression.IdAllocator;
import dev.convoy.plan.expression.Repeatability;
import dev.convoy.types.Cancellation;
import dev.convoy.types.DefaultCollation;
import dev.convoy.types.ErrorDetail;
import dev.convoy.types.ImmutableLists;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.SqlType;
import dev.convoy.types.TypeKind;
import dev.convoy.types.format.Strings;
import dev.convoy.types.function.TypeCoercion;
import dev.convoy.types.time.EvaluationContext;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Binds CREATE INDEX, DROP INDEX and the predicates of partial indexes. */
public final class IndexBinder {
  private static final Set<TypeKind> TEMPORAL_KINDS =
      Set.of(TypeKind.DATE, TypeKind.TIMESTAMP, TypeKind.TIMESTAMPTZ);

  /** The access methods that serve equality on a column, as an index here does. */
  private static final Set<String> SUPPORTED_METHODS = Set.of("btree", "hash");

  /** The errors of binding that depend on the text alone, so that every node raises them. */
  private static final Pattern INVALID_TEXT_STATE = Pattern.compile("(?:0A|22|42)...");

  /** Differs from the default context in the time zone and in the date. */
  private static final EvaluationContext OTHER_CONTEXT =
      new EvaluationContext("Asia/Kolkata", 1L << 50, 1L << 50);

  private final BindingContext context;

  IndexBinder(BindingContext context) {
    this.context = context;
  }

  /**
   * Binds the predicate of a partial index. It has the same meaning in every session.
   *
   * @param columns the column that stands for each column of {@code table}
   */
  private static Expression bindPredicate(
      TableDescriptor table, IndexDescriptor index, List<Column> columns) {
    return bindPredicate(
        table,
        index.getDefaultCollation(),
        requireNonNull(index.predicateSql()),
        columns,
        EvaluationContext.DEFAULT);
  }

  /** As above, for a stored {@code index}. Raises 42P17 if this release refuses its predicate. */
  public static Expression bindStoredPredicate(
      TableDescriptor table, IndexDescriptor index, List<Column> columns) {
    try {
      return bindPredicate(table, index, columns);
    } catch (SqlException failure) {
      Cancellation.checkCancellation();
      if (failure.getState() == SqlState.OUT_OF_MEMORY) {
        throw failure;
      }
      throw new SqlException(
          SqlState.INVALID_OBJECT_DEFINITION,
          "the predicate of index \"%s\" is no longer valid, so drop the index: %s"
              .formatted(index.storage().name(), failure.getMessage()),
          failure);
    }
  }

  /**
   * Returns the condition of the rows that writes add to {@code index}. That is FALSE if the
   * predicate is invalid and has another predicate version, because no plan then reads the index.
   */
  public static Expression bindMaintainedPredicate(
      TableDescriptor table, IndexDescriptor index, List<Column> columns) {
    try {
      return bindPredicate(table, index, columns);
    } catch (SqlException failure) {
      if (!Objects.equals(index.predicateVersion(), IndexDescriptor.PREDICATE_VERSION)
          && INVALID_TEXT_STATE.matcher(failure.getState().getCode()).matches()) {
        return Constant.FALSE;
      }
      throw failure;
    }
  }

  /**
   * Returns the columns of {@code table} that {@code index} stores, or that its predicate reads.
   */
  public static Set<Integer> listUsedOrdinals(TableDescriptor table, IndexDescriptor index) {
    Set<Integer> ordinals = new HashSet<>(index.tableOrdinals());
    if (index.predicateSql() != null) {
      List<Column> columns =
          IntStream.range(0, table.columns().size())
              .mapToObj(ordinal -> new Column(ordinal, "", table.columns().get(ordinal).type()))
              .toList();
      Expressions.getColumns(bindStoredPredicate(table, index, columns))
          .forEach(column -> ordinals.add(column.id()));
    }
    return ordinals;
  }

  /**
   * Returns whether {@code index} must be built again once the column at {@code ordinal} has {@code
   * newType}. Its storage keeps its first types. For text, they have no effect, but the kind of
   * text and the collation decide which rows a predicate selects.
   */
  public static boolean isOutdatedByType(
      TableDescriptor table, IndexDescriptor index, int ordinal, SqlType newType) {
    ColumnDescriptor column = table.columns().get(ordinal);
    SqlType oldType = column.type();
    if (!TypeCoercion.isString(oldType)) {
      return !oldType.equals(newType) && listUsedOrdinals(table, index).contains(ordinal);
    }
    String sql = index.getWrittenPredicate();
    return sql != null
        && (oldType.kind() != newType.kind() || oldType.collation() != newType.collation())
        && SqlParser.listColumnNames(sql).contains(column.name());
  }

  private static Expression bindPredicate(
      TableDescriptor table,
      DefaultCollation defaultCollation,
      String predicateSql,
      List<Column> columns,
      EvaluationContext evaluation) {
    BindingContext context =
        new BindingContext(
            new NoRelations(table, defaultCollation),
            evaluation,
            SqlFunctionProvider.NONE,
            Parameters.createValues(List.of()),
            ReadListener.NONE,
            PolicyProvider.NONE);
    List<Column> ownColumns = FromBinder.createScan(context, table, false).columns();
    // Only a whole-row reference reads this column, because no identifier is empty.
    Column futureColumn = context.ids.createColumn("", SqlType.TEXT);
    Expression predicate =
        context.textNormalizer.bindOtherText(
            () ->
                Scope.createRoot(context)
                    .createBlock()
                    .withNamespace(
                        Namespace.createTable(
                            table.name(),
                            Stream.concat(FromBinder.getColumnNames(table).stream(), Stream.of(""))
                                .toList(),
                            ImmutableLists.concatenate(ownColumns, List.of(futureColumn))))
                    .enterClause(Clause.WHERE)
                    .bindCondition("WHERE", SqlParser.parseExpression(predicateSql)));
    if (context.deferredValues.containsDeferredValue(predicate)) {
      throw createSubqueryFailure();
    }
    if (Expressions.getColumns(predicate).contains(futureColumn)) {
      // ADD COLUMN would change which rows the index must hold.
      throw SqlException.createUnsupported("a whole-row reference in the predicate of an index");
    }
    Map<Column, Expression> replacements = new HashMap<>();
    IntStream.range(0, ownColumns.size())
        .forEach(ordinal -> replacements.put(ownColumns.get(ordinal), columns.get(ordinal)));
    return Expressions.substitute(predicate, replacements);
  }

  /**
   * Returns {@code index} for {@code table}, which replaces the table that it had. Columns are
   * matched by name.
   */
  public static IndexDescriptor rebindIndex(IndexDescriptor index, TableDescriptor table) {
    List<String> names = FromBinder.getColumnNames(index.storage());
    int keyCount = index.keyColumnCount();
    IndexDescriptor rebound =
        describeIndex(
                table,
                index.getDefaultCollation(),
                index.storage().name(),
                names.subList(0, keyCount),
                names.subList(keyCount, names.size()),
                index.predicateSql(),
                index.isConstraint())
            .withNonce(index.nonce());
    boolean keepsKeyType =
        rebound
            .storage()
            .getColumnTypes()
            .getFirst()
            .equals(index.storage().getColumnTypes().getFirst());
    return keepsKeyType ? rebound.withSpreadKeys(index.spreadKeys()) : rebound;
  }

  /** Raises 42704 if {@code type} has no equality, so that it cannot be a key. */
  static void checkKeyType(SqlType type) {
    if (type.getScalarType().equals(SqlType.JSON)) {
      throw new SqlException(
          SqlState.UNDEFINED_OBJECT, "data type " + type + " has no default operator class");
    }
  }

  BoundStatement bindCreateIndex(Statement.CreateIndex create) {
    TableDescriptor table = context.getStoredTable(create.table());
    List<String> keyNames = new ArrayList<>();
    for (Term key : create.keys()) {
      if (!(key.removeCollation() instanceof Term.Name(List<String> parts))) {
        if (create.isUnique()) {
          throw SqlException.createUnsupported("a unique index on an expression");
        }
        return skipCreation("no index was created: a key of an index must be a column");
      }
      keyNames.add(parts.getLast());
    }
    if (create.isUnique()) {
      return bindUniqueIndex(create, table, keyNames);
    }
    if (!SUPPORTED_METHODS.contains(create.method())) {
      return skipCreation(
          "no index was created: there is no access method \"" + create.method() + "\"");
    }
    table.columns().stream()
        .filter(column -> keyNames.contains(column.name()))
        .forEach(column -> checkKeyType(column.type()));
    if (!SchemaNames.isUserSchema(table.schema())) {
      return skipCreation("no index was created: \"" + table.name() + "\" is a temporary table");
    }
    if (table.distribution() == TableDistribution.REPLICATED) {
      return skipCreation(
          "no index was created: every shard has all rows of \"" + table.name() + "\"");
    }
    Predicate<String> isNameInUse =
        candidate -> SearchPath.containsName(context.catalog, table.schema(), candidate);
    String name = chooseName(create, isNameInUse);
    if (isNameInUse.test(name) && create.ifNotExists()) {
      return skipCreation("relation \"" + name + "\" already exists, skipping");
    }
    return new BoundStatement.CreateIndex(
        table,
        describeIndex(
                table,
                context.catalog.getDefaultCollation(),
                name,
                keyNames,
                create.includedNames(),
                normalizePredicate(table, create.predicateSql()),
                null)
            .withNonce(ThreadLocalRandom.current().nextLong()));
  }

  /** Gives the enum values of a predicate the spelling that follows a rename. */
  private @Nullable String normalizePredicate(TableDescriptor table, @Nullable String sql) {
    if (sql == null) {
      return null;
    }
    Term predicate = SqlParser.parseExpression(sql);

    if (RowExpressions.containsQuery(predicate)) {
      return sql;
    }
    String normalized =
        context.textNormalizer.makeAbsoluteWithNames(
            sql, () -> new RowExpressions(context, table).bindTerm(predicate, "index predicate"));
    List<ObjectReferences.Name> names =
        ObjectReferences.listNames(normalized).stream()
            .filter(name -> !SchemaNames.isSystemSchema(name.schema()))
            .toList();
    if (names.stream().anyMatch(ObjectReferences.Name::isFunction)) {
      throw SqlException.createUnsupported("a SQL function in the predicate of an index");
    }
    return names.isEmpty() ? sql : normalized;
  }

  private BoundStatement bindUniqueIndex(
      Statement.CreateIndex create, TableDescriptor table, List<String> keyNames) {
    if (!create.method().equals("btree")) {
      throw SqlException.createUnsupported(
          "a unique index with the access method " + create.method());
    }
    if (create.ifNotExists()
        && context
            .findIndexSchema(new QualifiedName(table.schema(), requireNonNull(create.name())))
            .isPresent()) {
      return skipCreation("relation \"" + create.name() + "\" already exists, skipping");
    }
    return new AlterTableBinder(context, table)
        .bindChanges(
            List.of(
                new TableChange.AddConstraint(
                    new ConstraintDefinition.Unique(
                        create.name(),
                        keyNames,
                        create.includedNames(),
                        normalizePredicate(table, create.predicateSql()),
                        false))));
  }

  BoundStatement bindDropIndex(Statement.DropIndex drop) {
    Set<IndexDescriptor> indexes = new LinkedHashSet<>();
    List<String> notices = new ArrayList<>();
    for (QualifiedName name : drop.names()) {
      Optional<IndexDescriptor> index = context.findIndex(name);
      String message = "index \"" + name + "\" does not exist";
      if (index.isPresent() && !index.get().belongsToConstraint()) {
        indexes.add(index.get());
      } else if (index.isPresent() || context.isPrimaryKey(name)) {
        throw new SqlException(
            SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
            "cannot drop index " + name + " because its constraint requires it");
      } else if (context.findTable(name).isPresent() || context.findView(name).isPresent()) {
        throw new SqlException(SqlState.WRONG_OBJECT_TYPE, "\"" + name + "\" is not an index");
      } else if (drop.ifExists()) {
        notices.add(message + ", skipping");
      } else {
        SearchPath.checkSchemaExists(context.catalog, name.schema());
        throw new SqlException(SqlState.UNDEFINED_OBJECT, message);
      }
    }
    return new BoundStatement.DropIndex(List.copyOf(indexes), notices);
  }

  private static BoundStatement skipCreation(String notice) {
    return new BoundStatement.Skipped("CREATE INDEX", notice);
  }

  /**
   * Returns the name in {@code create}, or else the one that PostgreSQL gives to an unnamed index.
   */
  public static String chooseName(Statement.CreateIndex create, Predicate<String> isNameInUse) {
    if (create.name() != null) {
      return create.name();
    }
    Stream<String> keyNames =
        create.keys().stream()
            .map(
                key ->
                    key.removeCollation() instanceof Term.Name(List<String> parts)
                        ? parts.getLast()
                        : "expr");
    return generateName(
        create.table().name(),
        Stream.concat(keyNames, create.includedNames().stream()).toList(),
        "_idx",
        isNameInUse);
  }

  /** Returns the name that PostgreSQL gives to an unnamed object on {@code columnNames}. */
  static String generateName(
      String tableName, List<String> columnNames, String suffix, Predicate<String> isNameInUse) {
    for (int number = 0; ; number++) {
      String ending = number == 0 ? suffix : suffix + number;
      String name =
          columnNames.isEmpty()
              ? Strings.truncateName(tableName, ending)
              : joinNames(tableName, String.join("_", columnNames), ending);
      if (!isNameInUse.test(name)) {
        return name;
      }
    }
  }

  /**
   * As PostgreSQL does, shortens the longer of the two names until the whole fits an identifier.
   */
  private static String joinNames(String tableName, String columnNames, String suffix) {
    int byteCount = Strings.MAX_NAME_BYTES - 1 - suffix.length();
    int tableBytes = Math.max((byteCount + 1) / 2, byteCount - columnNames.getBytes(UTF_8).length);
    int columnBytes = Math.max(byteCount / 2, byteCount - tableName.getBytes(UTF_8).length);
    return Strings.truncateToBytes(tableName, tableBytes)
        + "_"
        + Strings.truncateToBytes(columnNames, columnBytes)
        + suffix;
  }

  /**
   * Returns a validated descriptor whose storage has the id 0. A repeated column is stored once.
   */
  static IndexDescriptor describeIndex(
      TableDescriptor table,
      DefaultCollation defaultCollation,
      String name,
      List<String> keyNames,
      List<String> includedNames,
      @Nullable String predicateSql,
      @Nullable Boolean isConstraint) {
    List<Integer> ordinals =
        Stream.concat(keyNames.stream(), includedNames.stream())
            .distinct()
            .map(columnName -> getOrdinal(table, columnName))
            .toList();
    int keyCount = Set.copyOf(keyNames).size();
    ordinals
        .subList(0, keyCount)
        .forEach(ordinal -> checkKeyType(table.columns().get(ordinal).type()));
    if (predicateSql != null) {
      requireImmutable(table, defaultCollation, predicateSql);
    }
    TableDescriptor storage =
        new TableDescriptor(
            0,
            IndexDescriptor.STORAGE_SCHEMA,
            name,
            ordinals.stream().map(table.columns()::get).toList(),
            TableDistribution.SHARDED,
            0,
            isConstraint == null ? List.of() : IntStream.range(0, keyCount).boxed().toList(),
            List.of(isConstraint == null ? chooseSortOrdinal(table, ordinals, keyCount) : 0));
    return new IndexDescriptor(
        table.tableId(),
        storage,
        ordinals,
        keyCount,
        predicateSql,
        List.of(),
        false,
        predicateSql == null ? null : IndexDescriptor.PREDICATE_VERSION,
        null,
        isConstraint,
        predicateSql == null || defaultCollation.isLegacy() ? null : defaultCollation);
  }

  private static int getOrdinal(TableDescriptor table, String columnName) {
    int ordinal = FromBinder.getColumnNames(table).indexOf(columnName);
    if (ordinal < 0) {
      throw ErrorDetail.UndefinedName.createError(ErrorDetail.ObjectKind.COLUMN, columnName);
    }
    return ordinal;
  }

  /**
   * Returns the storage column that divides the rows into days: the first date or timestamp among
   * the keys, else in the table's sort key, else among the included columns. Returns 0 without one.
   */
  private static int chooseSortOrdinal(
      TableDescriptor table, List<Integer> ordinals, int keyCount) {
    return IntStream.range(0, ordinals.size())
        .filter(
            index ->
                TEMPORAL_KINDS.contains(table.columns().get(ordinals.get(index)).type().kind()))
        .boxed()
        .min(
            Comparator.comparingInt(
                index ->
                    index < keyCount ? 0 : table.sortKey().contains(ordinals.get(index)) ? 1 : 2))
        .orElse(0);
  }

  /**
   * Raises 42P17 unless the predicate depends only on the row, and not on the time or the time
   * zone.
   */
  static void requireImmutable(
      TableDescriptor table, DefaultCollation defaultCollation, String predicateSql) {
    IdAllocator ids = new IdAllocator();
    List<Column> columns =
        table.columns().stream()
            .map(column -> ids.createColumn(column.name(), column.type()))
            .toList();
    Expression predicate =
        bindPredicate(table, defaultCollation, predicateSql, columns, EvaluationContext.DEFAULT);
    if (!predicate.equals(
            bindPredicate(table, defaultCollation, predicateSql, columns, OTHER_CONTEXT))
        || Expressions.containsMatch(predicate, IndexBinder::mayReadContext)) {
      throw new SqlException(
          SqlState.INVALID_OBJECT_DEFINITION,
          "the predicate of an index must not depend on the time, the time zone or a volatile"
              + " function: "
              + predicateSql);
    }
  }

  private static boolean mayReadContext(Expression node) {
    if (!(node instanceof Call || node instanceof Cast)) {
      return false;
    }
    // Of the casts from text, only those to a date or timestamp accept words such as 'today'.
    boolean mayReadClock =
        Repeatability.variesByStatement(node)
            && (node instanceof Call
                || TEMPORAL_KINDS.contains(getScalarKind(node))
                || getScalarKind(node) == TypeKind.TIME);
    return mayReadClock
        || Stream.concat(Stream.of(node), node.getOperands().stream())
            .anyMatch(value -> getScalarKind(value) == TypeKind.TIMESTAMPTZ);
  }

  /** Returns the kind of {@code value}, or of its elements if it is an array. */
  private static TypeKind getScalarKind(Expression value) {
    return Objects.requireNonNullElse(value.type().elementType(), value.type()).kind();
  }

  private static SqlException createSubqueryFailure() {
    return SqlException.createUnsupported("a subquery in the predicate of an index");
  }

  /** The catalog of a predicate, in which only a subquery could name a relation. */
  private record NoRelations(TableDescriptor table, DefaultCollation defaultCollation)
      implements Catalog {
    @Override
    public DefaultCollation getDefaultCollation() {
      return defaultCollation;
    }

    /** Finds the enums of the table's columns. */
    @Override
    public Optional<RelationDescriptor> findRelation(String schema, String name) {
      return table.getColumnTypes().stream()
          .flatMap(type -> Stream.ofNullable(type.getScalarType().enumType()))
          .filter(type -> type.schema().equals(schema) && type.name().equals(name))
          .findFirst()
          .map(EnumDescriptor::new);
    }

    @Override
    public Optional<TableDescriptor> findTable(String schema, String name) {
      throw createSubqueryFailure();
    }

    @Override
    public Optional<ViewDescriptor> findView(String schema, String name) {
      throw createSubqueryFailure();
    }

    @Override
    public List<TableDescriptor> getTables() {
      return List.of();
    }

    @Override
    public List<ViewDescriptor> getViews() {
      return List.of();
    }

    @Override
    public TableStatistics getStatistics(long tableId) {
      return TableStatistics.UNKNOWN;
    }
  }
}
