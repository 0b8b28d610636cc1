package dev.convoy.cli.transfer.backup;

import static dev.convoy.cli.transfer.backup.RestoreSteps.CHECK_KIND;
import static dev.convoy.cli.transfer.backup.RestoreSteps.DEFAULT_KIND;
import static dev.convoy.cli.transfer.backup.RestoreSteps.DOMAIN_CHECK_KIND;
import static dev.convoy.cli.transfer.backup.RestoreSteps.FORCED_SECURITY_KIND;
import static dev.convoy.cli.transfer.backup.StatementRunner.INVALID_DEFINITION;
import static dev.convoy.cli.transfer.backup.StatementRunner.findFailure;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import com.google.common.collect.Maps;
import dev.convoy.cli.migration.BackupMigration;
import dev.convoy.cli.migration.SequenceUpgrade;
import dev.convoy.cli.transfer.backup.RestoreProgress.EntryKind;
import dev.convoy.cli.transfer.client.CallQualifier;
import dev.convoy.cli.transfer.client.Client;
import dev.convoy.cli.transfer.client.SequenceAdvancer;
import dev.convoy.cli.transfer.client.SqlText;
import dev.convoy.cli.transfer.client.TableLabel;
import dev.convoy.cli.transfer.manifest.BackupManifest.Definition;
import dev.convoy.cli.transfer.manifest.TableDefinition;
import dev.convoy.cli.transfer.manifest.ViewOwners;
import dev.convoy.plan.catalog.SchemaNames;
import dev.convoy.repository.BackupCatalog;
import dev.convoy.repository.ObjectGraph;
import dev.convoy.server.system.SchemaFormatter;
import dev.convoy.types.SqlState;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Runs the definitions of a backup: all of them, or those of some tables. */
final class DefinitionRestorer {
  private static final int MAX_TRANSACTION_BYTES = 24 << 20;
  private static final int MAX_REPORTED_LENGTH = 10_000;
  private static final Pattern CREATE_RELATION =
      Pattern.compile(
          "CREATE (?:TABLE|(?:MATERIALIZED )?VIEW) (?:(%1$s)\\.)?(%1$s)"
              .formatted(SqlText.QUOTED_NAME));

  /** The errors for a missing relation, function or type. */
  private static final Pattern OMITTED_OBJECT = Pattern.compile("42P01|42883|42704");

  private static final Pattern MISSING_ROLE = Pattern.compile(SqlState.UNDEFINED_OBJECT.getCode());
  private static final Pattern MISSING_ROLE_OR_PRIVILEGE =
      Pattern.compile(MISSING_ROLE + "|" + SqlState.INSUFFICIENT_PRIVILEGE.getCode());
  private static final Pattern INVALID_OR_DENIED =
      Pattern.compile(INVALID_DEFINITION + "|" + MISSING_ROLE_OR_PRIVILEGE);
  private static final Pattern OTHER_SEQUENCE_OWNER =
      Pattern.compile(SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE.getCode());
  private static final Pattern FAILED_CHECK =
      Pattern.compile(INVALID_DEFINITION + "|42710|" + SqlState.CHECK_VIOLATION.getCode());

  private final List<Definition> definitions;
  private final List<Definition> steps;

  /** Empty if the whole backup is restored. */
  private final Set<String> selectedLabels;

  private final DefinitionSelector selector;
  private final SourceColumnChecker sourceColumns;
  private final RestoreProgress progress;

  private final CallQualifier qualifier;
  private final Set<String> loadedLabels;
  private final Map<String, Definition> viewOwnersByLabel;

  /** The tables of the open transaction that will get rows. */
  private final List<String> unmarkedLabels = new ArrayList<>();

  /** The kinds of definition that would fail the loading of the rows. */
  private final Set<String> kindsAfterRows;

  private final List<String> omissions = new ArrayList<>();

  /** The invalid steps with their errors. A later step may create what they need. */
  private final Map<Definition, String> failedSteps = new LinkedHashMap<>();

