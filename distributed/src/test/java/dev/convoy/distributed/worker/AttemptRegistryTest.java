package dev.convoy.distributed.worker;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import dev.convoy.distributed.exchange.StreamMessage;
import dev.convoy.distributed.schedule.ForwardingPolicy;
import dev.convoy.distributed.schedule.WorkerLayout;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.node.Exchange;
import dev.convoy.plan.node.Placement;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Routing;
import dev.convoy.plan.node.UnionAll;
import dev.convoy.plan.node.Values;
import dev.convoy.runtime.NodeResources;
import dev.convoy.runtime.QueryPriority;
import dev.convoy.transport.Transport;
import dev.convoy.transport.TransportConfiguration;
import dev.convoy.types.SqlState;
import dev.convoy.types.SqlType;
import dev.convoy.types.io.ByteWriter;
import dev.convoy.types.time.EvaluationContext;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchSource;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AttemptRegistryTest {
  private static final long ATTEMPT_ID = 7;
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final PlanNode ONE_ROW = new Values(List.of(), List.of(List.of()));
  private static final PlanNode BROADCAST_TO_TWO =
      new Exchange(
          1, createExchange(0, ONE_ROW), new Placement.SomeWorkers(2), new Routing.Broadcast());

  @TempDir Path spillDirectory;
  private final List<Transport> transports =
      IntStream.range(0, 3)
          .mapToObj(
              nodeId ->
                  Transport.start(
                      new TransportConfiguration(
                          nodeId,
                          "test",
                          new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                          null)))
          .toList();

  private ForwardingPolicy forwarding = ForwardingPolicy.NONE;

  @BeforeEach
  void connectNodes() {
    transports.forEach(
        transport ->
            transports.forEach(
                peer -> transport.setPeer(peer.getLocalNodeId(), peer.getListenAddress())));
  }

  @AfterEach
  void closeTransports() {
    transports.forEach(Transport::close);
  }

  @Test
  void attemptEndsWithItsCoordinatorIfTheStopMessageIsLost() {
    AttemptRegistry coordinator = createRegistry(0);
    AttemptRegistry worker = createRegistry(1);
    // Node 2 never gets its request, so node 1 waits for its rows.
    createRegistry(2);
    AttemptStart.Program program =
        createProgram(createExchange(0, createExchange(1, ONE_ROW)), 1, 2);
    NodeAttempt root = startAttempt(coordinator, program);
    NodeAttempt waiting = startAttempt(worker, program);
    waiting.release();
    checkPeersUntil(worker, waiting.getReport(), Duration.ofSeconds(4));
    assertThat(waiting.getFailure()).isNull();

    root.release();
    checkPeersUntil(worker, waiting.getReport(), TIMEOUT);
    assertThat(waiting.getReport()).isCompleted();
    assertThat(waiting.getFailure().suspectNodeId()).isZero();
  }

  @Test
  void attemptFailsIfTheLastFrameIsLostBeforeItStarts() {
    checkLostMessageIsNoticed(createProgram(createExchange(0, ONE_ROW), 1), 1);
  }

  @Test
  void attemptFailsIfTheLastFrameOfRunningSenderIsLost() {
    checkLostMessageIsNoticed(createProgram(createExchange(0, ONE_ROW), 1), 1, _ -> {});
  }

  private void checkLostMessageIsNoticed(AttemptStart.Program program, int senderId) {
    checkLostMessageIsNoticed(program, senderId, NodeAttempt::release);
  }

  private void checkLostMessageIsNoticed(
      AttemptStart.Program program, int senderId, Consumer<NodeAttempt> senderAction) {
    CompletableFuture<StreamMessage> lostFrame = new CompletableFuture<>();
    transports
        .getFirst()
        .registerReceiver(StreamMessage.ENDPOINT, (_, frame) -> lostFrame.complete(frame));
    AttemptRegistry sender = createRegistry(senderId);
    senderAction.accept(startAttempt(sender, program));
    checkPeersUntil(sender, lostFrame, TIMEOUT);
    assertThat(lostFrame).succeedsWithin(TIMEOUT);

    AttemptRegistry receiver = createRegistry(0);
    NodeAttempt attempt = startAttempt(receiver, program);
    CompletableFuture<Batch> read =
        CompletableFuture.supplyAsync(
            () -> attempt.createRoot(attempt.getResources().createTask(), null).readBatch(),
            Thread::startVirtualThread);
    checkPeersUntil(receiver, read, TIMEOUT);
    assertThat(read).isCompletedExceptionally();
    assertThat(attempt.getFailure().state()).isEqualTo(SqlState.CONNECTION_FAILURE);
    assertThat(attempt.getFailure().suspectNodeId()).isEqualTo(senderId);
  }

  @Test
  void endedSenderIsNotLostWhileItsForwarderWaitsForAnother() {
    // Workers 1 and 2 form a row, whose forwarder is on node 1.
    forwarding = new ForwardingPolicy(2, 1024);
    AttemptStart.Program program = createProgram(BROADCAST_TO_TWO, 0, 1, 2);
    AttemptRegistry receiver = createRegistry(0);
    AttemptRegistry forwarder = createRegistry(1);
    NodeAttempt attempt = startAttempt(receiver, program);
    NodeAttempt sender = startAttempt(createRegistry(2), program);
    sender.release();
    assertThat(sender.getReport()).succeedsWithin(TIMEOUT);
    checkPeersUntil(receiver, attempt.getReport(), Duration.ofSeconds(4));
    assertThat(attempt.getFailure()).isNull();

    startAttempt(forwarder, program).release();
    assertThat(countRows(attempt)).isEqualTo(6);
  }

  @Test
  void attemptFailsIfBundleIsLostBeforeItStarts() {
    forwarding = new ForwardingPolicy(2, 1024);
    // Node 0 forwards for node 2.
    createRegistry(1);
    checkLostMessageIsNoticed(createProgram(BROADCAST_TO_TWO, 1, 0, 2), 2);
  }

  @Test
  void unreadRowsReserveMemoryAndPauseTheirSender() {
    int batchCount = 2000;
    List<Column> columns = List.of(new Column(0, "note", SqlType.TEXT));
    PlanNode wideRow =
        new Values(columns, List.of(List.of(new Constant(SqlType.TEXT, "x".repeat(100_000)))));
    PlanNode rows =
        new UnionAll(
            Collections.nCopies(batchCount, wideRow),
            columns,
            Collections.nCopies(batchCount, columns));
    AttemptStart.Program program = createProgram(createExchange(0, rows), 1);
    NodeResources resources = new NodeResources(1, 64 << 20, spillDirectory, 0);
    AttemptRegistry receiver = createRegistry(0, resources);
    NodeAttempt sender = startAttempt(createRegistry(1), program);
    sender.release();
    checkPeersUntil(receiver, sender.getReport(), Duration.ofSeconds(3));
    assertThat(sender.getReport()).isNotDone();
    assertThat(resources.getReservedMemoryBytes()).isBetween(1L, 48L << 20);

    NodeAttempt attempt = startAttempt(receiver, program);
    assertThat(countRows(attempt)).isEqualTo(batchCount);
    assertThat(resources.getReservedMemoryBytes()).isZero();
  }

  @Test
  void attemptFailsIfItCannotResumeAnEarlySender() {
    CompletableFuture<StreamMessage> pause = new CompletableFuture<>();
    Transport sender = transports.get(1);
    sender.registerReceiver(StreamMessage.FLOW_ENDPOINT, (_, flow) -> pause.complete(flow));
    Transport transport = transports.getFirst();
    // The disconnect has been reported before the attempt starts, and is not reported again.
    Transport interrupted =
        Reflection.newProxy(
            Transport.class,
            (_, method, arguments) ->
                switch (pause.isDone() ? method.getName() : "") {
                  case "isReachable" -> false;
                  case "send" -> null;
                  default -> method.invoke(transport, arguments);
                });
    AttemptRegistry receiver =
        createRegistry(interrupted, new NodeResources(1, 64 << 20, spillDirectory, 0));
    ByteWriter frame = new ByteWriter();
    frame.writeVarLong(-1);
    frame.writeInt(1 << 20);
    frame.extend(1 << 20);
    sender.send(
        0,
        StreamMessage.ENDPOINT,
        new StreamMessage.Rows(ATTEMPT_ID, 0, 0, 0, false, frame.toByteArray()));
    assertThat(pause).succeedsWithin(TIMEOUT);

    NodeAttempt attempt = startAttempt(receiver, createProgram(createExchange(0, ONE_ROW), 1));
    assertThat(attempt.getFailure()).isNotNull();
    assertThat(attempt.getFailure().state()).isEqualTo(SqlState.CONNECTION_FAILURE);
    assertThat(attempt.getFailure().suspectNodeId()).isEqualTo(1);
  }

  @Test
  void buffersOfManyPausedTasksCountAgainstQueryMemory() {
    List<Column> columns = List.of(new Column(0, "note", SqlType.TEXT));
    PlanNode wideRow =
        new Values(columns, List.of(List.of(new Constant(SqlType.TEXT, "x".repeat(100_000)))));
    PlanNode branch =
        new UnionAll(Collections.nCopies(100, wideRow), columns, Collections.nCopies(100, columns));
    List<PlanNode> exchanges =
        IntStream.range(0, 300).mapToObj(id -> createExchange(id, branch)).toList();
    AttemptStart.Program program =
        createProgram(
            new UnionAll(exchanges, columns, Collections.nCopies(exchanges.size(), columns)), 1);
    // The coordinator never starts, so the senders are paused.
    createRegistry(0, new NodeResources(1, 1 << 30, spillDirectory, 0));
    NodeResources resources = new NodeResources(1, 64 << 20, spillDirectory, 0);
    NodeAttempt sender = startAttempt(createRegistry(1, resources), program);
    sender.release();

    assertThat(sender.getReport()).succeedsWithin(TIMEOUT);
    assertThat(sender.getFailure().state()).isEqualTo(SqlState.OUT_OF_MEMORY);
    assertThat(resources.getReservedMemoryBytes()).isZero();
  }

  /** Reads the root fragment, and releases {@code attempt}. */
  private static int countRows(NodeAttempt attempt) {
    int rowCount = 0;
    try (BatchSource root = attempt.createRoot(attempt.getResources().createTask(), null)) {
      for (Batch batch = root.readBatch(); batch != null; batch = root.readBatch()) {
        rowCount += batch.getRowCount();
      }
    }
    attempt.release();
    return rowCount;
  }

  private AttemptRegistry createRegistry(int nodeId) {
    return createRegistry(nodeId, new NodeResources(1, 64 << 20, spillDirectory, 0));
  }

  private AttemptRegistry createRegistry(int nodeId, NodeResources resources) {
    return createRegistry(transports.get(nodeId), resources);
  }

  private static AttemptRegistry createRegistry(Transport transport, NodeResources resources) {
    return new AttemptRegistry(
        transport,
        resources,
        (_, _) -> {
          throw new AssertionError("the plans read no shard");
        });
  }

  private static NodeAttempt startAttempt(AttemptRegistry registry, AttemptStart.Program program) {
    return registry.start(ATTEMPT_ID, program, Map.of(), _ -> new Batch(0), _ -> {});
  }

  private static PlanNode createExchange(int exchangeId, PlanNode input) {
    return new Exchange(exchangeId, input, new Placement.AllWorkers(), new Routing.Broadcast());
  }

  private AttemptStart.Program createProgram(PlanNode root, int... workerNodeIds) {
    List<WorkerLayout.Worker> workers =
        Arrays.stream(workerNodeIds)
            .mapToObj(nodeId -> new WorkerLayout.Worker(nodeId, List.of()))
            .toList();
    return new AttemptStart.Program(
        root,
        List.of(),
        new AttemptStart.Options(
            List.of(),
            new WorkerLayout(workers, 0, 1, 0),
            forwarding,
            QueryPriority.createDefault(),
            EvaluationContext.DEFAULT,
            16 << 20,
            false,
            true,
            false,
            false,
            false));
  }

  private static void checkPeersUntil(
      AttemptRegistry registry, CompletableFuture<?> future, Duration timeout) {
    long startNanos = System.nanoTime();
    while (!future.isDone() && System.nanoTime() - startNanos < timeout.toNanos()) {
      registry.handleTick();
      registry.checkPeers();
      LockSupport.parkNanos(50_000_000);
    }
  }
}
