package dev.convoy.server.statement;

import static dev.convoy.cluster.lock.LockMode.ACCESS_EXCLUSIVE;
import static dev.convoy.cluster.lock.LockMode.ACCESS_SHARE;
import static dev.convoy.cluster.lock.LockMode.ROW_EXCLUSIVE;
import static dev.convoy.cluster.lock.LockMode.SHARE_UPDATE_EXCLUSIVE;

import dev.convoy.cluster.lock.LockMode;
import dev.convoy.cluster.lock.RelationLock;
import dev.convoy.cluster.schema.CatalogContents;
import dev.convoy.optimizer.binder.BoundQuery;
import dev.convoy.optimizer.binder.BoundStatement;
import dev.convoy.optimizer.binder.StatementEffects;
import dev.convoy.parser.syntax.QualifiedName;
import dev.convoy.parser.syntax.Statement;
import dev.convoy.plan.catalog.Catalog;
import dev.convoy.plan.catalog.RelationDescriptor;
import dev.convoy.plan.catalog.SequenceReferences;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.server.security.Securable;
import dev.convoy.types.ImmutableLists;
import dev.convoy.types.ObjectKind;
import dev.convoy.types.SqlType;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Determines the table locks of a statement, whose names it resolves in the context's snapshot. */
public record RequiredLocks(StatementContext context, Statement.Bindable statement) {
  /**
   * Returns the locks in the order of their acquisition.
   *
   * @param bound null if binding has failed, which the commit of a lock's holder may change
   * @param readNames the relations that binding has read
   */
  public List<RelationLock> listLocks(
      @Nullable BoundStatement bound, Set<CatalogContents.Name> readNames) {
    return Stream.concat(
            bound == null
                ? listNamedTarget()
                : Stream.concat(
                    listTargets(bound),
                    Stream.concat(
                        createLocks(
                            context,
                            listAttachmentTargets(bound).map(CatalogContents.Name::of),
                            ACCESS_SHARE),
                        createPredicateLocks(bound))),
            createLocks(
                context,
                readNames.stream(),
                statement instanceof Statement.LockTable lock ? getMode(lock) : ACCESS_SHARE))
        .toList();
  }

  static LockMode getMode(Statement.LockTable lock) {
    return LockMode.valueOf(lock.mode().replace(' ', '_'));
  }

  private Stream<RelationLock> listTargets(BoundStatement bound) {
    return switch (bound) {
      case BoundQuery _,
          BoundStatement.CopyTo _,
          BoundStatement.Analyze _,
          BoundStatement.CreateSchema _,
          BoundStatement.LockTable _ ->
          Stream.of();
      case BoundStatement.Write _,
          BoundStatement.CopyFrom _,
          BoundStatement.CreateIndex _,
          BoundStatement.Skipped _ ->
          listNamedTarget();
      case BoundStatement.CreateTable create -> createSchemaLock(create.table().schema());
      case BoundStatement.CreateObject create -> createSchemaLock(create.object().schema());
      case BoundStatement.AlterDomain alter ->
          Stream.concat(
              createObjectLocks(context, List.of(alter.object()), LockMode.EXCLUSIVE),
              createLocks(
                  context,
                  alter.validations().stream()
                      .map(validation -> CatalogContents.Name.of(validation.table())),
                  ACCESS_EXCLUSIVE));
      case BoundStatement.Replace(RelationDescriptor.TypeOrFunction object, _) ->
          createObjectLocks(context, List.of(object), LockMode.EXCLUSIVE);
      case BoundStatement.CreateSequence create -> createSchemaLock(create.sequence().schema());
      case BoundStatement.CreateView create ->
          Stream.concat(
              createSchemaLock(create.view().schema()),
              create.orReplace()
                  ? createLocks(
                      context, Stream.of(CatalogContents.Name.of(create.view())), ACCESS_EXCLUSIVE)
                  : Stream.of());
      case BoundStatement.Rename(RelationDescriptor.Schema schema, _, _, _) ->
          createObjectLocks(
              context,
              ImmutableLists.concatenate(
                  List.of(schema), context.getCatalog().listMembers(schema.name())),
              ACCESS_EXCLUSIVE);
      case BoundStatement.Rename rename ->
          Stream.concat(
              Stream.of(rename.object().schema(), rename.newSchema())
                  .flatMap(this::createSchemaLock),
              createObjectLocks(context, List.of(rename.object()), ACCESS_EXCLUSIVE));
      case BoundStatement.Comment comment ->
          createObjectLocks(context, List.of(comment.object()), SHARE_UPDATE_EXCLUSIVE);
      case BoundStatement.ObjectChange change ->
          createObjectLocks(
              context,
              List.of(change.object()),
              statement instanceof Statement.Refresh refresh && refresh.isConcurrent()
                  ? LockMode.EXCLUSIVE
                  : ACCESS_EXCLUSIVE);
      case BoundStatement.AlterTable _, BoundStatement.Truncate _, BoundStatement.Drop _ ->
          createEffectLocks(context, bound);
      case BoundStatement.DropIndex drop ->
          createLocks(
              context,
              context.snapshot().getCatalog().getTables().stream()
                  .filter(
                      table ->
                          drop.indexes().stream()
                              .anyMatch(index -> index.tableId() == table.tableId()))
                  .map(CatalogContents.Name::of),
              getIndexMode(ACCESS_EXCLUSIVE));
    };
  }

