package dev.convoy.server.statement;

import dev.convoy.cluster.TableLocks;
import dev.convoy.cluster.Transaction;
import dev.convoy.cluster.access.Privilege;
import dev.convoy.cluster.schema.SchemaChange;
import dev.convoy.cluster.schema.SequencePosition;
import dev.convoy.parser.syntax.QualifiedName;
import dev.convoy.plan.catalog.Catalog;
import dev.convoy.plan.catalog.RelationDescriptor.Sequence;
import dev.convoy.plan.catalog.SchemaNames;
import dev.convoy.plan.catalog.SequenceOptions;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.SequencePipeline;
import dev.convoy.server.activity.SequenceFunctions;
import dev.convoy.server.security.Authorizer;
import dev.convoy.server.security.Securable;
import dev.convoy.types.ErrorDetail;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.format.ObjectKeys;
import dev.convoy.types.function.SequenceCheck;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Runs sequence functions with the catalog and privileges of the session's latest statement, and
 * remembers their values.
 */
public final class SessionSequences implements SequenceFunctions {
  private final Map<Long, Long> valuesByRelationId = new HashMap<>();

  /** The sequences for which the statement may call nextval, by the argument. */
  private final Map<String, Sequence> usableSequences = new HashMap<>();

  /** The sequences that the statement has locked for setval, by the argument. */
  private final Map<String, Sequence> lockedSequences = new HashMap<>();

  /** The results of {@link #forkCounter} by relation id, which the statement's catalog lacks. */
  private final Map<Long, Sequence> forkedSequences = new HashMap<>();

  private final SequenceAlterations alterations = new SequenceAlterations();

  private @Nullable StatementContext statementContext;
  private @Nullable SequenceRequests requests;

  /** Set if a successful statement of the transaction may have lost a call of setval. */
  private @Nullable SqlException finishFailure;

  private long lastRelationId = -1;

  /** The values of nextval since the start of the first open {@link Attempt}. */
  private final List<Draw> draws = new ArrayList<>();

  /** The values of abandoned attempts, which nextval returns before new ones. */
  private final Map<Sequence, Deque<Long>> returnedValues = new HashMap<>();

  private int attemptCount;

  /** The last two components are the state of currval and lastval before the call. */
  private record Draw(
      Sequence sequence, long value, @Nullable Long previousValue, long previousRelationId) {}

  /**
   * Work that the server may abandon and run in another way, where PostgreSQL runs it once. It must
   * not call setval. Attempts nest.
   */
  public final class Attempt implements AutoCloseable {
    private final int firstDrawIndex = draws.size();

    /** Undoes the attempt's calls of nextval, so that later calls get the same values. */
    public void returnValues() {
      synchronized (SessionSequences.this) {
        while (draws.size() > firstDrawIndex) {
          Draw draw = draws.removeLast();
          returnedValues
              .computeIfAbsent(draw.sequence(), _ -> new ArrayDeque<>())
              .addFirst(draw.value());
          valuesByRelationId.compute(draw.sequence().relationId(), (_, _) -> draw.previousValue());
          lastRelationId = draw.previousRelationId();
        }
      }
    }

    @Override
    public void close() {
      synchronized (SessionSequences.this) {
        if (--attemptCount == 0) {
          draws.clear();
        }
      }
    }
  }

  public synchronized Attempt startAttempt() {
    attemptCount++;
    return new Attempt();
  }

  /** Call when a statement fails, since its successors will not use them. */
  public synchronized void discardReturnedValues() {
    returnedValues.clear();
  }

  public synchronized void startStatement(StatementContext context) {
    finishStatement(true);
    statementContext = context;
    requests = new SequenceRequests(context);
    usableSequences.clear();
    lockedSequences.clear();
    forkedSequences.clear();
  }

  /** Sends the deferred requests. If that fails after a success, {@link #prepareCommit} throws. */
  public synchronized void finishStatement(boolean hasSucceeded) {
    try {
      if (requests != null) {
        requests.finish();
      }
    } catch (SqlException failure) {
      finishFailure = hasSucceeded ? failure : finishFailure;
    }
  }

  public synchronized void prepareCommit() {
    finishStatement(true);
    if (finishFailure != null) {
      throw finishFailure;
    }
  }

