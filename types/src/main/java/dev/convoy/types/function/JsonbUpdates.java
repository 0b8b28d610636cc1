package dev.convoy.types.function;

import static dev.convoy.types.SqlType.BOOLEAN;
import static dev.convoy.types.SqlType.INTEGER;
import static dev.convoy.types.SqlType.JSONB;
import static dev.convoy.types.SqlType.TEXT;
import static dev.convoy.types.function.JsonAccessors.TEXT_ARRAY;

import dev.convoy.types.Jsonb;
import dev.convoy.types.Jsonb.Kind;
import dev.convoy.types.JsonbBuilder;
import dev.convoy.types.JsonbCursor;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.SqlType;
import dev.convoy.types.WorkingMemory;
import dev.convoy.types.format.JsonStep;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The functions that return a changed copy of a jsonb value. */
final class JsonbUpdates {
  private enum Action {
    DELETE,
    REPLACE,
    REPLACE_OR_ADD,
    INSERT_BEFORE,
    INSERT_AFTER
  }

  /** An {@code action} at the end of {@code path}. All earlier steps must exist. */
  private record PathUpdate(List<?> path, Action action, Jsonb value, WorkingMemory memory) {
    Jsonb updateDocument(Jsonb document) {
      checkContainer(document, action == Action.DELETE ? "delete path in" : "set path in");
      if (path.isEmpty() || (document.getChildCount() == 0 && !addsMissing())) {
        return document;
      }
      Jsonb updated = updateValue(document, 0);
      return action != Action.DELETE && value.isDeeperThan(Jsonb.MAX_DEPTH - path.size())
          ? updated.requireDepth()
          : updated;
    }

    private boolean addsMissing() {
      return action != Action.DELETE && action != Action.REPLACE;
    }

    private Jsonb updateValue(Jsonb target, int depth) {
      if (!(path.get(depth) instanceof String step)) {
        throw new SqlException(
            SqlState.NULL_VALUE_NOT_ALLOWED,
            "path element at position " + (depth + 1) + " is null");
      }
      return switch (target.getKind()) {
        case OBJECT -> updateObject(target.copyMembers(memory), step, depth);
        case ARRAY -> updateArray(target.copyChildren(memory), step, depth);
        default -> target;
      };
    }

    private Jsonb updateObject(Map<String, Jsonb> members, String key, int depth) {
      if (depth + 1 < path.size()) {
        members.computeIfPresent(key, (_, child) -> updateValue(child, depth + 1));
        return Jsonb.createObject(members);
      }
      switch (action) {
        case DELETE -> members.remove(key);
        case REPLACE -> members.replace(key, value);
        case REPLACE_OR_ADD -> members.put(key, value);
        case INSERT_BEFORE, INSERT_AFTER -> {
          if (members.put(key, value) != null) {
            throw new SqlException(SqlState.INVALID_PARAMETER_VALUE, "cannot replace existing key");
          }
        }
      }
      return Jsonb.createObject(members);
    }

    private Jsonb updateArray(List<Jsonb> elements, String step, int depth) {
      long position = JsonStep.parseIndex(step);
      if (position == JsonStep.NO_INDEX) {
        throw new SqlException(
            SqlState.INVALID_TEXT_REPRESENTATION,
            "path element at position " + (depth + 1) + " is not an integer: \"" + step + "\"");
      }
      int index = (int) (position < 0 ? position + elements.size() : position);
      boolean isLastStep = depth + 1 == path.size();
      if (index < 0 || index >= elements.size()) {
        if (isLastStep && addsMissing()) {
          elements.add(index < 0 ? 0 : elements.size(), value);
        }
      } else if (!isLastStep) {
        elements.set(index, updateValue(elements.get(index), depth + 1));
      } else {
        switch (action) {
          case DELETE -> elements.remove(index);
          case REPLACE, REPLACE_OR_ADD -> elements.set(index, value);
          case INSERT_BEFORE -> elements.add(index, value);
          case INSERT_AFTER -> elements.add(index + 1, value);
        }
      }
      return Jsonb.createArray(elements);
    }
  }

  private JsonbUpdates() {}

  static void register(FunctionTable table) {
    defineOperator(
        table,
        "||",
        "jsonb_concat",
        JSONB,
        call -> concatenateValues(call.getJsonb(0), call.getJsonb(1)));
    defineOperator(
        table,
        "-",
        "jsonb_delete",
        TEXT,
        call -> deleteKeys(call.getJsonb(0), List.of(call.getText(1))));
    defineOperator(
        table,
        "-",
        "jsonb_delete",
        TEXT_ARRAY,
        call -> deleteKeys(call.getJsonb(0), call.getElements(1)));
    defineOperator(
        table,
        "-",
        "jsonb_delete",
        INTEGER,
        call -> deleteElement(call.getJsonb(0), call.getLong(1)));
    defineOperator(
        table, "#-", "jsonb_delete_path", TEXT_ARRAY, call -> updatePath(call, Action.DELETE));
    List<SqlType> types = List.of(JSONB, TEXT_ARRAY, JSONB, BOOLEAN);
    table.define("jsonb_set", JSONB, types, JsonbUpdates::setPath).requireOnly(3).markFailing();
    table
        .define(
            "jsonb_insert",
            JSONB,
            types,
            call ->
                updatePath(
                    call,
                    call.hasValue(3) && Boolean.TRUE.equals(call.getValue(3))
                        ? Action.INSERT_AFTER
                        : Action.INSERT_BEFORE))
        .requireOnly(3)
        .markFailing();
    table
        .define(
            "jsonb_set_lax",
            JSONB,
            List.of(JSONB, TEXT_ARRAY, JSONB, BOOLEAN, TEXT),
            JsonbUpdates::setPathLax)
        .requireOnly(3)
        .acceptNulls()
        .markFailing();
    table.define("jsonb_strip_nulls", JSONB, List.of(JSONB), call -> stripNulls(call.getJsonb(0)));
  }

