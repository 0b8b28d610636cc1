package dev.convoy.bench.freight;

import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.PrimitiveIterator;
import java.util.stream.LongStream;

/**
 * The rows of {@code table} for the ids from {@code firstId} to before {@code endId}. Invoices go
 * by shipment id.
 */
record Chunk(FreightTable table, long firstId, long endId) {
  private static final int BUFFER_BYTE_COUNT = 256 * 1024;

  static List<Chunk> createDimensions(DataSet data) {
    return List.of(
        new Chunk(FreightTable.CARRIERS, 1, DataSet.CARRIER_COUNT + 1),
        new Chunk(FreightTable.LANES, 1, data.getLaneCount() + 1),
        new Chunk(FreightTable.CUSTOMERS, 1, data.getCustomerCount() + 1));
  }

  /**
   * Returns the chunks of {@code table} for the shipments from {@code firstDay} through {@code
   * lastDay}, in time order.
   */
  static List<Chunk> createFacts(
      DataSet data, FreightTable table, int firstDay, int lastDay, long shipmentsPerChunk) {
    long endId = data.getFirstId(lastDay + 1);
    return LongStream.iterate(
            data.getFirstId(firstDay), id -> id < endId, id -> id + shipmentsPerChunk)
        .mapToObj(id -> new Chunk(table, id, Math.min(endId, id + shipmentsPerChunk)))
        .toList();
  }

  /** Writes the rows as CSV and returns the byte count. */
  long writeCsv(DataSet data, OutputStream output) throws IOException {
    boolean isFact = table == FreightTable.SHIPMENTS || table == FreightTable.INVOICES;
    return writeCsv(
        data,
        table,
        isFact ? data.listSampledIds(firstId, endId) : LongStream.range(firstId, endId),
        output);
  }

  /** Writes the rows of {@code table} for {@code ids} as CSV and returns the byte count. */
  static long writeCsv(DataSet data, FreightTable table, LongStream ids, OutputStream output)
      throws IOException {
    RowGenerator generator = new RowGenerator(data);
    CsvBuffer buffer = new CsvBuffer();
    long byteCount = 0;
    for (PrimitiveIterator.OfLong remaining = ids.iterator(); remaining.hasNext(); ) {
      generator.writeRows(table, remaining.nextLong(), buffer);
      if (buffer.getByteCount() >= BUFFER_BYTE_COUNT || !remaining.hasNext()) {
        output.write(buffer.getBytes(), 0, buffer.getByteCount());
        byteCount += buffer.getByteCount();
        buffer.clear();
      }
    }
    return byteCount;
  }

  /** Returns a query for the number of this chunk's rows in the table. */
  String createCountSql() {
    String idColumn =
        table == FreightTable.INVOICES ? "shipment_id" : table.getName().replaceFirst("s$", "_id");
    return "SELECT count(*) FROM "
        + table.getName()
        + " WHERE "
        + idColumn
        + " BETWEEN "
        + firstId
        + " AND "
        + (endId - 1);
  }
}