  /**
   * Locks each object that {@code bound} drops or alters: the schemas first, and an ALTER TABLE's
   * own table next.
   */
  static Stream<RelationLock> createEffectLocks(StatementContext context, BoundStatement bound) {
    StatementEffects effects = StatementEffects.of(context.getCatalog(), bound);
    List<RelationDescriptor> objects =
        bound instanceof BoundStatement.Drop
            ? effects.listRedefinedObjects()
            : ImmutableLists.concatenate(effects.alteredObjects(), effects.droppedObjects());
    return createObjectLocks(
        context,
        objects.stream()
            .sorted(Comparator.comparing(object -> object.getKind() != ObjectKind.SCHEMA))
            .toList(),
        ACCESS_EXCLUSIVE);
  }

  /**
   * Returns the sequences that new defaults call, and the tables that come to own a sequence. A
   * DROP of those must see this statement's commit, or precede its binding.
   */
  private Stream<? extends RelationDescriptor> listAttachmentTargets(BoundStatement bound) {
    return switch (bound) {
      case BoundStatement.CreateTable create -> listCalledSequences(create.table());
      case BoundStatement.AlterTable alter ->
          listCalledSequences(alter.newTable())
              .filter(Predicate.not(listCalledSequences(alter.oldTable()).toList()::contains));
      case BoundStatement.CreateSequence create -> findOwnerTable(create.sequence());
      case BoundStatement.Replace(RelationDescriptor.Sequence sequence, _)
          when statement instanceof Statement.AlterSequence ->
          findOwnerTable(sequence);
      default -> Stream.of();
    };
  }

  /**
   * A new predicate may read the labels of an enum, for which ALTER TYPE checks the existing
   * indexes.
   */
  private Stream<RelationLock> createPredicateLocks(BoundStatement bound) {
    List<SqlType> types =
        switch (bound) {
          case BoundStatement.CreateIndex create
              when create.index().getWrittenPredicate() != null ->
              create.table().getColumnTypes();
          case BoundStatement.AlterTable alter
              when alter.uniqueIndexes().created().stream()
                  .anyMatch(index -> index.getWrittenPredicate() != null) ->
              alter.newTable().getColumnTypes();
          default -> List.of();
        };
    return types.stream()
        .flatMap(type -> Stream.ofNullable(type.getScalarType().enumType()))
        .map(type -> new RelationLock(type.typeId(), LockMode.ROW_SHARE));
  }

