package dev.convoy.cluster.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.cluster.ShardMap;
import dev.convoy.cluster.raft.LogPosition;
import dev.convoy.cluster.schema.SchemaChange;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.catalog.TableDistribution;
import dev.convoy.storage.Outcome;
import dev.convoy.storage.TransactionId;
import dev.convoy.types.io.RecordCodec;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Shows that a snapshot without an {@link OutcomeArchive} does not determine the survivors. */
final class AmbiguousSnapshotTest {
  private static final LogPosition SURVIVING_END = new LogPosition(1, 1);

  /** {@code releasedImages} are the encoded parts of a released snapshot that a commit changes. */
  private record History(List<String> releasedImages, List<Outcome> survivors) {}

  @Test
  void savesTheSameSnapshotForASurvivingInsertAndARolledBackOne() {
    History whole = createHistory(1);
    // Entry 2 rolls back the insert of entry 1, and entry 3 inserts as many other rows.
    History prefix = createHistory(3);

    assertThat(whole.releasedImages()).isEqualTo(prefix.releasedImages());
    assertThat(whole.survivors()).hasSize(1);
    assertThat(prefix.survivors()).isEmpty();
  }

  /** Commits one transaction that ends at entry 4, and one that ends at {@code lastIndex}. */
  private static History createHistory(long lastIndex) {
    EpochTable epochs = new EpochTable();
    CatalogState catalog = new CatalogState();
    CommitLog commitLog = new CommitLog();
    OutcomeArchive archive = new OutcomeArchive(commitLog);
    commitLog.initializeShards(ShardMap.createInitial(1));
    long epoch = epochs.register(1, 1);
    List<CommitRequest> requests =
        List.of(createRequest(epoch, 1, 4), createRequest(epoch, 2, lastIndex));
    var _ =
        epochs.commitOnce(
            epoch,
            1,
            requests,
            CommitRequest::transaction,
            request -> {
              commitLog.commit(request, catalog.commit(request, commitLog.getVersion() + 1, 1), 1);
              archive.addCommit(request);
              return new MetadataReply.Committed(commitLog.getVersion());
            });
    List<String> images =
        Stream.<Record>of(epochs.capture(), catalog.captureImage(null), commitLog.capture())
            .map(image -> HexFormat.of().formatHex(RecordCodec.encode(image)))
            .toList();

    commitLog.acceptLoss(List.of(0), 2);
    archive.retainSurvivors(0, SURVIVING_END);
    return new History(images, archive.findSurvivors(0).orElseThrow());
  }

  private static CommitRequest createRequest(long epoch, long tableId, long lastIndex) {
    TableDescriptor table =
        new TableDescriptor(
            tableId,
            "public",
            "t" + tableId,
            List.of(),
            TableDistribution.SHARDED,
            0,
            List.of(),
            List.of());
    return new CommitRequest(
        new TransactionId(epoch, tableId),
        List.of(new CommitRequest.Participant(0, new LogPosition(1, lastIndex), 0)),
        List.of(new CommitRequest.TableChange(tableId, 1000, 0)),
        List.of(new SchemaChange.CreateTable(table)));
  }
}
