package dev.convoy.server.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import dev.convoy.cluster.Cluster;
import dev.convoy.cluster.Snapshot;
import dev.convoy.cluster.schema.CatalogContents;
import dev.convoy.cluster.schema.CatalogMap;
import dev.convoy.cluster.schema.IndexState;
import dev.convoy.plan.catalog.Catalog;
import dev.convoy.plan.catalog.IndexDescriptor;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.catalog.TableDistribution;
import dev.convoy.runtime.NodeResources;
import dev.convoy.server.activity.Canceller;
import dev.convoy.server.activity.SessionActivity;
import dev.convoy.server.activity.SessionMemoryPool;
import dev.convoy.server.settings.Settings;
import dev.convoy.server.statement.ClientChannel;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

final class IndexBuildWaiterTest implements ClientChannel {
  @TempDir private Path spillDirectory;
  private static final TableDescriptor STORAGE =
      new TableDescriptor(
          2, "", "by_lane", List.of(), TableDistribution.SHARDED, 0, List.of(), List.of());
  private static final IndexDescriptor INDEX =
      new IndexDescriptor(1, STORAGE, List.of(0), 1, null, List.of(), false);

  private final List<String> notices = new ArrayList<>();

  /** The metadata group is unavailable, so the index can be neither awaited nor dropped. */
  @ParameterizedTest
  @EnumSource(names = {"CANNOT_CONNECT_NOW", "ADMIN_SHUTDOWN", "QUERY_CANCELED"})
  void reportsNoErrorForAnIndexThatIsStored(SqlState state) {
    Canceller canceller = new Canceller();
    canceller.startCommand(0);
    if (state != SqlState.CANNOT_CONNECT_NOW) {
      canceller.cancel(new SqlException(state, "cancelled"));
    }
    Cluster cluster =
        Reflection.newProxy(
            Cluster.class,
            (_, method, _) -> {
              if (method.getName().equals("awaitIndex") && canceller.getReason() != null) {
                return false;
              }
              throw new SqlException(SqlState.CANNOT_CONNECT_NOW, "no majority");
            });
    new IndexBuildWaiter(cluster, canceller, INDEX)
        .awaitAfterCommit(
            new TransactionState(
                cluster,
                SessionActivity.createForWarmUp(1),
                Settings.DEFAULTS,
                null,
                createMemory(),
                null),
            this);
    assertThat(notices).singleElement().asString().contains("\"by_lane\" is created");
  }

  @ParameterizedTest
  @EnumSource(names = {"UNDEFINED_OBJECT", "UNDEFINED_TABLE"})
  void succeedsIfTruncateHasReplacedTheIndex(SqlState state) {
    awaitFailedBuild(
        state, Optional.of(INDEX.withStorage(3, STORAGE.withTableId(4)).withReadiness(true)));
    assertThat(notices).isEmpty();
  }

  @Test
  void failsIfTheIndexHasNoReplacement() {
    IndexDescriptor other =
        new IndexDescriptor(3, STORAGE.withTableId(4), List.of(0), 1, "lane > 0", List.of(), true);
    assertThatThrownBy(() -> awaitFailedBuild(SqlState.UNDEFINED_OBJECT, Optional.of(other)))
        .hasMessage("the build has failed");
    assertThatThrownBy(() -> awaitFailedBuild(SqlState.UNDEFINED_OBJECT, Optional.empty()))
        .hasMessage("the build has failed");
  }

  @Test
  void waitsForEachReplacementThatIsNotReady() {
    List<IndexDescriptor> indexes =
        List.of(
            INDEX,
            INDEX.withStorage(3, STORAGE.withTableId(4)),
            INDEX.withStorage(5, STORAGE.withTableId(6)));
    List<IndexDescriptor> awaitedIndexes = new ArrayList<>();
    awaitBuild(
        () -> Optional.of(indexes.get(awaitedIndexes.size())),
        index -> {
          awaitedIndexes.add(index);
          if (awaitedIndexes.size() < indexes.size()) {
            throw new SqlException(SqlState.UNDEFINED_OBJECT, "the index was dropped");
          }
          return true;
        });
    assertThat(awaitedIndexes).isEqualTo(indexes);
    assertThat(notices).isEmpty();
  }

  /** The catalog lacks {@link #INDEX}, and has {@code currentIndex} under its name. */
  private void awaitFailedBuild(SqlState state, Optional<IndexDescriptor> currentIndex) {
    awaitBuild(
        () -> currentIndex,
        _ -> {
          throw new SqlException(state, "the build has failed");
        });
  }

  /** {@code buildResult} implements {@link Cluster#awaitIndex}. */
  private void awaitBuild(
      Supplier<Optional<IndexDescriptor>> currentIndex, Predicate<IndexDescriptor> buildResult) {
    Catalog catalog = Reflection.newProxy(Catalog.class, (_, _, _) -> List.of());
    Snapshot snapshot =
        Reflection.newProxy(
            Snapshot.class,
            (_, method, _) ->
                method.getName().equals("getCatalog")
                    ? catalog
                    : CatalogContents.EMPTY.withEntries(
                        currentIndex.get().stream()
                            .map(
                                index ->
                                    CatalogMap.INDEXES.createEntry(
                                        index.getIndexId(), new IndexState(index, null)))
                            .toList()));
    Cluster cluster =
        Reflection.newProxy(
            Cluster.class,
            (_, method, arguments) -> {
              if (method.getName().equals("awaitIndex")) {
                return buildResult.test((IndexDescriptor) arguments[0]);
              }
              return snapshot;
            });
    new IndexBuildWaiter(cluster, new Canceller(), INDEX)
        .awaitAfterCommit(
            new TransactionState(
                cluster,
                SessionActivity.createForWarmUp(1),
                Settings.DEFAULTS,
                null,
                createMemory(),
                null),
            this);
  }

  @Override
  public void sendNotice(SqlState state, String message) {
    notices.add(message);
  }

  @Override
  public InputStream openCopyInput(int columnCount, boolean isBinary) {
    throw new UnsupportedOperationException();
  }

  private SessionMemory createMemory() {
    return new SessionMemory(
        new SessionMemoryPool(new NodeResources(1, 8 << 20, spillDirectory, 0).openQuery(0)));
  }
}
