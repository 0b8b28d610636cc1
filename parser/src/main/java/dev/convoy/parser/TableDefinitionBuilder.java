package dev.convoy.parser;

import dev.convoy.parser.grammar.PostgresParser;
import dev.convoy.parser.syntax.ColumnDefinition;
import dev.convoy.parser.syntax.Option;
import dev.convoy.parser.syntax.PrimaryKey;
import dev.convoy.parser.syntax.QualifiedName;
import dev.convoy.parser.syntax.Statement;
import dev.convoy.parser.syntax.TableChange;
import dev.convoy.parser.syntax.TableElement;
import dev.convoy.types.ObjectKind;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Builds CREATE TABLE and ALTER TABLE. */
final class TableDefinitionBuilder {
  private static final Set<String> LIKE_OPTIONS =
      Set.of(
          "comments",
          "compression",
          "constraints",
          "defaults",
          "generated",
          "identity",
          "indexes",
          "statistics",
          "storage");

  private TableDefinitionBuilder() {}

  static Statement buildCreateTable(
      PostgresParser.CreateTableContext context, List<Option> options) {
    QualifiedName name =
        getTableName(context.qualifiedName(), context.temporary(), context.onCommit());
    List<TableElement> elements = new ArrayList<>();
    List<PrimaryKey> primaryKeys = new ArrayList<>();
    for (PostgresParser.TableElementContext element : context.tableElement()) {
      if (element.primaryKey() != null) {
        primaryKeys.add(buildPrimaryKey(element.primaryKey()));
        continue;
      }
      if (element.LIKE() != null) {
        elements.add(
            new TableElement.Like(
                Lexemes.getQualifiedName(element.qualifiedName()),
                isIncluded("defaults", element.likeOption()),
                isIncluded("indexes", element.likeOption()),
                isIncluded("comments", element.likeOption())));
        continue;
      }
      ColumnDefinition column = buildColumn(element.columnDefinition());
      elements.add(column);
      findPrimaryKey(element.columnDefinition()).ifPresent(primaryKeys::add);
    }
    if (primaryKeys.size() > 1) {
      throw new SqlException(
          SqlState.INVALID_TABLE_DEFINITION,
          "multiple primary keys for table \"" + name.name() + "\" are not allowed");
    }
    return new Statement.CreateTable(
        name,
        context.ifNotExists() != null,
        List.copyOf(elements),
        primaryKeys.isEmpty() ? PrimaryKey.NONE : primaryKeys.getFirst(),
        options);
  }

  /** The last option that names {@code property} or ALL decides. */
  private static boolean isIncluded(
      String property, List<PostgresParser.LikeOptionContext> options) {
    boolean isIncluded = false;
    for (PostgresParser.LikeOptionContext option : options) {
      String name = option.ALL() != null ? property : Lexemes.getName(option.identifier());
      if (!LIKE_OPTIONS.contains(name)) {
        throw new SqlException(SqlState.SYNTAX_ERROR, "unrecognized LIKE option \"" + name + "\"");
      }
      isIncluded = name.equals(property) ? option.INCLUDING() != null : isIncluded;
    }
    return isIncluded;
  }

  /** Returns the name of a new table. TEMPORARY is translated to the schema {@code pg_temp}. */
  static QualifiedName getTableName(
      PostgresParser.QualifiedNameContext context,
      PostgresParser.@Nullable TemporaryContext temporary,
      PostgresParser.@Nullable OnCommitContext onCommit) {
    QualifiedName name = Lexemes.getQualifiedName(context);
    if (QualifiedName.TEMPORARY_SCHEMA.equals(name.schema())
        || (temporary == null && onCommit == null)) {
      return name;
    }
    if (temporary == null || name.schema() != null) {
      throw new SqlException(
          SqlState.INVALID_TABLE_DEFINITION,
          temporary == null
              ? "ON COMMIT can only be used on temporary tables"
              : "cannot create temporary relation in non-temporary schema");
    }
    return new QualifiedName(QualifiedName.TEMPORARY_SCHEMA, name.name());
  }