  /** These objects of the cluster keep their definition, owner, privileges and comment. */
  private final Set<String> reusedLabels = new HashSet<>();

  /** The labels of the sequences whose values a created one must not repeat, by its label. */
  private final Map<String, List<String>> predecessorsByLabel = new LinkedHashMap<>();

  private final Set<String> createdSchemas = new HashSet<>();
  private final Set<String> omittedViews = new HashSet<>();
  private final Set<String> earlyChecks = new HashSet<>();

  DefinitionRestorer(
      RestoreSource source,
      DefinitionSelector selector,
      boolean isSuperuser,
      CallQualifier qualifier) {

    this.qualifier = qualifier;
    definitions =
        source.definitions().stream()
            .map(definition -> definition.withSql(qualifier.qualifyCalls(definition.sql())))
            .toList();

    loadedLabels = Set.copyOf(source.tableLabels());
    this.selector = selector;
    steps = RestoreSteps.listSteps(definitions);
    viewOwnersByLabel =
        Maps.uniqueIndex(
            steps.stream().filter(step -> step.kind().equals(ViewOwners.KIND)).toList(),
            Definition::table);
    selectedLabels = selector.getSelectedLabels();
    sourceColumns = new SourceColumnChecker(definitions);
    progress = source.progressTable();
    // COPY FROM evaluates the checks, and fails for a role that row security binds.
    kindsAfterRows =
        !source.isLogical()
            ? Set.of()
            : isSuperuser
                ? Set.of(CHECK_KIND, DOMAIN_CHECK_KIND)
                : Set.of(CHECK_KIND, DOMAIN_CHECK_KIND, FORCED_SECURITY_KIND);
  }

  /**
   * Creates all remaining objects but the default settings. Call it in a transaction, which it
   * renews only if they are too large for one. Returns false if an earlier run has created all.
   */
  boolean createObjects(Client client) throws SQLException, IOException {
    Optional<Integer> nextIndex = progress.findNextStepIndex(client);
    if (nextIndex.isEmpty()) {
      ViewOwners.createUnknownOwner(
          client, viewOwnersByLabel.values().stream().filter(this::isSelected).toList());
      reuseObjects(client);
    }
    reusedLabels.addAll(progress.readEntries(client, EntryKind.REUSED_OBJECT));
    earlyChecks.addAll(progress.readEntries(client, EntryKind.EARLY_CHECK));
    omittedViews.addAll(progress.readEntries(client, EntryKind.OMITTED_VIEW));
    if (nextIndex.equals(Optional.of(steps.size()))) {
      return false;
    }
    DefaultPrivileges defaults = new DefaultPrivileges(client, progress.tableName() + "_probe");
    defaults.resetPrivileges(SchemaNames.PUBLIC, progress.tableName());
    long byteCount = 0;
    for (int index = nextIndex.orElse(0); index < steps.size(); index++) {
      Definition step = steps.get(index);
      long stepBytes = estimateLoggedBytes(step);
      if (byteCount > 0 && byteCount + stepBytes > MAX_TRANSACTION_BYTES) {
        recordProgress(client, index, defaults);
        TableMarker.markTables(client, unmarkedLabels);
        unmarkedLabels.clear();
        client.execute("COMMIT; BEGIN");
        byteCount = 0;
      }
      if (RestoreSteps.getPhase(step) == RestoreSteps.Phase.RULES) {
        resolveFailedSteps(client, defaults);
      }
      if (isSelected(step)
          && !step.isDefaultSettings()
          && !ownsReusedSequence(step)
          && !isAddedAfterRows(client, step)) {
        runStep(client, step, defaults);
      }
      byteCount += stepBytes;
    }
    advanceSequences(client);
    recordProgress(client, steps.size(), defaults);
    return true;
  }

