package dev.convoy.cluster.index;

import static java.util.Objects.requireNonNull;

import com.google.common.annotations.VisibleForTesting;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.convoy.cluster.raft.Futures;
import dev.convoy.cluster.raft.LeaderClient;
import dev.convoy.cluster.shard.ShardService;
import dev.convoy.runtime.Limits;
import dev.convoy.runtime.NodeResources;
import dev.convoy.runtime.QueryPriority;
import dev.convoy.runtime.QueryResources;
import dev.convoy.runtime.TaskContext;
import dev.convoy.storage.scan.ScanRequest;
import dev.convoy.storage.scan.TableReader;
import dev.convoy.transport.Endpoint;
import dev.convoy.transport.TrafficClass;
import dev.convoy.transport.Transport;
import dev.convoy.types.Cancellation;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.Tag;
import dev.convoy.types.io.BatchCodec;
import dev.convoy.types.io.ByteReader;
import dev.convoy.types.io.ByteWriter;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchSource;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Runs {@link RemoteScan}s on replicas of their shards, and returns their rows in pages. */
public final class RemoteScanService {
  private static final Endpoint<PageRequest, Page> READ =
      new Endpoint<>("index.read", TrafficClass.BULK, PageRequest.class, Page.class);

  /** As {@link #READ}, for the few row ids of a small write, which must not wait for bulk data. */
  private static final Endpoint<PageRequest, Page> LOOK_UP =
      new Endpoint<>("index.lookUp", TrafficClass.CONTROL, PageRequest.class, Page.class);

  private static final int MAX_LOOKUP_ROW_COUNT = 1024;
  private static final int PAGE_BYTES = 1 << 20;
  // A scan that its reader has abandoned stops at the end of a page.
  private static final long MAX_PAGE_CPU_NANOS = 100_000_000;
  private static final Duration LEADER_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration PAGE_TIMEOUT = Duration.ofMinutes(2);

  private final SecureRandom cursorIds = new SecureRandom();
  private final int localNodeId;
  private final LeaderClient leaders;
  private final ShardService shards;
  private final NodeResources resources;

  private volatile int pageBytes = Limits.getLimit("scan page bytes", 256, PAGE_BYTES);

  /** The scans between two pages. The reader of a page owns its cursor, which is then not here. */
  private final Cache<PageId, Cursor> cursors =
      CacheBuilder.newBuilder()
          .expireAfterWrite(PAGE_TIMEOUT)
          .<PageId, Cursor>removalListener(
              removal -> {
                if (removal.getCause() != com.google.common.cache.RemovalCause.EXPLICIT) {
                  requireNonNull(removal.getValue()).close();
                }
              })
          .build();

  /**
   * The replica that opens a cursor chooses its id. A repeated request for the first page thus gets
   * another cursor, whose pages can end at other rows and never follow those of the first.
   */
  @Tag("PageId")
  record PageId(long cursorId, int pageNumber) {
    PageId getNext() {
      return new PageId(cursorId, pageNumber + 1);
    }
  }

  /** {@code pageId} is null for the first page. */
  @Tag("PageRequest")
  record PageRequest(RemoteScan scan, @Nullable PageId pageId) {}

  /**
   * {@code batches} holds {@code batchCount} encoded batches. {@code nextId} is null in the last
   * page.
   */
  @Tag("Page")
  record Page(byte[] batches, int batchCount, int nodeId, @Nullable PageId nextId) {}

  public RemoteScanService(
      Transport transport, LeaderClient leaders, ShardService shards, NodeResources resources) {
    localNodeId = transport.getLocalNodeId();
    this.leaders = leaders;
    this.shards = shards;
    this.resources = resources;

    leaders.relayEndpoints(READ, LOOK_UP);
    for (Endpoint<PageRequest, Page> endpoint : List.of(READ, LOOK_UP)) {
      transport.registerHandler(
          endpoint,
          (_, request) ->
              CompletableFuture.supplyAsync(() -> servePage(request), Thread::startVirtualThread));
    }
  }

  /**
   * Requests the first page at once, and each later one while the caller processes the one before.
   */
  public Reader startScan(RemoteScan scan) {
    return new Reader(scan);
  }

  @VisibleForTesting
  public void setPageBytes(int byteCount) {
    pageBytes = byteCount;
  }

