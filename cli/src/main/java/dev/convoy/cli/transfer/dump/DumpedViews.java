package dev.convoy.cli.transfer.dump;

import static dev.convoy.cli.transfer.client.SqlText.unquoteName;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Maps;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import com.google.common.graph.Traverser;
import dev.convoy.cli.transfer.client.Client;
import dev.convoy.cli.transfer.client.TableLabel;
import dev.convoy.parser.ColumnUses;
import dev.convoy.parser.SqlParser;
import dev.convoy.parser.syntax.QualifiedName;
import dev.convoy.plan.catalog.SchemaNames;
import dev.convoy.server.system.SchemaFormatter;
import dev.convoy.types.ObjectKind;
import dev.convoy.types.SqlException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Creates the views of a dump, except for those that would not mean what they meant. */
final class DumpedViews {
  static final String PARENT_ONLY_REASON = "it reads a partitioned table without its partitions";

  private static final Pattern WORD = Pattern.compile(DumpSyntax.NAME);
  private static final Pattern NAME_OR_LITERAL = Pattern.compile("'[^']*+'|" + DumpSyntax.NAME);

  private static final Pattern ONLY_TABLE =
      Pattern.compile("\\b(?i:ONLY)\\b[\\s(]*+" + DumpSyntax.QUALIFIED_NAME);

  private final Map<String, DumpSession.Namespace> namespaces;
  private final DumpedObjects objects;
  private final DumpedPolicies policies;

  /**
   * The last definition of each view: pg_dump writes a placeholder first to break a dependency
   * cycle.
   */
  private final Map<String, String> definitions = new LinkedHashMap<>();

  private final Map<String, Set<String>> changedColumnsByTable = new HashMap<>();
  private final SetMultimap<String, String> columnTypesByTableName = HashMultimap.create();
  private final Set<String> partitionedTables = new HashSet<>();
  private final Set<String> tablesWithoutCopy = new HashSet<>();
  private final Set<String> stubbedViews = new HashSet<>();

  /** {@code namespaces} is where each relation of the dump was, once all of it has been read. */
  DumpedViews(
      Map<String, DumpSession.Namespace> namespaces,
      DumpedObjects objects,
      DumpedPolicies policies) {
    this.objects = objects;
    this.policies = policies;
    this.namespaces = namespaces;
  }

  /** {@code definition} is what follows the view's name. */
  void addView(String label, ObjectKind kind, String definition) {
    definitions.put(
        label,
        "CREATE " + kind.getKeywords() + " " + TableLabel.qualifyName(label) + " " + definition);
  }

  /** Records a column that is left out, or has lost its type or collation. */
  void addChangedColumn(String table, String column) {
    changedColumnsByTable.computeIfAbsent(table, _ -> new HashSet<>()).add(column);
  }

  void addTable(String name, List<DumpedTable.Column> columns) {
    columns.forEach(column -> columnTypesByTableName.put(name, column.type()));
  }

  /** Records a partition or a foreign table. */
  void addTableWithoutCopy(String table) {
    tablesWithoutCopy.add(table);
  }

  /** Records a table that takes the rows of its partitions. */
  void addPartitionedTable(String table) {
    partitionedTables.add(table);
  }

  /**
   * Repeats the views that fail while others succeed, because a view may read a later one. {@code
   * omittedTables} are the tables of the dump that were not created.
   */
  void createViews(Client client, Set<String> omittedTables) throws SQLException {
    Map<String, String> failures = new LinkedHashMap<>();
    Stubs stubs = new Stubs(client);
    for (String table : Sets.union(tablesWithoutCopy, omittedTables)) {
      var _ = stubs.tryCreateView(table, "table");
    }
    // Each view is a stub first, so that no function below an earlier view finds another relation.
    for (String view : definitions.keySet()) {
      failures.put(view, "");
      if (stubs.tryCreateView(view, "view")) {
        stubbedViews.add(view);
      }
    }
    int remainingCount;
    do {
      remainingCount = failures.size();
      for (String view : List.copyOf(failures.keySet())) {
        tryCreateView(client, view, Sets.union(omittedTables, failures.keySet()))
            .ifPresentOrElse(failure -> failures.put(view, failure), () -> failures.remove(view));
      }
    } while (objects.retryFunctions(this) || failures.size() < remainingCount);
    objects.createStubs();
    failures.forEach(
        (view, failure) -> DumpReport.printOmission("CREATE VIEW " + view + " (" + failure + ")"));
  }

  /** Returns why the view was not created. */
  private Optional<String> tryCreateView(Client client, String view, Set<String> missingRelations)
      throws SQLException {
    String sql = requireNonNull(definitions.get(view));
    List<String> readRelations = new ArrayList<>();
    try {
      String converted =
          SqlParser.replaceRelationNames(
              sql,
              name -> {
                // The cluster may have another relation of that name.
                if (name.schema() != null
                    && missingRelations.contains(getLabel(name.schema(), name.name()))) {
                  throw new IllegalArgumentException("it reads " + name + ", which is left out");
                }
                readRelations.add(getLabel(name.schema(), name.name()));
                return convertName(name, requireNonNull(namespaces.get(view)));
              });
      checkColumnTypes(sql, readRelations);
      if (readsParentOnly(sql)) {
        return Optional.of(PARENT_ONLY_REASON);
      }
      String importingRole = client.connection().getMetaData().getUserName();
      Optional<String> reason =
          objects
              .findOmittedCall(sql)
              .or(
                  () ->
                      policies.findBypassedTable(
                          view, importingRole, table -> isReadAsOwner(table, sql, readRelations)));
      return reason.isPresent()
          ? reason
          : objects.tryExecute(
              stubbedViews.contains(view)
                  ? List.of("DROP VIEW " + TableLabel.qualifyName(view), converted)
                  : List.of(converted));
    } catch (SqlException | IllegalArgumentException failure) {
      return Optional.of(String.valueOf(failure.getMessage()));
    }
  }

