package dev.convoy.parser.syntax;

import dev.convoy.types.ObjectKind;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A SQL statement. */
public sealed interface Statement {
  /** A statement that the binder resolves against the catalog. The others need no binding. */
  sealed interface Bindable extends Statement {}

  /** SELECT, VALUES or TABLE. */
  record Select(Query query) implements Bindable {}

  /** INSERT. {@code source} is null for DEFAULT VALUES. */
  record Insert(
      List<Query.CommonTable> with,
      FromItem.Table target,
      List<String> columnNames,
      Overriding overriding,
      @Nullable Query source,
      @Nullable OnConflict onConflict,
      List<SelectItem> returning)
      implements Bindable {}

  /** ON CONFLICT. {@code assignments} is empty for DO NOTHING. */
  record OnConflict(
      List<String> columnNames,
      @Nullable String constraintName,
      List<SetClause> assignments,
      @Nullable Term where) {}

  /**
   * {@code SET a = value}, or {@code SET (a, b) = value} with a row or a subquery if {@code isRow}.
   */
  record SetClause(List<String> columnNames, boolean isRow, Term value) {}

  /** UPDATE. */
  record Update(
      List<Query.CommonTable> with,
      FromItem.Table target,
      List<SetClause> assignments,
      List<FromItem> from,
      @Nullable Term where,
      List<SelectItem> returning)
      implements Bindable {}

  /** DELETE. */
  record Delete(
      List<Query.CommonTable> with,
      FromItem.Table target,
      List<FromItem> using,
      @Nullable Term where,
      List<SelectItem> returning)
      implements Bindable {}

  /** MERGE. */
  record Merge(
      List<Query.CommonTable> with,
      FromItem.Table target,
      FromItem source,
      Term condition,
      List<MergeClause> clauses)
      implements Bindable {}

  /**
   * COPY FROM STDIN. The unparenthesized syntax is translated: CSV is the option {@code format
   * csv}.
   */
  record CopyFrom(QualifiedName table, List<String> columnNames, List<Option> options)
      implements Bindable {}

  /** COPY TO STDOUT. A table with a column list is translated to a query. */
  record CopyTo(Query query, List<Option> options) implements Bindable {}

  /** CREATE TABLE. */
  record CreateTable(
      QualifiedName name,
      boolean ifNotExists,
      List<TableElement> elements,
      List<ConstraintDefinition> constraints,
      List<Option> options)
      implements Bindable {}

  /** CREATE SEQUENCE. */
  record CreateSequence(QualifiedName name, boolean ifNotExists, List<SequenceOption> options)
      implements Bindable {}

  /** ALTER SEQUENCE with options. */
  record AlterSequence(QualifiedName name, boolean ifExists, List<SequenceOption> options)
      implements Bindable {}

  /** CREATE TABLE AS. */
  record CreateTableAs(
      QualifiedName name,
      boolean ifNotExists,
      List<String> columnNames,
      List<Option> options,
      Query query,
      boolean withData)
      implements Bindable {}

  /** CREATE VIEW. */
  record CreateView(
      QualifiedName name,
      boolean orReplace,
      List<String> columnNames,
      Query query,
      String querySql,
      List<Option> options)
      implements Bindable {}

  /**
   * CREATE INDEX without UNIQUE.
   *
   * @param method the name after USING, or {@code btree}
   */
  record CreateIndex(
      boolean isUnique,
      @Nullable String name,
      boolean ifNotExists,
      QualifiedName table,
      String method,
      List<Term> keys,
      List<String> includedNames,
      @Nullable String predicateSql)
      implements Bindable {}

  /** DROP INDEX. */
  record DropIndex(List<QualifiedName> names, boolean ifExists) implements Bindable {}

  /** DROP of any kind of object but an index. */
  record Drop(ObjectKind kind, List<QualifiedName> names, boolean ifExists, boolean isCascade)
      implements Bindable {}

  /** CREATE TYPE AS ENUM. */
  record CreateEnum(QualifiedName name, List<String> labels, List<Option> options)
      implements Bindable {}

  /** ALTER TYPE with ADD VALUE. */
  record AddEnumLabel(
      QualifiedName name,
      String label,
      boolean ifNotExists,
      @Nullable String neighbor,
      boolean isAfter)
      implements Bindable {}

  /** ALTER TYPE with RENAME VALUE. */
  record RenameEnumLabel(QualifiedName name, String label, String newLabel) implements Bindable {}

  /** CREATE DOMAIN, as the definition of a column called value. */
  record CreateDomain(
      QualifiedName name, ColumnDefinition value, List<ConstraintDefinition> constraints)
      implements Bindable {}

