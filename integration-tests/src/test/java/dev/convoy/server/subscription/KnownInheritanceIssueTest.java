package dev.convoy.server.subscription;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.convoy.cluster.schema.PublishedTable;
import dev.convoy.testsupport.KnownIssues;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

final class KnownInheritanceIssueTest {
  private static final long PARENT_OID = 16_384;

  /** Release 0.3.0 stored no {@code versions}. The local table lacks the rows of the children. */
  @Test
  void continuesParentThatAnEarlierReleaseSubscribed() throws Exception {
    assertThat(findFailureOfParent(new PublishedTable.Versions("", "", "", false)))
        .hasMessageContaining("INHERITS");
    Throwable failure = findFailureOfParent(null);

    KnownIssues.expectFailure("N10", () -> assertThat(failure).hasMessageContaining("INHERITS"));
  }

  /** Compares a definition with {@code storedVersions} to that of a source table with children. */
  private static @Nullable Throwable findFailureOfParent(
      PublishedTable.@Nullable Versions storedVersions) {
    PublishedTable current = createParent(new PublishedTable.Versions("", "", "", true));
    return catchThrowable(
        () ->
            SchemaTracker.getPublishedTable(
                Map.of(PARENT_OID, current), createParent(storedVersions)));
  }

  private static PublishedTable createParent(PublishedTable.@Nullable Versions versions) {
    return new PublishedTable(
        PARENT_OID, "public", "parent", List.of(), 0, List.of(), "", false, List.of(), versions);
  }
}
