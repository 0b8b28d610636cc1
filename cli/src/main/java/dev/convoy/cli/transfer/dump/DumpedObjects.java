package dev.convoy.cli.transfer.dump;

import com.google.common.collect.Sets;
import dev.convoy.cli.transfer.client.CallQualifier;
import dev.convoy.cli.transfer.client.Client;
import dev.convoy.cli.transfer.client.SqlText;
import dev.convoy.plan.catalog.SchemaNames;
import dev.convoy.server.system.SchemaFormatter;
import dev.convoy.types.function.StringFunctions;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The enums, domains and SQL functions of a dump. pg_dump writes each after those that it uses. */
final class DumpedObjects {
  private static final Pattern CREATION =
      DumpSyntax.compilePattern(
          "CREATE (?<kind>TYPE|DOMAIN|FUNCTION) (?:(?<schema>%1$s)\\.)?(?<name>%1$s)(?<rest>(?:\\(| AS ).*)"
              .formatted(DumpSyntax.NAME));
  private static final Pattern CREATE_AGGREGATE =
      DumpSyntax.compilePattern("CREATE AGGREGATE " + DumpSyntax.QUALIFIED_NAME + "\\(.*");
  private static final Pattern CALL =
      DumpSyntax.compilePattern(
          "(?<![\\p{L}\\p{N}_$]| REFERENCES )" + DumpSyntax.QUALIFIED_NAME + "\\s*+\\(");
  private static final Pattern CREATE_CAST =
      DumpSyntax.compilePattern(
          "CREATE CAST \\(.*? AS " + DumpSyntax.QUALIFIED_NAME + ".*?\\) WITH FUNCTION .*");
  private static final Pattern LANGUAGE = Pattern.compile("\\sLANGUAGE ");
  private static final Pattern BASE_TYPE = DumpSyntax.compilePattern(DumpSyntax.QUALIFIED_NAME);
  static final String PROBE_NAME = "convoy_import_probe";

  private record Definition(String kind, String schema, String name, String restSql) {
    boolean isFunction() {
      return kind.equals("FUNCTION");
    }

    boolean isCallable() {
      return isFunction() || kind.equals("AGGREGATE");
    }

    String formatCreation(String command, String createdName) {
      return command
          + " "
          + kind
          + " "
          + SchemaFormatter.qualifyName(schema, createdName)
          + restSql;
    }
  }

  private final Client client;
  private final Stubs stubs;

  private final Map<String, Definition> definitionsBySql = new LinkedHashMap<>();
  private final List<Definition> created = new ArrayList<>();
  private final List<String> undoStatements = new ArrayList<>();

  /** Why each definition is left out. */
  private final Map<Definition, String> failures = new LinkedHashMap<>();

  /** The definitions that the cluster would accept, but with another meaning. */
  private final Set<Definition> changedDefinitions = new HashSet<>();

  /** Matches a conversion to the target type of each cast that is left out, unless of a literal. */
  private final List<Pattern> omittedCasts = new ArrayList<>();

  private final OmittedOperators omittedOperators = new OmittedOperators();

  private CallQualifier qualifier = new CallQualifier(Set.of());

  DumpedObjects(Client client) {
    this.client = client;
    stubs = new Stubs(client);
  }

  /** Returns false unless {@code sql} creates a type or function. */
  boolean collectStatement(String sql, DumpSession session) {
    Matcher aggregate = CREATE_AGGREGATE.matcher(sql);
    if (aggregate.matches()) {
      failures.put(
          new Definition(
              "AGGREGATE",
              session.getNamespace(aggregate.group(1)).schema(),
              SqlText.unquoteName(aggregate.group(2)),
              sql.substring(aggregate.end(2))),
          "aggregates are not supported");
      return true;
    }
    Matcher match = CREATION.matcher(sql);
    if (!match.matches()) {
      return false;
    }
    session.checkLiterals(sql);
    definitionsBySql.put(
        sql,
        new Definition(
            match.group("kind"),
            session.getNamespace(match.group("schema")).schema(),
            SqlText.unquoteName(match.group("name")),
            match.group("rest")));
    return true;
  }

  /** Returns false unless {@code sql} creates a cast, whose uses a built-in one could take. */
  boolean collectOmittedCast(String sql) {
    Matcher cast = CREATE_CAST.matcher(sql);
    if (cast.matches()) {
      omittedCasts.add(
          Pattern.compile(
              "(?i)(?:(?<!')::\\s*+|\\bAS\\s++)(?:%s\\.)?%s(?![\\p{L}\\p{N}_])"
                  .formatted(DumpSyntax.NAME, Pattern.quote(cast.group(2)))));
    }
    return cast.matches();
  }

