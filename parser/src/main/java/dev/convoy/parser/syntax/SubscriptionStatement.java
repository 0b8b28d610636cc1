package dev.convoy.parser.syntax;

import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.util.List;
import java.util.Optional;

/**
 * A statement about a subscription.
 *
 * @param text the connection string, which may have a password, or the LSN to wait for; else empty
 */
public record SubscriptionStatement(
    Action action, String name, String text, List<String> publicationNames, List<Option> options) {
  /** SET PUBLICATION is a REFRESH with publication names. */
  public enum Action {
    CREATE,
    ENABLE,
    DISABLE,
    REFRESH,
    SET_CONNECTION,
    SET_OPTIONS,
    DROP,
    DROP_IF_EXISTS,
    WAIT
  }

  public String getCommandTag() {
    return switch (action) {
      case CREATE -> "CREATE SUBSCRIPTION";
      case ENABLE, DISABLE, REFRESH, SET_CONNECTION, SET_OPTIONS -> "ALTER SUBSCRIPTION";
      case DROP, DROP_IF_EXISTS -> "DROP SUBSCRIPTION";
      case WAIT -> "WAIT";
    };
  }

  public Optional<Option> findOption(String optionName) {
    return options.stream().filter(option -> option.name().equals(optionName)).findFirst();
  }

  /** Raises 0A000 for an option that is not among {@code supportedNames}. */
  public void checkOptions(String... supportedNames) {
    for (Option option : options) {
      if (!List.of(supportedNames).contains(option.name())) {
        throw new SqlException(
            SqlState.FEATURE_NOT_SUPPORTED,
            "subscription option \"%s\" is not supported here; the options are %s"
                .formatted(option.name(), String.join(", ", supportedNames)));
      }
    }
  }

  /** Omits the password. */
  @Override
  public String toString() {
    return getCommandTag() + " " + name;
  }
}
