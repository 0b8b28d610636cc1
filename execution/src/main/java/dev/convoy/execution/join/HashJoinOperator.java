package dev.convoy.execution.join;

import dev.convoy.execution.OperatorContext;
import dev.convoy.execution.hash.HashTables;
import dev.convoy.execution.hash.SpillPartitions;
import dev.convoy.execution.operator.Concatenation;
import dev.convoy.plan.expression.ComparisonOperator;
import dev.convoy.plan.node.HashJoin;
import dev.convoy.runtime.SpillFile;
import dev.convoy.types.MemoryReservation;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchSource;
import dev.convoy.types.vector.KeyFilter;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A hash join of any kind. If the build side exceeds its memory, both sides are spilled by hash and
 * joined one partition at a time. A partition that hashing cannot split (a frequent key, or no key)
 * is joined in memory-sized blocks, each against all of the partition's probe rows.
 */
public final class HashJoinOperator implements BatchSource {
  // A spilled partition may always use this much, so that every pass makes progress.
  private static final long MIN_PARTITION_TABLE_BYTES = 1 << 20;

  private final JoinLayout layout;
  private final BatchSource buildInput;
  private final BatchSource probeInput;
  private final OperatorContext context;
  private final MemoryReservation reservation;
  private final Deque<Partition> pendingPartitions = new ArrayDeque<>();
  private boolean isStarted;
  private @Nullable BatchSource probe;
  private @Nullable Partition partition;
  private @Nullable BatchSource remainingBlocks;
  private byte[] carriedStates = new byte[0];

  private sealed interface Build {}

  private record MemoryBuild(BuildTable table) implements Build {}

  private record DenseBuild(BitmapBuild bitmap) implements Build {}

  private record SpilledBuild(List<SpillFile> files, Map<Integer, KeyFilter> runtimeFilters)
      implements Build {}

  /** Other workers may be reading {@code build} if {@code isBuildShared}. */
  private record Partition(
      SpillFile build, SpillFile probe, int depth, boolean canSplit, boolean isBuildShared) {
    void deleteFiles() {
      probe.close();
      if (!isBuildShared) {
        build.close();
      }
    }
  }

  private HashJoinOperator(
      JoinLayout layout, BatchSource buildInput, BatchSource probeInput, OperatorContext context) {
    this.layout = layout;
    this.buildInput = layout.build().convertSource(buildInput, context.getEvaluationContext());
    this.probeInput = layout.probe().convertSource(probeInput, context.getEvaluationContext());
    this.context = context;
    this.reservation = context.createReservation();
  }

  public static BatchSource create(
      HashJoin node, BatchSource left, BatchSource right, OperatorContext context) {
    return new HashJoinOperator(
        JoinLayout.create(node),
        node.buildsLeft() ? left : right,
        node.buildsLeft() ? right : left,
        context);
  }

  @Override
  public @Nullable Batch readBatch() {
    if (!isStarted) {
      isStarted = true;
      startInputs();
    }
    while (true) {
      if (probe != null) {
        Batch batch = probe.readBatch();
        if (batch != null) {
          return batch;
        }
        probe.close();
        probe = null;
        reservation.resize(0);
      }
      if (partition != null && remainingBlocks != null) {
        startBlock(partition, remainingBlocks);
      } else if (!startPartition()) {
        return null;
      }
    }
  }

  private void startInputs() {
    boolean isShared = layout.node().isBuildShared() && !layout.tracksBuildRows();
    // A shared table outlives this operator, so its reservation lasts until the query ends.
    Build build =
        isShared
            ? context.shareOnNode(
                layout.node(),
                Build.class,
                () -> readBuildInput(context.createReservation()),
                buildInput::close)
            : readBuildInput(reservation);
    buildInput.close();
    startProbe(build, probeInput, 0, isShared);
  }

  private Build readBuildInput(MemoryReservation memory) {
    if (!BitmapBuild.isApplicable(layout)) {
      return readBuild(buildInput, 0, memory);
    }
    BitmapBuild bitmap = new BitmapBuild(layout);
    return bitmap.tryRead(buildInput, memory, context)
        ? new DenseBuild(bitmap)
        : readBuild(Concatenation.of(List.of(bitmap.drainRows(), buildInput)), 0, memory);
  }

  private Build readBuild(BatchSource source, int depth, MemoryReservation memory) {
    BuildTable table = new BuildTable(layout);
    if (fillTable(table, source, depth, memory)) {
      table.finish();
      if (depth == 0) {
        table.createRuntimeFilters();
      }
      return new MemoryBuild(table);
    }
    BuildSpiller spiller =
        new BuildSpiller(
            layout,
            createPartitions(layout.build(), depth),
            depth == 0
                ? layout.node().runtimeFilters().stream()
                    .filter(filter -> filter.operator() == ComparisonOperator.EQUAL)
                    .toList()
                : List.of());
    table.spillRows(spiller);
    table = null; // An interpreted frame would keep the table alive while the rest is read.
    memory.resize(0);
    drainSource(source, spiller::writeBatch);
    return new SpilledBuild(spiller.finishFiles(), spiller.getRuntimeFilters());
  }