  /** Returns false unless {@code sql} creates an operator, whose uses a built-in one could take. */
  boolean collectOmittedOperator(String sql) {
    return omittedOperators.collectStatement(sql);
  }

  /** Call it before {@link #createObjects} if the dump is written for an empty search path. */
  void protectBuiltInCalls() throws SQLException {
    qualifier =
        new CallQualifier(
            Stream.concat(
                    CallQualifier.readFrom(client).functionNames().stream(),
                    definitionsBySql.values().stream()
                        .filter(Definition::isFunction)
                        .map(Definition::name))
                .collect(Collectors.toSet()));
    definitionsBySql.replaceAll(
        (sql, definition) ->
            new Definition(
                definition.kind(),
                definition.schema(),
                definition.name(),
                qualifyCalls(sql).substring(sql.length() - definition.restSql().length())));
  }

  String qualifyCalls(String sql) {
    return qualifier.qualifyCalls(sql);
  }

  /** Runs dumped {@code statements} in one transaction, or returns why they are left out. */
  Optional<String> tryExecute(List<String> statements) throws SQLException {
    return client.tryExecute(qualifyCalls(String.join("; ", statements)));
  }

  /** Passes each domain that the cluster refuses to {@code replacedDomains}. */
  void createObjects(DumpedDomains replacedDomains, DumpedViews views, DumpReport report)
      throws SQLException {
    for (Definition definition : definitionsBySql.values()) {
      if (definition.isFunction() && views.readsParentOnly(definition.restSql())) {
        failures.put(definition, DumpedViews.PARENT_ONLY_REASON);
      } else if (definition.isFunction()
          && omittedOperators.mayBeUsedBy(definition.restSql(), views::listReachableNames)) {
        omitChangedDefinition(definition, "it may use an operator that is left out");
      }
    }
    createRemainingObjects(replacedDomains, report);
  }

  /**
   * Leaves out the functions that may use a changed column, and their callers. Which columns change
   * is known only after {@link #createObjects}, since it depends on the types.
   */
  void omitUsersOfChangedColumns(
      DumpedDomains replacedDomains, DumpedViews views, DumpReport report) throws SQLException {
    int changedCount = changedDefinitions.size();
    for (Definition definition : definitionsBySql.values()) {
      if (definition.isFunction()) {
        views
            .findChangedColumn(definition.formatCreation("CREATE", definition.name()))
            .ifPresent(
                column ->
                    omitChangedDefinition(
                        definition, "it may use " + column + ", which the import has changed"));
      }
    }
    if (changedDefinitions.size() > changedCount) {
      createRemainingObjects(replacedDomains, report);
    }
  }

  private void omitChangedDefinition(Definition definition, String reason) {
    failures.putIfAbsent(definition, reason);
    changedDefinitions.add(definition);
  }

  /**
   * Leaves out the overloads of each omitted function that can have no stub, such as a variadic
   * one, in every schema. They would take its calls. Returns whether it has found one.
   */
  private boolean tryOmitOverloads() throws SQLException {
    int failureCount = failures.size();
    for (Definition omitted : List.copyOf(failures.keySet())) {
      List<Definition> overloads =
          created.stream()
              .filter(other -> omitted.isCallable() && other.isFunction())
              .filter(other -> other.name().equals(omitted.name()))
              .toList();
      if (!overloads.isEmpty()
          && !stubs.canCreateFunction(overloads.getFirst().schema(), omitted.restSql())) {
        overloads.forEach(
            overload ->
                omitChangedDefinition(
                    overload, "it could take the calls of an overload that is left out"));
      }
    }
    return failures.size() > failureCount;
  }

  /**
   * Call it once no further function can be created. Only a trigger can call a trigger function.
   */
  void createStubs() throws SQLException {
    for (Definition omitted : failures.keySet()) {
      if (omitted.isCallable() && !omitted.restSql().startsWith("() RETURNS trigger")) {
        var _ = stubs.tryCreateFunction(omitted.schema(), omitted.name(), omitted.restSql());
      }
    }
  }

  private void createRemainingObjects(DumpedDomains replacedDomains, DumpReport report)
      throws SQLException {
    client.execute("SET check_function_bodies = off");
    List<Definition> conflicts = new ArrayList<>();
    // A quoted body can precede the function that it calls, so a failure can require another pass.
    do {
      dropObjects();
      conflicts.clear();
      for (Definition definition : definitionsBySql.values()) {
        if (!failures.containsKey(definition)
            && !tryOmitCaller(definition)
            && !tryCreateObject(definition)) {
          conflicts.add(definition);
        }
      }
    } while (created.stream().anyMatch(this::tryOmitCaller) || tryOmitOverloads());
    client.execute("RESET check_function_bodies");
    for (Definition definition : conflicts) {
      report.addRefusal(
          "the cluster has another %s %s.%s"
              .formatted(
                  definition.kind().toLowerCase(Locale.ROOT),
                  definition.schema(),
                  definition.name()));
    }
    for (String sql : List.copyOf(definitionsBySql.keySet())) {
      if (failures.containsKey(definitionsBySql.get(sql))
          && replacedDomains.collectStatement(sql)) {
        failures.remove(definitionsBySql.remove(sql));
      }
    }
  }

