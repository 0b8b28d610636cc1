package dev.convoy.cli.transfer.backup;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Sets;
import com.google.common.graph.Traverser;
import dev.convoy.cli.transfer.client.SqlText;
import dev.convoy.cli.transfer.client.TableLabel;
import dev.convoy.cli.transfer.manifest.BackupManifest.Definition;
import dev.convoy.optimizer.binder.BodyReferences;
import dev.convoy.optimizer.binder.BodyTypeNames;
import dev.convoy.plan.catalog.CallSignatures;
import dev.convoy.plan.catalog.ObjectReferences;
import dev.convoy.server.system.SchemaFormatter;
import dev.convoy.types.format.ObjectKeys;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Finds the objects that {@code restore --table} needs. */
final class DefinitionSelector {
  private static final Pattern IDENTITY_SEQUENCE =
      Pattern.compile(
          " AS IDENTITY \\(SEQUENCE NAME (public|%1$s)\\.(%1$s)".formatted(SqlText.QUOTED_NAME));
  private static final Pattern SCHEMA_STATEMENT =
      Pattern.compile(
          "(?:ALTER|(?:COMMENT|GRANT [A-Z, ]+|REVOKE [A-Z, ]+) ON) SCHEMA (public|%s) "
              .formatted(SqlText.QUOTED_NAME));

  private final ListMultimap<String, Definition> definitionsByLabel;
  private final List<Definition> usableObjects;
  private final Map<String, Set<String>> typeNamesByFunctionSql = new HashMap<>();
  private final Map<String, BodyReferences> referencesByFunctionSql = new HashMap<>();

  DefinitionSelector(List<Definition> definitions) {
    definitionsByLabel = Multimaps.index(definitions, Definition::table);
    usableObjects =
        definitions.stream()
            .filter(object -> object.isTypeOrFunction() || object.kind().equals("sequence"))
            .toList();
  }

  /** Adds the labels of the types, functions and sequences that the tables need, at any depth. */
  Set<String> selectLabels(List<String> tableNames) {
    return ImmutableSet.copyOf(Traverser.forGraph(this::listUsedLabels).breadthFirst(tableNames));
  }

  /**
   * Returns the objects that other tables may use too. An owned sequence is part of its table,
   * unless the backup has such a user.
   */
  List<Definition> listSharedObjects(Set<String> labels) {
    return usableObjects.stream()
        .filter(object -> labels.contains(object.table()))
        .filter(
            object -> !isOwnedByAny(object, labels) || !listOtherUsers(object, labels).isEmpty())
        .toList();
  }

  List<Definition> listSequences() {
    return usableObjects.stream().filter(object -> object.kind().equals("sequence")).toList();
  }

  /** Returns the labels of the objects that are bound to {@code sequence}, except for its owner. */
  List<String> listBorrowers(Definition sequence) {
    return definitionsByLabel.values().stream()
        .filter(user -> !user.table().equals(sequence.table()) && namesSequence(user, sequence))
        .map(Definition::table)
        .distinct()
        .filter(label -> !isOwnedByAny(sequence, Set.of(label)))
        .toList();
  }

  boolean hasOwner(Definition sequence) {
    return isOwnedByAny(sequence, definitionsByLabel.keySet());
  }

  /** Returns the sequences that one of the tables {@code labels} owns. */
  List<Definition> listOwnedSequences(Set<String> labels) {
    return usableObjects.stream()
        .filter(object -> object.kind().equals("sequence") && isOwnedByAny(object, labels))
        .toList();
  }

  /**
   * Returns the sequences that {@code label} uses directly, or may have used before they were moved
   * to another schema, and that another table owns.
   */
  List<Definition> listBorrowedSequences(String label) {
    return usableObjects.stream()
        .filter(object -> object.kind().equals("sequence"))
        .filter(
            object ->
                definitionsByLabel.get(label).stream()
                    .anyMatch(user -> namesSequence(user, object) || mayHaveUsed(user, object)))
        .filter(
            object ->
                isOwnedByAny(object, Sets.difference(definitionsByLabel.keySet(), Set.of(label))))
        .toList();
  }

