package dev.convoy.parser;

import dev.convoy.parser.grammar.PostgresParser;
import dev.convoy.parser.syntax.Statement;
import dev.convoy.parser.syntax.SubscriptionStatement;
import dev.convoy.parser.syntax.SubscriptionStatement.Action;

/** Builds the statements about subscriptions. */
final class SubscriptionBuilder {
  private SubscriptionBuilder() {}

  static Statement buildStatement(PostgresParser.SubscriptionStatementContext context) {
    return new Statement.SubscriptionCommand(
        new SubscriptionStatement(
            getAction(context),
            Lexemes.getName(context.name),
            context.string() == null ? "" : Lexemes.getString(context.string()),
            context.publications.stream().map(Lexemes::getName).distinct().toList(),
            OptionBuilder.buildOptions(context.optionList())));
  }

  private static Action getAction(PostgresParser.SubscriptionStatementContext context) {
    return switch (context.action.getType()) {
      case PostgresParser.CREATE -> Action.CREATE;
      case PostgresParser.ENABLE -> Action.ENABLE;
      case PostgresParser.DISABLE -> Action.DISABLE;
      case PostgresParser.PUBLICATION -> Action.REFRESH;
      case PostgresParser.CONNECTION -> Action.SET_CONNECTION;
      case PostgresParser.SET -> Action.SET_OPTIONS;
      case PostgresParser.DROP -> context.ifExists() == null ? Action.DROP : Action.DROP_IF_EXISTS;
      default -> Action.WAIT;
    };
  }
}
