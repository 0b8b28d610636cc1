package dev.convoy.parser;

import dev.convoy.parser.grammar.PostgresParser;
import dev.convoy.parser.syntax.Statement;
import dev.convoy.parser.syntax.TableChange;
import dev.convoy.types.ObjectKind;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Builds CREATE, ALTER and DROP POLICY from a parse tree. */
final class PolicyBuilder {
  private PolicyBuilder() {}

  static Statement buildCreate(PostgresParser.CreatePolicyContext context) {
    String kind = context.policyKind == null ? "permissive" : Lexemes.getName(context.policyKind);
    if (!kind.matches("permissive|restrictive")) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR, "unrecognized row security option \"" + kind + "\"");
    }
    return createStatement(
        context.qualifiedName(),
        false,
        new TableChange.CreatePolicy(
            Lexemes.getName(context.name),
            kind.equals("permissive"),
            context.command == null ? "ALL" : context.command.getText().toUpperCase(Locale.ROOT),
            buildClauses(context.policyClauses())));
  }

  static Statement buildAlter(PostgresParser.AlterPolicyContext context) {
    return createStatement(
        context.qualifiedName(),
        false,
        new TableChange.AlterPolicy(
            Lexemes.getName(context.name),
            context.newName == null ? null : Lexemes.getName(context.newName),
            buildClauses(context.policyClauses())));
  }

  static Statement buildDrop(PostgresParser.DropPolicyContext context) {
    boolean ifExists = context.ifExists() != null;
    return createStatement(
        context.qualifiedName(),
        ifExists,
        new TableChange.DropPolicy(Lexemes.getName(context.name), ifExists));
  }

  private static TableChange.PolicyClauses buildClauses(
      PostgresParser.@Nullable PolicyClausesContext context) {
    return context == null
        ? new TableChange.PolicyClauses(null, null, null)
        : new TableChange.PolicyClauses(
            context.roleNames() == null
                ? null
                : AccessControlBuilder.getRoleNames(context.roleNames()),
            getConditionText(context.visible),
            getConditionText(context.writable));
  }

  private static @Nullable String getConditionText(
      PostgresParser.@Nullable ExpressionContext context) {
    return context == null
        ? null
        : Lexemes.getSourceText(TableDefinitionBuilder.removeParentheses(context));
  }

  private static Statement createStatement(
      PostgresParser.QualifiedNameContext table, boolean ifExists, TableChange change) {
    return new Statement.AlterTable(
        ObjectKind.TABLE, Lexemes.getQualifiedName(table), ifExists, List.of(change));
  }
}
