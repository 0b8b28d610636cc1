package dev.convoy.server.statement;

import dev.convoy.cluster.Sequences;
import dev.convoy.cluster.access.AccessControlList;
import dev.convoy.cluster.schema.CatalogContents;
import dev.convoy.cluster.schema.SchemaChange;
import dev.convoy.cluster.schema.SequencePosition;
import dev.convoy.optimizer.binder.BoundStatement;
import dev.convoy.parser.syntax.SequenceOption;
import dev.convoy.plan.catalog.RelationDescriptor;
import dev.convoy.plan.catalog.RelationDescriptor.Sequence;
import dev.convoy.plan.catalog.SchemaNames;
import dev.convoy.plan.catalog.SequenceReferences;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.server.security.AccessCatalog;
import dev.convoy.server.security.AccessStore;
import dev.convoy.server.security.Securable;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;

/** Creates and changes sequences. */
public record SequenceWriter(StatementContext context) {
  public StatementResult createSequence(Sequence sequence) {
    new SchemaPreconditions(context).requireSchema(sequence.schema());
    requireOwnerColumn(sequence, context.authorizer().getRoleName());
    storeSequence(sequence, context.authorizer().getRoleName());
    return new StatementResult.Command("CREATE SEQUENCE");
  }

  /** Call once {@code table} has been created or altered. */
  void applyChanges(TableDescriptor table, BoundStatement.SequenceChanges changes) {
    changes
        .dropped()
        .forEach(
            sequence ->
                context
                    .transaction()
                    .changeSchema(
                        new SchemaChange.DropObject(sequence.relationId(), sequence.name())));
    for (Sequence altered : changes.altered()) {
      Sequence previous = getPrevious(altered);
      // As in PostgreSQL, SET GENERATED alone does not make setval transactional.
      if (altered.identity() == previous.identity()
          || !altered.options().equals(previous.options())) {
        context.sequences().recordAlteration(previous);
      }
      replaceSequence(altered);
    }
    if (changes.createdByColumnName().isEmpty() && SequenceReferences.listCalls(table).isEmpty()) {
      return;
    }
    CatalogContents latest = context.transaction().readLatestSchema();
    RelationDescriptor relation = latest.findRelationOfTable(table.tableId()).orElseThrow();
    changes
        .createdByColumnName()
        .forEach(
            (columnName, sequence) ->
                storeSequence(
                    sequence.withIds(
                        0,
                        new RelationDescriptor.Dependency(
                            relation.relationId(),
                            List.of(
                                relation
                                    .columnIds()
                                    .get(relation.columnNames().indexOf(columnName))))),
                    new AccessCatalog(latest).getList(Securable.of(table)).ownerName()));
    table.columns().stream()
        .flatMap(column -> SequenceReferences.listSequences(context.getCatalog(), column).stream())
        .map(SchemaChange.RequireName::of)
        .forEach(context.transaction()::addPrecondition);
  }

  public StatementResult alterSequence(Sequence sequence, List<SequenceOption> options) {
    // As in PostgreSQL, OWNED BY alone does not make setval transactional.
    if (!options.stream().allMatch(SequenceOption.OwnedBy.class::isInstance)) {
      context.sequences().recordAlteration(getPrevious(sequence));
    }
    replaceSequence(sequence);
    return new StatementResult.Command("ALTER SEQUENCE");
  }

  private Sequence getPrevious(Sequence sequence) {
    return (Sequence) context.getCatalog().findRelation(sequence.relationId()).orElseThrow();
  }

  void replaceSequence(Sequence sequence) {
    var _ =
        new ObjectWriter(context)
            .changeObject(new BoundStatement.Replace(sequence, "ALTER SEQUENCE"));
  }

  /**
   * Returns the definition to store. It gets a copy of the counter if it could move it back, which
   * a rollback must undo.
   */
  Sequence prepareReplacement(Sequence sequence) {
    Sequences counters = context.node().cluster().getSequences();
    Runnable cancellationCheck = context.session().getCanceller()::checkCancellation;
    SequencePosition position = counters.readPosition(sequence, cancellationCheck);
    sequence.options().checkValue("RESTART", position.lastValue());
    Sequence previous = getPrevious(sequence);
    if (!Objects.equals(sequence.ownerColumn(), previous.ownerColumn())) {
      requireOwnerColumn(sequence, getOwnerName(sequence));
    }
    if (!sequence.options().canRewind(previous.options())) {
      return sequence;
    }
    Sequence copy = replaceCounter(sequence);
    counters.setPosition(
        copy, counters.readCertainPosition(sequence, cancellationCheck), cancellationCheck);
    return copy;
  }

  /** Returns {@code sequence} with a new counter, whose position the caller sets. */
  static Sequence replaceCounter(Sequence sequence) {
    return sequence.withOptions(
        sequence.options().withRestartId(ThreadLocalRandom.current().nextLong()),
        sequence.identity());
  }

  private void requireOwnerColumn(Sequence sequence, String ownerName) {
    if (sequence.ownerColumn() == null) {
      return;
    }
    RelationDescriptor table =
        context.getCatalog().findRelation(sequence.ownerColumn().relationId()).orElseThrow();
    if (!getOwnerName(table).equals(ownerName)) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "sequence must have same owner as table it is linked to");
    }
    context.transaction().addPrecondition(SchemaChange.RequireName.of(table));
    context.transaction().addPrecondition(SchemaChange.RequireDefinition.of(table));
  }

  private String getOwnerName(RelationDescriptor object) {
    return AccessCatalog.of(context.snapshot()).getList(Securable.of(object)).ownerName();
  }

  private void storeSequence(Sequence sequence, String ownerName) {
    long relationId =
        context.transaction().createObject(id -> sequence.withIds(id, sequence.ownerColumn()));
    context.sequences().addSequence(sequence.withIds(relationId, sequence.ownerColumn()));
    AccessStore store = new AccessStore(context.transaction());
    if (SchemaNames.isUserSchema(sequence.schema())) {
      store.addObject(relationId, AccessControlList.create(ownerName, Map.of()));
    } else {
      store.addTemporaryRelation(relationId, ownerName);
    }
  }
}
