package dev.convoy.types.function;

import dev.convoy.types.SqlException;
import dev.convoy.types.SqlType;
import java.util.List;

/**
 * The function {@code convoy_call}, through which system functions act on the node that evaluates
 * them.
 */
public final class NodeActions {
  public static final String FUNCTION_NAME = "convoy_call";

  /**
   * Runs an action for the session that {@code sessionKey} identifies, and returns whether it found
   * its target.
   */
  public interface Handler {
    boolean runAction(String sessionKey, String action, int target);
  }

  private static volatile Handler handler =
      (_, action, _) -> {
        throw SqlException.createUnsupported(action + " outside a node");
      };

  private NodeActions() {}

  /** Sets the handler of this process. */
  public static void installHandler(Handler nodeHandler) {
    handler = nodeHandler;
  }

  static void register(FunctionTable table) {
    table
        .define(
            FUNCTION_NAME,
            SqlType.BOOLEAN,
            List.of(SqlType.TEXT, SqlType.TEXT, SqlType.INTEGER),
            call -> handler.runAction(call.getText(0), call.getText(1), (int) call.getLong(2)))
        .markVolatile()
        .markFailing();
  }
}
