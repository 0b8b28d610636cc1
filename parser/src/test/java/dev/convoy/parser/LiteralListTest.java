package dev.convoy.parser;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.types.SqlException;
import java.util.List;
import org.junit.jupiter.api.Test;

final class LiteralListTest {
  private static final List<String> ITEMS =
      List.of(
          "1",
          "-0",
          "12.",
          "1.5e-3",
          "1e",
          "1x",
          "- 1",
          ".5",
          "--1",
          "''",
          "'a''b'",
          "''''",
          "'é😀'",
          "'a'\n'b'",
          "'a' 'b'",
          "E'\\n'",
          "null",
          "Default",
          "TRUE",
          "false",
          "nullx",
          "nullé",
          "$1",
          "$20",
          "$0",
          "$99999",
          "$$a$$",
          "'1'::int",
          "$2::Date",
          "-1::int",
          "'a'::char",
          "1::double precision",
          "'{}'::int[]",
          "1::from",
          "1::",
          "(1)",
          "(1, 'a')",
          "1 + 2",
          "x",
          "");

  /** A comment before the first item leaves the whole list to the generated parser. */
  @Test
  void parsesListsAsTheGrammarDoes() {
    for (String item : ITEMS) {
      for (String template :
          List.of(
              "INSERT INTO t VALUES #(1,$3),(2,'😀'), (3,3) ,\n(4,4), ($4, @), (6,6) RETURNING 1",
              "SELECT * FROM (VALUES #(@),(@),(@),(@)) v",
              "VALUES #(1),(2),(3),(@)",
              "SELECT a IN (#1, 2, 3, 4, @ ), $5",
              "SELECT (a, b) NOT IN (#(1,@),(2,@),(3,@),(4,@))")) {
        String sql = template.replace("@", item);
        assertThat(describeParse(sql.replace("#", "    ")))
            .as(sql)
            .isEqualTo(describeParse(sql.replace("#", "/**/")));
      }
    }
  }

  @Test
  void readsALongListAsOneToken() {
    assertThat(
            new StatementTokenizer("VALUES (1, 'a'), (2, NULL), (3, $1), (4, '1'::int)")
                .readStatement())
        .hasSize(2);
  }

  private static String describeParse(String sql) {
    try {
      return SqlParser.parseStatements(sql)
          .toString()
          .replace("/**/", "    ")
          .replaceAll("tokenCount=\\d+", "");
    } catch (SqlException failure) {
      return failure.getMessage() + " at " + failure.getPosition();
    }
  }
}