  /** Returns whether {@code definition} is left out because of a function that it calls. */
  private boolean tryOmitCaller(Definition definition) {
    Optional<String> reason = findOmittedCall(definition.restSql(), definition);
    reason.ifPresent(text -> failures.put(definition, text));
    return reason.isPresent();
  }

  /** Creates the object, or records why it is left out. Returns false if another has its name. */
  private boolean tryCreateObject(Definition definition) throws SQLException {
    String schema = SchemaFormatter.quoteName(definition.schema());
    if (client.tryExecute("CREATE SCHEMA " + schema).isEmpty()) {
      undoStatements.add("DROP SCHEMA " + schema);
    }
    Set<String> previousDrops = listDropStatements(definition);
    Optional<String> failure =
        client.tryExecute(definition.formatCreation("CREATE", definition.name()));
    if (failure.isEmpty()) {
      created.add(definition);
      undoStatements.addAll(Sets.difference(listDropStatements(definition), previousDrops));
      return true;
    }
    Optional<Boolean> isEqual =
        previousDrops.isEmpty() ? Optional.empty() : compareWithExisting(definition);
    if (isEqual.isEmpty() && (previousDrops.isEmpty() || definition.isFunction())) {
      failures.put(definition, failure.get());
      return true;
    }
    return isEqual.orElse(false);
  }

  /**
   * Repeats the functions that are left out, since they may need a table or view. Returns whether
   * it has created one.
   */
  boolean retryFunctions(DumpedViews views) throws SQLException {
    int failureCount = failures.size();
    for (Definition function : List.copyOf(failures.keySet())) {
      if (function.isFunction()
          && !changedDefinitions.contains(function)
          && (!tryOmitCaller(function) || bindsNoOmittedCall(function))
          && !usesOmittedCast(function.restSql())
          && !views.readsParentOnly(function.restSql())
          && !views.namesChangedTable(function.restSql())
          && client.tryExecute(function.formatCreation("CREATE", function.name())).isEmpty()) {
        failures.remove(function);
        created.add(function);
      }
    }
    return failures.size() < failureCount;
  }

  /**
   * Returns the reason to leave out {@code sql} if it may call a function that is left out. The
   * call could otherwise bind to another overload.
   */
  Optional<String> findOmittedCall(String sql) {
    return findOmittedCall(sql, null);
  }

  private Optional<String> findOmittedCall(String sql, @Nullable Definition caller) {
    // The definition of a domain begins with AS and its base type.
    if (usesOmittedCast(sql.replaceFirst("^ AS ", ""))) {
      return Optional.of("it may use a cast that is left out");
    }
    return listOmittedCalls(sql, caller).stream()
        .findFirst()
        .map(
            omitted ->
                "it may call %s.%s, which is left out".formatted(omitted.schema(), omitted.name()));
  }

  private boolean usesOmittedCast(String sql) {
    return omittedCasts.stream().anyMatch(cast -> cast.matcher(sql).find());
  }

  /** Only the body of a function can omit the schema of a user's function. */
  private List<Definition> listOmittedCalls(String sql, @Nullable Definition caller) {
    List<MatchResult> calls = failures.isEmpty() ? List.of() : CALL.matcher(sql).results().toList();
    return failures.keySet().stream()
        .filter(omitted -> !omitted.equals(caller))
        .filter(
            omitted ->
                calls.stream()
                    .anyMatch(
                        call ->
                            SqlText.unquoteName(call.group(2)).equals(omitted.name())
                                && (call.group(1) == null
                                    ? caller != null && caller.isFunction()
                                    : SqlText.unquoteName(call.group(1)).equals(omitted.schema()))))
        .toList();
  }

