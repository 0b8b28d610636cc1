package dev.convoy.types.function;

import dev.convoy.types.SqlException;
import dev.convoy.types.SqlType;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The function {@code convoy_call}, through which system functions act on the node that evaluates
 * them.
 */
public final class NodeActions {
  public static final String FUNCTION_NAME = "convoy_call";

  /**
   * Takes a result of {@link #appendCheck}, the name of a sequence function, and that function's
   * arguments. Only the coordinator can evaluate it.
   */
  public static final String SEQUENCE_FUNCTION_NAME = "convoy_sequence";

  /**
   * Runs an action for the session that {@code sessionKey} identifies, and returns whether it found
   * its target.
   */
  public interface Handler {
    boolean runAction(String sessionKey, String action, int target);

    @Nullable Long callSequenceFunction(
        String sessionKey,
        SequenceCheck check,
        String functionName,
        String sequenceName,
        long value,
        boolean isCalled);
  }

  private static volatile @Nullable Handler handler;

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
            call -> getHandler().runAction(call.getText(0), call.getText(1), (int) call.getLong(2)))
        .markVolatile()
        .markFailing();
    table
        .define(
            SEQUENCE_FUNCTION_NAME,
            SqlType.BIGINT,
            List.of(SqlType.TEXT, SqlType.TEXT, SqlType.TEXT, SqlType.BIGINT, SqlType.BOOLEAN),
            NodeActions::callSequenceFunction)
        .markVolatile()
        .markFailing();
  }

  /** Returns the first argument of {@link #SEQUENCE_FUNCTION_NAME}. */
  public static String appendCheck(String sessionKey, SequenceCheck check) {
    return sessionKey + ' ' + check.name();
  }

  private static @Nullable Long callSequenceFunction(Arguments call) {
    String caller = call.getText(0);
    int separatorIndex = caller.indexOf(' ');
    return getHandler()
        .callSequenceFunction(
            caller.substring(0, separatorIndex),
            SequenceCheck.valueOf(caller.substring(separatorIndex + 1)),
            call.getText(1),
            call.getText(2),
            call.getLong(3),
            Boolean.TRUE.equals(call.getValue(4)));
  }

  private static Handler getHandler() {
    return Optional.ofNullable(handler)
        .orElseThrow(() -> SqlException.createUnsupported("a system function outside a node"));
  }
}
