package dev.convoy.optimizer.binder;

import dev.convoy.parser.syntax.Term;
import java.lang.reflect.RecordComponent;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Walks and compares syntax trees, which consist of records, lists and maps. */
final class SyntaxTrees {
  private static final ClassValue<List<RecordComponent>> COMPONENTS =
      new ClassValue<>() {
        @Override
        protected List<RecordComponent> computeValue(Class<?> type) {
          return List.of(type.getRecordComponents());
        }
      };

  private SyntaxTrees() {}

  /** Returns the nodes of {@code type} in {@code tree}, in preorder. */
  static <T> Stream<T> streamNodes(@Nullable Object tree, Class<T> type) {
    return Stream.concat(
        Stream.ofNullable(tree).filter(type::isInstance).map(type::cast),
        listChildren(tree).stream().flatMap(child -> streamNodes(child, type)));
  }

  /**
   * Returns whether two trees are equal but for the qualifiers of names and the casts of anything
   * but numbers. Bound expressions show those differences, but not all others.
   */
  static boolean hasSameSpelling(@Nullable Object first, @Nullable Object second) {
    Object left = removeDecoration(first);
    Object right = removeDecoration(second);
    List<?> leftChildren = listChildren(left);
    List<?> rightChildren = listChildren(right);
    if (leftChildren.isEmpty()) {
      return Objects.equals(left, right);
    }
    return !(left instanceof Record && !left.getClass().isInstance(right))
        && leftChildren.size() == rightChildren.size()
        && IntStream.range(0, leftChildren.size())
            .allMatch(index -> hasSameSpelling(leftChildren.get(index), rightChildren.get(index)));
  }

  private static @Nullable Object removeDecoration(@Nullable Object node) {
    return switch (node) {
      case Term.Name name -> name.parts().getLast();
      case Term.TypeCast(Term operand, _) when !(operand instanceof Term.NumberLiteral) ->
          removeDecoration(operand);
      case Term.FunctionCall call when call.name().equals("date") && call.arguments().size() == 1 ->
          removeDecoration(call.arguments().getFirst());
      case Term.FunctionCall call when !call.hasUserSchema() -> call.withoutSchema();
      case null, default -> node;
    };
  }

  private static List<?> listChildren(@Nullable Object node) {
    return switch (node) {
      case Term.StringLiteral _, Term.TextOffset _ -> List.of();
      case List<?> items -> items;
      case Map<?, ?> entries -> List.copyOf(entries.values());
      case Record record ->
          COMPONENTS.get(record.getClass()).stream()
              .map(component -> readComponent(record, component))
              .toList();
      case null, default -> List.of();
    };
  }

  private static @Nullable Object readComponent(Record record, RecordComponent component) {
    try {
      return component.getAccessor().invoke(record);
    } catch (ReflectiveOperationException failure) {
      throw new LinkageError("cannot read " + component, failure);
    }
  }
}
