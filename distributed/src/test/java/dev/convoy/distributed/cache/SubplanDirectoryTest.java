package dev.convoy.distributed.cache;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.distributed.schedule.WorkerLayout;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SubplanDirectoryTest {
  private static final Digest FINGERPRINT = new Digest(1, 1);
  private static final Digest INPUTS = new Digest(2, 2);

  private final SubplanDirectory directory = new SubplanDirectory(1, 1 << 20);
  private final Digest seed = lookUp(1).seed();

  private static WorkerLayout createLayout(int nodeId) {
    return new WorkerLayout(List.of(new WorkerLayout.Worker(nodeId, List.of(0))), 9, 1, 0);
  }

  private SubplanDirectory.Reply lookUp(int proposedNodeId) {
    return directory.lookUp(
        new SubplanDirectory.Lookup(
            0, List.of(FINGERPRINT), createLayout(proposedNodeId).getOwnerNodeIds()));
  }

  private void reportInputs(Digest inputs) {
    directory.acceptReport(
        new SubplanDirectory.Report(seed, 1, Map.of(FINGERPRINT, inputs), Map.of(), Set.of()));
  }

  private void reportResult(int nodeId) {
    CachedResult result = new CachedResult(nodeId, INPUTS, createLayout(nodeId), null);
    directory.acceptReport(
        new SubplanDirectory.Report(
            seed, 1, Map.of(FINGERPRINT, INPUTS), Map.of(FINGERPRINT, result), Set.of()));
  }

  @Test
  void advisesFromSecondRequestOn() {
    SubplanDirectory.Lookup lookup =
        new SubplanDirectory.Lookup(
            0, List.of(new Digest(3, 3)), createLayout(1).getOwnerNodeIds());
    assertThat(directory.lookUp(lookup).lookupResults()).isEmpty();
    assertThat(directory.lookUp(lookup).lookupResults()).hasSize(1);
  }

  @Test
  void samplesSubplanWhileItsInputsKeepChanging() {
    for (int change = 0; change < 5; change++) {
      reportInputs(new Digest(change, 0));
    }
    List<SubplanDirectory.LookupResult> lookupResults =
        IntStream.range(0, 16)
            .mapToObj(_ -> lookUp(1).lookupResults().get(FINGERPRINT))
            .filter(Objects::nonNull)
            .toList();
    assertThat(lookupResults).hasSize(2).noneMatch(sample -> sample.isWorthRecording(INPUTS));

    IntStream.range(0, 6).forEach(_ -> reportInputs(INPUTS));
    assertThat(lookUp(1).lookupResults().get(FINGERPRINT).isWorthRecording(INPUTS)).isTrue();
  }

  @Test
  void addsCopyOnlyForOverlappingExecutions() {
    reportResult(1);
    for (int run = 0; run < 20; run++) {
      assertThat(lookUp(2).holders()).isEqualTo(createLayout(1));
      reportInputs(INPUTS);
    }
    assertThat(IntStream.range(0, 5).mapToObj(_ -> lookUp(2).holders())).containsNull();
    reportResult(2);
    assertThat(lookUp(1).holders()).isEqualTo(createLayout(1));
    assertThat(lookUp(2).holders()).isEqualTo(createLayout(2));
  }

  @Test
  void takesTheCopyWithTheLowestCost() {
    reportResult(1);
    reportResult(2);
    SubplanDirectory.Lookup lookup =
        new SubplanDirectory.Lookup(0, List.of(FINGERPRINT), new int[] {2});
    assertThat(directory.lookUp(lookup, nodeIds -> nodeIds[0]).holders())
        .isEqualTo(createLayout(1));
  }

  @Test
  void resultIsStableUntilItsInputsChange() {
    assertThat(directory.hasStableResult(0, FINGERPRINT)).isFalse();
    reportResult(1);
    assertThat(directory.hasStableResult(0, FINGERPRINT)).isTrue();
    reportInputs(new Digest(3, 3));
    assertThat(directory.hasStableResult(0, FINGERPRINT)).isFalse();
  }

  @Test
  void ignoresOlderInputsOfSlowQuery() {
    reportResult(1);
    directory.acceptReport(
        new SubplanDirectory.Report(
            seed, 0, Map.of(FINGERPRINT, new Digest(3, 3)), Map.of(), Set.of()));
    assertThat(lookUp(1).lookupResults().get(FINGERPRINT).lastInputDigest()).isEqualTo(INPUTS);
  }

  @Test
  void doesNotCheckRejectedSubplan() {
    reportResult(1);
    directory.acceptReport(
        new SubplanDirectory.Report(
            seed, 1, Map.of(FINGERPRINT, INPUTS), Map.of(), Set.of(FINGERPRINT)));
    assertThat(lookUp(1).lookupResults()).isEmpty();
  }
}
