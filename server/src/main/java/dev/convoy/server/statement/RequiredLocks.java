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
import dev.convoy.parser.syntax.QualifiedName;
import dev.convoy.parser.syntax.Statement;
import dev.convoy.server.security.Securable;
import java.util.List;
import java.util.Set;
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
            bound == null ? listNamedTarget() : listTargets(bound),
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
          BoundStatement.CreateTable _,
          BoundStatement.LockTable _ ->
          Stream.of();
      case BoundStatement.Write _,
          BoundStatement.CopyFrom _,
          BoundStatement.AlterTable _,
          BoundStatement.CreateIndex _,
          BoundStatement.CreateView _,
          BoundStatement.Skipped _ ->
          listNamedTarget();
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
      case BoundStatement.Truncate truncate ->
          createLocks(
              context, truncate.tables().stream().map(CatalogContents.Name::of), ACCESS_EXCLUSIVE);
      case BoundStatement.Drop drop -> createDropLocks(context, drop);
    };
  }

  static Stream<RelationLock> createDropLocks(StatementContext context, BoundStatement.Drop drop) {
    return createLocks(
        context,
        Stream.concat(
            drop.tables().stream().map(CatalogContents.Name::of),
            drop.views().stream().map(CatalogContents.Name::of)),
        ACCESS_EXCLUSIVE);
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
    return createLocks(context, resolveName(name), mode)
        .filter(_ -> context.authorizer().isOwner(Securable.ofRelation(name.name())));
  }

  private Stream<CatalogContents.Name> resolveName(QualifiedName name) {
    return context
        .settings()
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
