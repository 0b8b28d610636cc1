package dev.convoy.optimizer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.optimizer.binder.RowAddressBinder;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.types.Cancellation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

final class ConcurrentBindingTest {
  @Test
  void bindsAPredicateWhileAnotherSessionHasYieldedInIt() {
    StatisticsCatalog catalog = new StatisticsCatalog(1000);
    catalog.addIndex("partial", "shipments", "lane_id, shipped_at", "cost > 4711", true);
    TableDescriptor table = catalog.findTable("public", "shipments").orElseThrow();
    Supplier<List<Integer>> binding =
        () -> RowAddressBinder.listOrdinals(table, catalog.getIndexes(table.tableId()), true);
    List<List<Integer>> concurrentResults = new ArrayList<>();

    List<Integer> expected =
        Cancellation.callWithCheck(
            () -> {
              var result = CompletableFuture.supplyAsync(binding, Thread::startVirtualThread);
              assertThat(result).succeedsWithin(Duration.ofSeconds(20));
              concurrentResults.add(result.join());
            },
            binding);

    assertThat(concurrentResults).containsOnly(expected);
  }
}