  /** Records the selected objects that the cluster already has. */
  private void reuseObjects(Client client) throws SQLException {
    if (selectedLabels.isEmpty()) {
      return;
    }
    SharedSequences sequences =
        new SharedSequences(selector, new ObjectIndex(ObjectIndex.readGraph(client)));
    sequences.requireOriginalNames();
    Set<String> reusableLabels = new HashSet<>();
    for (ObjectGraph.Node node : selector.listSelectedNodes()) {
      if (selector.isShared(node) || sequences.isReleased(node)) {
        reusableLabels.add(ObjectIndex.getLabel(node));
      }
      predecessorsByLabel.put(
          ObjectIndex.getLabel(node),
          sequences.listPredecessors(node).stream().map(ObjectIndex::getLabel).toList());
    }
    for (Definition object : definitions) {
      if (ObjectIndex.isSharedKind(object.kind())
          && reusableLabels.contains(object.table())
          && SharedObjects.tryReuse(client, object, steps)) {
        progress.insertEntry(client, EntryKind.REUSED_OBJECT, object.table());
      }
    }
  }

  private void advanceSequences(Client client) throws SQLException {
    SequenceAdvancer advancer = new SequenceAdvancer(client);
    for (Map.Entry<String, List<String>> copy : predecessorsByLabel.entrySet()) {
      for (String label : copy.getValue()) {
        String name = TableLabel.qualifyName(label);
        Optional<String> failure =
            findFailure(client, "SELECT last_value FROM " + name, INVALID_OR_DENIED);
        if (failure.isPresent()) {
          addOmission(
              "the position of sequence %s, whose values %s may repeat"
                  .formatted(label, copy.getKey()),
              failure.get());
        } else {
          advancer.advanceSequence(
              TableLabel.qualifyName(copy.getKey()), advancer.readPosition(name));
        }
      }
    }
  }

  /** A function that another session has just created may have taken a built-in call. */
  private void requireKnownFunctions(Client client, CallQualifier known) throws SQLException {
    Set<String> names = new HashSet<>(CallQualifier.readFrom(client).functionNames());
    names.removeAll(known.functionNames());
    steps.stream()
        .filter(step -> step.kind().equals("function"))
        .map(step -> TableLabel.parse(step.table()).name())
        .forEach(name -> names.remove(name.substring(0, name.lastIndexOf('('))));
    CallQualifier added = new CallQualifier(names);
    if (steps.stream()
        .filter(this::isSelected)
        .anyMatch(step -> !added.qualifyCalls(step.sql()).equals(step.sql()))) {
      throw new SQLException(
          "the functions " + names + " were created during the restore; run it again",
          SqlState.SERIALIZATION_FAILURE.getCode());
    }
  }

  /** Such a step must follow the one that gives the table the owner of the sequence. */
  private boolean ownsReusedSequence(Definition step) {
    return step.kind().equals("serial")
        && reusedLabels.stream()
            .anyMatch(
                label ->
                    step.sql().startsWith("ALTER SEQUENCE " + TableLabel.qualifyName(label) + " "));
  }

  /** A load skips a domain check that calls an invalid function, but a validation would fail. */
  private boolean isAddedAfterRows(Client client, Definition step) throws SQLException {
    if (!kindsAfterRows.contains(step.kind()) || !step.kind().equals(DOMAIN_CHECK_KIND)) {
      return kindsAfterRows.contains(step.kind());
    }
    client.execute("SAVEPOINT before_probe; SET check_function_bodies = on");
    boolean isValid =
        client
            .tryExecute(
                "%s; SELECT NULL::%s WHERE false"
                    .formatted(step.sql(), TableLabel.qualifyName(step.table())))
            .isEmpty();
    client.execute("ROLLBACK TO before_probe; RELEASE before_probe");
    if (!isValid) {
      progress.insertEntry(client, EntryKind.EARLY_CHECK, step.sql());
      earlyChecks.add(step.sql());
    }
    return isValid;
  }

  /** Returns whether {@code label} is a view that is left out, and so takes no rows. */
  boolean isOmitted(String label) {
    return omittedViews.contains(label);
  }

