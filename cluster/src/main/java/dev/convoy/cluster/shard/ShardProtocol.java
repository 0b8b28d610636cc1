package dev.convoy.cluster.shard;

import dev.convoy.cluster.ShardSize;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.storage.TableInventory;
import dev.convoy.storage.statistics.SummaryScope;
import dev.convoy.storage.statistics.TableSummary;
import dev.convoy.transport.Endpoint;
import dev.convoy.transport.TrafficClass;
import dev.convoy.types.Tag;
import java.util.List;

/** The requests that a shard's leader serves. */
final class ShardProtocol {
  static final Endpoint<Append, ShardReply> APPEND =
      new Endpoint<>("shard.append", TrafficClass.CONTROL, Append.class, ShardReply.class);
  static final Endpoint<Append, ShardReply> BULK_APPEND =
      new Endpoint<>("shard.bulkAppend", TrafficClass.BULK, Append.class, ShardReply.class);
  static final Endpoint<Summarize, TableSummary> SUMMARIZE =
      new Endpoint<>("shard.summarize", TrafficClass.BULK, Summarize.class, TableSummary.class);

  static final Endpoint<Reserve, Reserved> RESERVE =
      new Endpoint<>("shard.reserve", TrafficClass.BULK, Reserve.class, Reserved.class);

  static final Endpoint<Measure, ShardSize> MEASURE =
      new Endpoint<>("shard.measure", TrafficClass.BULK, Measure.class, ShardSize.class);

  static final Endpoint<ListTables, TableList> LIST_TABLES =
      new Endpoint<>("shard.listTables", TrafficClass.BULK, ListTables.class, TableList.class);

  private ShardProtocol() {}

  /**
   * {@code entry} is an encoded {@link ShardEntry}; {@code ticketId} is 0 without a reservation.
   */
  @Tag("Append")
  record Append(
      int groupId, long ticketId, boolean hasInserts, byte[] entry, List<LockSet> locks) {}

  /** Asks for room for a large entry. The reply comes when the leader has it. */
  @Tag("Reserve")
  record Reserve(int groupId, long ticketId, int byteCount) {}

  @Tag("Reserved")
  record Reserved() {}

  /** Asks for the tables of a shard that has applied the loss at {@code lossVersion}. */
  @Tag("ListTables")
  record ListTables(int groupId, long lossVersion) {}

  @Tag("TableList")
  record TableList(List<TableInventory> tables) {}

  @Tag("Measure")
  record Measure(int groupId) {}

  @Tag("Summarize")
  record Summarize(int groupId, TableDescriptor table, SummaryScope scope) {}
}
