package dev.convoy.parser;

import dev.convoy.parser.grammar.PostgresParser;
import dev.convoy.parser.syntax.ColumnDefinition;
import dev.convoy.parser.syntax.ConstraintDefinition;
import dev.convoy.parser.syntax.IdentityDefinition;
import dev.convoy.parser.syntax.Option;
import dev.convoy.parser.syntax.QualifiedName;
import dev.convoy.parser.syntax.Statement;
import dev.convoy.parser.syntax.TableChange;
import dev.convoy.parser.syntax.TableElement;
import dev.convoy.types.IdentityKind;
import dev.convoy.types.ObjectKind;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.antlr.v4.runtime.ParserRuleContext;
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
    List<ConstraintDefinition> constraints = new ArrayList<>();
    for (PostgresParser.TableElementContext element : context.tableElement()) {
      if (element.tableConstraint() != null) {
        constraints.add(buildConstraint(element.tableConstraint()));
        continue;
      }
      if (element.LIKE() != null) {
        elements.add(
            new TableElement.Like(
                Lexemes.getQualifiedName(element.qualifiedName()),
                isIncluded("defaults", element.likeOption()),
                isIncluded("constraints", element.likeOption()),
                isIncluded("identity", element.likeOption()),
                isIncluded("indexes", element.likeOption()),
                isIncluded("comments", element.likeOption())));
        continue;
      }
      ColumnDefinition column = buildColumn(element.columnDefinition());
      elements.add(column);
      constraints.addAll(listConstraints(element.columnDefinition()));
    }
    return new Statement.CreateTable(
        name,
        context.ifNotExists() != null,
        List.copyOf(elements),
        List.copyOf(constraints),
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
        && changes.stream()
            .anyMatch(
                change ->
                    change instanceof TableChange.RenameColumn
                        || change instanceof TableChange.RenameConstraint)) {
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

  static TableChange buildChange(PostgresParser.TableChangeContext context) {
    return switch (context) {
      case PostgresParser.AddConstraintContext add ->
          new TableChange.AddConstraint(buildConstraint(add.tableConstraint()));
      case PostgresParser.DropConstraintContext drop ->
          new TableChange.DropConstraint(
              Lexemes.getName(drop.identifier()), drop.ifExists() != null, drop.CASCADE() != null);
      case PostgresParser.RenameConstraintContext rename ->
          new TableChange.RenameConstraint(
              Lexemes.getName(rename.identifier(0)), Lexemes.getName(rename.identifier(1)));
      case PostgresParser.SetRowSecurityContext set ->
          set.FORCE() == null
              ? new TableChange.EnableRowSecurity(set.ENABLE() != null)
              : new TableChange.ForceRowSecurity(set.NO() == null);
      case PostgresParser.ValidateConstraintContext validate ->
          new TableChange.ValidateConstraint(Lexemes.getName(validate.identifier()));
      case PostgresParser.SetTypeContext set -> {
        String collation =
            set.qualifiedName() == null ? null : Lexemes.getCollationName(set.qualifiedName());
        yield new TableChange.SetType(
            Lexemes.getName(set.identifier()),
            Lexemes.getTypeName(set.typeName()).withCollation(collation),
            set.expression() == null
                ? null
                : new QueryBuilder().getTermBuilder().buildTerm(set.expression()));
      }
      case PostgresParser.AddColumnContext add ->
          new TableChange.AddColumn(
              buildColumn(add.columnDefinition()),
              add.ifNotExists() != null,
              listConstraints(add.columnDefinition()));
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
      case PostgresParser.AddIdentityContext add ->
          new TableChange.AddIdentity(
              Lexemes.getName(add.identifier()), SequenceBuilder.buildIdentity(add.identity()));
      case PostgresParser.DropIdentityContext drop ->
          new TableChange.DropIdentity(Lexemes.getName(drop.identifier()), drop.ifExists() != null);
      case PostgresParser.SetIdentityContext set ->
          new TableChange.SetIdentity(
              Lexemes.getName(set.identifier()),
              new IdentityDefinition(
                  SequenceBuilder.getKind(set.generation(0)),
                  SequenceBuilder.buildOptions(set.sequenceOption())));
      case PostgresParser.SetNullableContext set ->
          new TableChange.SetNullable(Lexemes.getName(set.identifier()), set.DROP() != null);
      default -> throw new IllegalArgumentException("unknown table change: " + context.getClass());
    };
  }

  private static ConstraintDefinition buildConstraint(
      PostgresParser.TableConstraintContext context) {
    String name = Lexemes.findName(context.identifier());
    if (context.check() != null) {
      return buildCheck(name, context.check(), context.notValid() == null);
    }
    List<String> keyNames = Lexemes.getNames(context.identifierList(0));
    if (context.reference() != null) {
      return buildForeignKey(name, keyNames, context.reference());
    }
    return context.unique() == null
        ? new ConstraintDefinition.PrimaryKey(name, keyNames)
        : new ConstraintDefinition.Unique(
            name, keyNames, Lexemes.getNames(context.identifierList(1)), null, true);
  }

  private static List<ConstraintDefinition> listConstraints(
      PostgresParser.ColumnDefinitionContext context) {
    return listConstraints(Lexemes.getName(context.identifier()), context.columnConstraint());
  }

  static List<ConstraintDefinition> listConstraints(
      String columnName, List<PostgresParser.ColumnConstraintContext> clauses) {
    List<String> columnNames = List.of(columnName);
    List<ConstraintDefinition> constraints = new ArrayList<>();
    for (PostgresParser.ColumnConstraintContext constraint : clauses) {
      String name = Lexemes.findName(constraint.identifier());
      if (constraint.PRIMARY() != null) {
        constraints.add(new ConstraintDefinition.PrimaryKey(name, columnNames));
      } else if (constraint.unique() != null) {
        constraints.add(new ConstraintDefinition.Unique(name, columnNames, List.of(), null, true));
      } else if (constraint.reference() != null) {
        constraints.add(buildForeignKey(name, columnNames, constraint.reference()));
      } else if (constraint.check() != null) {
        constraints.add(buildCheck(name, constraint.check(), true));
      }
    }
    return List.copyOf(constraints);
  }

  private static ConstraintDefinition buildForeignKey(
      @Nullable String name, List<String> columnNames, PostgresParser.ReferenceContext context) {
    if (context.ENFORCED() == null) {
      throw SqlException.createUnsupported("a foreign key without NOT ENFORCED");
    }
    if (context.referenceOption(0) != null) {
      throw SqlException.createUnsupported(
          "a foreign key with " + Lexemes.getSourceText(context.referenceOption(0)));
    }
    return new ConstraintDefinition.ForeignKey(
        name,
        columnNames,
        Lexemes.getQualifiedName(context.qualifiedName()),
        Lexemes.getNames(context.identifierList()));
  }

  private static ConstraintDefinition buildCheck(
      @Nullable String name, PostgresParser.CheckContext context, boolean isValidated) {
    if (context.subquery() != null) {
      throw new SqlException(SqlState.SYNTAX_ERROR, "CHECK requires a condition, not a query");
    }
    return new ConstraintDefinition.Check(
        name, Lexemes.getSourceText(removeParentheses(context.expression())), isValidated);
  }

  static ParserRuleContext removeParentheses(ParserRuleContext node) {
    if (node instanceof PostgresParser.ParenthesizedContext list
        && list.DOT() == null
        && list.expressions().expression().size() == 1) {
      return removeParentheses(list.expressions());
    }
    return node.getChildCount() == 1 && node.getChild(0) instanceof ParserRuleContext child
        ? removeParentheses(child)
        : node;
  }

  private static ColumnDefinition buildColumn(PostgresParser.ColumnDefinitionContext context) {
    return buildColumn(
        Lexemes.getName(context.identifier()), context.typeName(), context.columnConstraint());
  }

  static ColumnDefinition buildColumn(
      String name,
      PostgresParser.TypeNameContext type,
      List<PostgresParser.ColumnConstraintContext> clauses) {
    String collation = null;
    boolean isNotNull = false;
    String defaultSql = null;
    IdentityDefinition identity = IdentityDefinition.NONE;
    for (PostgresParser.ColumnConstraintContext constraint : clauses) {
      isNotNull |= constraint.NOT() != null;
      if (constraint.DEFAULT() != null || constraint.identity() != null) {
        if (defaultSql != null || identity.kind() != IdentityKind.NONE) {
          throw new SqlException(
              SqlState.SYNTAX_ERROR,
              "multiple default values specified for column \"%s\"".formatted(name));
        }
        if (constraint.identity() == null) {
          defaultSql = Lexemes.getSourceText(constraint.valueExpression());
        } else {
          identity = SequenceBuilder.buildIdentity(constraint.identity());
        }
      } else if (constraint.COLLATE() != null) {
        collation = Lexemes.getCollationName(constraint.qualifiedName());
      }
    }
    return new ColumnDefinition(
        name, Lexemes.getTypeName(type).withCollation(collation), isNotNull, defaultSql, identity);
  }
}