  private void recordProgress(Client client, int nextIndex, DefaultPrivileges defaults)
      throws SQLException, IOException {
    resolveFailedSteps(client, defaults);
    requireKnownFunctions(client, qualifier);
    progress.insertEntry(client, EntryKind.NEXT_STEP, Integer.toString(nextIndex));
    for (String omission : omissions) {
      progress.insertEntry(client, EntryKind.OMISSION, omission);
    }
    omissions.clear();
  }

  private boolean isSelected(Definition step) {
    if (step.kind().equals("schema") && !selectedLabels.isEmpty()) {
      return selectedLabels.stream()
          .anyMatch(label -> TableLabel.parse(label).schema().equals(step.table()));
    }
    return selectedLabels.isEmpty()
        || RestoreSteps.findConfiguredSchema(step).filter(createdSchemas::contains).isPresent()
        || (selectedLabels.contains(step.table()) && !reusedLabels.contains(step.table()));
  }

  /** Repeats the failed steps while one of them succeeds, and leaves out the others. */
  private void resolveFailedSteps(Client client, DefaultPrivileges defaults)
      throws SQLException, IOException {
    for (int count = Integer.MAX_VALUE; failedSteps.size() < count; ) {
      count = failedSteps.size();
      for (Definition step : List.copyOf(failedSteps.keySet())) {
        failedSteps.remove(step);
        runStep(client, step, defaults);
      }
    }
    for (Map.Entry<Definition, String> failure : failedSteps.entrySet()) {
      Definition step = failure.getKey();
      addOmission(step.sql(), failure.getValue());
      if (CREATE_RELATION.matcher(step.sql()).lookingAt() && omittedViews.add(step.table())) {
        progress.insertEntry(client, EntryKind.OMITTED_VIEW, step.table());
      }
    }
    failedSteps.clear();
  }

  private void runStep(Client client, Definition step, DefaultPrivileges defaults)
      throws SQLException, IOException {
    Matcher relation = CREATE_RELATION.matcher(step.sql());
    if (relation.lookingAt()) {
      if (tryCreateRelation(client, step)) {
        if (loadedLabels.contains(step.table())) {
          unmarkedLabels.add(step.table());
        }
        defaults.resetPrivileges(
            Objects.requireNonNullElse(relation.group(1), SchemaNames.PUBLIC), relation.group(2));
      }
      return;
    }
    switch (step.kind()) {
      case "schema" -> {
        if (!client.hasSchema(step.table())) {
          client.createMissingSchema(step.table());
          createdSchemas.add(step.table());
        }
      }
      case "configuration" -> {
        if (selectedLabels.isEmpty()) {
          client.execute(String.join("; ", listStatements(step)));
        } else {
          grantPrivileges(client, step, MISSING_ROLE_OR_PRIVILEGE);
        }
      }
      // RestoredCollation has applied it.
      case BackupCatalog.Definition.COLLATION_KIND -> {}
      case "privileges" -> grantPrivileges(client, step, MISSING_ROLE);
      case Definition.OMISSION_KIND -> omissions.add(step.sql());
      case ViewOwners.KIND -> {
        if (!isOmitted(step.table())) {
          runOptionalStatement(client, step.sql(), MISSING_ROLE_OR_PRIVILEGE);
        }
      }
      case CHECK_KIND -> addCheck(client, step);
      case "policy" -> runOptionalStatement(client, step.sql(), FAILED_CHECK);
      case Definition.REFRESH_KIND -> {
        // Marks the view as populated, so that the concurrent loads of its parts change no
        // definition.
        if (!isOmitted(step.table())) {
          var _ =
              client.copyIn(
                  "COPY " + TableLabel.qualifyName(step.table()) + " FROM STDIN", _ -> {});
        }
      }
      case "identity" -> {
        if (findFailure(client, step.sql(), INVALID_DEFINITION).isPresent()) {
          var _ = tryStep(client, step.withSql(SequenceUpgrade.widenIdentity(step.sql())));
        }
      }
      case "type",
          "domain",
          "function",
          "sequence",
          "serial",
          "index",
          "comment",
          DEFAULT_KIND,
          DOMAIN_CHECK_KIND -> {
        var _ = tryStep(client, step);
      }
      default -> client.execute(String.join("; ", listStatements(step)));
    }
  }