  static Statement buildAlterTable(PostgresParser.AlterTableContext context) {
    List<TableChange> changes =
        context.tableChange().stream().map(TableDefinitionBuilder::buildChange).toList();
    if (changes.size() > 1
        && changes.stream().anyMatch(TableChange.RenameColumn.class::isInstance)) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR, "RENAME must be the only action of an ALTER TABLE statement");
    }
    ObjectKind kind = Lexemes.getObjectKind(context.objectKind());
    if (kind == ObjectKind.SCHEMA) {
      throw new SqlException(SqlState.SYNTAX_ERROR, "ALTER SCHEMA requires RENAME TO or OWNER TO");
    }
    return new Statement.AlterTable(
        kind,
        Lexemes.getQualifiedName(context.qualifiedName()),
        context.ifExists() != null,
        changes);
  }

  private static TableChange buildChange(PostgresParser.TableChangeContext context) {
    return switch (context) {
      case PostgresParser.AddPrimaryKeyContext add ->
          new TableChange.AddPrimaryKey(buildPrimaryKey(add.primaryKey()));
      case PostgresParser.AddColumnContext add ->
          new TableChange.AddColumn(
              buildColumn(add.columnDefinition()),
              add.ifNotExists() != null,
              findPrimaryKey(add.columnDefinition()).orElse(PrimaryKey.NONE));
      case PostgresParser.DropColumnContext drop ->
          new TableChange.DropColumn(
              Lexemes.getName(drop.identifier()), drop.ifExists() != null, drop.CASCADE() != null);

      case PostgresParser.RenameColumnContext rename ->
          new TableChange.RenameColumn(
              Lexemes.getName(rename.identifier(0)), Lexemes.getName(rename.identifier(1)));
      case PostgresParser.SetDefaultContext set ->
          new TableChange.SetDefault(
              Lexemes.getName(set.identifier()),
              set.expression() == null ? null : Lexemes.getSourceText(set.expression()));
      case PostgresParser.SetNullableContext set ->
          new TableChange.SetNullable(Lexemes.getName(set.identifier()), set.DROP() != null);
      default -> throw new IllegalArgumentException("unknown table change: " + context.getClass());
    };
  }

  private static PrimaryKey buildPrimaryKey(PostgresParser.PrimaryKeyContext context) {
    return new PrimaryKey(
        Lexemes.findName(context.identifier()), Lexemes.getNames(context.identifierList()));
  }

  private static Optional<PrimaryKey> findPrimaryKey(
      PostgresParser.ColumnDefinitionContext context) {
    return context.columnConstraint().stream()
        .filter(constraint -> constraint.PRIMARY() != null)
        .findFirst()
        .map(
            constraint ->
                new PrimaryKey(
                    Lexemes.findName(constraint.identifier()),
                    List.of(Lexemes.getName(context.identifier()))));
  }

  private static ColumnDefinition buildColumn(PostgresParser.ColumnDefinitionContext context) {
    boolean isNotNull = false;
    String defaultSql = null;
    for (PostgresParser.ColumnConstraintContext constraint : context.columnConstraint()) {
      isNotNull |= constraint.NOT() != null;
      if (constraint.DEFAULT() != null) {
        if (defaultSql != null) {
          throw new SqlException(
              SqlState.SYNTAX_ERROR,
              "multiple default values specified for column \"%s\""
                  .formatted(Lexemes.getName(context.identifier())));
        }
        defaultSql = Lexemes.getSourceText(constraint.valueExpression());
      } else if (constraint.COLLATE() != null) {
        Lexemes.checkCollation(constraint.qualifiedName());
      }
    }
    return new ColumnDefinition(
        Lexemes.getName(context.identifier()),
        Lexemes.getTypeName(context.typeName()),
        isNotNull,
        defaultSql);
  }
}