  /**
   * A quoted body does not follow its sequence into another schema. But a sequence that a function
   * of that schema uses is an unrelated one with the same name, as that of another tenant is,
   * unless {@code user} names that schema in a literal or its search path.
   */
  private boolean mayHaveUsed(Definition user, Definition sequence) {
    String schema = getSchema(sequence);
    return user.kind().equals("function")
        && findSequenceNames(user.sql(), sequence).findAny().isPresent()
        && (getSchema(user).equals(schema)
            || Pattern.compile("(?i)(?<!\\w)" + Pattern.quote(schema) + "(?!\\w)")
                .matcher(user.sql())
                .find()
            || usableObjects.stream()
                .filter(other -> other.kind().equals("function") && getSchema(other).equals(schema))
                .noneMatch(function -> usesObject(function, sequence)));
  }

  private static String getSchema(Definition object) {
    return TableLabel.parse(object.table()).schema();
  }

  /** Returns the labels of the objects, other than {@code labels}, that use {@code object}. */
  List<String> listOtherUsers(Definition object, Set<String> labels) {
    return definitionsByLabel.values().stream()
        .filter(user -> !labels.contains(user.table()) && usesObject(user, object))
        .map(Definition::table)
        .distinct()
        .toList();
  }

  boolean hasSequence(String label) {
    return definitionsByLabel.get(label).stream()
        .anyMatch(object -> object.kind().equals("sequence"));
  }

  private boolean isOwnedByAny(Definition object, Set<String> labels) {
    return labels.stream()
        .flatMap(label -> definitionsByLabel.get(label).stream())
        .anyMatch(user -> ownsSequence(user, object));
  }

  private List<String> listUsedLabels(String label) {
    return Stream.concat(
            usableObjects.stream()
                .filter(
                    object ->
                        definitionsByLabel.get(label).stream()
                            .anyMatch(user -> usesObject(user, object)))
                .map(Definition::table),
            definitionsByLabel.get(label).stream()
                .flatMap(DefinitionSelector::streamIdentitySequence))
        .toList();
  }

  /** The privileges and the comment of an identity's sequence have the label of that sequence. */
  private static Stream<String> streamIdentitySequence(Definition definition) {
    Matcher name = IDENTITY_SEQUENCE.matcher(definition.sql());
    return definition.kind().equals("identity") && name.find()
        ? Stream.of(
            new TableLabel(SqlText.unquoteName(name.group(1)), SqlText.unquoteName(name.group(2)))
                .toString())
        : Stream.empty();
  }

  /** Returns the schema whose owner, privileges or comment {@code definition} sets. */
  static Optional<String> findConfiguredSchema(Definition definition) {
    Matcher name = SCHEMA_STATEMENT.matcher(definition.sql());
    return name.lookingAt() ? Optional.of(SqlText.unquoteName(name.group(1))) : Optional.empty();
  }

  private boolean usesObject(Definition user, Definition object) {
    boolean isNamed =
        switch (object.kind()) {
          case "sequence" -> namesSequence(user, object) || passesSequenceName(user, object);
          case "function" -> user.namesObject(object) && namesOverload(user, object);
          default -> user.namesObject(object);
        };
    return isNamed || (user.kind().equals("function") && containsWord(user.sql(), object));
  }

  /** The name after FUNCTION is that of {@code user} itself, which may be another overload. */
  private static boolean namesOverload(Definition user, Definition function) {
    String label = TableLabel.parse(function.table()).name();
    int signatureStart = label.lastIndexOf('(');
    String name = formatFunctionName(function);
    return Pattern.compile("(?<!\\w(?!\")|\\bFUNCTION )" + Pattern.quote(name) + "(?!\\w)")
        .matcher(user.sql())
        .results()
        .anyMatch(
            match ->
                CallSignatures.canSelectOverload(
                    user.sql().substring(match.end()), label.substring(signatureStart)));
  }

  private static String formatFunctionName(Definition function) {
    TableLabel label = TableLabel.parse(function.table());
    String name = label.name().substring(0, label.name().lastIndexOf('('));
    return new ObjectReferences.Name(false, label.schema(), name).toSql();
  }

