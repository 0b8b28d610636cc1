package dev.convoy.types.kernel;

import dev.convoy.types.Jsonb;
import dev.convoy.types.format.JsonStep;
import dev.convoy.types.vector.BinaryVector;
import dev.convoy.types.vector.BytesVector;
import dev.convoy.types.vector.LongVector;
import java.util.List;
import java.util.function.Predicate;

/** Fast paths that read jsonb values in their vector, without copying documents. */
public final class JsonbPaths {
  private JsonbPaths() {}

  /** Returns the values at {@code path}, as jsonb or as text according to the result vector. */
  public static FastPath createExtraction(List<JsonStep> path) {
    JsonStep[] steps = path.toArray(JsonStep[]::new);
    FlatOperand operand = new FlatOperand();
    return (arguments, result) -> {
      BinaryVector documents = (BinaryVector) operand.flatten(arguments[0]);
      byte[] bytes = documents.getBytes();
      int[] offsets = documents.getOffsets();
      int rowCount = result.getRowCount();
      result.clear();
      for (int row = 0; row < rowCount; row++) {
        long range = documents.isNull(row) ? -1 : ((long) offsets[row] << 32) | offsets[row + 1];
        for (int i = 0; i < steps.length && range >= 0; i++) {
          range = steps[i].findRange(bytes, (int) (range >>> 32), (int) range);
        }
        if (range < 0) {
          result.appendNull();
        } else {
          appendValue(bytes, (int) (range >>> 32), (int) range, (BytesVector) result);
        }
      }
      return true;
    };
  }

  private static void appendValue(byte[] bytes, int start, int end, BytesVector result) {
    Jsonb.Kind kind = Jsonb.readKind(bytes, start);
    if (result instanceof BinaryVector) {
      result.appendBytes(bytes, start, end - start);
    } else if (kind == Jsonb.Kind.NULL) {
      result.appendNull();
    } else if (kind.isScalar()) {
      result.appendBytes(bytes, start + 1, end - start - 1);
    } else {
      result.appendValue(new Jsonb(bytes, start, end).toString());
    }
  }

  /** Applies {@code predicate} to the first argument. */
  public static FastPath createTest(Predicate<Jsonb> predicate) {
    FlatOperand operand = new FlatOperand();
    return (arguments, result) -> {
      BinaryVector documents = (BinaryVector) operand.flatten(arguments[0]);
      long[] flags = ((LongVector) result).getValues();
      for (int row = 0; row < result.getRowCount(); row++) {
        flags[row] = !documents.isNull(row) && predicate.test(documents.borrowJsonb(row)) ? 1 : 0;
      }
      return true;
    };
  }
}
