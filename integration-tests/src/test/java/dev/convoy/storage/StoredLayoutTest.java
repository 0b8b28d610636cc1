package dev.convoy.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.testing.Resources;
import dev.convoy.types.io.Appended;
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
 * {@link dev.convoy.types.io.RecordCodec} stores names and positions, so a renamed or changed
 * record makes data directories unreadable. Add the lines of new types to {@code
 * stored-layouts.txt}, and never change or remove one.
 */
class StoredLayoutTest {
  /** The types as which files, log entries and catalog properties are decoded. */
  private static final List<String> ROOT_NAMES =
      List.of(
          "cluster.membership.Witness$Evidence",
          "cluster.metadata.EncodedStatistics$Columns",
          "cluster.metadata.Lineage$Image",
          "cluster.metadata.MetadataCommand",
          "cluster.metadata.MetadataState$Image",
          "cluster.node.NodeDirectory$Identity",
          "cluster.raft.CleanShutdown",
          "cluster.raft.SnapshotIdentity$Identity",
          "cluster.raft.StoredSuccessors",
          "cluster.schema.LostRewrites",
          "cluster.schema.RetainedSnapshot",
          "cluster.shard.ShardEntry",
          "server.security.AccessCatalog$DefaultSettings",
          "cluster.access.AccessControlList",
          "server.security.AdministratorPassword$SavedPassword",
          "server.security.RoleCodec$Format2$Role",
          "server.security.RoleCodec$Format1$Role",
          "storage.checkpoint.Manifest",
          "storage.checkpoint.ManifestEntry",
          "transport.ProcessTable");

  private final Set<Class<?>> visitedTypes = new HashSet<>();
  private final Set<String> layouts = new TreeSet<>();

  @Test
  void decodesEveryLayoutThatWasEverStored() throws ClassNotFoundException {
    for (String name : ROOT_NAMES) {
      var _ = visitType(Class.forName("dev.convoy." + name));
    }
    assertThat(layouts)
        .containsExactlyInAnyOrderElementsOf(
            Resources.readText("/stored-layouts.txt").lines().toList());
  }

  /** Records the layouts that {@code type} reaches, and returns its name. */
  private String visitType(Type type) {
    if (type instanceof ParameterizedType generic) {
      return ((Class<?>) generic.getRawType()).getSimpleName()
          + Stream.of(generic.getActualTypeArguments()).map(this::visitType).toList();
    }
    Class<?> rawType = (Class<?>) type;
    String name = rawType.getSimpleName();
    if (!visitedTypes.add(rawType)) {
      return name;
    }
    if (rawType.isEnum()) {
      for (Object constant : rawType.getEnumConstants()) {
        layouts.add(name + "." + ((Enum<?>) constant).name());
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