  /** Releases the catalog of the last statement. */
  public synchronized void endTransaction() {
    alterations.retainAlterations(0);
    finishStatement(false);
    finishFailure = null;
    requests = null;
    statementContext = null;
    discardReturnedValues();
  }

  public synchronized void discardValues() {
    valuesByRelationId.clear();
  }

  /** {@code previous} is the definition before a statement that sets options. */
  synchronized void recordAlteration(Sequence previous) {
    alterations.addAlteration(previous);
  }

  public synchronized int getAlterationCount() {
    return alterations.getCount();
  }

  /** Call after a rollback of {@code transaction} to a savepoint with {@code alterationCount}. */
  public synchronized void rollBackAlterations(Transaction transaction, int alterationCount) {
    alterations.retainAlterations(alterationCount);
    alterations.restoreForks(transaction);
  }

  /** Call before the statement runs the plan {@code root}. */
  synchronized void startPlan(PlanNode root) {
    if (SequencePipeline.setsSequence(root)) {
      getRequests().startPlan(root);
    }
  }

  /** The snapshot of a statement lacks the sequences that it creates. */
  synchronized void addSequence(Sequence sequence) {
    usableSequences.put(ObjectKeys.formatName(sequence.schema(), sequence.name()), sequence);
  }

  @Override
  public synchronized @Nullable Long callFunction(
      SequenceCheck check, String functionName, String sequenceName, long value, boolean isCalled) {
    return switch (functionName) {
      case "nextval" -> allocateValue(check, sequenceName);
      case "currval" ->
          getCurrentValue(
              getSequence(check, sequenceName, Privilege.USAGE, Privilege.SELECT).relationId(),
              "currval of sequence " + sequenceName);
      case "lastval" -> getLastValue();
      case "setval" -> setValue(check, sequenceName, new SequencePosition(value, isCalled));
      case "last_value" -> readPosition(check, sequenceName).lastValue();
      case "last_called_value" ->
          Optional.of(readPosition(check, sequenceName))
              .filter(SequencePosition::isCalled)
              .map(SequencePosition::lastValue)
              .orElse(null);
      default ->
          throw new SqlException(
              SqlState.INVALID_PARAMETER_VALUE,
              "unknown sequence function \"" + functionName + "\"");
    };
  }

  private StatementContext getContext() {
    if (statementContext == null) {
      throw createMissingStatement();
    }
    return statementContext;
  }

  private SequenceRequests getRequests() {
    if (requests == null) {
      throw createMissingStatement();
    }
    return requests;
  }

  private static SqlException createMissingStatement() {
    return SqlException.createUnsupported("a sequence function outside a query or write");
  }

  private long allocateValue(SequenceCheck check, String name) {
    Sequence sequence = usableSequences.get(name);
    if (sequence == null) {
      getContext().settings().checkNotReadOnly();
      sequence = lockSequence(name, getSequence(check, name, Privilege.USAGE, Privilege.UPDATE));
      usableSequences.put(name, sequence);
    }
    Deque<Long> returned = returnedValues.isEmpty() ? null : returnedValues.get(sequence);
    long value =
        returned != null && !returned.isEmpty()
            ? returned.removeFirst()
            : getRequests().allocateValue(sequence);
    if (attemptCount > 0) {
      draws.add(
          new Draw(sequence, value, valuesByRelationId.get(sequence.relationId()), lastRelationId));
    }
    lastRelationId = sequence.relationId();
    valuesByRelationId.put(lastRelationId, value);
    return value;
  }

  /** Under REPEATABLE READ, this also makes the node see the earlier calls of setval. */
  private Sequence lockSequence(String name, Sequence sequence) {
    StatementContext context = getContext();
    TableLocks locks = context.transaction().getLocks();
    Sequence locked =
        SchemaNames.isUserSchema(sequence.schema())
            ? locks.lockSequence(sequence, context.session().getCanceller()::checkCancellation)
            : sequence;
    locks
        .findSchemaVersions()
        .ifPresent(
            versions -> {
              CatalogLookups lookups = new CatalogLookups(context);
              var _ =
                  context
                      .getSearchPath()
                      .findSchema(lookups.createCatalog(), QualifiedName.parse(name));
              lookups.requireUnchanged(versions);
            });
    return forkedSequences.getOrDefault(locked.relationId(), locked);
  }

