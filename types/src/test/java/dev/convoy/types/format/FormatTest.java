package dev.convoy.types.format;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.SqlType;
import dev.convoy.types.TypeKind;
import dev.convoy.types.io.ByteWriter;
import dev.convoy.types.time.EvaluationContext;
import dev.convoy.types.vector.FlatVector;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

final class FormatTest {
  private static final EvaluationContext CONTEXT = new EvaluationContext("Europe/Oslo", 0, 0);
  private static final Map<SqlType, List<String>> SAMPLES =
      Map.ofEntries(
          Map.entry(SqlType.BOOLEAN, List.of("t", "f")),
          Map.entry(SqlType.SMALLINT, List.of("-32768", "32767", "0")),
          Map.entry(SqlType.INTEGER, List.of("-2147483648", "10")),
          Map.entry(
              SqlType.BIGINT,
              List.of("-9223372036854775808", "999999999999999999", "1000000000000000000")),
          Map.entry(SqlType.createNumeric(12, 2), List.of("0.00", "-0.01", "9999999999.99")),
          Map.entry(
              SqlType.NUMERIC,
              List.of("0", "10000", "0.00001", "-1.500", "123456789012345678901234567890.123")),
          Map.entry(SqlType.REAL, List.of("0.1", "1e+06", "NaN")),
          Map.entry(SqlType.DOUBLE, List.of("-0", "0.1", "1.5e-05", "-Infinity")),
          Map.entry(SqlType.TEXT, List.of("", "blå")),
          Map.entry(new SqlType(TypeKind.CHAR, 3, 0, null), List.of("å  ", "abc")),
          Map.entry(
              SqlType.DATE, List.of("2024-02-29", "0001-01-01", "0044-03-15 BC", "-infinity")),
          Map.entry(SqlType.TIMESTAMP, List.of("1969-12-31 23:59:59.000001", "infinity")),
          Map.entry(
              SqlType.TIMESTAMPTZ, List.of("2026-01-01 00:00:00+01", "2026-07-01 12:00:00.5+02")),
          Map.entry(SqlType.INTERVAL, List.of("00:00:00", "-1 years -2 mons +3 days -04:05:06.7")),
          Map.entry(SqlType.UUID, List.of("a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11")),
          Map.entry(
              SqlType.createArray(SqlType.TEXT), List.of("{}", "{a,NULL,\"NULL\",\"b \\\"c\"}")));

  @Test
  void textAndBinaryFormsRoundTrip() {
    SAMPLES.forEach(
        (type, texts) ->
            texts.forEach(
                text -> {
                  FlatVector vector = parseBytes(type, text.getBytes(UTF_8));
                  ByteWriter binary = new ByteWriter();
                  BinaryFormat.createWriter(type).writeValue(vector, 0, binary);
                  assertThat(
                          TextFormat.format(
                              type, BinaryFormat.parse(type, binary.toByteArray()), CONTEXT))
                      .isEqualTo(text);
                }));
  }

  @Test
  void byteParsersAgreeWithGeneralParsersOnMutatedInput() {
    Random random = new Random(1);
    String alphabet = "0123456789 .-+:eTZ";
    SAMPLES.forEach(
        (type, texts) -> {
          for (int i = 0; i < 3000; i++) {
            StringBuilder mutated = new StringBuilder(texts.get(random.nextInt(texts.size())));
            int index = random.nextInt(mutated.length() + 1);
            String text =
                mutated
                    .replace(
                        index,
                        index + random.nextInt(2),
                        random.nextInt(4) == 0
                            ? ""
                            : String.valueOf(alphabet.charAt(random.nextInt(alphabet.length()))))
                    .toString();
            assertThat(getOutcome(() -> parseBytes(type, text.getBytes(UTF_8)).getValue(0)))
                .as("%s '%s'", type, text)
                .isEqualTo(getOutcome(() -> TextFormat.parse(type, text, CONTEXT)));
          }
        });
  }

  @Test
  void encodesNumericInGroupsOfFourDigits() {
    ByteWriter binary = new ByteWriter();
    BinaryFormat.createWriter(SqlType.NUMERIC)
        .writeValue(parseBytes(SqlType.NUMERIC, "-12345.60".getBytes(UTF_8)), 0, binary);
    assertThat(HexFormat.of().formatHex(binary.toByteArray()))
        .isEqualTo("0003" + "0001" + "4000" + "0002" + "0001" + "0929" + "1770");
  }

  @Test
  void rejectsMalformedUtf8AndZeroBytes() {
    for (byte value : new byte[] {0, (byte) 0x80, (byte) 0xC3}) {
      assertThat(getOutcome(() -> parseBytes(SqlType.TEXT, new byte[] {'a', value})))
          .isEqualTo(SqlState.CHARACTER_NOT_IN_REPERTOIRE);
    }
  }

  @Test
  void rejectsBinaryArrayOfAnotherElementType() {
    byte[] reals =
        HexFormat.of()
            .parseHex(
                "00000001" + "00000000" + "000002bc" + "0000000100000001" + "000000043f800000");
    assertThat(BinaryFormat.parse(SqlType.createArray(SqlType.REAL), reals))
        .isEqualTo(List.of(1.0));
    assertThatThrownBy(() -> BinaryFormat.parse(SqlType.createArray(SqlType.INTEGER), reals))
        .hasFieldOrPropertyWithValue("state", SqlState.DATATYPE_MISMATCH);
  }

  private static FlatVector parseBytes(SqlType type, byte[] bytes) {
    FlatVector vector = FlatVector.create(type);
    TextFormat.createParser(type, CONTEXT).parseValue(bytes, 0, bytes.length, vector);
    return vector;
  }

  private static Object getOutcome(Supplier<Object> action) {
    try {
      return action.get();
    } catch (SqlException error) {
      return error.getState();
    }
  }
}
