package dev.convoy.correctness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.testing.ReferenceServer;
import dev.convoy.testing.SqlClient;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.SqlType;
import dev.convoy.types.format.TextFormat;
import dev.convoy.types.function.FunctionRegistry;
import dev.convoy.types.function.FunctionSignature;
import dev.convoy.types.time.EvaluationContext;
import dev.convoy.types.vector.ConstantVector;
import dev.convoy.types.vector.Vector;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/**
 * Compares {@code to_char}, {@code to_date} and {@code to_timestamp} with PostgreSQL on generated
 * templates and mistyped texts. A call has the same value, fails in both systems, or raises 0A000.
 */
final class RandomTemplateTest {
  private static final EvaluationContext CONTEXT = new EvaluationContext("America/St_Johns", 0, 0);
  private static final String FAILURE = "an error";
  private static final String READABLE_FIELDS =
      "YYYY YYYY yyyy YYY YY Y MM MM mm Mon MONTH month DD DD dd DDD Dy Day HH24 HH24 HH12 HH MI SS MS"
          + " US FF1 FF3 FF6 AM pm A.M. BC ad B.C. TZH TZM tzh FX";
  private static final String OTHER_FIELDS =
      "Y,YYY IYYY IYY IY I IW ID IDDD D d W WW CC J Q RM rm SSSS SSSSS TZ tz OF of MON DAY dy a.d."
          + " p.m. Yyyy Mm Dd Hh24 Am";
  private static final List<String> LITERALS =
      List.of(
          "",
          "",
          "",
          " ",
          " ",
          " ",
          "-",
          "-",
          ":",
          ".",
          "/",
          ", ",
          "  ",
          "T",
          "\"T\"",
          "\"of \"",
          "\\\"",
          "\"a\\\"b\"",
          "\"\"",
          "1",
          "é",
          "FM",
          "\\",
          "\"");
  private static final String TIMESTAMPS =
      "2026-03-04 13:05:09.250400|2024-12-31 00:00:00|1999-01-01 12:59:59.999999|2011-11-22 23:01:02.003"
          + "|0044-03-15 01:02:03 BC|0001-12-31 BC|12345-06-21 11:11:11.5|1900-05-13 04:30|2021-01-03";
  private static final String INTERVALS =
      "0|1 year 2 mons 3 days 04:05:06.789|-1 year -2 mons -3 days -04:05:06.0789|-00:00:00.000012"
          + "|36 hours|-13 hours|2011 years|-2 years|-11 mons 400 days|123456 years 12:00";
  private static final String NUMBERS =
      "0|0|1|-1|12|-485|78|1234|1234567|-2147483647|0.5|-0.5|0.04|-0.004|0.1|1.005|12.5|-148.5|99.995"
          + "|100|1200.10|0.000123|123456789.123456789|12345678901234567890.5|1e15|3e30";
  private static final String NUMBER_PARTS =
      "9|9|9|0|,|G|.|D|FM|fm|S|s|MI|mi|PL|SG|PR|pr|TH|th|L|B|b|C|SP|V|EEEE|RN|E|Fm|Mi| |$|%|x|\"a b\"|\\\"";
  private static final String MISTYPED_CHARACTERS = "0123456789   --::.+/,TAPM";

  /** PostgreSQL continues in the next month or year if it has no year, or has a month and DDD. */
  private static final Pattern MISSING_DAY = Pattern.compile("^day \\d+ of year|year 0, month");

  private static SqlClient reference;

  private record Call(String name, SqlType type, String text, String template) {
    String getSql() {
      return "%s('%s'::%s, '%s')".formatted(name, text, type, template);
    }
  }

  @BeforeAll
  static void connectReference() throws IOException, SQLException {
    reference = new SqlClient(ReferenceServer.getShared().connect());
    reference.execute("SET TIME ZONE '" + CONTEXT.timeZone() + "'");
  }

  @AfterAll
  static void closeReference() throws SQLException {
    reference.close();
  }

  @Test
  void formatsTimes() {
    compareCalls(
        random -> {
          SqlType type =
              pickItem(random, List.of(SqlType.TIMESTAMP, SqlType.TIMESTAMPTZ, SqlType.INTERVAL));
          return new Call(
              "to_char",
              type,
              pickPart(random, type.equals(SqlType.INTERVAL) ? INTERVALS : TIMESTAMPS),
              createTimeTemplate(random, READABLE_FIELDS + " " + OTHER_FIELDS, 3));
        });
  }