  /**
   * After ALTER SEQUENCE, setval changes a counter of the transaction's own, which a rollback
   * discards.
   */
  private Sequence forkCounter(Sequence sequence) {
    Sequence forked = SequenceWriter.replaceCounter(sequence);
    getContext().transaction().changeSchema(new SchemaChange.ReplaceObject(forked));
    forkedSequences.put(forked.relationId(), forked);
    usableSequences.replaceAll(
        (_, usable) -> usable.relationId() == forked.relationId() ? forked : usable);
    return forked;
  }

  private long getCurrentValue(long relationId, String description) {
    Long value = valuesByRelationId.get(relationId);
    if (value == null || getContext().getCatalog().findRelation(relationId).isEmpty()) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          description + " is not yet defined in this session");
    }
    return value;
  }

  private long getLastValue() {
    long value = getCurrentValue(lastRelationId, "lastval");
    checkPrivilege(
        Securable.of(getContext().getCatalog().findRelation(lastRelationId).orElseThrow()),
        Privilege.USAGE,
        Privilege.SELECT);
    return value;
  }

  private long setValue(SequenceCheck check, String name, SequencePosition position) {
    getContext().settings().checkNotReadOnly();
    Sequence permitted = getSequence(check, name, Privilege.UPDATE, Privilege.UPDATE);
    Sequence locked = lockedSequences.computeIfAbsent(name, _ -> lockSequence(name, permitted));
    Sequence sequence = forkedSequences.getOrDefault(locked.relationId(), locked);
    SequenceOptions options = sequence.options();
    if (!options.containsValue(position.lastValue())) {
      throw new SqlException(
          SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
          "setval: value %d is out of bounds for sequence \"%s\" (%d..%d)"
              .formatted(
                  position.lastValue(), sequence.name(), options.minValue(), options.maxValue()));
    }
    discardReturnedValues();
    if (alterations.needsFork(sequence)) {
      Sequence forked = forkCounter(sequence);
      getRequests().setPosition(forked, position);
      alterations.addFork(forked);
    } else {
      getRequests().setPosition(sequence, position);
    }
    if (position.isCalled()) {
      valuesByRelationId.put(sequence.relationId(), position.lastValue());
    }
    return position.lastValue();
  }

  private SequencePosition readPosition(SequenceCheck check, String name) {
    Sequence sequence = getSequence(check, name, Privilege.SELECT, Privilege.USAGE);
    return getRequests()
        .readPosition(forkedSequences.getOrDefault(sequence.relationId(), sequence));
  }

  /** Raises 42501 unless the role has one of the two privileges. */
  private Sequence getSequence(
      SequenceCheck check, String text, Privilege privilege, Privilege alternative) {
    Catalog catalog = getContext().getCatalog();
    QualifiedName name = QualifiedName.parse(text);
    String schema =
        getContext()
            .getSearchPath()
            .findSchema(catalog, name)
            .orElseThrow(
                () ->
                    ErrorDetail.UndefinedName.createError(
                        ErrorDetail.ObjectKind.RELATION, name.toString()));
    Sequence sequence =
        catalog
            .findSequence(schema, name.name())
            .orElseThrow(
                () ->
                    new SqlException(
                        SqlState.WRONG_OBJECT_TYPE, "\"" + name.name() + "\" is not a sequence"));

    // pg_sequences reads the positions in all schemas.
    if (check == SequenceCheck.SCHEMA_AND_SEQUENCE && privilege != Privilege.SELECT) {
      getContext().authorizer().checkUsage(sequence.schema());
    }
    if (check != SequenceCheck.NONE) {
      checkPrivilege(Securable.of(sequence), privilege, alternative);
    }
    return sequence;
  }

  private void checkPrivilege(Securable sequence, Privilege privilege, Privilege alternative) {
    Authorizer authorizer = getContext().authorizer();
    if (!authorizer.hasPrivilege(sequence, alternative)) {
      authorizer.checkPrivilege(sequence, privilege);
    }
  }
}