  /** Returns whether {@code sql} has ONLY before a table that takes the rows of its partitions. */
  boolean readsParentOnly(String sql) {
    // A dollar sign may end the body of a function, or be part of a name.
    return Stream.of(sql, sql.replace('$', ' '))
        .map(ONLY_TABLE::matcher)
        .flatMap(Matcher::results)
        .anyMatch(
            name ->
                partitionedTables.stream()
                    .map(TableLabel::parse)
                    .anyMatch(
                        table ->
                            table.name().equals(unquoteName(name.group(2)))
                                && (name.group(1) == null
                                    || table.schema().equals(unquoteName(name.group(1))))));
  }

  /** The functions below a materialized view also run as its owner, and those of a view do not. */
  private boolean isReadAsOwner(String table, String viewSql, List<String> readRelations) {
    if (readRelations.contains(table) || !viewSql.startsWith("CREATE MATERIALIZED ")) {
      return readRelations.contains(table);
    }
    return listReachableNames(viewSql).stream()
        .flatMap(objects::streamFunctionTexts)
        .anyMatch(function -> listWords(function).contains(TableLabel.parse(table).name()));
  }

  /** Returns the words of {@code sql}, and those of the definitions that it may use indirectly. */
  Set<String> listReachableNames(String sql) {
    return ImmutableSet.copyOf(
        Traverser.<String>forGraph(this::listUsedNames).breadthFirst(listWords(sql)));
  }

  /** Returns the words of the functions, domains, views and column types of {@code name}. */
  private List<String> listUsedNames(String name) {
    return Streams.concat(
            objects.streamFunctionTexts(name),
            objects.streamDomainTexts(name),
            columnTypesByTableName.get(name).stream(),
            Maps.filterKeys(definitions, view -> TableLabel.parse(view).name().equals(name))
                .values()
                .stream())
        .flatMap(sql -> listWords(sql).stream())
        .toList();
  }

  /** Includes the words in literals, since the body of a function is one. */
  private static List<String> listWords(String sql) {
    return WORD.matcher(sql.replace('$', ' '))
        .results()
        .map(word -> unquoteName(word.group()))
        .toList();
  }

  boolean namesChangedTable(String sql) {
    List<String> words = listWords(sql);
    return changedColumnsByTable.keySet().stream()
        .anyMatch(table -> words.contains(TableLabel.parse(table).name()));
  }

  /** Returns a changed column that the function of {@code creationSql} may read or write. */
  Optional<String> findChangedColumn(String creationSql) {
    List<String> words = listWords(creationSql);
    return changedColumnsByTable.entrySet().stream()
        .filter(table -> words.contains(TableLabel.parse(table.getKey()).name()))
        .flatMap(
            table ->
                table.getValue().stream()
                    .filter(
                        column ->
                            ColumnUses.mayUseColumn(
                                creationSql, TableLabel.parse(table.getKey()).name(), column))
                    .map(column -> table.getKey() + "." + column))
        .min(Comparator.naturalOrder());
  }

  private static String getLabel(@Nullable String schema, String name) {
    return new TableLabel(Objects.requireNonNullElse(schema, SchemaNames.PUBLIC), name).toString();
  }

  private String convertName(QualifiedName name, DumpSession.Namespace viewNamespace) {
    String schema = name.schema();
    if (schema == null) {
      return SchemaFormatter.quoteName(name.name());
    }
    DumpSession.Namespace dumped = namespaces.get(getLabel(schema, name.name()));
    if (dumped != null && !dumped.database().equals(viewNamespace.database())) {
      throw new IllegalArgumentException(
          "it reads " + name + ", but that name is now the relation of " + dumped);
    }
    return SchemaFormatter.qualifyName(schema, name.name());
  }

  boolean namesChangedColumn(String table, String sql) {
    return !Collections.disjoint(
        listNames(sql), changedColumnsByTable.getOrDefault(table, Set.of()));
  }

  private static Set<String> listNames(String sql) {
    return NAME_OR_LITERAL
        .matcher(sql)
        .results()
        .map(token -> unquoteName(token.group()))
        .collect(Collectors.toSet());
  }

  private void checkColumnTypes(String sql, List<String> readRelations) {
    Set<String> names = listNames(sql);
    for (String table : readRelations) {
      for (String column : changedColumnsByTable.getOrDefault(table, Set.of())) {
        if (names.contains(column) || sql.contains(".*")) {
          throw new IllegalArgumentException(
              "it reads " + table + "." + column + ", which the import has changed");
        }
      }
    }
  }
}
