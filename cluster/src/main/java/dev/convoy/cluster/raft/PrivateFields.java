package dev.convoy.cluster.raft;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.lang.reflect.Field;
import java.util.Objects;
import java.util.stream.Stream;

/** Reads and writes the fields for which JRaft and its Disruptor have no accessor. */
final class PrivateFields {
  private PrivateFields() {}

  /** {@code target} is a class for a static field. */
  static <T> T readField(Object target, String name, Class<T> type) {
    try {
      return type.cast(findField(target, name).get(target));
    } catch (IllegalAccessException e) {
      throw new LinkageError("cannot read the field " + name, e);
    }
  }

  static void writeField(Object target, String name, Object value) {
    try {
      findField(target, name).set(target, value);
    } catch (IllegalAccessException e) {
      throw new LinkageError("cannot write the field " + name, e);
    }
  }

  static VarHandle findHandle(Class<?> owner, String name, Class<?> type) {
    try {
      return MethodHandles.privateLookupIn(owner, MethodHandles.lookup())
          .findVarHandle(owner, name, type);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError(owner.getName() + " has no field " + name, e);
    }
  }

  /** Finds a field of the class {@code eventName}, which is nested in {@code owner}. */
  static VarHandle findEventField(Class<?> owner, String eventName, String name, Class<?> type) {
    return findHandle(
        Stream.of(owner.getDeclaredClasses())
            .filter(nested -> nested.getSimpleName().equals(eventName))
            .findFirst()
            .orElseThrow(),
        name,
        type);
  }

  private static Field findField(Object target, String name) {
    Class<?> owner = target instanceof Class<?> type ? type : target.getClass();
    Field field =
        Stream.<Class<?>>iterate(owner, Objects::nonNull, Class::getSuperclass)
            .flatMap(type -> Stream.of(type.getDeclaredFields()))
            .filter(candidate -> candidate.getName().equals(name))
            .findFirst()
            .orElseThrow(() -> new LinkageError(owner.getName() + " has no field " + name));
    field.setAccessible(true);
    return field;
  }
}