  private boolean tryCreateRelation(Client client, Definition step) throws SQLException {
    if (step.kind().equals("table")) {
      createTable(client, step);
    } else if (selectedLabels.isEmpty()) {
      return tryStep(client, step);
    } else {
      sourceColumns.requireSameColumns(client, step);
      client.execute(step.sql());
    }
    return true;
  }

  /** Separates the defaults if one is invalid, and leaves out an invalid primary key. */
  private void createTable(Client client, Definition stored) throws SQLException {
    Definition table = removeUsedKeyName(client, stored);
    if (findStepFailure(client, table).isPresent()) {
      List<String> statements = BackupMigration.separateDefaults(table.sql(), table.table());
      String creation = statements.getFirst();
      Optional<String> failure = findFailure(client, creation, INVALID_DEFINITION);
      if (failure.isPresent()) {
        // Earlier releases accepted a key on a column of type json.
        client.execute(
            TableDefinition.parse(creation)
                .map(parsed -> parsed.removeKey().toSql())
                .orElse(creation));
        addOmission("the primary key of " + table.table(), failure.get());
      }
      for (String alteration : statements.subList(1, statements.size())) {
        var _ = tryStep(client, new Definition(DEFAULT_KIND, table.table(), alteration));
      }
    }
  }

  /**
   * A table may take the name of a key, so a backup can have both. A single table's key takes no
   * name that is in use.
   */
  private Definition removeUsedKeyName(Client client, Definition table) throws SQLException {
    TableDefinition creation = TableDefinition.parse(table.sql()).orElse(null);
    String keyName = creation == null ? null : creation.findKeyName().orElse(null);
    if (creation == null || keyName == null || selectedLabels.isEmpty()) {
      return table;
    }
    String name =
        TableLabel.qualifyName(
            new TableLabel(TableLabel.parse(table.table()).schema(), keyName).toString());
    if (client
        .queryRows(
            "SELECT 1 WHERE pg_catalog.to_regclass(%s) IS NOT NULL"
                .formatted(SchemaFormatter.quoteLiteral(name)))
        .isEmpty()) {
      return table;
    }
    addOmission("the name of the primary key of " + table.table(), name + " is in use");
    return table.withSql(creation.removeKeyName().toSql());
  }

  private boolean tryStep(Client client, Definition step) throws SQLException {
    Optional<String> failure = findStepFailure(client, step);
    failure.ifPresent(message -> failedSteps.put(step, message));
    return failure.isEmpty();
  }

  /** The call of a missing function could bind to another overload. */
  private Optional<String> findStepFailure(Client client, Definition step) throws SQLException {
    for (Definition failed : failedSteps.keySet()) {
      if (failed.kind().equals("function")
          && !step.kind().equals("function")
          && step.namesObject(failed)) {
        return Optional.of("the function " + failed.table() + " is left out");
      }
    }
    // A view exists only if it can get the owner under whose policies it reads. That change is a
    // later step, since the owner has no privileges, which the objects over the view would need.
    Definition owner = step.kind().equals("view") ? viewOwnersByLabel.get(step.table()) : null;
    return owner == null
        ? findFailure(client, step.sql(), INVALID_DEFINITION)
        : findFailure(
            client,
            "%s; SAVEPOINT before_owner; %s; ROLLBACK TO before_owner; RELEASE before_owner"
                .formatted(step.sql(), owner.sql()),
            INVALID_OR_DENIED);
  }

  private void grantPrivileges(Client client, Definition step, Pattern toleratedStates)
      throws SQLException {
    if (selectedLabels.isEmpty()) {
      runOptionalStatement(client, String.join("; ", listStatements(step)), OMITTED_OBJECT);
      return;
    }
    List<List<String>> roles = client.queryRows("SELECT rolname FROM pg_catalog.pg_roles");
    for (String statement :
        GrantMerger.mergeGrants(step.sql(), name -> roles.contains(List.of(name)))) {
      runOptionalStatement(client, statement, toleratedStates);
    }
  }

