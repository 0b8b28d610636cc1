package dev.convoy.cluster.metadata;

import dev.convoy.cluster.placement.Topology;
import dev.convoy.cluster.schema.SequencePosition;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.Tag;
import dev.convoy.types.io.Appended;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The outcome of a {@link MetadataCommand}, or of one transaction of a batch. */
@Tag("MetadataReply")
public sealed interface MetadataReply {
  /** Unlike a bare {@link Rejected}, it is distinct from a request with an unknown effect. */
  @Tag("ReshardResult")
  record ReshardResult(MetadataReply result) implements MetadataReply {
    public void requireSuccess() {
      if (result instanceof Rejected rejected) {
        throw rejected.toException();
      }
    }
  }

  @Tag("Done")
  record Done() implements MetadataReply {}

  @Tag("Rejected")
  record Rejected(SqlState state, String message) implements MetadataReply {
    public SqlException toException() {
      return new SqlException(state, message);
    }
  }

  /** {@code isFirst} is true if the node has had no other epoch. */
  @Tag("Registered")
  record Registered(long epoch, Topology topology, @Appended @Nullable Boolean isFirst)
      implements MetadataReply {}

  /** One Committed, Rejected or EpochEnded per transaction. */
  @Tag("BatchResults")
  record BatchResults(List<MetadataReply> results) implements MetadataReply {}

  @Tag("Committed")
  record Committed(long version) implements MetadataReply {}

  /** The transaction has aborted, because its gateway's lease expired. */
  @Tag("EpochEnded")
  record EpochEnded() implements MetadataReply {}

  @Tag("LiveEpochs")
  record LiveEpochs(List<Long> epochs) implements MetadataReply {}

  /** The highest numbers so far. */
  @Tag("UsedNumbers")
  record UsedNumbers(long version, long registrationNumber, boolean hasEndedEpochs)
      implements MetadataReply {}

  @Tag("AllocatedId")
  record AllocatedId(long id) implements MetadataReply {}

  /** The {@code valueCount} values that end at {@code position}. */
  @Tag("AllocatedValues")
  record AllocatedValues(SequencePosition position, long valueCount) implements MetadataReply {}

  /** The {@code valueCount} values after {@code start}, reserved by the entry {@code index}. */
  @Tag("ReservedValues")
  record ReservedValues(SequencePosition start, long valueCount, long index)
      implements MetadataReply {}
}
