package dev.convoy.parser;

import static dev.convoy.parser.DerivedCollation.C;
import static dev.convoy.parser.DerivedCollation.DEFAULT;
import static dev.convoy.parser.DerivedCollation.NONE;
import static dev.convoy.parser.DerivedCollation.UNKNOWN;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import dev.convoy.parser.grammar.PostgresParser.ColumnConstraintContext;
import dev.convoy.parser.grammar.PostgresParser.CreateDomainContext;
import dev.convoy.parser.grammar.PostgresParser.CreateFunctionContext;
import dev.convoy.parser.grammar.PostgresParser.CreateMaterializedViewContext;
import dev.convoy.parser.grammar.PostgresParser.CreateViewContext;
import dev.convoy.parser.grammar.PostgresParser.FunctionCallContext;
import dev.convoy.parser.grammar.PostgresParser.IdentifierListContext;
import dev.convoy.parser.grammar.PostgresParser.QualifiedNameContext;
import dev.convoy.parser.grammar.PostgresParser.QueryContext;
import dev.convoy.parser.grammar.PostgresParser.TypeNameContext;
import dev.convoy.parser.syntax.QualifiedName;
import dev.convoy.types.Collation;
import dev.convoy.types.SqlException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The domains, functions and relations of a PostgreSQL database, as far as they decide collations.
 * Add each after the domains and relations that it uses, which is the order of pg_dump.
 */
public final class SourceDefinitions {
  private static final Set<String> TEXT_TYPES =
      Set.of("text", "varchar", "bpchar", "char", "character");

  private record Entry<T>(@Nullable String schema, T value) {}

  private record Domain(DerivedCollation base, DerivedCollation own) {}

  private final ListMultimap<String, Entry<Domain>> domains = ArrayListMultimap.create();
  private final ListMultimap<String, Entry<CreateFunctionContext>> functions =
      ArrayListMultimap.create();
  private final ListMultimap<String, Entry<RelationCollations>> relations =
      ArrayListMultimap.create();

  /** Each value of {@code typesByColumn} is a type with its COLLATE clause, if it has one. */
  public void addTable(QualifiedName name, Map<String, String> typesByColumn) {
    List<RelationCollations.Column> columns = new ArrayList<>();
    typesByColumn.forEach(
        (column, type) -> columns.add(new RelationCollations.Column(column, deriveColumn(type))));
    putRelation(name, new RelationCollations(columns, NONE));
  }

  private DerivedCollation deriveColumn(String type) {
    try {
      return new CollationDeriver(this)
          .deriveCollation(SqlParser.parseExpressionTree("NULL::" + type))
          .toImplicit()
          .toDefaultIfComputed();
    } catch (SqlException _) {
      // The type or the collation is not supported, so no definition can use the column.
      return NONE;
    }
  }

  /** Ignores {@code sql} unless it creates a domain, function or view with supported syntax. */
  public void addDefinition(String sql) {
    try {
      switch (NameQualifier.parseTree(sql).getChild(0)) {
        case CreateDomainContext domain -> addDomain(domain);
        case CreateFunctionContext function ->
            addEntry(functions, Lexemes.getQualifiedName(function.qualifiedName()), function);
        case CreateViewContext view ->
            addView(view.qualifiedName(), view.identifierList(), view.query());
        case CreateMaterializedViewContext view ->
            addView(view.qualifiedName(), view.identifierList(), view.query());
        default -> {}
      }
    } catch (SqlException _) {
      // The server refuses such a definition, and those that use it.
    }
  }

  private void addDomain(CreateDomainContext domain) {
    DerivedCollation base = getTypeCollation(domain.typeName());
    DerivedCollation own =
        domain.columnConstraint().stream()
            .map(ColumnConstraintContext::qualifiedName)
            .filter(Objects::nonNull)
            .map(name -> resolveCollation(name).toImplicit())
            .findFirst()
            .orElse(base);
    addEntry(domains, Lexemes.getQualifiedName(domain.qualifiedName()), new Domain(base, own));
  }

  private void addView(
      QualifiedNameContext name, @Nullable IdentifierListContext columnNames, QueryContext query) {
    putRelation(
        Lexemes.getQualifiedName(name),
        new CollationDeriver(this)
            .deriveColumns(query)
            .renameColumns(Lexemes.getNames(columnNames)));
  }

