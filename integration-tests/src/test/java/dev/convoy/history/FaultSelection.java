package dev.convoy.history;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.DynamicTest;

/** The fault kinds that a run requests. It injects those that this machine supports. */
record FaultSelection(List<FaultKind> requestedKinds) {
  /** The caller must also report the other kinds, as by {@link #createSkippedTests}. */
  List<FaultKind> listAvailableKinds() {
    return requestedKinds.stream().filter(kind -> findSkipMessage(kind).isEmpty()).toList();
  }

  /** Returns the name and the reason of each kind that this machine cannot inject. */
  List<String> listSkipMessages() {
    return requestedKinds.stream().flatMap(kind -> findSkipMessage(kind).stream()).toList();
  }

  /** Returns one skipped test for each of {@link #listSkipMessages}. */
  Stream<DynamicTest> createSkippedTests() {
    return listSkipMessages().stream()
        .map(message -> DynamicTest.dynamicTest(message, () -> Assumptions.abort(message)));
  }

  private static Optional<String> findSkipMessage(FaultKind kind) {
    return kind.findUnavailabilityReason().map(reason -> kind + " is not injected: " + reason);
  }
}
