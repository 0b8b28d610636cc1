package dev.convoy.distributed.admission;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.distributed.schedule.QueryRequest;
import dev.convoy.plan.node.PhysicalPlan;
import dev.convoy.plan.node.Values;
import dev.convoy.runtime.NodeResources;
import dev.convoy.transport.TrafficCounters;
import dev.convoy.transport.Transport;
import dev.convoy.transport.TransportConfiguration;
import dev.convoy.types.function.EvaluationContext;
import dev.convoy.types.vector.Batch;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Node 1 coordinates, and node 2 is the gate of a cluster of five nodes. */
class AdmissionControlTest {
  private static final int SHARED_SLOT_COUNT = 48;
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  private final Transport coordinatorTransport = startTransport(1);
  private final Transport gateTransport = startTransport(2);
  private final AdmissionControl coordinator =
      new AdmissionControl(coordinatorTransport, 1, TIMEOUT);
  private final AdmissionControl gate = new AdmissionControl(gateTransport, 1, TIMEOUT);
  private final NodeResources resources = new NodeResources(1, 1 << 20, Path.of("unused"), 0);
  private final List<AdmissionControl.Slot> slots = new ArrayList<>();

  private static Transport startTransport(int nodeId) {
    return Transport.start(
        new TransportConfiguration(
            nodeId, "test", new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), null));
  }

  @BeforeEach
  void fillSharedSlots() {
    coordinatorTransport.setPeer(2, gateTransport.getListenAddress());
    gateTransport.setPeer(1, coordinatorTransport.getListenAddress());
    for (int i = 0; i < SHARED_SLOT_COUNT; i++) {
      slots.add(acquireSlot(i % 2 == 0 ? coordinator : gate, 100));
    }
  }

  @AfterEach
  void closeTransports() {
    coordinatorTransport.close();
    gateTransport.close();
  }

  private AdmissionControl.Slot acquireSlot(AdmissionControl control, double costMillis) {
    QueryRequest request =
        new QueryRequest(
            new PhysicalPlan(new Values(List.of(), List.of()), null),
            null,
            costMillis,
            false,
            2,
            shardId -> shardId == 0 ? List.of(3, 4, 5) : List.of(2, 1),
            _ -> new byte[0],
            _ -> new Batch(0),
            EvaluationContext.DEFAULT,
            0,
            false,
            false);
    return control.acquireSlot(request, resources.openQuery(0).createTask(), new TrafficCounters());
  }

  private CompletableFuture<AdmissionControl.Slot> enqueueQuery() throws InterruptedException {
    CompletableFuture<AdmissionControl.Slot> slot =
        CompletableFuture.supplyAsync(
            () -> acquireSlot(coordinator, 100), Thread::startVirtualThread);
    while (gate.getWaitingCount() == 0 && !slot.isDone()) {
      Thread.sleep(1);
    }
    assertThat(slot).isNotDone();
    return slot;
  }

  @Test
  void sharesSlotsBetweenCoordinators() throws InterruptedException {
    CompletableFuture<AdmissionControl.Slot> slot = enqueueQuery();
    slots.getLast().close();
    assertThat(slot).succeedsWithin(TIMEOUT);
  }

  @Test
  void releasesSlotsAndQueuedQueriesOfLostCoordinator() throws InterruptedException {
    var _ = enqueueQuery();
    coordinatorTransport.close();
    for (int i = 0; i < SHARED_SLOT_COUNT / 2; i++) {
      assertThat(
              CompletableFuture.supplyAsync(
                  () -> acquireSlot(gate, 100), Thread::startVirtualThread))
          .succeedsWithin(TIMEOUT);
    }
    assertThat(gate.getWaitingCount()).isZero();
  }

  @Test
  void admitsShortQueryAtOnce() {
    acquireSlot(coordinator, 0.2).close();
    assertThat(gate.getWaitingCount()).isZero();
  }

  @Test
  void usesOwnQueueWhenGateIsLost() throws InterruptedException {
    CompletableFuture<AdmissionControl.Slot> slot = enqueueQuery();
    gateTransport.close();
    assertThat(slot).succeedsWithin(TIMEOUT);
  }
}
