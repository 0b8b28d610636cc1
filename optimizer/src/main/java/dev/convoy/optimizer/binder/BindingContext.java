package dev.convoy.optimizer.binder;

import dev.convoy.parser.syntax.FromItem;
import dev.convoy.parser.syntax.QualifiedName;
import dev.convoy.parser.syntax.Query;
import dev.convoy.plan.catalog.Catalog;
import dev.convoy.plan.catalog.ColumnDescriptor;
import dev.convoy.plan.catalog.FunctionDescriptor;
import dev.convoy.plan.catalog.IndexDescriptor;
import dev.convoy.plan.catalog.ObjectReferences;
import dev.convoy.plan.catalog.RelationDescriptor;
import dev.convoy.plan.catalog.SchemaNames;
import dev.convoy.plan.catalog.TableConstraint;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.catalog.TableDistribution;
import dev.convoy.plan.catalog.ViewDescriptor;
import dev.convoy.plan.evaluation.ExpressionFactory;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.IdAllocator;
import dev.convoy.plan.property.PlanProperties;
import dev.convoy.types.ErrorDetail;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.SqlType;
import dev.convoy.types.TypeKind;
import dev.convoy.types.function.CoercionContext;
import dev.convoy.types.function.SequenceCheck;
import dev.convoy.types.function.TypeCoercion;
import dev.convoy.types.time.EvaluationContext;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The state that all blocks of one statement share. */
final class BindingContext {

  /** The parser's limits do not cover views and SQL functions, which are expanded here. */
  private static final int MAX_QUERY_DEPTH = 100;

  private static final int MAX_QUERY_COUNT = 20_000;

  final Catalog catalog;
  final SqlFunctionProvider sessionFunctions;

  /** Differs from {@link #sessionFunctions} in a function with SET search_path. */
  SqlFunctionProvider functions;

  final Parameters parameters;
  final ExpressionFactory factory;
  final TextNormalizer textNormalizer;
  final Collations collations;
  final IdAllocator ids = new IdAllocator();
  final PlanProperties properties = new PlanProperties();
  final DeferredValues deferredValues = new DeferredValues(ids, properties);

  /** The block in which each column was last resolved. */
  final Map<Column, Block> owners = new HashMap<>();

  /**
   * The owner of every reference so far, in order. It includes references that no plan keeps, such
   * as in the select list of EXISTS.
   */
  final List<Block> referencedBlocks = new ArrayList<>();

  /** The user tables and views that the statement reads, directly or through views. */
  final Set<QualifiedName> dependencies = new LinkedHashSet<>();

  /** Null unless the edges of a view are being collected. */
  @Nullable ViewDependencies viewDependencies;

  /** The columns that a name, a {@code *}, a join's USING list or a join's column alias denotes. */
  final Set<Column> usedColumns = new HashSet<>();

  /** The fields of the system relations that FROM clauses name, by identity. */
  final Set<Namespace.Field> systemFields = Collections.newSetFromMap(new IdentityHashMap<>());

  /**
   * The current name of each table or view in a FROM clause, by the identity of its list of fields.
   */
  final IdentityHashMap<List<Namespace.Field>, QualifiedName> relationNames =
      new IdentityHashMap<>();

  /** The results of functions in FROM that have no other column, by identity. */
  final Set<Namespace.Field> scalarFields = Collections.newSetFromMap(new IdentityHashMap<>());

  /** The {@link #scalarFields} for which {@code alias.*} is a row, as in release 0.3.0. */
  final Set<Namespace.Field> ambiguousFields = Collections.newSetFromMap(new IdentityHashMap<>());

  /** The calls in FROM of a user's function that returns or may return rows, by identity. */
  final IdentityHashMap<FromItem.TableFunction, FunctionDescriptor> rowFunctions =
      new IdentityHashMap<>();

  /** For each {@code *}, its columns among {@link #systemFields}, until a view names them. */
  final List<List<Column>> systemStars = new ArrayList<>();

  /**
   * The result column name of each bound scalar subquery, which its syntax does not show if it
   * selects {@code *}.
   */
  final IdentityHashMap<Query, String> subqueryNames = new IdentityHashMap<>();

  /** The values whose modifiers count as declared, such as folded explicit casts, by identity. */
  final Set<Expression> declaredValues = Collections.newSetFromMap(new IdentityHashMap<>());

  /** The right operands' columns for each result column of INTERSECT and EXCEPT. */
  final Map<Column, List<Column>> matchedColumns = new HashMap<>();

  /** The results of explicit casts to a type with modifiers, by identity. */
  final Set<Expression> castResults = Collections.newSetFromMap(new IdentityHashMap<>());

  /** The sequences that the statement creates for its columns. */
  final Set<QualifiedName> newSequenceNames = new HashSet<>();

  /** The results of the subqueries that {@link PlanBuilder#prepareResults} has ordered. */
  final Set<Column> orderedSubqueryResults = new HashSet<>();

