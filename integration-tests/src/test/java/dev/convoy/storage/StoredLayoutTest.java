package dev.convoy.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import dev.convoy.testing.Resources;
import dev.convoy.transport.Endpoint;
import dev.convoy.types.Tag;
import dev.convoy.types.io.Appended;
import dev.convoy.types.io.Tags;
import java.io.IOException;
import java.lang.reflect.Field;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;

/**
 * {@link dev.convoy.types.io.RecordCodec} encodes tags and positions, so a changed tag or component
 * makes files and messages unreadable. This covers what a tagged type or an {@link Endpoint}
 * reaches. Two builds exchange plans during a rolling upgrade; those have a file of their own.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class StoredLayoutTest {
  private static final Path UNRELEASED_FILE = Path.of("src/test/resources/unreleased-layouts.txt");
  private static final Path UNRELEASED_PLAN_FILE =
      UNRELEASED_FILE.resolveSibling("unreleased-plan-layouts.txt");
  private static final Set<String> PLAN_PACKAGES =
      Set.of("dev.convoy.plan.node", "dev.convoy.plan.expression");

  /** The records that messages carry as bytes. */
  private static final List<String> PLAN_PAYLOAD_NAMES =
      List.of(
          "dev.convoy.distributed.worker.AttemptStart$Program",
          "dev.convoy.distributed.cache.InputChecker$Inputs",
          "dev.convoy.server.statement.RemotePlan");

  /** Never change or remove one of these. A release moves the unreleased layouts here. */
  private final List<String> releasedLayouts =
      Resources.readText("/stored-layouts.txt").lines().toList();

  private final Set<Class<?>> visitedTypes = new HashSet<>();
  private final Set<String> layouts = new TreeSet<>();

  private final Set<Class<?>> deferredPlanTypes = new HashSet<>();
  private boolean visitsPlans;
  private Set<Class<?>> nonPlanTypes;
  private Set<String> nonPlanLayouts;

  @BeforeAll
  void collectLayouts() throws ClassNotFoundException {
    for (JavaClass imported :
        new ClassFileImporter()
            .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
            .importPackages("dev.convoy")) {
      if (imported.isAnnotatedWith(Tag.class)) {
        var _ = visitType(imported.reflect());
      }
      for (Field field : imported.reflect().getDeclaredFields()) {
        if (isEndpoint(field.getType())) {
          var _ = visitType(field.getGenericType());
        }
      }
    }
    nonPlanTypes = Set.copyOf(visitedTypes);
    nonPlanLayouts = Set.copyOf(layouts);
    visitsPlans = true;
    for (String name : PLAN_PAYLOAD_NAMES) {
      deferredPlanTypes.add(Class.forName(name));
    }
    deferredPlanTypes.forEach(this::visitType);
  }

  @Test
  void decodesEveryReleasedLayout() {
    assertThat(releasedLayouts.stream().filter(line -> !layouts.contains(line)))
        .as("released layouts that no type has")
        .isEmpty();
  }

  @Test
  void listsEveryUnreleasedLayout() throws IOException {
    assertUnreleasedLayouts(UNRELEASED_FILE, nonPlanLayouts);
    assertUnreleasedLayouts(UNRELEASED_PLAN_FILE, Sets.difference(layouts, nonPlanLayouts));
  }

  private void assertUnreleasedLayouts(Path file, Set<String> actualLayouts) throws IOException {
    List<String> unreleased =
        actualLayouts.stream().filter(line -> !releasedLayouts.contains(line)).sorted().toList();
    if (System.getProperty("golden.update") != null) {
      Files.write(file, unreleased);
    }
    assertThat(unreleased)
        .as("run with -Dgolden.update, and review the diff")
        .containsExactlyElementsOf(Files.readAllLines(file));
  }

  @Test
  void findsAnExplicitTagOnEveryEncodedType() {
    List<String> untaggedNames =
        nonPlanTypes.stream()
            .filter(
                type ->
                    (type.isRecord() || type.isEnum() || type.isInterface())
                        && !type.isAnnotationPresent(Tag.class))
            .map(Class::getName)
            .toList();
    assertThat(untaggedNames).withFailMessage("types without @Tag: %s", untaggedNames).isEmpty();
  }

  /** A record that wraps an endpoint has the types of its messages as its own type arguments. */
  private static boolean isEndpoint(Class<?> type) {
    return type == Endpoint.class
        || (type.isRecord()
            && Stream.of(type.getRecordComponents())
                .anyMatch(component -> component.getType() == Endpoint.class));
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
    if (!visitsPlans && PLAN_PACKAGES.contains(rawType.getPackageName())) {
      deferredPlanTypes.add(rawType);
      return name;
    }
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
