package dev.convoy.plan.catalog;

import com.google.common.collect.Sets;
import dev.convoy.types.EnumType;
import dev.convoy.types.SqlType;
import dev.convoy.types.format.TextFormat;
import dev.convoy.types.function.StringFunctions;
import dev.convoy.types.time.EvaluationContext;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The user's types and functions that a definition uses. A column has a copy of its enum, and the
 * id of its domain. A stored text spells a type as {@code ::schema.name} or {@code AS schema.name},
 * an enum value as {@code 'label'::schema.name}, and a call as {@code schema.name(}.
 *
 * <p>From cluster version 5 on, the binder writes the object's id in place of its schema, as in
 * {@code pg_id_7.name(}. Such a name only names the result column, and no rename changes it.
 */
public record ObjectReferences(Set<EnumType> enumTypes, Set<Long> domainIds, Set<Name> names) {
  private static final String IDENTIFIER =
      "(?:(?:\"[^\"]*+\")++|[\\w[^\\x00-\\x7f]][\\w$[^\\x00-\\x7f]]*+)";
  private static final String LITERAL = "(?:'[^']*+')++";

  /**
   * Follows the type in a column definition list, which the search then finds as it does a call.
   */
  public static final String COLUMN_TYPE_SUFFIX = "(0)";

  private static final String ID_PREFIX = "pg_id_";

  /** No user's schema starts with pg_. */
  private static final Pattern ID_QUALIFIER =
      Pattern.compile("(?:%s|%s)(\\d{1,18})".formatted(ID_PREFIX, OidReference.QUALIFIER_PREFIX));

  /** Matches a reference, or else a token in which none can start. */
  private static final Pattern TOKEN =
      Pattern.compile(
          ("(?<cast>(?<literal>%2$s)?::|[Aa][Ss] )?(?<schema>%1$s)\\.(?<name>%1$s)(?<suffix>\\(|\\[\\])?"
                  + "|[Ee]'(?:[^'\\\\]++|\\\\.|'')*+'|%2$s|%1$s|(?<tag>\\$(?!\\d)\\w*+\\$).*?\\k<tag>|--[^\\r\\n]*+|/\\*.*?\\*/")
              .formatted(IDENTIFIER, LITERAL),
          Pattern.DOTALL);

  /** A name in a text. Without an id, that of a function stands for all its overloads. */
  public record Name(boolean isFunction, String schema, String name) {
    public static Name of(RelationDescriptor object) {
      return object instanceof FunctionDescriptor function
          ? new Name(true, object.schema(), function.functionName())
          : new Name(false, object.schema(), object.name());
    }

    /** Returns the name by which a stored text denotes exactly {@code object}. */
    public static Name createWithId(RelationDescriptor object) {
      Name name = of(object);
      return new Name(name.isFunction, ID_PREFIX + object.relationId(), name.name);
    }

    public Optional<Long> findId() {
      Matcher matcher = ID_QUALIFIER.matcher(schema);
      return matcher.matches() ? Optional.of(Long.valueOf(matcher.group(1))) : Optional.empty();
    }

    public boolean hasIdOf(RelationDescriptor object) {
      return findId().equals(Optional.of(object.relationId()));
    }

    public boolean denotesObject(RelationDescriptor object) {
      return equals(of(object)) || hasIdOf(object);
    }

    public String toSql() {
      return StringFunctions.quoteIdentifier(schema) + "." + StringFunctions.quoteIdentifier(name);
    }

    public List<? extends RelationDescriptor> listObjects(Catalog catalog) {
      Optional<Long> id = findId();
      if (id.isPresent()) {
        return catalog.findRelation(id.get()).stream().toList();
      }
      return isFunction
          ? catalog.listFunctions(schema, name)
          : catalog
              .findRelation(schema, name)
              .filter(RelationDescriptor.TypeOrFunction.class::isInstance)
              .stream()
              .toList();
    }
  }

  public static ObjectReferences of(RelationDescriptor object) {
    return collectReferences(rewriter -> rewriter.rewriteObject(object));
  }

  public static ObjectReferences of(IndexDescriptor index) {
    return collectReferences(rewriter -> rewriter.rewriteIndex(index));
  }

  private static ObjectReferences collectReferences(Consumer<DefinitionRewriter> traversal) {
    ObjectReferences references =
        new ObjectReferences(new LinkedHashSet<>(), new LinkedHashSet<>(), new LinkedHashSet<>());
    traversal.accept(
        new DefinitionRewriter(
            column -> {
              Optional.ofNullable(column.type().getScalarType().enumType())
                  .ifPresent(references.enumTypes::add);
              Optional.ofNullable(column.domainId()).ifPresent(references.domainIds::add);
              return column;
            },
            sql -> {
              references.names.addAll(listNames(sql));
              return sql;
            }));
    return references;
  }

  public static List<Name> listNames(String sql) {
    return TOKEN.matcher(sql).results().flatMap(token -> findName(token).stream()).toList();
  }

  private static Optional<Name> findName(MatchResult token) {
    boolean isCall = "(".equals(token.group("suffix"));
    return isCall || token.group("cast") != null
        ? Optional.of(
            new Name(isCall, unquoteName(token.group("schema")), unquoteName(token.group("name"))))
        : Optional.empty();
  }

  private static String unquoteName(String text) {
    return text.startsWith("\"")
        ? text.substring(1, text.length() - 1).replace("\"\"", "\"")
        : text;
  }

  public boolean containsObject(RelationDescriptor object) {
    return domainIds.contains(object.relationId())
        || names.stream().anyMatch(name -> name.denotesObject(object))
        || enumTypes.stream().anyMatch(type -> type.typeId() == object.relationId());
  }

  public boolean containsIdOf(RelationDescriptor object) {
    return names.stream().anyMatch(name -> name.hasIdOf(object));
  }

  public List<RelationDescriptor> listObjects(Catalog catalog) {
    return Stream.<RelationDescriptor>concat(
            Stream.concat(enumTypes.stream().map(EnumType::typeId), domainIds.stream())
                .flatMap(id -> catalog.findRelation(id).stream()),
            names.stream().flatMap(name -> name.listObjects(catalog).stream()))
        .toList();
  }

  /** Returns whether {@code catalog} has each object, and the same definition of each enum. */
  public boolean areValid(Catalog catalog) {
    return enumTypes.stream()
            .allMatch(
                type ->
                    catalog
                        .findRelation(type.typeId())
                        .equals(Optional.of(new EnumDescriptor(type))))
        && domainIds.stream().allMatch(id -> catalog.findRelation(id).isPresent())
        && names.stream()
            .allMatch(
                name ->
                    SchemaNames.isSystemSchema(name.schema())
                        || !name.listObjects(catalog).isEmpty());
  }

  public ObjectReferences subtractReferences(ObjectReferences other) {
    return new ObjectReferences(
        Sets.difference(enumTypes, other.enumTypes),
        Sets.difference(domainIds, other.domainIds),
        Sets.difference(names, other.names));
  }

  /**
   * Returns what makes the references to {@code previous} match its new definition {@code object}.
   */
  public static DefinitionRewriter createRewriter(
      RelationDescriptor previous, RelationDescriptor object) {
    return new DefinitionRewriter(
        column ->
            object instanceof EnumDescriptor(EnumType type)
                    && column.type().getScalarType().hasSameEnum(SqlType.createEnum(type))
                ? column.withType(column.type().withScalarType(SqlType.createEnum(type)))
                : column,
        sql ->
            TOKEN
                .matcher(sql)
                .replaceAll(
                    token ->
                        Matcher.quoteReplacement(
                            findName(token).filter(name -> name.denotesObject(previous)).isPresent()
                                ? formatReference(token, previous, object)
                                : token.group())));
  }

  private static String formatReference(
      MatchResult token, RelationDescriptor previous, RelationDescriptor object) {
    String prefix = Objects.requireNonNullElse(token.group("cast"), "");
    String suffix = Objects.requireNonNullElse(token.group("suffix"), "");
    String literal = token.group("literal");
    if (literal != null
        && previous instanceof EnumDescriptor(EnumType oldType)
        && object instanceof EnumDescriptor(EnumType newType)) {
      Function<EnumType, SqlType> typeFactory =
          type ->
              suffix.isEmpty()
                  ? SqlType.createEnum(type)
                  : SqlType.createArray(SqlType.createEnum(type));
      Object value =
          TextFormat.parse(
              typeFactory.apply(oldType),
              literal.substring(1, literal.length() - 1).replace("''", "'"),
              EvaluationContext.DEFAULT);
      prefix =
          SequenceReferences.formatLiteral(
                  TextFormat.format(typeFactory.apply(newType), value, EvaluationContext.DEFAULT))
              + "::";
    }
    return prefix
        + findName(token).filter(name -> name.hasIdOf(object)).orElse(Name.of(object)).toSql()
        + suffix;
  }

  /**
   * Returns the stored text {@code sql} with the current name in place of the id of each object
   * that {@code isReplaced} accepts.
   */
  public static String replaceIds(
      Catalog catalog, String sql, Predicate<RelationDescriptor> isReplaced) {
    return replaceIds(catalog, sql, isReplaced, _ -> false);
  }

  /** A call gets its {@link CallSignatures signature} if {@code needsSignature} accepts it. */
  public static String replaceIds(
      Catalog catalog,
      String sql,
      Predicate<RelationDescriptor> isReplaced,
      Predicate<FunctionDescriptor> needsSignature) {
    if (!ID_QUALIFIER.matcher(sql).find()) {
      return sql;
    }
    StringBuilder text = new StringBuilder();
    int copiedLength = 0;
    for (MatchResult token : TOKEN.matcher(sql).results().toList()) {
      Name name = findName(token).orElse(null);
      RelationDescriptor object =
          name == null ? null : name.findId().flatMap(catalog::findRelation).orElse(null);
      if (name != null
          && object != null
          && isReplaced.test(object)
          && OidReference.parseName(name)
              .map(literal -> literal.acceptsObject(object))
              .orElse(true)) {
        Optional<OidReference> reference = OidReference.parseName(name);
        text.append(sql, copiedLength, token.start("schema"))
            .append(
                reference
                    .map(literal -> literal.formatLiteral(catalog, object))
                    .orElseGet(() -> Name.of(object).toSql()));
        if (reference.isEmpty()
            && object instanceof FunctionDescriptor function
            && needsSignature.test(function)) {
          text.append(CallSignatures.formatClause(catalog, function));
        }
        copiedLength =
            reference.isPresent() || (name.isFunction() && !(object instanceof FunctionDescriptor))
                ? sql.indexOf(')', token.end()) + 1
                : token.end("name");
      }
    }
    return text.append(sql, copiedLength, sql.length()).toString();
  }

  /** Returns the spelling of {@code type} that is valid under every search path. */
  public static String formatType(SqlType type) {
    return formatType(type, object -> Name.of(object).toSql());
  }

  private static String formatType(
      SqlType type, Function<RelationDescriptor, String> nameFormatter) {
    EnumType enumType = type.getScalarType().enumType();
    return enumType == null
        ? type.toString()
        : nameFormatter.apply(new EnumDescriptor(enumType))
            + (type.elementType() == null ? "" : "[]");
  }

  /** As {@link #formatType(SqlType)}, with the domain of {@code column} if it has one. */
  public static String formatDeclaredType(Catalog catalog, ColumnDescriptor column) {
    return formatDeclaredType(catalog, column, object -> Name.of(object).toSql());
  }

  public static String formatDeclaredType(
      Catalog catalog,
      ColumnDescriptor column,
      Function<RelationDescriptor, String> nameFormatter) {
    return DomainDescriptor.findDomain(catalog, column)
        .map(domain -> nameFormatter.apply(domain) + (domain.isElementOf(column) ? "[]" : ""))
        .orElseGet(() -> formatType(column.type(), nameFormatter));
  }
}