  /** How many calls with a side effect have been bound. */
  int sideEffectCount;

  /** How many calls that may change a sequence have been bound. */
  int sequenceChangeCount;

  /** The checks that the call of a sequence function, if one is being expanded, still needs. */
  SequenceCheck sequenceCheck = SequenceCheck.SCHEMA_AND_SEQUENCE;

  /** Whether the body of a system function is being bound. */
  boolean isSystemBody;

  /** Whether a call of nextval, currval or setval has been bound. */
  boolean hasSequenceCall;

  /** How many regclass literals have named a user's relation so far. */
  int relationLiteralCount;

  ReadListener readListener;

  final ColumnReads columnReads = new ColumnReads(this);

  final PolicyProvider policies;

  /** The table id and the text of each policy condition that is being bound. */
  final Set<String> expandedPolicies = new HashSet<>();

  SearchPath searchPath = SearchPath.DEFAULT;

  DefinitionRules definitionRules = DefinitionRules.DEFAULT;

  /** The innermost view that is being expanded. */
  @Nullable ViewDescriptor enclosingView;

  /**
   * The view with whose owner's privileges and policies relations are read, or null for the
   * statement's role. It differs from {@link #enclosingView} in the condition of a policy.
   */
  @Nullable ViewDescriptor readingView;

  /** The user's functions that are being inlined, the innermost last. */
  final List<FunctionDescriptor> enclosingFunctions = new ArrayList<>();

  /** Whether each of the user's functions yields NULLs. Such a plan must not be run. */
  boolean skipsFunctionBodies;

  List<TableConstraint.Check> skippedDomainChecks = List.of();

  /** The declarations of the columns and casts that have a domain, by identity. */
  final IdentityHashMap<Expression, ColumnDescriptor> domainValues = new IdentityHashMap<>(0);

  private int queryDepth;
  private int queryCount;

  BindingContext(
      Catalog catalog,
      EvaluationContext evaluation,
      SqlFunctionProvider functions,
      Parameters parameters,
      ReadListener readListener,
      PolicyProvider policies) {
    this.readListener = readListener;
    this.policies = policies;
    this.catalog = catalog;
    this.functions = functions;
    this.sessionFunctions = functions;
    this.parameters = parameters;
    this.textNormalizer = new TextNormalizer(this, evaluation);
    this.collations = new Collations(this, catalog.getDefaultCollation());
    this.factory =
        new ExpressionFactory(
            evaluation,
            catalog.getDefaultCollation(),
            new RelationLiterals(this),
            textNormalizer::recordValue);
  }

  /** Returns nothing unless {@code name} has an id. Raises an error if no object has that id. */
  Optional<RelationDescriptor> findObjectById(QualifiedName name, ErrorDetail.ObjectKind kind) {
    return Optional.ofNullable(name.schema())
        .flatMap(schema -> new ObjectReferences.Name(false, schema, name.name()).findId())
        .map(
            id ->
                catalog
                    .findRelation(id)
                    .orElseThrow(() -> ErrorDetail.UndefinedName.createError(kind, name.name())));
  }

  void recordReference(Column column, Block owner) {
    owners.put(column, owner);
    referencedBlocks.add(owner);
  }

  void recordUse(RelationDescriptor.TypeOrFunction object) {
    if (!textNormalizer.isStoredText() || enclosingView != null) {
      readListener.handleRead(object.schema(), object.name(), readingView);
    }
    if (viewDependencies != null) {
      viewDependencies.addObject(object);
    }
  }

  /** Reports a table or view that a FROM clause names. */
  void recordRead(String schema, String name) {
    // Only a function with a quoted body looks up its names at each call.
    if (!expandedPolicies.isEmpty() && textNormalizer.isStoredText()) {
      readListener.handlePolicyRead(schema, name, readingView);
    } else {
      readListener.handleRead(schema, name, readingView);
    }
  }

  <T> T bindWithSequenceCheck(SequenceCheck check, Supplier<T> binding) {
    SequenceCheck outerCheck = sequenceCheck;
    sequenceCheck = check;
    try {
      return binding.get();
    } finally {
      sequenceCheck = outerCheck;
    }
  }

  /** Runs {@code binding} under the search path of the session, also in a function with its own. */
  <T> T bindWithSessionPath(Supplier<T> binding) {
    SqlFunctionProvider outerFunctions = functions;
    functions = sessionFunctions;
    try {
      return binding.get();
    } finally {
      functions = outerFunctions;
    }
  }

  <T> T bindSystemBody(Supplier<T> binding) {
    boolean wasSystemBody = isSystemBody;
    isSystemBody = true;
    try {
      return binding.get();
    } finally {
      isSystemBody = wasSystemBody;
    }
  }

  <T> T bindNested(Supplier<T> binding) {
    if (++queryDepth > MAX_QUERY_DEPTH || ++queryCount > MAX_QUERY_COUNT) {
      throw new SqlException(
          SqlState.STATEMENT_TOO_COMPLEX,
          "statement with its views exceeds the limit of "
              + MAX_QUERY_DEPTH
              + " query levels or "
              + MAX_QUERY_COUNT
              + " queries");
    }
    T result = binding.get();
    queryDepth--;
    return result;
  }

