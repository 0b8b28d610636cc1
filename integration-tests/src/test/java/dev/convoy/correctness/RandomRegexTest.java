package dev.convoy.correctness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.testing.QueryOutcome;
import dev.convoy.testing.ReferenceServer;
import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Compares random patterns with PostgreSQL: matches, groups, replacements and errors. */
final class RandomRegexTest {
  private static final List<String> ATOMS =
      List.of(
          "a",
          "a",
          "a",
          "b",
          "b",
          "ab",
          "c",
          ".",
          ".",
          "[ab]",
          "[^a]",
          "\\w",
          "\\W",
          "\\d",
          "\\D",
          "\\s",
          "é",
          "A",
          "[[:upper:]]",
          "[^\\d]",
          " ",
          "\\n",
          "\\x20AC");
  private static final List<String> ANCHORS =
      List.of("^", "$", "\\A", "\\Z", "\\m", "\\M", "\\y", "\\Y", "[[:<:]]");
  private static final List<String> QUANTIFIERS =
      List.of(
          "*", "+", "?", "*?", "+?", "??", "{2}", "{0,2}", "{1,2}?", "{2,}", "{1,1}", "{1,1}?",
          "{0}", "{1}?");
  private static final List<String> SYNTAX =
      List.of(
          "[",
          "[",
          "]",
          "]",
          "^",
          "-",
          "\\",
          "\\",
          "(",
          ")",
          "?",
          "{",
          "}",
          ",",
          "0",
          "1",
          "8",
          "a",
          "b",
          "c",
          "d",
          "x",
          "B",
          "*",
          "|",
          "#",
          " ",
          "\n",
          "[:alpha:]",
          "[.a.]",
          "[=b=]",
          "(?#",
          "(?i)",
          "(?x)",
          "***=",
          "***:",
          ":",
          "<",
          "$",
          "é");
  private static final List<String> CHARACTERS =
      List.of("a", "a", "a", "a", "b", "b", "b", "c", "A", "1", " ", "\n", "é", "€", "-", "]");
  private static final List<String> FLAGS = List.of("", "", "", "", "i", "n", "p", "w", "x", "ni");

  @Test
  void matchesReference() throws IOException, SQLException {
    List<String> failures = new ArrayList<>();
    try (Connection reference = ReferenceServer.getShared().connect();
        Connection convoy = TestCluster.getShared().connect(1)) {
      new SqlClient(reference).execute("SET statement_timeout = '2s'");
      int firstSeed = Integer.getInteger("random.firstSeed", 0);
      for (int seed = firstSeed;
          seed < firstSeed + Integer.getInteger("random.queryCount", 1000) && failures.size() < 10;
          seed++) {
        String sql = createQuery(new SplittableRandom(seed));
        QueryOutcome expected = QueryOutcome.execute(reference, sql).sortRows();
        if (expected.getSqlState().equals("57014")) {
          continue;
        }
        QueryOutcome actual = QueryOutcome.execute(convoy, sql).sortRows();
        if (!actual.isEquivalent(expected)) {
          failures.add(
              ("seed " + seed + ": " + sql + " " + actual.describeDifference(expected))
                  .replace("\n", "\\n"));
        }
      }
    }
    assertThat(String.join("\n", failures)).isEmpty();
  }

  private static String createQuery(SplittableRandom random) {
    String pattern =
        random.nextInt(4) == 0
            ? joinRandom(random, 8, () -> pickItem(random, SYNTAX))
            : createPattern(random, 2);
    String subjects =
        Stream.generate(
                () -> "('" + joinRandom(random, 9, () -> pickItem(random, CHARACTERS)) + "')")
            .limit(8)
            .collect(Collectors.joining(","));
    return "SELECT s, regexp_like(s, p, f), regexp_match(s, p, f), regexp_replace(s, p, '<\\&|\\1|\\2>', f || 'g'), regexp_split_to_array(s, p, f), similar_to_escape(p) FROM (VALUES ('%s', '%s')) patterns(p, f), (VALUES %s) subjects(s)"
        .formatted(pattern, pickItem(random, FLAGS), subjects);
  }

  private static String createPattern(SplittableRandom random, int depth) {
    String branch =
        createTerm(random, depth) + joinRandom(random, 3, () -> createTerm(random, depth));
    return random.nextInt(5) == 0
        ? branch + "|" + (random.nextInt(8) == 0 ? "" : createPattern(random, depth))
        : branch;
  }

  private static String createTerm(SplittableRandom random, int depth) {
    String quantifier = random.nextBoolean() ? pickItem(random, QUANTIFIERS) : "";
    return switch (random.nextInt(depth == 0 ? 12 : 22)) {
      case 0 -> pickItem(random, ANCHORS);
      case 12 ->
          pickItem(random, List.of("(?=", "(?!", "(?<=", "(?<!"))
              + createPattern(random, depth - 1)
              + ")";
      case 13 -> "(" + createPattern(random, 0) + ")" + (depth == 2 ? "\\1" : "") + quantifier;
      case 14, 15 -> "(?:" + createPattern(random, depth - 1) + ")" + quantifier;
      case 16, 17, 18, 19, 20, 21 ->
          "("
              + createPattern(random, depth - 1)
              + (random.nextInt(30) == 0 ? "\\1" : "")
              + ")"
              + quantifier;
      default -> pickItem(random, ATOMS) + quantifier;
    };
  }

  private static String joinRandom(SplittableRandom random, int countLimit, Supplier<String> part) {
    return Stream.generate(part).limit(random.nextInt(countLimit)).collect(Collectors.joining());
  }

  private static String pickItem(SplittableRandom random, List<String> items) {
    return items.get(random.nextInt(items.size()));
  }
}
