package dev.convoy.storage.compaction;

import static java.util.Objects.requireNonNull;

import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.storage.scan.TableScan;
import dev.convoy.storage.segment.RowLayout;
import dev.convoy.storage.segment.Segment;
import dev.convoy.storage.segment.SegmentFormat;
import dev.convoy.storage.segment.SegmentWriter;
import dev.convoy.storage.segment.ValueSet;
import dev.convoy.storage.table.DeleteFilter;
import dev.convoy.storage.table.DeleteMarks;
import dev.convoy.storage.table.RecentRows;
import dev.convoy.storage.table.RecentValues;
import dev.convoy.storage.table.SegmentFiles;
import dev.convoy.storage.table.StoredColumns;
import dev.convoy.storage.table.StoredSegment;
import dev.convoy.storage.table.StoredTable;
import dev.convoy.storage.table.WriteStamp;
import dev.convoy.storage.write.CompactionJob;
import dev.convoy.storage.write.PayloadEncoder;
import dev.convoy.types.SqlType;
import dev.convoy.types.io.ByteWriter;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchBuilder;
import dev.convoy.types.vector.LongVector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One run of a {@link CompactionJob}. Creating and installing it must exclude commands; merging
 * need not.
 */
public final class Compaction implements AutoCloseable {
  // Each gateway that wrote rows needs a range.
  private static final int MAX_ROW_ID_RANGE_COUNT = 256;
  // Ranges within scattered ids would exclude few others, and slow every search.
  private static final int ROW_ID_PAGE_BITS = 17;
  private static final int DROPPED = -1;

  // A job leaves the rows and inputs beyond these sizes to later ones. They are equal on all
  // replicas. The leader plans smaller merges, but an older header may understate a segment's size.
  private static final long MAX_FLUSH_BYTES = 16 << 20;
  private static final long MAX_MERGE_BYTES = 40 << 20;

  private final CompactionJob job;
  private final StoredTable table;
  private final SegmentFiles files;
  private final SegmentFiles.Pin pin;
  private final List<StoredSegment> inputs = new ArrayList<>();
  private final TableDescriptor descriptor;
  private final List<SqlType> types;
  // The surviving recent rows, then those of each input.
  private final BatchBuilder rows;
  private final int[] recentRows;
  // The recent rows from this index on stay.
  private final int recentEndRow;
  private long decodedBytes;
  // For each input, the index in rows of each position.
  private final List<int[]> rowsByPosition = new ArrayList<>();
  private final List<Output> outputs = new ArrayList<>();

  /** {@code sourceRows} has the index in {@link #rows} of each position. */
  private record Output(Segment segment, String checksum, int[] sourceRows) {}

  public Compaction(CompactionJob job, StoredTable table, SegmentFiles files) {
    this.job = job;
    this.table = table;
    this.files = files;
    inputs.addAll(findInputs());
    descriptor =
        StoredColumns.describe(table.getDescriptor(), countOutputColumns(job.columnCount()));
    types =
        Stream.concat(StoredTable.getTypesWithRowId(descriptor).stream(), Stream.of(SqlType.BIGINT))
            .toList();
    rows = new BatchBuilder(types);
    RecentRows recent = table.getRecentRows();
    int[] survivors =
        IntStream.range(0, recent.getRowCount())
            .filter(
                row ->
                    recent.getInsertStamp(row).isCommittedThrough(job.command().recentRowsVersion())
                        && !isCollectable(recent.findDeleteStamp(row)))
            .toArray();
    recentRows = survivors.length == 0 ? survivors : appendRecentRows(recent, survivors);
    recentEndRow =
        recentRows.length < survivors.length ? survivors[recentRows.length] : Integer.MAX_VALUE;
    pin = files.pin();
  }

  /** Appends and returns the leading {@code survivors} that fit into one job. */
  private int[] appendRecentRows(RecentRows recent, int[] survivors) {
    RecentValues values = recent.getValues(descriptor.columns().size());
    int count = 0;
    while (count < survivors.length
        && tryAddBytes(values.estimateDecodedBytes(survivors[count]), count == 0)) {
      count++;
    }
    int[] taken = Arrays.copyOf(survivors, count);
    LongVector versions = new LongVector(SqlType.BIGINT);
    Arrays.stream(taken)
        .forEach(row -> versions.appendLong(recent.getInsertStamp(row).getVersion()));
    rows.appendAll(PayloadEncoder.appendColumns(values.readRows(taken), versions));
    return taken;
  }

  /** Counts a further row or input, unless it is optional and exceeds the job's limit. */
  private boolean tryAddBytes(long byteCount, boolean isRequired) {
    long maxBytes = inputs.isEmpty() ? MAX_FLUSH_BYTES : MAX_MERGE_BYTES;
    if (!isRequired && decodedBytes + byteCount > maxBytes) {
      return false;
    }
    decodedBytes += byteCount;
    return true;
  }