  void resetQueryCount() {
    queryCount = 0;
  }

  Optional<TableDescriptor> findTable(QualifiedName name) {
    return resolveName(name).flatMap(found -> catalog.findTable(found.getSchema(), found.name()));
  }

  Optional<ViewDescriptor> findView(QualifiedName name) {
    return resolveName(name).flatMap(found -> catalog.findView(found.getSchema(), found.name()));
  }

  /** Returns whether {@code name} denotes a table or view that each release defines. */
  boolean isSystemRelation(QualifiedName name) {
    return findTable(name)
        .map(table -> table.distribution() == TableDistribution.VIRTUAL)
        .or(() -> findView(name).map(view -> SchemaNames.isSystemSchema(view.schema())))
        .orElse(false);
  }

  /** Returns the current schema and name of the table or view that {@code name} denotes. */
  Optional<QualifiedName> resolveName(QualifiedName name) {
    return findStoredNames()
        .map(names -> names.resolveName(name))
        .orElseGet(
            () ->
                searchPath
                    .findSchema(catalog, name)
                    .map(schema -> new QualifiedName(schema, name.name())));
  }

  /** Returns the names of the view or function body that is being bound, if they are fixed. */
  Optional<ViewNames> findStoredNames() {
    return textNormalizer
        .findBoundBody()
        .or(() -> Optional.ofNullable(enclosingView))
        .map(text -> new ViewNames(catalog, text));
  }

  /** A table, view or primary key hides the indexes of its name in the later schemas. */
  Optional<String> findIndexSchema(QualifiedName name) {
    return searchPath.findSchema(
        name,
        schema ->
            SearchPath.containsName(catalog, schema, name.name())
                || !catalog
                    .listTablesWithPrimaryKey(catalog.resolveSchema(schema), name.name())
                    .isEmpty());
  }

  boolean isPrimaryKey(QualifiedName name) {
    return findIndexSchema(name)
        .filter(schema -> !SearchPath.containsName(catalog, schema, name.name()))
        .isPresent();
  }

  Optional<IndexDescriptor> findIndex(QualifiedName name) {
    return findIndexSchema(name).flatMap(schema -> catalog.findIndex(schema, name.name()));
  }

  /** Returns the table that a write names. */
  TableDescriptor getUserTable(QualifiedName name) {
    TableDescriptor table = getStoredTable(name);
    if (catalog
        .findRelation(table.schema(), table.name())
        .flatMap(RelationDescriptor::findQuery)
        .isPresent()) {
      throw new SqlException(
          SqlState.WRONG_OBJECT_TYPE, "cannot change materialized view \"" + table.name() + "\"");
    }
    return table;
  }

  /** Returns a user's table or materialized view. */
  TableDescriptor getStoredTable(QualifiedName name) {
    TableDescriptor table =
        findTable(name)
            .orElseThrow(
                () ->
                    findView(name).isPresent()
                        ? new SqlException(
                            SqlState.WRONG_OBJECT_TYPE, "\"" + name + "\" is a view, not a table")
                        : createUndefinedRelation(name));
    if (table.distribution() == TableDistribution.VIRTUAL || table.isIndexStorage()) {
      throw new SqlException(
          SqlState.INSUFFICIENT_PRIVILEGE, "permission denied: \"" + name + "\" is a system table");
    }
    return table;
  }

  static SqlException createUndefinedRelation(QualifiedName name) {
    return ErrorDetail.UndefinedName.createError(ErrorDetail.ObjectKind.RELATION, name.toString());
  }

  Expression coerce(Expression value, SqlType type, CoercionContext coercion) {
    return parameters.inferTypes(
        value.type().equals(type) ? value : factory.coerce(value, type, coercion));
  }

  Expression coerce(Expression value, SqlType type) {
    return coerce(value, type, CoercionContext.IMPLICIT);
  }

  /** Converts {@code value} as the argument of a clause, or raises 42804. */
  Expression coerceArgument(String clause, Expression value, SqlType type) {
    if (!TypeCoercion.canCoerce(value.type(), type, CoercionContext.ASSIGNMENT)) {
      throw new SqlException(
          SqlState.DATATYPE_MISMATCH,
          "argument of "
              + clause
              + " must be type "
              + type
              + ", not type "
              + TypeCoercion.removeModifiers(value.type()));
    }
    return coerce(value, type, CoercionContext.ASSIGNMENT);
  }

  /** Gives an untyped literal the type text. */
  Expression resolveUnknown(Expression value) {
    return value.type().kind() == TypeKind.UNKNOWN ? coerce(value, SqlType.TEXT) : value;
  }

  /** Returns whether the query that is being bound is inside no other query. */
  boolean isOutermostQuery() {
    return queryDepth == 1;
  }
}