  /** Replaces the placeholder that pg_dump writes for a view in a dependency cycle. */
  private void putRelation(QualifiedName name, RelationCollations relation) {
    relations.get(name.name()).removeIf(entry -> Objects.equals(entry.schema(), name.schema()));
    addEntry(relations, name, relation);
  }

  private static <T> void addEntry(
      ListMultimap<String, Entry<T>> map, QualifiedName name, T value) {
    map.put(name.name(), new Entry<>(name.schema(), value));
  }

  /** A name without a schema matches the objects of all schemas. */
  private static <T> List<T> findValues(ListMultimap<String, Entry<T>> map, QualifiedName name) {
    return map.get(name.name()).stream()
        .filter(
            entry ->
                name.schema() == null
                    || entry.schema() == null
                    || name.schema().equals(entry.schema()))
        .map(Entry::value)
        .distinct()
        .toList();
  }

  static DerivedCollation resolveCollation(QualifiedNameContext context) {
    String name = Lexemes.getQualifiedName(context).name();
    return name.equals("default") || Collation.resolveName(name) != null
        ? DerivedCollation.EXPLICIT_UNICODE
        : DerivedCollation.EXPLICIT_C;
  }

  DerivedCollation getTypeCollation(TypeNameContext type) {
    if (type.baseType().qualifiedName() == null) {
      return type.baseType().multiWordType() != null
              && type.baseType().multiWordType().VARYING() != null
          ? DEFAULT
          : NONE;
    }
    return getTypeCollation(type.baseType().qualifiedName());
  }

  DerivedCollation getTypeCollation(QualifiedNameContext context) {
    QualifiedName name = Lexemes.getQualifiedName(context);
    if (name.schema() == null || SchemaQualifiers.BUILT_IN_SCHEMAS.contains(name.schema())) {
      if (name.name().equals("name")) {
        return C;
      }
      if (TEXT_TYPES.contains(name.name())) {
        return DEFAULT;
      }
    }
    return selectCollation(findValues(domains, name).stream().map(Domain::own));
  }

  /** Returns the collation of a value that has no source of a collation but {@code type}. */
  DerivedCollation getValueCollation(TypeNameContext type) {
    DerivedCollation collation = getTypeCollation(type);
    QualifiedNameContext name = type.baseType().qualifiedName();
    return collation == DEFAULT
            && (name == null || findValues(domains, Lexemes.getQualifiedName(name)).isEmpty())
        ? DerivedCollation.COMPUTED
        : collation;
  }

  /** Returns the collation of VALUE in the checks of a domain. */
  DerivedCollation getBaseCollation(QualifiedNameContext domain) {
    return selectCollation(
        findValues(domains, Lexemes.getQualifiedName(domain)).stream().map(Domain::base));
  }

  /** Returns the collation of an object that has one of {@code candidates}. */
  static DerivedCollation selectCollation(Stream<DerivedCollation> candidates) {
    List<DerivedCollation> collatable =
        candidates.filter(collation -> collation != NONE).distinct().toList();
    return collatable.size() > 1 && collatable.stream().anyMatch(DerivedCollation::canBeC)
        ? UNKNOWN
        : DerivedCollation.mergeAll(collatable.stream());
  }

  /** The text columns of the system catalogs have the collation C. */
  RelationCollations getRelation(QualifiedNameContext context) {
    QualifiedName name = Lexemes.getQualifiedName(context);
    boolean isCatalog =
        name.schema() == null
            ? name.name().startsWith("pg_")
            : SchemaQualifiers.BUILT_IN_SCHEMAS.contains(name.schema());
    return findRelation(context).orElse(RelationCollations.createUniform(isCatalog ? C : UNKNOWN));
  }

  Optional<RelationCollations> findRelation(QualifiedNameContext name) {
    return selectRelation(findValues(relations, Lexemes.getQualifiedName(name)));
  }

  /** Returns the columns of a relation that is one of the distinct {@code candidates}. */
  static Optional<RelationCollations> selectRelation(List<RelationCollations> candidates) {
    return candidates.size() > 1
        ? Optional.of(RelationCollations.createUnordered(candidates))
        : candidates.stream().findFirst();
  }

  /** Returns the overloads that {@code call} may select. */
  List<CreateFunctionContext> findFunctions(FunctionCallContext call) {
    return findValues(
        functions,
        new QualifiedName(
            SchemaQualifiers.findFunctionSchema(call.functionName()),
            Lexemes.getTokenName(call.functionName().getStop())));
  }
}
