package dev.convoy.types.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertThrows;

import dev.convoy.types.SqlException;
import dev.convoy.types.SqlType;
import java.util.HexFormat;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The SQLSTATEs are those of PostgreSQL 15. */
final class MalformedBinaryTest {
  /** The fields are the digit count, the weight, the sign, the scale and the digits. */
  @ParameterizedTest
  @CsvSource({
    "22P03, 0001 0000 0001 0000 000c",
    "22P03, 0001 0000 8000 0000 000c",
    "22P03, 0001 0000 0000 4000 000c",
    "22P03, 0001 0000 0000 ffff 000c",
    "22P03, 0001 0000 0000 0000 2710"
  })
  void refusesAMalformedNumeric(String expectedState, String fields) {
    assertRefused(SqlType.createNumeric(10, 1), expectedState, fields);
  }

  /** The fields are the dimensions, the flags, the element type, the bounds and the elements. */
  @ParameterizedTest
  @CsvSource({
    "22P03, ffffffff 00000000 00000017 00000001 00000001",
    "54000, 00000007 00000000 00000017 00000001 00000001",
    "22P03, 00000000 00000002 00000017",
    "22P03, 00000001 ffffffff 00000017 00000001 00000001 00000004 00000005",
    "22P03, 00000001 00000001 00000017 00000001 00000001 fffffffe",
    "22P03, 00000001 00000000 00000017 00000001 00000001 00000005 00000005"
  })
  void refusesAMalformedArray(String expectedState, String fields) {
    assertRefused(SqlType.createArray(SqlType.INTEGER), expectedState, fields);
  }

  private static void assertRefused(SqlType type, String expectedState, String fields) {
    byte[] bytes = HexFormat.of().parseHex(fields.replace(" ", ""));
    SqlException failure = assertThrows(SqlException.class, () -> BinaryFormat.parse(type, bytes));
    assertThat(failure.getState().getCode()).isEqualTo(expectedState);
  }
}
