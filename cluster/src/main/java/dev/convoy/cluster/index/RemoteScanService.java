package dev.convoy.cluster.index;

import static java.util.Objects.requireNonNull;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.convoy.cluster.raft.Futures;
import dev.convoy.cluster.raft.LeaderClient;
import dev.convoy.cluster.shard.ShardService;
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
import dev.convoy.types.io.BatchCodec;
import dev.convoy.types.io.ByteReader;
import dev.convoy.types.io.ByteWriter;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchSource;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;

/** Runs {@link RemoteScan}s on the leaders of their shards, and returns their rows in pages. */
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

  private final LeaderClient leaders;
  private final ShardService shards;
  private final NodeResources resources;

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

  record PageId(long cursorId, int pageNumber) {
    PageId getNext() {
      return new PageId(cursorId, pageNumber + 1);
    }
  }

  record PageRequest(RemoteScan scan, PageId pageId) {}

  /** {@code batches} holds {@code batchCount} encoded batches. */
  record Page(byte[] batches, int batchCount, boolean isLast) {}

  public RemoteScanService(
      Transport transport, LeaderClient leaders, ShardService shards, NodeResources resources) {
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

  /** Closes the cursors that their readers have abandoned. Call every few seconds. */
  public void expireCursors() {
    cursors.cleanUp();
  }

  /** The client of one scan. */
  public final class Reader {
    private final RemoteScan scan;
    private PageId pageId = new PageId(ThreadLocalRandom.current().nextLong(), 0);
    private CompletableFuture<Page> nextPage;

    private Reader(RemoteScan scan) {
      this.scan = scan;
      nextPage = requestPage(new PageRequest(scan, pageId));
    }

    /**
     * Passes all rows to {@code consumer}, which owns them. Throws 40001 if the leader changes
     * meanwhile.
     */
    public void readRows(Consumer<Batch> consumer) {
      for (boolean hasNext = true; hasNext; ) {
        Page page = Futures.await(nextPage);
        Cancellation.checkCancellation();
        hasNext = !page.isLast();
        if (hasNext) {
          pageId = pageId.getNext();
          nextPage = requestPage(new PageRequest(scan, pageId));
        }
        ByteReader input = new ByteReader(page.batches());
        for (int i = 0; i < page.batchCount(); i++) {
          consumer.accept(BatchCodec.read(input, scan.getTypes()));
        }
      }
    }
  }

  private CompletableFuture<Page> requestPage(PageRequest request) {
    long[] rowIds = request.scan().rowIds();
    Endpoint<PageRequest, Page> endpoint =
        rowIds != null && rowIds.length <= MAX_LOOKUP_ROW_COUNT ? LOOK_UP : READ;
    return leaders.callQueued(
        request.scan().shardId(),
        LEADER_TIMEOUT,
        attempt -> attempt.send(endpoint, request, PAGE_TIMEOUT));
  }

  private Page servePage(PageRequest request) {
    Cursor cursor =
        request.pageId().pageNumber() == 0
            ? new Cursor(request.scan())
            : cursors.asMap().remove(request.pageId());
    if (cursor == null) {
      throw new SqlException(
          SqlState.SERIALIZATION_FAILURE,
          "a scan of shard " + request.scan().shardId() + " for an index was interrupted");
    }
    boolean isFinished = true;
    try {
      if (request.scan().isCopyOfVersion()) {
        shards.requireBuildSpace();
      }
      Page page = cursor.task.callWithCheckpoints(cursor::readPage);
      isFinished = page.isLast();
      return page;
    } finally {
      if (isFinished) {
        cursor.close();
      } else {
        cursors.put(request.pageId().getNext(), cursor);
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
      TableReader reader = shards.openShard(scan.shardId(), scan.token());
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

    Page readPage() {
      ByteWriter output = new ByteWriter();
      int batchCount = 0;
      task.acquirePermit();
      try {
        long maxCpuNanos = task.getCpuNanos() + MAX_PAGE_CPU_NANOS;
        for (; output.getSize() < PAGE_BYTES && task.getCpuNanos() < maxCpuNanos; batchCount++) {
          Batch batch = source.readBatch();
          if (batch == null) {
            return new Page(output.toByteArray(), batchCount, true);
          }
          BatchCodec.write(batch.selectColumns(outputIndexes), output);
        }
        return new Page(output.toByteArray(), batchCount, false);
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