  /**
   * A default, check or policy can name a sequence in a text value, which the catalog prints as it
   * was written. A name without a schema that may denote several sequences selects only the one in
   * the schema of {@code user}.
   */
  private boolean passesSequenceName(Definition user, Definition sequence) {
    String name = TableLabel.parse(sequence.table()).name();
    String namePattern = "\"?" + Pattern.quote(name) + "\"?'";
    if (Set.of("function", "comment", "sequence").contains(user.kind())
        || !containsPattern(user, namePattern)) {
      return false;
    }
    if (containsPattern(
        user, "'\"?" + Pattern.quote(getSchema(sequence)) + "\"?\\." + namePattern)) {
      return true;
    }
    List<Definition> candidates =
        listSequences().stream()
            .filter(other -> TableLabel.parse(other.table()).name().equals(name))
            .filter(other -> resolvesArgumentIn(user, namePattern, getSchema(other)))
            .toList();
    return candidates.contains(sequence)
        && (getSchema(sequence).equals(getSchema(user))
            || candidates.stream().allMatch(other -> other.table().equals(sequence.table())));
  }

  /**
   * Returns whether {@code user} has a call whose first argument matches {@code namePattern}, and
   * whose function may look for a sequence of that name in {@code schema}.
   */
  private boolean resolvesArgumentIn(Definition user, String namePattern, String schema) {
    String argumentPattern = "(?: USING '[^']*+' )?(?:\\(|CAST)++'" + namePattern;
    return containsPattern(user, "(?:nextval|currval)" + argumentPattern)
        || usableObjects.stream()
            .filter(object -> object.kind().equals("function") && user.namesObject(object))
            .filter(function -> getReferences(function.sql()).resolvesSequenceNameIn(schema))
            .anyMatch(
                function ->
                    containsPattern(
                        user, Pattern.quote(formatFunctionName(function)) + argumentPattern));
  }

  private static boolean containsPattern(Definition definition, String pattern) {
    return Pattern.compile(pattern, Pattern.CASE_INSENSITIVE).matcher(definition.sql()).find();
  }

  private static boolean namesSequence(Definition user, Definition sequence) {
    TableLabel label = TableLabel.parse(sequence.table());
    return ownsSequence(user, sequence)
        || user.sql()
            .contains(
                SchemaFormatter.quoteLiteral(ObjectKeys.formatName(label.schema(), label.name())));
  }

  /**
   * A quoted body, and the literal that names a sequence in any body, may omit the schema and vary
   * the case.
   */
  private boolean containsWord(String functionSql, Definition object) {
    String name = TableLabel.parse(object.table()).name();
    if (object.kind().equals("sequence")) {
      // A literal that is part of a computed name may have only the end of the schema.
      return findSequenceNames(functionSql, object)
              .map(match -> match.group("schema"))
              .anyMatch(
                  word ->
                      word == null || getSchema(object).matches("(?is).*" + Pattern.quote(word)))
          && !getReferences(functionSql).excludesSequence(getSchema(object), name);
    }
    if (!object.kind().equals("function")) {
      return typeNamesByFunctionSql
          .computeIfAbsent(functionSql, BodyTypeNames::listNames)
          .contains(name);
    }
    String functionName = name.substring(0, name.lastIndexOf('('));
    String pattern =
        "(?is)(?<!\\w)" + Pattern.quote(functionName) + "\"?(?:\\s|/\\*.*?\\*/|--[^\\n]*+)*+\\(";
    int bodyStart = functionSql.indexOf(" AS '");
    return bodyStart >= 0
        && Pattern.compile(pattern).matcher(functionSql).find(bodyStart)
        && !getReferences(functionSql).excludesFunction(getSchema(object), functionName);
  }

  private BodyReferences getReferences(String functionSql) {
    return referencesByFunctionSql.computeIfAbsent(functionSql, BodyReferences::parseDefinition);
  }

  /**
   * Returns the literals that end with the name of {@code sequence}. The group "schema" is the last
   * word of a literal's schema; null without one, or for a specifier of format().
   */
  private static Stream<MatchResult> findSequenceNames(String functionSql, Definition sequence) {
    return Pattern.compile(
            "(?is)(?<!\\w)(?:(?<!%%|%%\\d\\$)(?<schema>\\w++)\"?\\.\"?)?%s\"?['$]"
                .formatted(Pattern.quote(TableLabel.parse(sequence.table()).name())))
        .matcher(functionSql)
        .results();
  }

  static boolean ownsSequence(Definition user, Definition object) {
    return user.kind().equals("serial")
        && user.sql().startsWith("ALTER SEQUENCE " + TableLabel.qualifyName(object.table()) + " ");
  }
}
