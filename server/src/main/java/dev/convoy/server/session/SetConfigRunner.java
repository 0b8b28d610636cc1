package dev.convoy.server.session;

import dev.convoy.parser.syntax.Query;
import dev.convoy.parser.syntax.SelectItem;
import dev.convoy.parser.syntax.Statement;
import dev.convoy.parser.syntax.Term;
import dev.convoy.parser.syntax.TypeName;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Runs the calls of set_config that are items of a plain SELECT without FROM, from left to right.
 * Only there is each call made exactly once, on the session's thread. {@code evaluator} returns the
 * values of a select list.
 */
record SetConfigRunner(
    ControlStatementRunner controlRunner, Function<List<Term>, List<@Nullable Object>> evaluator) {
  /** The other items are evaluated after all calls, so only current_setting may precede one. */
  static boolean canRun(Statement.Select statement) {
    if (!(statement.query().body() instanceof Query.Select select) || !select.from().isEmpty()) {
      return false;
    }
    List<Term> terms = select.items().stream().map(SelectItem::term).toList();
    return terms.stream()
            .takeWhile(SetConfigRunner::isSettingCall)
            .anyMatch(SetConfigRunner::isSetConfig)
        && statement.query().equals(Query.createSelect(select.items()));
  }

  /** Returns {@code statement} with the results in place of its leading calls. */
  Statement.Select applyCalls(Statement.Select statement) {
    List<SelectItem> items = new ArrayList<>(((Query.Select) statement.query().body()).items());
    for (int index = 0; index < items.size() && isSettingCall(items.get(index).term()); index++) {
      SelectItem item = items.get(index);
      Term.FunctionCall call = (Term.FunctionCall) item.term();
      Object result =
          isSetConfig(call)
              ? applyCall(call.arguments())
              : evaluator.apply(List.of(call)).getFirst();
      items.set(
          index,
          new SelectItem(
              createCast(
                  result == null ? new Term.NullLiteral() : new Term.StringLiteral((String) result),
                  "text"),
              item.alias() == null ? call.name() : item.alias()));
    }
    return new Statement.Select(Query.createSelect(items));
  }

  private String applyCall(List<Term> arguments) {
    List<@Nullable Object> values =
        evaluator.apply(
            List.of(
                createCast(arguments.get(0), "text"),
                createCast(arguments.get(1), "text"),
                createCast(arguments.get(2), "bool")));
    if (!(values.getFirst() instanceof String name)) {
      throw new SqlException(
          SqlState.NULL_VALUE_NOT_ALLOWED, "set_config requires a parameter name");
    }
    controlRunner.changeSetting(name, (String) values.get(1), Boolean.TRUE.equals(values.get(2)));
    return controlRunner.getShownValue(name);
  }

  private static Term createCast(Term operand, String typeName) {
    return new Term.TypeCast(operand, new TypeName(typeName));
  }

  private static boolean isSetConfig(Term term) {
    return term instanceof Term.FunctionCall call
        && call.hasBuiltInName("set_config")
        && call.arguments().size() == 3;
  }

  private static boolean isSettingCall(Term term) {
    return term instanceof Term.FunctionCall call
        && (isSetConfig(call) || call.hasBuiltInName("current_setting"))
        && call.over() == null
        && call.filter() == null;
  }
}