  /** ALTER DOMAIN, as a change of a column called value. */
  record AlterDomain(QualifiedName name, TableChange change) implements Bindable {}

  /**
   * CREATE FUNCTION. {@code resultType} is null without RETURNS, and with RETURNS TABLE. The last
   * three flags are true if the statement has the SET option with which a backup states them.
   */
  record CreateFunction(
      QualifiedName name,
      boolean orReplace,
      List<ColumnDefinition> parameters,
      List<ColumnDefinition> outputs,
      @Nullable TypeName resultType,
      boolean returnsSet,
      String querySql,
      boolean isStrict,
      String volatility,
      boolean hasStandardBody,
      @Nullable String searchPath,
      @Nullable String fallbackSearchPath,
      boolean hasFixedCollation,
      boolean returnsRow,
      boolean returnsScalar,
      @Nullable String resultTable)
      implements Bindable {
    /** Names the schemas that a quoted body searches after those of its caller. */
    public static final String FALLBACK_PATH_SETTING = "convoy.fallback_search_path";

    /**
     * A search_path that begins with this name has the meaning of {@link #FALLBACK_PATH_SETTING}.
     * Release 0.3.0 refuses that setting, but skips this name as a missing schema.
     */
    public static final String CALLER_SCHEMAS = "pg_caller";

    /** If off, the parameters have the collation of their type, whatever the arguments have. */
    public static final String ARGUMENT_COLLATION_SETTING = "convoy.keep_argument_collation";

    /** If on, the only output column is a field of a row. If off, it is the result itself. */
    public static final String ROW_RESULT_SETTING = "convoy.returns_row";

    /** Names the table whose current columns replace the output columns. It need not exist yet. */
    public static final String RESULT_TABLE_SETTING = "convoy.result_table";
  }

  /** CREATE MATERIALIZED VIEW. */
  record CreateMaterializedView(CreateTableAs table, String querySql) implements Bindable {}

  /** REFRESH MATERIALIZED VIEW. */
  record Refresh(QualifiedName name, boolean isConcurrent, boolean withData) implements Bindable {}

  /**
   * CREATE SCHEMA. Without a {@code name}, it has that of {@code owner}, which may be {@link
   * AccessControl#CURRENT_USER}.
   */
  record CreateSchema(@Nullable String name, String owner, boolean ifNotExists)
      implements Bindable {}

  /** ALTER with RENAME TO, or with SET SCHEMA if {@code changesSchema}. */
  record Rename(
      ObjectKind kind, QualifiedName name, boolean ifExists, boolean changesSchema, String newName)
      implements Bindable {}

  /**
   * COMMENT on an object, or on its column or constraint. A null {@code text} removes the comment.
   */
  record Comment(
      ObjectKind kind,
      QualifiedName name,
      @Nullable String columnName,
      @Nullable String constraintName,
      @Nullable String text)
      implements Bindable {}

  /** LOCK TABLE. {@code mode} has its words in upper case, such as {@code ROW SHARE}. */
  record LockTable(List<QualifiedName> names, String mode, boolean isNoWait) implements Bindable {}

  /** TRUNCATE. */
  record Truncate(List<QualifiedName> names, boolean restartsIdentity) implements Bindable {}

  /** ANALYZE or VACUUM ({@code commandTag}) of the named tables, or of all if there is none. */
  record Analyze(List<QualifiedName> names, String commandTag) implements Bindable {}

  /** ALTER TABLE. */
  record AlterTable(
      ObjectKind kind, QualifiedName name, boolean ifExists, List<TableChange> changes)
      implements Bindable {
    public String getCommandTag() {
      return switch (changes.getFirst()) {
        case TableChange.CreatePolicy _ -> "CREATE POLICY";
        case TableChange.AlterPolicy _ -> "ALTER POLICY";
        case TableChange.DropPolicy _ -> "DROP POLICY";
        default -> "ALTER " + kind.getKeywords();
      };
    }
  }

  /** BEGIN or START TRANSACTION. */
  record Begin(TransactionModes modes, String commandTag) implements Statement {}

  /**
   * Null where not specified. {@code isolationLevel} is in lower case, such as {@code repeatable
   * read}.
   */
  record TransactionModes(@Nullable String isolationLevel, @Nullable Boolean isReadOnly) {}

  /** COMMIT or END. */
  record Commit() implements Statement {}

  /** ROLLBACK or ABORT. */
  record Rollback() implements Statement {}

  /** SAVEPOINT. */
  record Savepoint(String name) implements Statement {}

  /** RELEASE SAVEPOINT. */
  record ReleaseSavepoint(String name) implements Statement {}

