package dev.convoy.cluster.metadata;

import dev.convoy.cluster.membership.ClusterKnowledge;
import dev.convoy.cluster.membership.HistoryMark;
import dev.convoy.cluster.raft.Eras;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.io.ClusterVersion;
import java.util.Optional;

/**
 * The part of {@link MetadataState} that begins terms and eras, and compares the log's history with
 * what nodes have seen.
 */
final class TermState {
  private static final long SKIPPED_VERSION_COUNT = 1_000_000_000;
  private static final long SKIPPED_ID_COUNT = 10_000;
  private static final long TABLE_IDS_PER_ERA = 1L << 32;
  private static final long SHARD_ERAS_PER_ERA = 1_000_000;

  private final Lineage lineage;
  private final EpochTable epochs;
  private final CommitLog commitLog;
  private final CatalogState catalog;
  private final TopologyState topology;

  TermState(
      Lineage lineage,
      EpochTable epochs,
      CommitLog commitLog,
      CatalogState catalog,
      TopologyState topology) {
    this.lineage = lineage;
    this.epochs = epochs;
    this.commitLog = commitLog;
    this.catalog = catalog;
    this.topology = topology;
  }

  /** Returns whether the term brings a new acceptance of a loss of metadata entries. */
  boolean beginTerm(MetadataCommand.BeginTerm command) {
    long previousEra = Eras.getEra(lineage.getTerm());
    boolean isLossAccepted =
        lineage.beginTerm(
            command,
            catalog.getClusterVersion().isAtLeast(ClusterVersion.V6)
                ? commitLog.getVersion()
                : null);
    long eraCount = Eras.getEra(lineage.getTerm()) - previousEra;
    if (eraCount > 0) {
      Long registrationNumber = command.registrationNumber();
      if (registrationNumber != null) {
        skipToRangesOfEra(Eras.getEra(lineage.getTerm()), registrationNumber);
      }
      skipNumbers(eraCount);
      lineage.skipShardEras(eraCount * SKIPPED_ID_COUNT);
      topology.skipVersions(eraCount * SKIPPED_VERSION_COUNT);
    }
    return isLossAccepted;
  }

  /** No count bounds the numbers in the lost entries, so each era gets ranges of its own. */
  private void skipToRangesOfEra(long era, long knownRegistrationNumber) {
    catalog.skipTableIds(Math.max(0, era * TABLE_IDS_PER_ERA - catalog.allocateTableId()));
    lineage.skipShardEras(Math.max(0, era * SHARD_ERAS_PER_ERA - lineage.allocateShardEra()));
    // A row id has too few bits for such ranges.
    epochs.skipRegistrationsThrough(knownRegistrationNumber);
  }

  /**
   * The end of an earlier era may be lost, and with it numbers that shards and clients have seen.
   */
  void skipNumbers(long eraCount) {
    commitLog.skipVersions(eraCount * SKIPPED_VERSION_COUNT);
    epochs.skipRegistrations(eraCount * SKIPPED_ID_COUNT);
    catalog.skipTableIds(eraCount * SKIPPED_ID_COUNT);
  }

  void checkEvidence(MetadataCommand.CheckEvidence evidence) {
    if (!lineage.covers(evidence.mark())) {
      lineage.recordLoss(
          "node "
              + evidence.nodeId()
              + " has seen an entry "
              + evidence.mark().position().index()
              + " that its log lacks");
    } else if (evidence.version() > commitLog.getVersion()) {
      lineage.recordLoss(
          "a shard on node "
              + evidence.nodeId()
              + " has version "
              + evidence.version()
              + ", and its log ends at version "
              + commitLog.getVersion());
    }
  }

  /**
   * Returns whether this history has {@code mark}. Throws XX001 if the mark is of another cluster,
   * or if the history is known to lack committed entries.
   */
  boolean verifyMark(HistoryMark mark) {
    ClusterKnowledge.requireSameCluster(lineage.getMark().clusterId(), mark.clusterId());
    Optional<String> loss = lineage.findLoss();
    if (loss.isPresent()) {
      throw new SqlException(
          SqlState.DATA_CORRUPTED,
          "the metadata group has lost committed entries: "
              + loss.get()
              + ". Restore a backup, or run 'convoy admin accept-data-loss'");
    }
    return lineage.covers(mark);
  }
}
