package dev.convoy.optimizer.binder;

import dev.convoy.parser.syntax.Option;
import dev.convoy.parser.syntax.Statement;
import dev.convoy.plan.catalog.DomainDescriptor;
import dev.convoy.plan.catalog.IndexDescriptor;
import dev.convoy.plan.catalog.RelationDescriptor;
import dev.convoy.plan.catalog.RowAddress;
import dev.convoy.plan.catalog.TableConstraint;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.catalog.ViewDescriptor;
import dev.convoy.plan.expression.Expression;
import dev.convoy.types.SqlType;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A statement with its names and types resolved. A new TableDescriptor has the id 0, for the
 * executor to replace.
 */
public sealed interface BoundStatement
    permits BoundQuery,
        BoundStatement.Write,
        BoundStatement.CopyFrom,
        BoundStatement.CopyTo,
        BoundStatement.CreateTable,
        BoundStatement.CreateView,
        BoundStatement.CreateIndex,
        BoundStatement.DropIndex,
        BoundStatement.Drop,
        BoundStatement.Truncate,
        BoundStatement.LockTable,
        BoundStatement.Analyze,
        BoundStatement.AlterTable,
        BoundStatement.CreateSchema,
        BoundStatement.CreateSequence,
        BoundStatement.CreateObject,
        BoundStatement.ObjectChange,
        BoundStatement.Skipped {
  /** The command of a Write. */
  enum WriteKind {
    INSERT,
    UPDATE,
    DELETE,
    MERGE
  }

  /**
   * INSERT, UPDATE, DELETE or MERGE. Each row of {@code query} is one affected row, and has these
   * columns:
   *
   * <ol>
   *   <li>if {@code deletesRows}: the {@link RowAddress} of the row to delete, whose id is NULL if
   *       there is none;
   *   <li>unless the kind is DELETE: the row to insert, in the table's column types. NOT NULL is
   *       not yet checked;
   *   <li>if the kind is MERGE: whether that row is inserted;
   *   <li>if {@code hasConflictClause}: whether the row is written; otherwise it is skipped because
   *       of the row with that id;
   *   <li>the RETURNING values, one per element of {@code returningNames}.
   * </ol>
   *
   * @param conflictKeys those of ON CONFLICT
   * @param mayRepeatKeys whether the executor must also skip a row that repeats one of those keys
   *     of an earlier written row
   * @param skipsConflicts whether the action of ON CONFLICT is DO NOTHING
   * @param keepsKeys whether each row that replaces another has its primary key, and its values in
   *     all unique indexes
   * @param deferrableUpsert null unless the write may lock and read its rows after its statement
   */
  record Write(
      WriteKind kind,
      TableDescriptor table,
      BoundQuery query,
      boolean deletesRows,
      List<String> returningNames,
      List<ConflictKey> conflictKeys,
      boolean mayRepeatKeys,
      boolean skipsConflicts,
      boolean keepsKeys,
      @Nullable DeferrableUpsert deferrableUpsert)
      implements BoundStatement {
    Write withDeferrableUpsert(@Nullable DeferrableUpsert upsert) {
      return new Write(
          kind,
          table,
          query,
          deletesRows,
          returningNames,
          conflictKeys,
          mayRepeatKeys,
          skipsConflicts,
          keepsKeys,
          upsert);
    }

    public boolean hasConflictClause() {
      return !conflictKeys.isEmpty();
    }

    /** Returns the number of columns that identify the row to delete. */
    public int getAddressColumnCount() {
      return query.getColumnTypes().size()
          - returningNames.size()
          - (kind == WriteKind.MERGE || hasConflictClause() ? 1 : 0)
          - (kind == WriteKind.DELETE ? 0 : table.columns().size());
    }

    public List<SqlType> getDeclaredReturningTypes() {
      List<SqlType> types = query.declaredTypes();
      return types.subList(types.size() - returningNames.size(), types.size());
    }

    /** See {@link BoundQuery#elementOids}. */
    public Map<Integer, Integer> getReturningElementOids() {
      int firstIndex = query.declaredTypes().size() - returningNames.size();
      return query.elementOids().entrySet().stream()
          .filter(entry -> entry.getKey() >= firstIndex)
          .collect(
              Collectors.toUnmodifiableMap(
                  entry -> entry.getKey() - firstIndex, Map.Entry::getValue));
    }

    public List<SqlType> getReturningTypes() {
      List<SqlType> types = query.getColumnTypes();
      return types.subList(types.size() - returningNames.size(), types.size());
    }
  }

  /**
   * COPY FROM. Field i is the column {@code ordinals[i]}. {@code defaults} has an expression for
   * every other ordinal.
   */
  record CopyFrom(
      TableDescriptor table,
      List<Integer> ordinals,
      Map<Integer, Expression> defaults,
      List<Option> options)
      implements BoundStatement {}

  /** COPY TO. */
  record CopyTo(BoundQuery query, List<Option> options) implements BoundStatement {}

  /**
   * CREATE TABLE or MATERIALIZED VIEW. With AS, {@code rows} yields the rows in the table's column
   * types.
   */
  record CreateTable(
      TableDescriptor table,
      boolean ifNotExists,
      @Nullable BoundQuery rows,
      RelationDescriptor.@Nullable Materialization materialization,
      List<CopiedComment> comments,
      List<TableConstraint> constraints,
      SequenceChanges sequences,
      List<IndexDescriptor> uniqueIndexes)
      implements BoundStatement {}

  /** A column of a new table takes the comment of a column of {@code source}. */
  record CopiedComment(RelationDescriptor source, int sourceColumnId, int columnId) {}

  /** CREATE SCHEMA, whose names depend on the session's role. */
  record CreateSchema(Statement.CreateSchema statement) implements BoundStatement {}

  /** A change of one existing object, which only its owner may make. */
  sealed interface ObjectChange extends BoundStatement {
    RelationDescriptor object();
  }

  /** RENAME TO or SET SCHEMA. */
  record Rename(RelationDescriptor object, String newSchema, String newName, String commandTag)
      implements ObjectChange {}

  /** ALTER INDEX with RENAME TO. {@code index} is null for that of the primary key. */
  record RenameIndex(
      RelationDescriptor.Table object,
      @Nullable IndexDescriptor index,
      String newName,
      String commandTag)
      implements ObjectChange {}

  /** Stores a new definition of an object without rows. */
  record Replace(RelationDescriptor object, String commandTag) implements ObjectChange {}

  /** COMMENT. {@code key} is one of the {@link dev.convoy.plan.catalog.CommentKeys}. */
  record Comment(RelationDescriptor object, String key, @Nullable String text)
      implements ObjectChange {}

  /** REFRESH MATERIALIZED VIEW. {@code rows} is null for WITH NO DATA. */
  record Refresh(RelationDescriptor.Table object, @Nullable BoundQuery rows)
      implements ObjectChange {}

  /** CREATE TYPE, DOMAIN or FUNCTION. */
  record CreateObject(RelationDescriptor.TypeOrFunction object) implements BoundStatement {}

  /** ALTER DOMAIN. */
  record AlterDomain(DomainDescriptor object, List<Validation> validations)
      implements ObjectChange {}

  /** {@code query} fails if a value in {@code table} violates a new constraint. */
  record Validation(TableDescriptor table, BoundQuery query) {}

  /** CREATE SEQUENCE. */
  record CreateSequence(RelationDescriptor.Sequence sequence) implements BoundStatement {}

  /** What happens to the sequences of a table's serial and identity columns. */
  record SequenceChanges(
      Map<String, RelationDescriptor.Sequence> createdByColumnName,
      List<RelationDescriptor.Sequence> altered,
      List<RelationDescriptor.Sequence> dropped) {
    static final SequenceChanges NONE = new SequenceChanges(Map.of(), List.of(), List.of());
  }

  /** What happens to the unique indexes of a table. Creating one requires a rewrite. */
  record UniqueChanges(
      List<IndexDescriptor> created,
      List<IndexDescriptor> dropped,
      Map<Long, String> predicatesByIndexId) {
    /** Returns any {@code index} of the table with its new predicate. */
    public IndexDescriptor replacePredicate(IndexDescriptor index) {
      String sql = predicatesByIndexId.get(index.getIndexId());
      return sql == null ? index : index.withPredicate(sql);
    }
  }

  /** CREATE VIEW. */
  record CreateView(
      ViewDescriptor view, List<RelationDescriptor.Dependency> dependencies, boolean orReplace)
      implements BoundStatement {}

  /** CREATE INDEX. */
  record CreateIndex(TableDescriptor table, IndexDescriptor index) implements BoundStatement {}

  /** DROP INDEX. */
  record DropIndex(List<IndexDescriptor> indexes, List<String> notices) implements BoundStatement {}

  /**
   * DROP. {@code objects} are {@code namedObjects} and those that CASCADE reaches, with the
   * sequences first and the schemas last.
   *
   * @param alterations those of the remaining tables and domains that use a dropped type or
   *     function
   */
  record Drop(
      List<RelationDescriptor> namedObjects,
      List<RelationDescriptor> objects,
      List<BoundStatement> alterations,
      String commandTag,
      List<String> notices)
      implements BoundStatement {}

  /** LOCK TABLE. Its relations, and those that their views read, go to the {@link ReadListener}. */
  record LockTable() implements BoundStatement {}

  /** TRUNCATE. */
  record Truncate(
      List<TableDescriptor> tables, List<RelationDescriptor.Sequence> restartedSequences)
      implements BoundStatement {}

  /** ANALYZE or VACUUM. */
  record Analyze(List<TableDescriptor> tables, String commandTag) implements BoundStatement {}

  /**
   * ALTER TABLE or CREATE UNIQUE INDEX. If {@code rows} is null, no stored row changes and {@code
   * newTable} keeps the id. Otherwise the table is rewritten: {@code rows} reads {@code oldTable}
   * and yields the rows of {@code newTable}.
   *
   * @param droppedOrdinals the dropped columns of {@code oldTable}, whose names may be in use again
   * @param computedOrdinals the columns of {@code newTable} that are added or converted
   * @param dependents the objects that are dropped with those columns
   * @param violatedCheck yields the name of a check that an existing row would violate, if there is
   *     one. A rewrite checks its rows instead.
   */
  record AlterTable(
      TableDescriptor oldTable,
      TableDescriptor newTable,
      Set<Integer> droppedOrdinals,
      Set<Integer> computedOrdinals,
      @Nullable BoundQuery rows,
      Drop dependents,
      List<TableConstraint> constraints,
      @Nullable BoundQuery violatedCheck,
      SequenceChanges sequences,
      UniqueChanges uniqueIndexes)
      implements BoundStatement {}

  /** A statement that IF EXISTS or IF NOT EXISTS leaves without effect. */
  record Skipped(String commandTag, String notice) implements BoundStatement {}
}
