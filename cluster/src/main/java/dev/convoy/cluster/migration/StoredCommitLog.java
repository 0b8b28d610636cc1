package dev.convoy.cluster.migration;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Comparators;
import com.google.common.collect.ListMultimap;
import dev.convoy.cluster.metadata.MetadataCommand;
import dev.convoy.cluster.metadata.StoredSnapshot;
import dev.convoy.cluster.migration.catalog.LegacyChange;
import dev.convoy.cluster.migration.catalog.LegacyCommitRequest;
import dev.convoy.cluster.migration.catalog.StoredSchema;
import dev.convoy.cluster.raft.LogPosition;
import dev.convoy.cluster.raft.RaftHost;
import dev.convoy.cluster.raft.StoredReplica;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.storage.TransactionId;
import dev.convoy.types.SqlType;
import dev.convoy.types.Tag;
import dev.convoy.types.io.RecordCodec;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What a closed metadata replica of data format 1 records about the shards of its cluster.
 *
 * @param references by group name, the latest last; empty if an operator has accepted a loss
 * @param columnTypes by table id
 */
@Tag("StoredCommitLog")
record StoredCommitLog(
    Map<String, List<EntryReference>> references, Map<Long, List<SqlType>> columnTypes) {
  private static final int MAX_REFERENCES_PER_SHARD = 1024;

  /**
   * The shard's entry at {@code position} has a command of {@code transaction}, and resolves a
   * version in {@code [minVersion, maxVersion]}.
   */
  @Tag("EntryReference")
  record EntryReference(
      LogPosition position,
      @Nullable TransactionId transaction,
      long minVersion,
      long maxVersion) {}

  static StoredCommitLog readFrom(Path directory) throws IOException {
    StoredReplica replica = new StoredReplica(directory);
    Builder builder = new Builder();
    Optional<Path> snapshot = replica.findSnapshot();
    if (snapshot.isPresent()) {
      builder.addSnapshot(StoredSnapshot.readFrom(snapshot.get()));
    }
    replica.readRetainedEntries(
        (bytes, _) -> {
          if (bytes.length > 0) {
            builder.addCommand(RecordCodec.decode(bytes, MetadataCommand.class));
          }
        });
    return builder.build();
  }

  private static final class Builder {
    private final ListMultimap<Integer, EntryReference> references = ArrayListMultimap.create();
    private final Map<Long, List<SqlType>> columnTypes = new TreeMap<>();
    private boolean hasAcceptedLoss;

    void addSnapshot(StoredSnapshot snapshot) {
      List<StoredSnapshot.Shard> shards = snapshot.shards();
      for (int shardId = 0; shardId < shards.size(); shardId++) {
        StoredSnapshot.Shard shard = shards.get(shardId);
        hasAcceptedLoss |= shard.lossVersion() > 0;
        references.put(
            shardId, new EntryReference(shard.position(), null, 0, shard.resolvedVersion()));
      }
      if (snapshot.legacySchema() instanceof StoredSchema.UnindexedSchema schema) {
        schema.tables().values().forEach(this::addTable);
      }
    }

    /** An uncommitted command counts too: a shard commits an entry before a command names it. */
    void addCommand(MetadataCommand command) {
      switch (command) {
        case MetadataCommand.LegacyCommitBatch batch -> batch.requests().forEach(this::addCommit);
        case MetadataCommand.RecordProgress progress -> {
          for (MetadataCommand.ShardProgress shard : progress.shards()) {
            references.put(
                shard.shardId(),
                new EntryReference(shard.position(), null, shard.version(), shard.version()));
          }
        }
        case MetadataCommand.RemoveNode removal -> hasAcceptedLoss |= removal.isAbandoned();
        default -> {}
      }
    }

    private void addCommit(LegacyCommitRequest request) {
      for (LegacyCommitRequest.Participant shard : request.participants()) {
        references.put(
            shard.shardId(),
            new EntryReference(
                shard.position(), request.transaction(), 0, shard.resolvedVersion()));
      }
      for (LegacyChange change : request.schemaChanges()) {
        if (change instanceof LegacyChange.CreateTable(TableDescriptor table)) {
          addTable(table);
        }
      }
    }

    private void addTable(TableDescriptor table) {
      columnTypes.put(table.tableId(), table.getColumnTypes());
    }

    StoredCommitLog build() {
      Map<String, List<EntryReference>> latest = new TreeMap<>();
      for (int shardId : hasAcceptedLoss ? Set.<Integer>of() : references.keySet()) {
        latest.put(
            RaftHost.getGroupName(shardId),
            references.get(shardId).stream()
                .collect(
                    Comparators.greatest(
                        MAX_REFERENCES_PER_SHARD, Comparator.comparing(EntryReference::position)))
                .reversed());
      }
      return new StoredCommitLog(latest, columnTypes);
    }
  }
}