  /**
   * Added columns that no input stores stay absent, so that the output is no larger than the
   * inputs.
   */
  private int countOutputColumns(int maxCount) {
    return job.command().recentRowsVersion() > 0
        ? maxCount
        : Math.min(
            maxCount,
            inputs.stream()
                .mapToInt(input -> input.segment().getColumnCount())
                .max()
                .orElse(maxCount));
  }

  /**
   * Returns the inputs with their current delete marks, in the command's order. All are absent if
   * the table was dropped after the leader planned the job, and a late prepare created it again.
   * After an upgrade, an id may name another segment than on the leader, even a wider one.
   */
  private List<StoredSegment> findInputs() {
    List<Long> ids = Arrays.stream(job.command().segmentIds()).boxed().toList();
    return table.getSegmentIndex().findByIds(ValueSet.ofValues(job.command().segmentIds())).stream()
        .filter(stored -> stored.stamp().isCommitted())
        .filter(stored -> stored.segment().getColumnCount() <= job.columnCount())
        .sorted(Comparator.comparingInt(stored -> ids.indexOf(stored.id())))
        .toList();
  }

  private boolean isCollectable(@Nullable WriteStamp delete) {
    return delete != null && delete.isCommittedThrough(job.horizon());
  }

  /** Returns about the size of what survives of the input segments. It is 0 for a flush. */
  public long estimateMergedBytes() {
    return inputs.stream().mapToLong(input -> input.estimateSurvivingBytes(job.horizon())).sum();
  }

  /** Writes the output segments, unless no row survives. */
  public void merge() {
    ValueSet rowIdRanges = collectRowIds(rows);
    if (recentRows.length == 0
        && inputs.stream().allMatch(input -> input.isDeletedThrough(job.horizon()))) {
      return;
    }
    reserveRows();
    int inputCount = 0;
    while (inputCount < inputs.size() && tryAppendSurvivors(inputs.get(inputCount))) {
      inputCount++;
    }
    inputs.subList(inputCount, inputs.size()).clear();
    for (StoredSegment input : inputs) {
      rowIdRanges = rowIdRanges.union(input.segment().getRowIdRanges());
    }
    if (rows.getRowCount() == 0) {
      return;
    }
    // No snapshot can tell versions through the horizon apart, and a constant column takes no
    // space.
    long[] versions = ((LongVector) rows.getVector(types.size() - 1)).getValues();
    for (int row = 0; row < rows.getRowCount(); row++) {
      versions[row] = versions[row] <= job.horizon() ? 0 : versions[row];
    }
    Batch batch = rows.toBatch();
    long[] splitValues = job.command().splitValues();
    int orderOrdinal = Partitioning.findOrdinal(descriptor);
    if (splitValues == null || orderOrdinal == RowLayout.NONE) {
      writeOutput(batch, IntStream.range(0, batch.getRowCount()).toArray(), rowIdRanges);
      return;
    }
    for (int[] sourceRows :
        OutputSplitter.splitRows((LongVector) rows.getVector(orderOrdinal), splitValues)) {
      BatchBuilder part = new BatchBuilder(types);
      part.appendSelected(batch, sourceRows, 0, sourceRows.length);
      writeOutput(part.toBatch(), sourceRows, rowIdRanges);
    }
  }

  private ValueSet collectRowIds(BatchBuilder source) {
    return ValueSet.ofValues(
        Arrays.copyOf(
            ((LongVector) source.getVector(types.size() - 2)).getValues(), source.getRowCount()));
  }

  private ValueSet coverRowIds(Batch batch) {
    return ValueSet.coverValues(
        ((LongVector) batch.getVector(types.size() - 2)).getValues(),
        batch.getRowCount(),
        ROW_ID_PAGE_BITS);
  }

  /** Makes room for the surviving rows, unless the job may stop before it has read all. */
  private void reserveRows() {
    if (inputs.stream().mapToLong(input -> input.segment().estimateDecodedBytes(descriptor)).sum()
        <= MAX_MERGE_BYTES) {
      rows.reserveRows(
          rows.getRowCount()
              + inputs.stream()
                  .mapToInt(
                      input ->
                          input.segment().getRowCount()
                              - input.estimateDeletesThrough(job.horizon()))
                  .sum());
    }
  }

