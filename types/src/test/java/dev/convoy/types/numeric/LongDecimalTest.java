package dev.convoy.types.numeric;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class LongDecimalTest {
  private static final String DIGITS = new BigInteger(20_000, new Random(1)).toString();

  @ParameterizedTest
  @ValueSource(strings = {"#", "-#", "+#.", "#.#", "-.000#", "00#e-7", "-#.5E+12", "1.#e9000"})
  void parsesLongTextLikeTheJdk(String template) {
    String text = template.replace("#", DIGITS);
    assertThat(Decimals.parseText(text)).isEqualTo(Decimals.checkRange(new BigDecimal(text)));
  }

  @ParameterizedTest
  @ValueSource(strings = {"#e2147483647", "#.5e-2147483648", "1e#", "0.###"})
  void refusesTextPastTheLimits(String template) {
    assertThatThrownBy(() -> Decimals.parseText(template.replace("#", DIGITS)))
        .hasMessage("value overflows numeric format");
  }

  @Test
  void refusesMillionsOfDigitsWithoutParsingThem() {
    assertThatThrownBy(() -> Decimals.parseText("7".repeat(30_000_000)))
        .hasMessage("value overflows numeric format");
  }

  @Test
  void computesLogarithmsOfLongValues() {
    assertThat(DecimalPowers.ln(Decimals.parseText("7".repeat(120_000))))
        .isEqualTo("276309.95984485720");
    assertThat(
            DecimalPowers.log(
                new BigDecimal("1." + "0".repeat(50) + "3".repeat(50)), BigDecimal.TWO))
        .isEqualTo(
            "207944154167983592825169636437452970422650040308079.0022513359626566010469033335182997472623493958671765917412195139181832391713900167521287760982399381");
  }
}
