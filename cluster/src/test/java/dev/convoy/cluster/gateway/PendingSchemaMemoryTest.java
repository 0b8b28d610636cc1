package dev.convoy.cluster.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.cluster.schema.CatalogContents;
import dev.convoy.cluster.schema.SchemaChange;
import dev.convoy.plan.catalog.RelationDescriptor;
import dev.convoy.plan.catalog.ViewDescriptor;
import dev.convoy.runtime.MemoryPool;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The schema changes of open transactions share a part of the heap. */
final class PendingSchemaMemoryTest {
  // Leaves room for one long view.
  private final WriteMemory memory = new WriteMemory(new MemoryPool(8 << 20));

  private static void createView(PendingSchemaChanges changes, long relationId, int length) {
    ViewDescriptor view =
        new ViewDescriptor(
            "public", "v" + relationId, List.of("c"), "SELECT '" + "x".repeat(length) + "'");
    changes.addChange(
        new SchemaChange.CreateObject(new RelationDescriptor.View(relationId, view, List.of())),
        CatalogContents.EMPTY);
  }

  @Test
  void refusesLargeChangeUntilAnotherIsRolledBackOrEnds() {
    PendingSchemaChanges first = new PendingSchemaChanges(memory.openAccount());
    WriteMemory.Account secondAccount = memory.openAccount();
    PendingSchemaChanges second = new PendingSchemaChanges(secondAccount);
    createView(first, 1, 1 << 20);
    assertThatThrownBy(() -> createView(second, 2, 1 << 20))
        .isInstanceOfSatisfying(
            SqlException.class,
            failure -> assertThat(failure.getState()).isEqualTo(SqlState.OUT_OF_MEMORY));
    createView(second, 2, 100);
    first.retainChanges(0);
    createView(second, 3, 1 << 20);
    assertThat(second.getChanges()).hasSize(2);
    secondAccount.close();
    createView(first, 4, 1 << 20);
    assertThat(first.getChanges()).hasSize(1);
  }
}