  private Stream<RelationDescriptor.Sequence> listCalledSequences(TableDescriptor table) {
    return table.columns().stream()
        .flatMap(column -> SequenceReferences.listSequences(context.getCatalog(), column).stream());
  }

  private Stream<RelationDescriptor> findOwnerTable(RelationDescriptor.Sequence sequence) {
    Catalog catalog = context.getCatalog();
    return Stream.ofNullable(sequence.ownerColumn())
        .filter(
            owner ->
                !(catalog.findRelation(sequence.relationId()).orElse(null)
                        instanceof RelationDescriptor.Sequence previous
                    && owner.equals(previous.ownerColumn())))
        .flatMap(owner -> catalog.findRelation(owner.relationId()).stream());
  }

  static Stream<RelationLock> createObjectLocks(
      StatementContext context, List<RelationDescriptor> objects, LockMode mode) {
    return createLocks(context, objects.stream().map(CatalogContents.Name::of), mode);
  }

  /** Keeps {@code schema} from being dropped or renamed. */
  private Stream<RelationLock> createSchemaLock(String schema) {
    return createLocks(
        context, Stream.of(Securable.ofSchema(schema).getRelationName()), ACCESS_SHARE);
  }

  private Stream<RelationLock> listNamedTarget() {
    return switch (statement) {
      case Statement.Insert insert -> createWriteLock(insert.target().name());
      case Statement.Update update -> createWriteLock(update.target().name());
      case Statement.Delete delete -> createWriteLock(delete.target().name());
      case Statement.Merge merge -> createWriteLock(merge.target().name());
      case Statement.CopyFrom copy -> createWriteLock(copy.table());
      case Statement.CreateIndex create ->
          createOwnerLock(create.table(), getIndexMode(LockMode.SHARE));
      case Statement.AlterTable alter -> createOwnerLock(alter.name(), ACCESS_EXCLUSIVE);
      case Statement.CreateView create when create.orReplace() ->
          createOwnerLock(create.name(), ACCESS_EXCLUSIVE);
      case Statement.Drop drop ->
          drop.names().stream().flatMap(name -> createOwnerLock(name, ACCESS_EXCLUSIVE));
      default -> Stream.of();
    };
  }

  /**
   * An index needs no pause of writes, but later statements of its transaction may rely on {@code
   * postgresMode}.
   */
  private LockMode getIndexMode(LockMode postgresMode) {
    return context.trace().endsTransaction() ? SHARE_UPDATE_EXCLUSIVE : postgresMode;
  }

  static Stream<RelationLock> createOwnerChangeLocks(
      StatementContext context, List<Securable> relations) {
    return createLocks(
        context, relations.stream().map(Securable::getRelationName), ACCESS_EXCLUSIVE);
  }

  private Stream<RelationLock> createWriteLock(QualifiedName name) {
    return createLocks(context, resolveName(name), ROW_EXCLUSIVE);
  }

  /** The invalid statement of another role must not block the relation's writers. */
  private Stream<RelationLock> createOwnerLock(QualifiedName name, LockMode mode) {
    return createLocks(
        context,
        resolveName(name)
            .filter(
                found ->
                    context
                        .authorizer()
                        .isOwner(Securable.ofRelation(found.schema(), found.name()))),
        mode);
  }

  private Stream<CatalogContents.Name> resolveName(QualifiedName name) {
    return context
        .getSearchPath()
        .findSchema(context.getCatalog(), name)
        .map(schema -> new CatalogContents.Name(schema, name.name()))
        .stream();
  }

  private static Stream<RelationLock> createLocks(
      StatementContext context, Stream<CatalogContents.Name> names, LockMode mode) {
    return names
        .flatMap(name -> context.findRelationId(name).stream())
        .map(relationId -> new RelationLock(relationId, mode));
  }
}