  /** ROLLBACK TO SAVEPOINT. */
  record RollbackToSavepoint(String name) implements Statement {}

  /** SET TRANSACTION, or SET SESSION CHARACTERISTICS AS TRANSACTION if {@code isSessionDefault}. */
  record SetTransaction(TransactionModes modes, boolean isSessionDefault) implements Statement {}

  /**
   * SET. {@code name} is in lower case, and TIME ZONE is {@code timezone}. {@code value} is null
   * for DEFAULT, and a list is joined by ", ".
   */
  record SetSetting(String name, @Nullable String value, boolean isLocal) implements Statement {}

  /** RESET; {@code name} is null for ALL. */
  record ResetSetting(@Nullable String name) implements Statement {}

  /**
   * SHOW; {@code name} is null for ALL. TRANSACTION ISOLATION LEVEL is {@code
   * transaction_isolation}.
   */
  record ShowSetting(@Nullable String name) implements Statement {}

  /** DISCARD; {@code target} is in lower case, such as {@code all}. */
  record Discard(String target) implements Statement {}

  /** EXPLAIN. The bare key words ANALYZE and VERBOSE are options too. */
  record Explain(List<Option> options, Statement statement) implements Statement {}

  /** PREPARE. */
  record Prepare(String name, List<TypeName> parameterTypes, Bindable statement)
      implements Statement {}

  /** EXECUTE. */
  record Execute(String name, List<Term> arguments) implements Statement {}

  /** DEALLOCATE; {@code name} is null for ALL. */
  record Deallocate(@Nullable String name) implements Statement {}

  /** DECLARE CURSOR. */
  record DeclareCursor(String name, Select query) implements Statement {}

  /** FETCH or MOVE, forward. {@code rowCount} is Long.MAX_VALUE for ALL. */
  record Fetch(String name, long rowCount, boolean isMove) implements Statement {}

  /** CLOSE; {@code name} is null for ALL. */
  record CloseCursor(@Nullable String name) implements Statement {}

  /** UNLISTEN, which connection pools send. It has no effect, because LISTEN is refused. */
  record Unlisten() implements Statement {}

  /** CREATE, ALTER, DROP or WAIT FOR SUBSCRIPTION. */
  record SubscriptionCommand(SubscriptionStatement statement) implements Statement {}

  /** A statement that changes roles, owners or privileges. */
  sealed interface AccessControl extends Statement {
    /** The role name that stands for CURRENT_USER. No identifier is empty. */
    String CURRENT_USER = "";

    /** Stands for the login role. No identifier contains a zero character. */
    String SESSION_USER = "\0";
  }

  /**
   * CREATE ROLE or USER. Each attribute is an option: bare ({@code login}, which USER implies, or
   * {@code nosuperuser}), {@code password} with one value or none for NULL, {@code
   * connection_limit}, {@code valid_until}, or {@code in_role} with role names.
   */
  record CreateRole(String name, List<Option> options) implements AccessControl {}

  /** ALTER ROLE with attributes, as in CreateRole. */
  record AlterRole(String name, List<Option> options) implements AccessControl {}

  /**
   * ALTER ROLE, DATABASE or SYSTEM with SET or RESET. {@code name} is null for all roles, {@code
   * setting} for RESET ALL, and {@code value} for any reset.
   */
  record AlterRoleSetting(
      @Nullable String name,
      @Nullable String database,
      @Nullable String setting,
      @Nullable String value,
      String commandTag)
      implements AccessControl {}

  /** DROP ROLE or USER. */
  record DropRole(List<String> names, boolean ifExists) implements AccessControl {}

  /** GRANT or REVOKE of role membership. */
  record GrantRole(List<String> roles, List<String> members, boolean isRevoke)
      implements AccessControl {}

  /** GRANT, REVOKE or ALTER DEFAULT PRIVILEGES. */
  record Grant(
      List<PrivilegeItem> privileges, GrantTarget target, List<String> grantees, boolean isRevoke)
      implements AccessControl {}

  /** {@code name} is null for ALL, and {@code columnNames} is empty for the whole object. */
  record PrivilegeItem(@Nullable String name, List<String> columnNames) {}

  /** ALTER with OWNER TO. */
  record AlterOwner(ObjectKind kind, QualifiedName relation, boolean ifExists, String owner)
      implements AccessControl {}

  /** REASSIGN OWNED. */
  record ReassignOwned(List<String> roles, String newOwner) implements AccessControl {}

  /** DROP OWNED. */
  record DropOwned(List<String> roles, boolean isCascade) implements AccessControl {}
}
