package dev.convoy.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import dev.convoy.testing.Resources;
import dev.convoy.types.io.Appended;
import dev.convoy.types.io.Tags;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * {@link dev.convoy.types.io.RecordCodec} stores tags and positions, so a changed tag or component
 * makes data directories unreadable. {@code stored-layouts.txt} has the layouts of all releases.
 * Never change or remove one of its lines.
 */
class StoredLayoutTest {
  private final Set<Class<?>> visitedTypes = new HashSet<>();
  private final Set<String> layouts = new TreeSet<>();

  @Test
  void decodesEveryReleasedLayout() {
    new ClassFileImporter()
        .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
        .importPackages("dev.convoy")
        .forEach(type -> visitType(type.reflect()));
    assertThat(
            Resources.readText("/stored-layouts.txt")
                .lines()
                .filter(line -> !layouts.contains(line)))
        .as("released layouts that no type has")
        .isEmpty();
  }

  /** Records the layouts that {@code type} reaches, and returns its name. */
  private String visitType(Type type) {
    if (type instanceof ParameterizedType generic) {
      return ((Class<?>) generic.getRawType()).getSimpleName()
          + Stream.of(generic.getActualTypeArguments()).map(this::visitType).toList();
    }
    if (!(type instanceof Class<?> rawType)) {
      return type.getTypeName();
    }
    String name = Tags.getTag(rawType);
    if (!visitedTypes.add(rawType)) {
      return name;
    }
    if (rawType.isEnum()) {
      for (Object constant : rawType.getEnumConstants()) {
        layouts.add(name + "." + Tags.getTag((Enum<?>) constant));
      }
    } else if (rawType.isRecord()) {
      List<RecordComponent> components = List.of(rawType.getRecordComponents());
      List<String> types =
          components.stream().map(RecordComponent::getGenericType).map(this::visitType).toList();
      layouts.add(name + types);
      for (int index = components.size() - 1;
          index >= 0 && components.get(index).isAnnotationPresent(Appended.class);
          index--) {
        layouts.add(name + types.subList(0, index));
      }
    } else if (rawType.isSealed()) {
      for (Class<?> member : rawType.getPermittedSubclasses()) {
        layouts.add(name + " permits " + visitType(member));
      }
    }
    return name;
  }
}
