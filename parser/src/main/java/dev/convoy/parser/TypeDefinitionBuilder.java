package dev.convoy.parser;

import dev.convoy.parser.grammar.PostgresParser;
import dev.convoy.parser.syntax.QualifiedName;
import dev.convoy.parser.syntax.Statement;
import dev.convoy.parser.syntax.TableChange;
import java.util.List;

/** Builds the statements that create and alter enums and domains. */
final class TypeDefinitionBuilder {
  private static final String VALUE_NAME = "value";

  private TypeDefinitionBuilder() {}

  static Statement buildCreateEnum(PostgresParser.CreateEnumContext context) {
    return new Statement.CreateEnum(
        Lexemes.getQualifiedName(context.qualifiedName()),
        context.string().stream().map(Lexemes::getString).toList(),
        OptionBuilder.buildOptions(context.optionList()));
  }

  static Statement buildAlterEnum(PostgresParser.AlterEnumContext context) {
    QualifiedName name = Lexemes.getQualifiedName(context.qualifiedName());
    List<String> labels = context.string().stream().map(Lexemes::getString).toList();
    return context.RENAME() != null
        ? new Statement.RenameEnumLabel(name, labels.getFirst(), labels.getLast())
        : new Statement.AddEnumLabel(
            name,
            labels.getFirst(),
            context.ifNotExists() != null,
            labels.size() > 1 ? labels.getLast() : null,
            context.AFTER() != null);
  }

  static Statement buildCreateDomain(PostgresParser.CreateDomainContext context) {
    return new Statement.CreateDomain(
        Lexemes.getQualifiedName(context.qualifiedName()),
        TableDefinitionBuilder.buildColumn(
            VALUE_NAME, context.typeName(), context.columnConstraint()),
        TableDefinitionBuilder.listConstraints(VALUE_NAME, context.columnConstraint()));
  }

  static Statement buildAlterDomain(PostgresParser.AlterDomainContext context) {
    return new Statement.AlterDomain(
        Lexemes.getQualifiedName(context.qualifiedName()),
        context.tableChange() != null
            ? TableDefinitionBuilder.buildChange(context.tableChange())
            : context.NULL() != null
                ? new TableChange.SetNullable(VALUE_NAME, context.DROP() != null)
                : new TableChange.SetDefault(
                    VALUE_NAME,
                    context.expression() == null
                        ? null
                        : Lexemes.getSourceText(context.expression())));
  }
}