  /** Closes the cursors that their readers have abandoned. Call every few seconds. */
  public void expireCursors() {
    cursors.cleanUp();
  }

  /** The client of one scan. */
  public final class Reader {
    private final RemoteScan scan;
    private CompletableFuture<Page> nextPage;

    private Reader(RemoteScan scan) {
      this.scan = scan;
      nextPage = leaders.callQueued(scan.groupId(), LEADER_TIMEOUT, createRequest(scan, null));
    }

    /**
     * Passes all rows to {@code consumer}, which owns them. Throws 40001 if the replica that has
     * the cursor fails meanwhile.
     */
    public void readRows(Consumer<Batch> consumer) {
      for (boolean hasNext = true; hasNext; ) {
        Page page = Futures.await(nextPage);
        Cancellation.checkCancellation();
        hasNext = page.nextId() != null;
        if (hasNext) {
          nextPage =
              leaders.callQueued(
                  scan.groupId(),
                  page.nodeId(),
                  LEADER_TIMEOUT,
                  createRequest(scan, page.nextId()));
        }
        ByteReader input = new ByteReader(page.batches());
        for (int i = 0; i < page.batchCount(); i++) {
          consumer.accept(BatchCodec.read(input, scan.getTypes()));
        }
      }
    }
  }

  private static Function<LeaderClient.Attempt, CompletableFuture<Page>> createRequest(
      RemoteScan scan, @Nullable PageId pageId) {
    long[] rowIds = scan.rowIds();
    Endpoint<PageRequest, Page> endpoint =
        rowIds != null && rowIds.length <= MAX_LOOKUP_ROW_COUNT ? LOOK_UP : READ;
    return attempt -> attempt.send(endpoint, new PageRequest(scan, pageId), PAGE_TIMEOUT);
  }

  private Page servePage(PageRequest request) {

    PageId pageId = request.pageId();
    Cursor cursor = pageId == null ? new Cursor(request.scan()) : cursors.asMap().remove(pageId);
    if (cursor == null) {
      throw new SqlException(
          SqlState.SERIALIZATION_FAILURE,
          "a scan of shard " + request.scan().groupId() + " for an index was interrupted");
    }
    PageId nextId = pageId == null ? new PageId(cursorIds.nextLong(), 1) : pageId.getNext();
    boolean isFinished = true;
    try {
      if (request.scan().isCopyOfVersion()) {
        shards.requireBuildSpace();
      }
      Page page = cursor.task.callWithCheckpoints(() -> cursor.readPage(nextId));
      isFinished = page.nextId() == null;
      return page;
    } finally {
      if (isFinished) {
        cursor.close();
      } else {
        cursors.put(nextId, cursor);
      }
    }
  }

  /** A scan of a local replica. A lookup is part of a write, and so does not wait for queries. */
  private final class Cursor implements AutoCloseable {
    private final QueryResources query;
    private final TaskContext task;
    private final BatchSource source;
    private final int[] outputIndexes;

    Cursor(RemoteScan scan) {
      TableReader reader = shards.openShard(scan.groupId(), scan.token());
      ScanRequest request = scan.createRequest();
      outputIndexes = scan.ordinals().stream().mapToInt(request.ordinals()::indexOf).toArray();
      query =
          resources.openQuery(
              0,
              scan.isCopyOfVersion()
                  ? QueryPriority.createBackground()
                  : QueryPriority.createDefault());
      task = query.createTask();
      if (scan.rowIds() != null) {
        task.markUrgent();
      }
      source = reader.scan(request, task::checkpoint);
    }

    Page readPage(PageId nextId) {
      ByteWriter output = new ByteWriter();
      int batchCount = 0;
      task.acquirePermit();
      try {
        long maxCpuNanos = task.getCpuNanos() + MAX_PAGE_CPU_NANOS;
        for (; output.getSize() < pageBytes && task.getCpuNanos() < maxCpuNanos; batchCount++) {
          Batch batch = source.readBatch();
          if (batch == null) {
            return new Page(output.toByteArray(), batchCount, localNodeId, null);
          }
          BatchCodec.write(batch.selectColumns(outputIndexes), output);
        }
        return new Page(output.toByteArray(), batchCount, localNodeId, nextId);
      } finally {
        task.releasePermit();
      }
    }

    @Override
    public void close() {
      source.close();
      query.close();
    }
  }
}