  /** A domain keeps a check that a stored value fails, for the values that are written later. */
  private void addCheck(Client client, Definition check) throws SQLException {
    Optional<String> failure = findFailure(client, check.sql(), FAILED_CHECK);
    if (failure.isPresent()) {
      boolean isAdded =
          check.kind().equals(DOMAIN_CHECK_KIND)
              && findFailure(client, check.sql() + " NOT VALID", FAILED_CHECK).isEmpty();
      addOmission((isAdded ? "the validation of " : "") + check.sql(), failure.get());
    }
  }

  /**
   * Call it in a transaction, once all rows are loaded. Returns a description of each definition
   * that it leaves out. The default settings are last, since they would bind the restore.
   */
  List<String> completeObjects(Client client) throws SQLException {
    CallQualifier latest = CallQualifier.readFrom(client);
    bindFunctionBodies(client, latest);
    for (Definition step : steps) {
      if (ownsReusedSequence(step) && isSelected(step)) {
        runOptionalStatement(client, step.sql(), OTHER_SEQUENCE_OWNER);
      }
      if (kindsAfterRows.contains(step.kind())
          && isSelected(step)
          && !earlyChecks.contains(step.sql())) {
        if (step.kind().equals(FORCED_SECURITY_KIND)) {
          client.execute(step.sql());
        } else {
          addCheck(client, step.withSql(latest.qualifyCalls(step.sql())));
        }
      }
    }
    requireKnownFunctions(client, latest);
    if (!selectedLabels.isEmpty()) {
      selector.describeMissingObjects(ObjectIndex.readGraph(client)).ifPresent(omissions::add);
    }
    for (Definition step : steps) {
      if (step.isDefaultSettings() && isSelected(step)) {
        client.execute(step.sql());
      }
    }
    return List.copyOf(omissions);
  }

  /**
   * A body after RETURN that names a later object, such as an index, was stored as a quoted one,
   * which follows no rename. It stays so if the object is left out.
   */
  private void bindFunctionBodies(Client client, CallQualifier latest) throws SQLException {
    List<Definition> functions =
        steps.stream()
            .filter(step -> step.kind().equals("function") && isSelected(step))
            .filter(step -> step.sql().endsWith("; END"))
            .toList();
    if (functions.isEmpty()) {
      return;
    }
    Set<String> quotedNames = new HashSet<>();
    client
        .queryRows(
            "SELECT schema_name, name FROM convoy.definitions WHERE kind = 'function' AND definition NOT LIKE '%; END'")
        .forEach(
            row ->
                quotedNames.add(removeTypeIds(new TableLabel(row.get(0), row.get(1)).toString())));
    for (Definition function : functions) {
      if (quotedNames.contains(removeTypeIds(function.table()))) {
        var _ =
            findFailure(
                client,
                latest
                    .qualifyCalls(function.sql())
                    .replaceFirst("CREATE FUNCTION ", "CREATE OR REPLACE FUNCTION "),
                INVALID_OR_DENIED);
      }
    }
  }

  /** The ids of the parameter types differ between clusters. */
  static String removeTypeIds(String functionLabel) {
    return functionLabel.replaceAll("#\\d+", "#");
  }

  private static List<String> listStatements(Definition definition) {
    return definition.isPrivileges() || definition.kind().equals("configuration")
        ? GrantMerger.mergeGrants(definition.sql(), _ -> true)
        : List.of(definition.sql());
  }

  /** Each statement logs the whole object. */
  private static long estimateLoggedBytes(Definition definition) {
    return (long) listStatements(definition).size() * definition.sql().getBytes(UTF_8).length;
  }

  private void runOptionalStatement(Client client, String sql, Pattern toleratedStates)
      throws SQLException {
    findFailure(client, sql, toleratedStates).ifPresent(message -> addOmission(sql, message));
  }

  private void addOmission(String sql, String reason) {
    omissions.add(Ascii.truncate(sql, MAX_REPORTED_LENGTH, "...") + " (" + reason + ")");
  }
}
