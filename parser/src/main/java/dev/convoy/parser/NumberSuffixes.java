package dev.convoy.parser;

import dev.convoy.parser.grammar.PostgresLexer;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.util.List;
import java.util.stream.IntStream;
import org.antlr.v4.runtime.CommonToken;

/** The names that directly follow a number, as in {@code 1_000}, and would become its alias. */
public final class NumberSuffixes {
  private NumberSuffixes() {}

  /** Raises 42601 if {@code tokens} contain such a name. */
  static void rejectSuffixes(List<CommonToken> tokens) {
    findSuffixIndexes(tokens)
        .findFirst()
        .ifPresent(
            index -> {
              throw new SqlException(
                  SqlState.SYNTAX_ERROR,
                  "\"%s%s\" is not a number; put a space before an alias"
                      .formatted(tokens.get(index - 1).getText(), tokens.get(index).getText()));
            });
  }

  /** Returns the statement {@code sql} with a space before each such name. */
  public static String separateSuffixes(String sql) {
    List<CommonToken> tokens = new StatementTokenizer(sql).readStatement();
    StringBuilder text = new StringBuilder(sql);
    for (int index : findSuffixIndexes(tokens).boxed().toList().reversed()) {
      text.insert(sql.offsetByCodePoints(0, tokens.get(index).getStartIndex()), ' ');
    }
    return text.toString();
  }

  private static IntStream findSuffixIndexes(List<CommonToken> tokens) {
    return IntStream.range(1, tokens.size())
        .filter(
            index ->
                tokens.get(index - 1).getType() == PostgresLexer.NUMBER
                    && tokens.get(index).getType() == PostgresLexer.IDENTIFIER
                    && tokens.get(index).getStartIndex()
                        == tokens.get(index - 1).getStopIndex() + 1);
  }
}
