package dev.convoy.types.function;

import static java.lang.foreign.ValueLayout.JAVA_DOUBLE;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.function.DoubleBinaryOperator;
import java.util.function.DoubleUnaryOperator;

/**
 * The C library's transcendental functions, which PostgreSQL calls too. Those of {@link Math}
 * differ from them in the last digit.
 */
final class LibraryMath {
  private static final Linker LINKER = Linker.nativeLinker();
  private static final MethodHandle UNARY_CALL =
      LINKER.downcallHandle(
          FunctionDescriptor.of(JAVA_DOUBLE, JAVA_DOUBLE), Linker.Option.critical(false));
  private static final MethodHandle BINARY_CALL =
      LINKER.downcallHandle(
          FunctionDescriptor.of(JAVA_DOUBLE, JAVA_DOUBLE, JAVA_DOUBLE),
          Linker.Option.critical(false));

  private LibraryMath() {}

  static DoubleUnaryOperator findUnary(String name) {
    MemorySegment address = LINKER.defaultLookup().findOrThrow(name);
    return value -> {
      try {
        return (double) UNARY_CALL.invokeExact(address, value);
      } catch (Throwable e) {
        throw new IllegalStateException(name + " failed", e);
      }
    };
  }

  static DoubleBinaryOperator findBinary(String name) {
    MemorySegment address = LINKER.defaultLookup().findOrThrow(name);
    return (left, right) -> {
      try {
        return (double) BINARY_CALL.invokeExact(address, left, right);
      } catch (Throwable e) {
        throw new IllegalStateException(name + " failed", e);
      }
    };
  }
}