  /** Adds rows until memory runs out. Returns whether {@code source} has ended. */
  private boolean fillTable(
      BuildTable table, BatchSource source, int depth, MemoryReservation memory) {
    for (Batch batch = source.readBatch(); batch != null; batch = source.readBatch()) {
      context.checkpoint();
      table.addRows(batch);
      long byteCount = table.getRetainedBytes();
      if (depth > 0 && byteCount <= MIN_PARTITION_TABLE_BYTES) {
        memory.resize(byteCount);
      } else if (byteCount > HashTables.MAX_TABLE_BYTES || !memory.tryResize(byteCount)) {
        return false;
      }
    }
    return true;
  }

  private SpillPartitions createPartitions(JoinSide side, int depth) {
    return new SpillPartitions(side.getTypes(), side.getKeyIndexes(), depth, context);
  }

  private void drainSource(BatchSource source, Consumer<Batch> consumer) {
    for (Batch batch = source.readBatch(); batch != null; batch = source.readBatch()) {
      context.checkpoint();
      consumer.accept(batch);
    }
    source.close();
  }

  private void startProbe(Build build, BatchSource source, int depth, boolean isShared) {
    switch (build) {
      case MemoryBuild(BuildTable table) -> {
        table.getRuntimeFilters().forEach(context::publishRuntimeFilter);
        probe = new JoinProbe(layout, table, source, null, context);
      }
      case DenseBuild(BitmapBuild bitmap) -> {
        bitmap.getRuntimeFilters().forEach(context::publishRuntimeFilter);
        probe = bitmap.joinRows(source, context);
      }
      case SpilledBuild(List<SpillFile> buildFiles, Map<Integer, KeyFilter> filters) -> {
        filters.forEach(context::publishRuntimeFilter);
        SpillPartitions probePartitions = createPartitions(layout.probe(), depth);
        drainSource(source, probePartitions::writeBatch);
        List<SpillFile> probeFiles = probePartitions.finishFiles();
        long buildRowCount = buildFiles.stream().mapToLong(SpillFile::getRowCount).sum();
        for (int i = 0; i < buildFiles.size(); i++) {
          boolean canSplit = buildFiles.get(i).getRowCount() <= buildRowCount * 0.9;
          pendingPartitions.push(
              new Partition(buildFiles.get(i), probeFiles.get(i), depth + 1, canSplit, isShared));
        }
      }
    }
  }

  /** Deletes the current partition and starts the next. Returns false after the last. */
  private boolean startPartition() {
    if (partition != null) {
      partition.deleteFiles();
    }
    Partition next = pendingPartitions.poll();
    partition = next;
    if (next == null) {
      return false;
    }
    boolean hasBuildRows = next.build().getRowCount() > 0;
    boolean hasProbeRows = next.probe().getRowCount() > 0;
    if (!(hasBuildRows && hasProbeRows)
        && !(hasBuildRows && layout.returnsUnmatchedBuildRows())
        && !(hasProbeRows && layout.returnsUnmatchedProbeRows())) {
      return true;
    }
    if (next.canSplit()) {
      startProbe(
          readBuild(next.build().openReader(), next.depth(), reservation),
          next.probe().openReader(),
          next.depth(),
          false);
    } else {
      remainingBlocks = next.build().openReader();
      carriedStates =
          new byte[layout.tracksProbeRows() ? Math.toIntExact(next.probe().getRowCount()) : 0];
    }
    return true;
  }

  private void startBlock(Partition current, BatchSource blocks) {
    BuildTable table = new BuildTable(layout);
    boolean isLast = fillTable(table, blocks, current.depth(), reservation);
    table.finish();
    reservation.resize(table.getRetainedBytes() + carriedStates.length);
    JoinProbe.CarriedStates carried =
        layout.tracksProbeRows() ? new JoinProbe.CarriedStates(carriedStates, isLast) : null;
    probe = new JoinProbe(layout, table, current.probe().openReader(), carried, context);
    if (isLast) {
      remainingBlocks = null;
      carriedStates = new byte[0];
    }
  }

  @Override
  public void close() {
    isStarted = true;
    probe = null;
    remainingBlocks = null;
    if (partition != null) {
      partition.deleteFiles();
      partition = null;
    }
    pendingPartitions.forEach(Partition::deleteFiles);
    pendingPartitions.clear();
    reservation.close();
    buildInput.close();
    probeInput.close();
  }
}
