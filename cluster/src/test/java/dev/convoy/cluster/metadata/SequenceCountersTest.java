package dev.convoy.cluster.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.cluster.schema.CatalogContents;
import dev.convoy.cluster.schema.SchemaChange;
import dev.convoy.cluster.schema.SequencePosition;
import dev.convoy.plan.catalog.RelationDescriptor;
import dev.convoy.plan.catalog.SequenceOptions;
import dev.convoy.types.IdentityKind;
import dev.convoy.types.SqlType;
import dev.convoy.types.io.ClusterVersion;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class SequenceCountersTest {
  private static final RelationDescriptor.Sequence LARGE = createSequence(1, Long.MAX_VALUE);
  private static final RelationDescriptor.Sequence SMALL = createSequence(2, Integer.MAX_VALUE);

  private final SequenceCounters counters = new SequenceCounters();

  private static RelationDescriptor.Sequence createSequence(long relationId, long maxValue) {
    return new RelationDescriptor.Sequence(
        relationId,
        "public",
        "ids_" + relationId,
        new SequenceOptions(SqlType.BIGINT, 1, 1, maxValue, 1, 1, false, 0, 1),
        null,
        IdentityKind.NONE);
  }

  private long allocateLastValue(RelationDescriptor.Sequence sequence, long count) {
    return ((MetadataReply.AllocatedValues) counters.allocateValues(sequence, count))
        .position()
        .lastValue();
  }

  @Test
  void keepsTheCountersOfTheLatestDropsFromVersion5On() {
    for (long index = 1; index <= SequenceCounters.MAX_DROPPED_COUNT + 1; index++) {
      // The last drop is that of the oldest sequence.
      long relationId = 100_000 - index;
      var _ = allocateLastValue(createSequence(relationId, Long.MAX_VALUE), 1);
      counters.removeCounters(relationId, index, ClusterVersion.V5);
    }
    assertThat(counters.capture())
        .hasSize(SequenceCounters.MAX_DROPPED_COUNT / 2)
        .allMatch(counter -> counter.key().relationId() < 95_000);
    var _ = allocateLastValue(SMALL, 5);
    counters.removeCounters(SMALL.relationId(), 20_000, ClusterVersion.V4);
    assertThat(allocateLastValue(SMALL, 0)).isEqualTo(1);
  }

  @Test
  void releasesOnlyAReservationThatIsTheLastChange() {
    var release = new MetadataCommand.ReleaseValues(SMALL, 7, new SequencePosition(10, true));
    var _ = counters.reserveValues(new MetadataCommand.ReserveValues(SMALL, 20), 7);
    counters.releaseValues(release);
    assertThat(allocateLastValue(SMALL, 10)).isEqualTo(20);
    // The counter is at the end of the reservation again when the command is repeated.
    counters.releaseValues(release);
    assertThat(allocateLastValue(SMALL, 1)).isEqualTo(21);
  }

  @Test
  void ignoresARepeatedSetval() {
    var command = new MetadataCommand.SetSequencePosition(SMALL, new SequencePosition(50, true), 7);
    assertThat(counters.setPosition(command, 1, ClusterVersion.V5)).isTrue();
    assertThat(allocateLastValue(SMALL, 10)).isEqualTo(60);
    assertThat(counters.setPosition(command, 1, ClusterVersion.V5)).isFalse();
    assertThat(allocateLastValue(SMALL, 1)).isEqualTo(61);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, -1})
  void findsNoPositionBeforeThatOfASnapshot(long increment) {
    var sequence =
        LARGE.withOptions(
            new SequenceOptions(SqlType.BIGINT, increment, -1000, 1000, 0, 1, false, 0, 0),
            IdentityKind.NONE);
    // The value at each version precedes the previous one, for more rewinds than a counter keeps.
    for (long version = 1; version <= 40; version++) {
      var position = new SequencePosition(increment * (100 - version), true);
      var command = new MetadataCommand.SetSequencePosition(sequence, position, version);
      assertThat(counters.setPosition(command, version, ClusterVersion.V5)).isTrue();
    }
    for (long version = 1; version <= 40; version++) {
      assertThat(
              increment * counters.findCertainPosition(sequence, version).orElseThrow().lastValue())
          .isEqualTo(version < 25 ? 99 : 100 - version);
    }
  }

  @Test
  void repeatsNoValueOfLostEntries() {
    List<SequenceCounters.Counter> survivingState = counters.capture();
    long lostValue = allocateLastValue(LARGE, 60_000);
    counters.restore(survivingState);
    counters.skipEras(
        CatalogContents.EMPTY.applyChanges(
            List.of(new SchemaChange.CreateObject(LARGE), new SchemaChange.CreateObject(SMALL))),
        1,
        true);
    assertThat(allocateLastValue(LARGE, 1)).isGreaterThan(lostValue);
    assertThatThrownBy(() -> allocateLastValue(SMALL, 1)).hasMessageContaining("call setval");
    assertThat(
            counters.setPosition(
                new MetadataCommand.SetSequencePosition(SMALL, new SequencePosition(900, false), 7),
                1,
                ClusterVersion.V5))
        .isTrue();
    assertThat(allocateLastValue(SMALL, 1)).isEqualTo(900);
  }
}
