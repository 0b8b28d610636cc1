package dev.convoy.types;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.types.format.TextFormat;
import dev.convoy.types.function.FunctionRegistry;
import dev.convoy.types.function.FunctionSignature;
import dev.convoy.types.numeric.DecimalPowers;
import dev.convoy.types.time.EvaluationContext;
import dev.convoy.types.vector.ConstantVector;
import dev.convoy.types.vector.Vector;
import java.math.BigDecimal;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Operations on very long values, on which a quadratic algorithm takes minutes. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class LongValueTest {
  @Test
  void searchesTextInLinearTime() {
    String text = "z".repeat(3_000_000);
    String target = "z".repeat(1_000_000) + "y";
    assertThat(callFunction("strpos", text + "y", target)).isEqualTo(2_000_001L);
    assertThat(callFunction("replace", text, target, "")).isEqualTo(text);
    assertThat(callFunction("string_to_array", text, target)).isEqualTo(List.of(text));
    String characters = "€".repeat(1_000_000) + "z";
    assertThat(callFunction("btrim", text, characters)).isEqualTo("");
    assertThat(callFunction("translate", text, characters, "e")).isEqualTo("");
  }

  @Test
  void cancelsPowerOfNumeric() {
    SqlException reason = new SqlException(SqlState.QUERY_CANCELED, "canceled");
    Runnable check =
        () -> {
          throw reason;
        };
    assertThatThrownBy(
            () ->
                Cancellation.callWithCheck(
                    check,
                    () ->
                        DecimalPowers.power(new BigDecimal("1.0002"), new BigDecimal(999_999_999))))
        .isSameAs(reason);
  }

  @Test
  void abbreviatesInvalidValueInError() {
    String text = "😀".repeat(1_000_000);
    assertThatThrownBy(() -> TextFormat.parse(SqlType.INTEGER, text, EvaluationContext.DEFAULT))
        .hasMessageStartingWith("invalid input syntax for type integer: \"😀")
        .hasMessageEndingWith("😀\"")
        .satisfies(failure -> assertThat(failure.getMessage().length()).isLessThan(5000));
  }

  private static @Nullable Object callFunction(String name, String... arguments) {
    FunctionSignature signature =
        FunctionRegistry.resolve(name, Collections.nCopies(arguments.length, SqlType.TEXT));
    return FunctionRegistry.createKernel(signature, List.of(), EvaluationContext.DEFAULT)
        .evaluate(
            Stream.of(arguments)
                .map(text -> ConstantVector.of(SqlType.TEXT, text, 1))
                .toArray(Vector[]::new),
            1)
        .getValue(0);
  }
}
