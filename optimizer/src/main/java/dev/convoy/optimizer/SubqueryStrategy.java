package dev.convoy.optimizer;

import dev.convoy.types.Tag;
import java.util.Locale;

/** The values of the setting {@code convoy.subquery_strategy}. */
@Tag("SubqueryStrategy")
public enum SubqueryStrategy {
  AUTO,
  UNNEST,
  MAGIC_SET,
  BATCHED_APPLY;

  /** Returns the name that the setting and EXPLAIN use. */
  public String getSettingValue() {
    return name().toLowerCase(Locale.ROOT);
  }

  /**
   * Returns the strategy of the Choice form {@code formName}. Specialized forms count as UNNEST,
   * unless they send bindings to the inner rows.
   */
  public static SubqueryStrategy classifyForm(String formName) {
    return switch (formName) {
      case "batched_apply", "bounded_average" -> BATCHED_APPLY;
      case "magic_set" -> MAGIC_SET;
      default -> UNNEST;
    };
  }
}