  /**
   * Returns whether the calls of {@code function} select other overloads than the omitted ones. It
   * then binds although those exist with an invalid body. Only {@code public} is on the search
   * path.
   */
  private boolean bindsNoOmittedCall(Definition function) throws SQLException {
    StringBuilder probe = new StringBuilder("BEGIN; SET LOCAL check_function_bodies = off; ");
    for (Definition omitted : listOmittedCalls(function.restSql(), function)) {
      Matcher language = LANGUAGE.matcher(DumpSyntax.maskQuotedText(omitted.restSql()));
      if (!omitted.isFunction()
          || !omitted.schema().equals(SchemaNames.PUBLIC)
          || !language.find()) {
        return false;
      }
      probe.append(
          "CREATE FUNCTION %s%s LANGUAGE sql AS 'SELECT %s()'; "
              .formatted(
                  SchemaFormatter.qualifyName(omitted.schema(), omitted.name()),
                  omitted.restSql().substring(0, language.start()),
                  PROBE_NAME));
    }
    try {
      return client
          .tryExecute(
              probe
                  + "SET LOCAL check_function_bodies = on; "
                  + function.formatCreation("CREATE", function.name()))
          .isEmpty();
    } finally {
      client.execute("ROLLBACK");
    }
  }

  /** Returns the definitions of the functions that are called {@code name}, in any schema. */
  Stream<String> streamFunctionTexts(String name) {
    return streamTexts("FUNCTION", name);
  }

  /** Like {@link #streamFunctionTexts}. */
  Stream<String> streamDomainTexts(String name) {
    return streamTexts("DOMAIN", name);
  }

  private Stream<String> streamTexts(String kind, String name) {
    return definitionsBySql.values().stream()
        .filter(definition -> definition.kind().equals(kind) && definition.name().equals(name))
        .map(Definition::restSql);
  }

  /** Returns whether {@code type} is, or is based on, a domain with a COLLATE clause. */
  boolean isCollatedDomain(String type) {
    String prefix = "CREATE DOMAIN " + type.replace("[]", "") + " AS ";
    return definitionsBySql.keySet().stream()
        .filter(sql -> sql.startsWith(prefix))
        .flatMap(sql -> sql.substring(prefix.length()).lines().limit(1))
        .anyMatch(
            line -> {
              Matcher base = BASE_TYPE.matcher(line);
              return line.contains(" COLLATE ")
                  || (base.lookingAt()
                      && !base.group().equals(type)
                      && isCollatedDomain(base.group()));
            });
  }

  void printOmissions() {
    failures.forEach(
        (definition, reason) ->
            DumpReport.printOmission(
                "CREATE %s %s.%s (%s)"
                    .formatted(definition.kind(), definition.schema(), definition.name(), reason)));
  }

  /** Returns a DROP for each object of the cluster that has the name of {@code definition}. */
  private Set<String> listDropStatements(Definition definition) throws SQLException {
    String query =
        definition.kind().equals("FUNCTION")
            ? "SELECT 'DROP FUNCTION ' || oid::regprocedure FROM pg_catalog.pg_proc WHERE proname = %s AND pronamespace = pg_catalog.to_regnamespace(%s)"
            : "SELECT 'DROP TYPE ' || oid::regtype FROM pg_catalog.pg_type WHERE typname = %s AND typnamespace = pg_catalog.to_regnamespace(%s)";
    return client
        .queryRows(
            query.formatted(
                SchemaFormatter.quoteLiteral(definition.name()),
                SchemaFormatter.quoteLiteral(SchemaFormatter.quoteName(definition.schema()))))
        .stream()
        .map(List::getFirst)
        .collect(Collectors.toSet());
  }

  /**
   * Returns whether the cluster has an equal object, or nothing if it refuses {@code definition}.
   */
  private Optional<Boolean> compareWithExisting(Definition definition) throws SQLException {
    client.execute("BEGIN");
    try {
      if (client.tryExecute(definition.formatCreation("CREATE", PROBE_NAME)).isPresent()) {
        return Optional.empty();
      }
      List<String> texts =
          client.queryRows("SELECT definition FROM convoy.definitions").stream()
              .map(List::getFirst)
              .toList();
      UnaryOperator<String> quoting =
          definition.kind().equals("FUNCTION")
              ? StringFunctions::quoteIdentifier
              : SchemaFormatter::quoteName;
      return Optional.of(
          texts.stream()
              .anyMatch(
                  text ->
                      text.contains(PROBE_NAME)
                          && texts.contains(
                              text.replace(
                                  quoting.apply(PROBE_NAME), quoting.apply(definition.name())))));
    } finally {
      client.execute("ROLLBACK");
    }
  }

  /** Undoes {@link #createObjects}. */
  void dropObjects() throws SQLException {
    for (String sql : undoStatements.reversed()) {
      client.execute(sql);
    }
    undoStatements.clear();
    created.clear();
  }

  /** Call it once the tables and views exist. */
  void reportInvalidFunctions() throws SQLException {
    for (Definition function : created) {
      if (function.kind().equals("FUNCTION")) {
        String name = function.schema() + "." + function.name();
        client
            .tryExecute(function.formatCreation("CREATE OR REPLACE", function.name()))
            .ifPresent(
                failure ->
                    System.out.println("Calls of the function " + name + " will fail: " + failure));
      }
    }
  }
}