  private void writeOutput(Batch batch, int[] sourceRows, ValueSet rowIdRanges) {
    RowLayout layout = RowLayout.compute(descriptor, batch, job.command().clusteringOrdinal());
    SegmentFormat format = SegmentFormat.selectForCompaction(job.clusterVersion());
    ByteWriter bytes =
        new ByteWriter(Math.toIntExact(256 + SegmentWriter.estimateDecodedBytes(batch) / 4));
    SegmentWriter.writeSegment(
        batch,
        layout,
        (format == SegmentFormat.UNINDEXED ? rowIdRanges : coverRowIds(batch))
            .coarsen(MAX_ROW_ID_RANGE_COUNT),
        descriptor,
        format,
        bytes);
    int[] rowsInOrder = new int[sourceRows.length];
    for (int position = 0; position < rowsInOrder.length; position++) {
      rowsInOrder[position] = sourceRows[layout.rows()[position]];
    }
    outputs.add(
        new Output(
            files.create(bytes.getBuffer(), bytes.getSize()),
            SegmentFiles.computeChecksum(bytes.getBuffer(), bytes.getSize()),
            rowsInOrder));
  }

  private boolean tryAppendSurvivors(StoredSegment input) {
    Batch batch =
        TableScan.readSegment(
            input.segment(),
            descriptor,
            IntStream.concat(
                    IntStream.range(0, descriptor.columns().size()),
                    IntStream.of(Segment.ROW_ID_ORDINAL, Segment.VERSION_ORDINAL))
                .boxed()
                .toList());
    // A large input is rewritten alone, unless the initial values of added columns make it large.
    boolean isRequired =
        decodedBytes == 0 && input.segment().getColumnCount() >= descriptor.columns().size();
    if (!tryAddBytes(SegmentWriter.estimateDecodedBytes(batch), isRequired)) {
      return false;
    }
    long[] versions = ((LongVector) batch.getVector(types.size() - 1)).getValues();
    long segmentVersion = input.stamp().getVersion();
    int[] rowIndexes = new int[batch.getRowCount()];
    input
        .marks()
        .collectPositions(DeleteFilter.selectThrough(job.horizon()))
        .forEach((int position) -> rowIndexes[position] = DROPPED);
    int[] survivors = new int[rowIndexes.length];
    int count = 0;
    for (int position = 0; position < rowIndexes.length; position++) {
      versions[position] = Math.max(versions[position], segmentVersion);
      survivors[count] = position;
      // DROPPED has all bits set, so this needs no branch.
      rowIndexes[position] |= rows.getRowCount() + count;
      count += ~rowIndexes[position] >>> (Integer.SIZE - 1);
    }
    rows.appendSelected(batch, survivors, 0, count);
    rowsByPosition.add(rowIndexes);
    return true;
  }

  /**
   * Replaces the inputs by the outputs, which take over their delete marks, including those added
   * since. If it cannot read them, it changes nothing.
   */
  public void install() {
    Map<Long, StoredSegment> currentById =
        findInputs().stream().collect(Collectors.toMap(StoredSegment::id, input -> input));
    inputs.replaceAll(input -> requireNonNull(currentById.get(input.id())));
    RecentRows recent = table.getRecentRows();
    List<StoredSegment> added = new ArrayList<>();
    if (!outputs.isEmpty()) {
      @Nullable WriteStamp[] stampsByRow = collectDeleteStamps(recent);
      for (Output output : outputs) {
        @Nullable WriteStamp[] stamps = new WriteStamp[output.sourceRows().length];
        for (int position = 0; position < stamps.length; position++) {
          stamps[position] = stampsByRow[output.sourceRows()[position]];
        }
        added.add(
            new StoredSegment(
                job.outputSegmentId() + added.size(),
                output.segment(),
                output.checksum(),
                WriteStamp.MERGED,
                DeleteMarks.collect(stamps),
                System.nanoTime()));
      }
    }
    // A flush that runs beside a merge needs the indexes of the recent rows.
    table.replaceContents(
        inputs,
        added,
        job.command().isFlush()
            ? recent.copyUnflushedRows(job.command().recentRowsVersion(), recentEndRow)
            : recent);
    outputs.clear();
  }

  private @Nullable WriteStamp[] collectDeleteStamps(RecentRows recent) {
    @Nullable WriteStamp[] stampsByRow = new WriteStamp[rows.getRowCount()];
    for (int i = 0; i < recentRows.length; i++) {
      stampsByRow[i] = recent.findDeleteStamp(recentRows[i]);
    }
    for (int input = 0; input < inputs.size(); input++) {
      int[] inputRows = rowsByPosition.get(input);
      inputs
          .get(input)
          .marks()
          .forEachMark(
              (stamp, position) -> {
                if (inputRows[position] != DROPPED) {
                  stampsByRow[inputRows[position]] = stamp;
                }
              });
    }
    return stampsByRow;
  }

  @Override
  public void close() {
    outputs.forEach(output -> files.delete(output.segment()));
    pin.close();
  }
}