  private static void defineOperator(
      FunctionTable table, String symbol, String name, SqlType rightType, Overload.Body body) {
    table
        .define(symbol + " " + name, JSONB, List.of(JSONB, rightType), body)
        .withCanonicalName(name)
        .markFailing();
  }

  private static Jsonb updatePath(Arguments call, Action action) {
    try (WorkingMemory memory = new WorkingMemory()) {
      return new PathUpdate(
              call.getElements(1), action, call.hasValue(2) ? call.getJsonb(2) : Jsonb.NULL, memory)
          .updateDocument(call.getJsonb(0));
    }
  }

  private static Jsonb setPath(Arguments call) {
    return updatePath(
        call,
        call.hasValue(3) && Boolean.FALSE.equals(call.getValue(3))
            ? Action.REPLACE
            : Action.REPLACE_OR_ADD);
  }

  private static @Nullable Jsonb setPathLax(Arguments call) {
    if (!call.hasValue(0) || !call.hasValue(1) || (call.getCount() > 3 && !call.hasValue(3))) {
      return null;
    }
    boolean hasNullTreatment = call.getCount() > 4 && !call.hasValue(4);
    return switch (hasNullTreatment
        ? ""
        : call.hasValue(2) ? "use_json_null" : call.getText(4, "use_json_null")) {
      case "use_json_null" -> setPath(call);
      case "delete_key" -> updatePath(call, Action.DELETE);
      case "return_target" -> call.getJsonb(0);
      case "raise_exception" ->
          throw new SqlException(SqlState.NULL_VALUE_NOT_ALLOWED, "JSON value must not be null");
      default ->
          throw new SqlException(
              SqlState.INVALID_PARAMETER_VALUE,
              "null_value_treatment must be delete_key, return_target, use_json_null or raise_exception");
    };
  }

  private static Jsonb concatenateValues(Jsonb left, Jsonb right) {
    try (WorkingMemory memory = new WorkingMemory()) {
      if (left.getKind() == Kind.OBJECT && right.getKind() == Kind.OBJECT) {
        Map<String, Jsonb> members = left.copyMembers(memory);
        members.putAll(right.copyMembers(memory));
        return Jsonb.createObject(members);
      }
      return Jsonb.createArray(
          Stream.of(left, right)
              .flatMap(
                  value ->
                      value.getKind() == Kind.ARRAY
                          ? value.copyChildren(memory).stream()
                          : Stream.of(requireElementDepth(value)))
              .toList());
    }
  }

  private static Jsonb requireElementDepth(Jsonb element) {
    if (element.isDeeperThan(Jsonb.MAX_DEPTH - 1)) {
      throw Jsonb.createDepthError(null);
    }
    return element;
  }

  private static Jsonb deleteKeys(Jsonb document, List<?> keys) {
    checkContainer(document, "delete from");
    try (WorkingMemory memory = new WorkingMemory()) {
      if (document.getKind() == Kind.ARRAY) {
        List<Jsonb> elements = document.copyChildren(memory);
        Set<?> keySet = new HashSet<>(keys);
        elements.removeIf(
            element -> element.getKind() == Kind.STRING && keySet.contains(element.getText()));
        return Jsonb.createArray(elements);
      }
      Map<String, Jsonb> members = document.copyMembers(memory);
      keys.forEach(members::remove);
      return Jsonb.createObject(members);
    }
  }

  private static Jsonb deleteElement(Jsonb document, long index) {
    checkContainer(document, "delete from");
    if (document.getKind() == Kind.OBJECT) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE, "cannot delete from object using integer index");
    }
    try (WorkingMemory memory = new WorkingMemory()) {
      return new PathUpdate(List.of(Long.toString(index)), Action.DELETE, Jsonb.NULL, memory)
          .updateDocument(document);
    }
  }

  private static Jsonb stripNulls(Jsonb document) {
    try (JsonbBuilder builder = new JsonbBuilder(0)) {
      JsonbCursor cursor = new JsonbCursor(document);
      do {
        Kind kind = cursor.getValue().getKind();
        if (cursor.isContainerEnd()) {
          builder.finishContainer();
        } else if (kind != Kind.NULL || !cursor.isMemberStart()) {
          if (cursor.isMemberStart()) {
            builder.addKey(cursor.getKey());
          }
          if (kind.isScalar()) {
            builder.addScalar(kind, cursor.getValue().getText());
          } else {
            builder.startContainer(kind);
          }
        }
      } while (cursor.advance());
      return builder.build();
    }
  }

  private static void checkContainer(Jsonb document, String operation) {
    if (document.getKind().isScalar()) {
      throw new SqlException(SqlState.INVALID_PARAMETER_VALUE, "cannot " + operation + " scalar");
    }
  }
}
