package dev.convoy.server.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.parser.SqlParser;
import dev.convoy.runtime.NodeResources;
import dev.convoy.runtime.QueryResources;
import dev.convoy.server.activity.SessionMemoryPool;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class SessionMemoryTest {
  private static final long MIB = 1 << 20;

  private NodeResources node;
  private SessionMemoryPool pool;

  @BeforeEach
  void createPool(@TempDir Path spillDirectory) {
    node = new NodeResources(1, 400 * MIB, spillDirectory, 0);
    pool = new SessionMemoryPool(node.openQuery(100 * MIB));
  }

  @Test
  void reservesWhileQueriesSpillUpToTheHardLimit() {
    try (QueryResources sort = node.openQuery(400 * MIB);
        SessionMemory memory = new SessionMemory(pool)) {
      sort.createReservation().resize(400 * MIB);
      memory.reserveNamed(4 * MIB);
      sort.createReservation().resize(140 * MIB);
      assertOutOfMemory(() -> memory.reserveNamed(40 * MIB));
      assertOutOfMemory(() -> memory.resizePausedRows(0, 40 * MIB));
      memory.resizePausedRows(0, MIB);
    }
    assertThat(node.getReservedMemoryBytes()).isZero();
    assertThat(pool.namedBytes()).hasValue(0);
  }

  @Test
  void limitsNamedObjectsAndPausedRowsSeparately() {
    List<SessionMemory> others = List.of(new SessionMemory(pool), new SessionMemory(pool));
    for (SessionMemory other : others) {
      other.resizePausedRows(0, 50 * MIB);
      other.resizePausedRows(0, 60 * MIB);
      other.reserveNamed(50 * MIB);
      assertOutOfMemory(() -> other.reserveNamed(MIB));
      assertOutOfMemory(() -> other.resizePausedRows(0, MIB));
    }
    try (SessionMemory memory = new SessionMemory(pool)) {
      memory.reserveNamed(MIB);
      memory.resizePausedRows(0, MIB);
      memory.resizePausedRows(0, MIB);
      assertOutOfMemory(() -> memory.reserveNamed(MIB));
      assertOutOfMemory(() -> memory.resizePausedRows(0, MIB));
      others.forEach(SessionMemory::close);
      memory.reserveNamed(MIB);
      memory.resizePausedRows(0, MIB);
    }
    assertThat(node.getReservedMemoryBytes()).isZero();
    assertThat(pool.pausedRowBytes()).hasValue(0);
  }

  @Test
  void preparesOnlySmallCleanupStatementsAtTheLimit() {
    try (SessionMemory memory = new SessionMemory(pool)) {
      SessionObjects objects = new SessionObjects(new HashSet<>(), memory);
      memory.reserveNamed(50 * MIB + (128 << 10));
      prepareStatement(objects, "ROLLBACK");
      prepareStatement(objects, "RELEASE a");
      objects.removePreparedQuery("RELEASE a");
      assertOutOfMemory(() -> prepareStatement(objects, "SELECT 1"));
      assertOutOfMemory(() -> prepareStatement(objects, "RELEASE " + "a".repeat(100_000)));
    }
  }

  private static void prepareStatement(SessionObjects objects, String sql) {
    objects.addPreparedQuery(
        sql, new PreparedQuery(SqlParser.parseStatements(sql).getFirst(), List.of()));
  }

  private static void assertOutOfMemory(ThrowingCallable action) {
    assertThatThrownBy(action).hasMessageStartingWith("out of memory");
  }
}
