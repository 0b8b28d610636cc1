package dev.convoy.parser;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.parser.syntax.Query;
import dev.convoy.parser.syntax.Statement;
import dev.convoy.parser.syntax.Term;
import dev.convoy.types.Cancellation;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SqlParserTest {
  private static Statement parseStatement(String sql) {
    return SqlParser.parseStatements(sql).getFirst().statement();
  }

  private static void assertFails(String sql, String expectedCode, String expectedMessagePart) {
    assertThatThrownBy(() -> SqlParser.parseStatements(sql))
        .as(expectedMessagePart)
        .hasMessageContaining(expectedMessagePart)
        .isInstanceOfSatisfying(
            SqlException.class,
            failure -> assertThat(failure.getState().getCode()).isEqualTo(expectedCode));
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      quoteCharacter = '`',
      textBlock =
          """
      s || a + b => s || (a + b)
      a * b ^ 2 => a * (b ^ 2)
      -a ^ 2 => (-a) ^ 2
      -a::int => -(a::int)
      a - b - c => (a - b) - c
      a + s::int * 2 => a + ((s::int) * 2)
      a between 1 and 2 = p => (a between 1 and 2) = p
      p = a between 1 and 2 and q => (p = (a between 1 and 2)) and q
      a = b is null => (a = b) is null
      a is null = b => (a is null) = b
      not a = b => not (a = b)
      not a is null or b and c => (not (a is null)) or (b and c)
      a > all (select 1) is unknown => (a > all (select 1)) is unknown
      a is distinct from b = c => a is distinct from (b = c)
      a || b like c || d => (a || b) like (c || d)
      a + b at time zone z => a + (b at time zone z)
      p = a in (1, 2) => p = (a in (1, 2))
      a operator(pg_catalog.~) b + c => a ~ (b + c)
      ((select 1) + 1) => (select 1) + 1
      f((select 1)) => f(((select 1)))
      a in ((select 1) union (select 2)) => a in (select 1 union select 2)
      (select 1 union select 2 intersect select 3) => (select 1 union (select 2 intersect select 3))
      a<-1 => a < (-1)
      """)
  void followsPostgresPrecedence(String sql, String parenthesizedSql) {
    assertThat(SqlParser.parseExpression(sql))
        .isEqualTo(SqlParser.parseExpression(parenthesizedSql));
  }

  @Test
  void resolvesStringSyntax() {
    Map<String, String> expectedValues =
        Map.of(
            "'it''s'",
            "it's",
            "''",
            "",
            "''''",
            "'",
            "'a'\n  'b'",
            "ab",
            "E'a\\'b\\n\\x41\\303\\251\\\\'",
            "a'b\nAé\\",
            "$$a;'$$",
            "a;'",
            "$x$ $$ $x$",
            " $$ ");
    expectedValues.forEach(
        (sql, expected) ->
            assertThat(SqlParser.parseExpression(sql)).isEqualTo(new Term.StringLiteral(expected)));
  }

  @Test
  void splitsStatementsOutsideStringsAndComments() {
    assertThat(SqlParser.parseStatements("; select ';' /* ; /* ; */ */ a; -- ;\n COMMIT;;"))
        .extracting(ParsedStatement::sql)
        .containsExactly("select ';' /* ; /* ; */ */ a", "COMMIT");
  }

  @Test
  void translatesUnparenthesizedCopyOptions() {
    assertThat(
            parseStatement(
                "COPY t (a) FROM STDIN WITH CSV HEADER DELIMITER AS ';' FORCE NOT NULL a"))
        .isEqualTo(
            parseStatement(
                "copy t (a) from stdin (format csv, header, delimiter ';', force_not_null (a))"));
  }

  @Test
  void parsesSessionStatements() {
    assertThat(parseStatement("SET LOCAL Convoy.Subquery_Strategy TO unnest"))
        .isEqualTo(new Statement.SetSetting("convoy.subquery_strategy", "unnest", true));
    assertThat(parseStatement("SET TIME ZONE DEFAULT"))
        .isEqualTo(new Statement.SetSetting("timezone", null, false));
    assertThat(parseStatement("SHOW TRANSACTION ISOLATION LEVEL"))
        .isEqualTo(new Statement.ShowSetting("transaction_isolation"));
    assertThat(parseStatement("BEGIN ISOLATION LEVEL REPEATABLE READ, READ ONLY"))
        .isEqualTo(
            new Statement.Begin(new Statement.TransactionModes("repeatable read", true), "BEGIN"));
    assertThat(parseStatement("FETCH FORWARD 10 FROM \"C\""))
        .isEqualTo(new Statement.Fetch("C", 10, false));
    assertThat(parseStatement("RELEASE \"_pg3_1\""))
        .isEqualTo(new Statement.ReleaseSavepoint("_pg3_1"));
  }

  @Test
  void namesUnsupportedConstructs() {
    assertFails("WITH RECURSIVE r AS (SELECT 1) CYCLE a SET b USING c TABLE r", "0A000", "CYCLE");
    assertFails(
        "CREATE OR REPLACE FUNCTION f() RETURNS int LANGUAGE plpgsql AS $$ 1; $$",
        "0A000",
        "LANGUAGE plpgsql");
    assertFails("CREATE TABLE t (a int REFERENCES u)", "0A000", "foreign key");
    assertFails("SELECT * FROM t FOR UPDATE", "0A000", "FOR UPDATE");
    assertFails("WITH d AS (DELETE FROM t RETURNING a) TABLE d", "0A000", "data-modifying");
  }

  @Test
  void reportsSyntaxErrors() {
    assertFails("SELEC 1", "42601", "at or near \"SELEC\"");
    assertFails("SELECT 1 +", "42601", "at end of input");
    assertFails("SELECT a < b < c", "42601", "at or near \"<\"");
    assertFails("SELECT 1 /* a", "42601", "unterminated");
  }

  @Test
  @Timeout(20)
  void rejectsDeepNestingWithoutStackOverflow() {
    int depth = 20_000;
    for (String sql :
        List.of(
            "SELECT " + "(".repeat(depth) + "1" + ")".repeat(depth),
            "SELECT " + "NOT ".repeat(depth) + "a",
            "SELECT 1" + " + 1".repeat(depth),
            "SELECT " + "CASE WHEN a THEN ".repeat(depth) + "1" + " END".repeat(depth),
            "SELECT 1 FROM t" + " JOIN t ON true".repeat(depth),
            "SELECT 1" + " EXCEPT SELECT 1".repeat(depth),
            "SELECT " + "(SELECT ".repeat(300) + "1" + ")".repeat(300))) {
      assertFails(sql, "54001", "nesting limit");
    }
  }

  @Test
  void pollsForCancellationWhileTokenizing() {
    SqlException reason = new SqlException(SqlState.QUERY_CANCELED, "cancelled");
    AtomicInteger pollCount = new AtomicInteger();
    Runnable check =
        () -> {
          if (pollCount.incrementAndGet() > 2) {
            throw reason;
          }
        };
    assertThatThrownBy(
            () ->
                Cancellation.callWithCheck(
                    check, () -> SqlParser.parseStatements("1,".repeat(1000) + "/*")))
        .isSameAs(reason);
  }

  @Test
  @Timeout(20)
  void acceptsLongFlatStatements() {
    int count = 10_000;
    assertThat(
            ((Term.Logical) SqlParser.parseExpression("a = 0" + " OR a = 1".repeat(count)))
                .operands())
        .hasSize(count + 1);
    assertThat(
            ((Query.SetOperation)
                    SqlParser.parseQuery("SELECT 1" + " UNION ALL SELECT 1".repeat(count)).body())
                .operands())
        .hasSize(count + 1);
    assertThat(
            ((Query.ValueRows)
                    SqlParser.parseQuery("VALUES (1, 'a')" + ", (-2.5, NULL)".repeat(count)).body())
                .rows())
        .hasSize(count + 1);
  }
}