  @Test
  void readsTimes() {
    compareCalls(
        random -> {
          String template = createTimeTemplate(random, READABLE_FIELDS, 6);
          String text =
              evaluateReference(
                  new Call("to_char", SqlType.TIMESTAMPTZ, pickPart(random, TIMESTAMPS), template));
          for (int count = random.nextInt(3); count > 0; count--) {
            int start = random.nextInt(text.length() + 1);
            int characterIndex = random.nextInt(MISTYPED_CHARACTERS.length());
            text =
                text.substring(0, start)
                    + (random.nextBoolean() ? MISTYPED_CHARACTERS.charAt(characterIndex) : "")
                    + text.substring(Math.min(text.length(), start + random.nextInt(3)));
          }
          return new Call(
              random.nextInt(4) == 0 ? "to_date" : "to_timestamp", SqlType.TEXT, text, template);
        });
  }

  @Test
  void formatsNumbers() {
    compareCalls(
        random -> {
          List<String> parts = new ArrayList<>(List.of(pickPart(random, "||FM|FM|S|FMS|L|MI|SG")));
          for (int count = random.nextInt(random.nextInt(8) == 0 ? 24 : 6); count > 0; count--) {
            parts.add(pickPart(random, "9|9|9|9|0|,9"));
          }
          if (random.nextBoolean()) {
            parts.add(".");
            for (int count = random.nextInt(random.nextInt(8) == 0 ? 20 : 4); count > 0; count--) {
              parts.add(pickPart(random, "9|9|0"));
            }
          }
          parts.add(pickPart(random, "|||||S|MI|PR|PL|th| kg"));
          for (int count = random.nextInt(-1, 3); count > 0; count--) {
            parts.add(random.nextInt(parts.size() + 1), pickPart(random, NUMBER_PARTS));
          }
          String number = pickPart(random, NUMBERS);
          SqlType type =
              pickItem(
                  random, List.of(SqlType.NUMERIC, SqlType.DOUBLE, SqlType.REAL, SqlType.INTEGER));
          if (type.equals(SqlType.INTEGER) && !number.matches("-?\\d+")) {
            type = SqlType.NUMERIC;
          } else if (type.equals(SqlType.DOUBLE) && random.nextInt(10) == 0) {
            number = pickPart(random, "NaN|Infinity|-Infinity|-0");
          }
          return new Call("to_char", type, number, String.join("", parts));
        });
  }

  private static String createTimeTemplate(SplittableRandom random, String fields, int maxCount) {
    return Stream.generate(
            () ->
                pickPart(random, "|||||||||FM|FM|fm|TM")
                    + pickItem(random, List.of(fields.split(" ")))
                    + pickPart(random, "|||||||||||||th|TH|SP")
                    + pickItem(random, LITERALS))
        .limit(random.nextInt(maxCount) + 1)
        .collect(Collectors.joining("", pickPart(random, "|||||||| |FX|-|\"on\" "), ""));
  }

  private static void compareCalls(Function<SplittableRandom, Call> generator) {
    List<String> failures = new ArrayList<>();
    int firstSeed = Integer.getInteger("random.firstSeed", 0);
    int callCount = Integer.getInteger("random.queryCount", 10_000);
    int valueCount = 0;
    for (int seed = firstSeed; seed < firstSeed + callCount && failures.size() < 25; seed++) {
      Call call = generator.apply(new SplittableRandom(seed));
      String actual;
      try {
        actual = evaluateCall(call);
        valueCount++;
      } catch (SqlException failure) {
        if (failure.getState() == SqlState.FEATURE_NOT_SUPPORTED
            || MISSING_DAY.matcher(failure.getMessage()).find()) {
          continue;
        }
        actual = FAILURE;
      }
      String expected = evaluateReference(call);
      if (!actual.equals(expected)) {
        failures.add("%s: expected [%s], got [%s]".formatted(call.getSql(), expected, actual));
      }
    }
    assertThat(String.join("\n", failures)).isEmpty();
    assertThat(valueCount).isGreaterThan(callCount / 3);
  }

  private static String evaluateCall(Call call) {
    FunctionSignature signature =
        FunctionRegistry.resolve(call.name(), List.of(call.type(), SqlType.TEXT));
    Vector[] arguments = {
      ConstantVector.of(call.type(), TextFormat.parse(call.type(), call.text(), CONTEXT), 1),
      ConstantVector.of(SqlType.TEXT, call.template(), 1)
    };
    Object value =
        FunctionRegistry.createKernel(signature, List.of(), CONTEXT)
            .evaluate(arguments, 1)
            .getValue(0);
    return value == null ? "NULL" : TextFormat.format(signature.resultType(), value, CONTEXT);
  }

  private static String evaluateReference(Call call) {
    try {
      return reference.queryValue("SELECT coalesce(" + call.getSql() + "::text, 'NULL')");
    } catch (SQLException failure) {
      assertThat(failure.getSQLState()).as(call.getSql()).matches("22...|42601|0A000");
      return FAILURE;
    }
  }

  private static String pickPart(SplittableRandom random, String alternatives) {
    return pickItem(random, List.of(alternatives.split("\\|", -1)));
  }

  private static <T> T pickItem(SplittableRandom random, List<T> items) {
    return items.get(random.nextInt(items.size()));
  }
}
