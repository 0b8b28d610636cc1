package dev.convoy.server.session;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.runtime.NodeResources;
import dev.convoy.runtime.QueryResources;
import dev.convoy.server.activity.SessionActivity;
import dev.convoy.server.activity.SessionMemoryPool;
import dev.convoy.server.statement.ResultColumns;
import dev.convoy.server.statement.StatementResult;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class SessionObjectsTest {
  @Test
  void treatsTheUnnamedPortalAsACursorWhileItIsSuspended(@TempDir Path spillDirectory) {
    try (QueryResources pool = new NodeResources(1, 8 << 20, spillDirectory, 0).openQuery(0)) {
      SessionMemory memory = new SessionMemory(new SessionMemoryPool(pool));
      SessionObjects objects = new SessionObjects(new HashSet<>(), memory);
      Portal portal = new Portal(new PreparedQuery(null, List.of()), List.of(), List.of());
      objects.addPortal("", portal);
      portal.setResult(
          StatementResult.Rows.of(
              ResultColumns.ofText("body"),
              List.of(List.of("x".repeat(500_000)), List.of("y")),
              "SELECT"),
          SessionActivity.createForWarmUp(1).startTrace(""),
          memory,
          () -> {});
      assertThat(portal.fetchRows(1, false).readBatch()).isNotNull();
      assertThat(objects.hasCursors()).isTrue();
      assertThat(pool.getReservedBytes()).isPositive();
      portal.finish();
      assertThat(objects.hasCursors()).isFalse();
      assertThat(pool.getReservedBytes()).isZero();
    }
  }
}
