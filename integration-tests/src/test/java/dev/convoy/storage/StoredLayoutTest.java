package dev.convoy.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.testing.Resources;
import dev.convoy.types.Tag;
import dev.convoy.types.io.Appended;
import dev.convoy.types.io.Tags;
import java.io.IOException;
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
 * makes files unreadable. This covers the records in files, logs and backups, and the handshake.
 * Other messages and plans may change, because only nodes of one build serve together.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class StoredLayoutTest {
  private static final Path UNRELEASED_FILE = Path.of("src/test/resources/unreleased-layouts.txt");

  /** The types that are decoded from stored bytes. Add the record of each new kind of file. */
  private static final List<String> ROOT_TYPE_NAMES =
      List.of(
          "cluster.membership.Evidence",
          "cluster.metadata.EncodedStatistics$Columns",
          "cluster.metadata.Lineage$Image",
          "cluster.metadata.MetadataCheckpoint$Image",
          "cluster.metadata.MetadataCommand",
          "cluster.migration.ShardLogs",
          "cluster.migration.SuccessorFiles$StoredSuccessors",
          "cluster.migration.catalog.LegacyAccessList",
          "cluster.migration.catalog.LegacyProperties$DefaultSettings",
          "cluster.migration.catalog.LegacyProperties$Format1Role",
          "cluster.migration.catalog.LegacyProperties$Format2Role",
          "cluster.migration.catalog.LegacyRepairs$PendingRewrites",
          "cluster.migration.catalog.LegacyRetainedSnapshot",
          "cluster.migration.shard.LegacyShardLog$ShardEntry",
          "cluster.node.MarkFile$SavedMark",
          "cluster.node.NodeDirectory$Identity",
          "cluster.raft.CleanShutdown",
          "cluster.raft.ReplicaStatus$Successors",
          "cluster.raft.SharedLogFile$Block",
          "cluster.raft.SnapshotIdentity$Identity",
          "cluster.raft.SyncRecordFile$Content",
          "cluster.schema.RetainedSnapshot$State",
          "cluster.shard.EntryGroup",
          "cluster.shard.ShardEntry",
          "repository.BackupCatalog",
          "repository.BackupDescriptor",
          "repository.ShardManifest",
          "server.security.AdministratorPassword$SavedPassword",
          "server.warmup.RecentQueries$Content",
          "storage.checkpoint.ManifestEntry",
          "storage.migration.LegacyManifestEntry",
          "storage.migration.Manifest",
          "transport.Frame$Hello",
          "transport.Frame$Refusal",
          "transport.ProcessTable");

  /** Never change or remove one of these. A release moves the unreleased layouts here. */
  private final List<String> releasedLayouts =
      Resources.readText("/stored-layouts.txt").lines().toList();

  private final Set<Class<?>> visitedTypes = new HashSet<>();
  private final Set<String> layouts = new TreeSet<>();

  @BeforeAll
  void collectLayouts() throws ClassNotFoundException {
    for (String name : ROOT_TYPE_NAMES) {
      var _ = visitType(Class.forName("dev.convoy." + name));
    }
  }

  @Test
  void decodesEveryReleasedLayout() {
    assertThat(releasedLayouts.stream().filter(line -> !layouts.contains(line)))
        .as("released layouts that no type has")
        .isEmpty();
  }

  @Test
  void listsEveryUnreleasedLayout() throws IOException {
    List<String> unreleased =
        layouts.stream().filter(line -> !releasedLayouts.contains(line)).toList();
    if (System.getProperty("golden.update") != null) {
      Files.write(UNRELEASED_FILE, unreleased);
    }
    assertThat(unreleased)
        .as("run with -Dgolden.update, and review the diff")
        .containsExactlyElementsOf(Files.readAllLines(UNRELEASED_FILE));
  }

  @Test
  void findsAnExplicitTagOnEveryStoredType() {
    List<String> untaggedNames =
        visitedTypes.stream()
            .filter(
                type ->
                    (type.isRecord() || type.isEnum() || type.isInterface())
                        && !type.isAnnotationPresent(Tag.class))
            .map(Class::getName)
            .toList();
    assertThat(untaggedNames).withFailMessage("types without @Tag: %s", untaggedNames).isEmpty();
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
