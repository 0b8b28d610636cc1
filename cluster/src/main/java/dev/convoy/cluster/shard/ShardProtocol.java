package dev.convoy.cluster.shard;

import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.storage.TableSummary;
import dev.convoy.transport.Endpoint;
import dev.convoy.transport.TrafficClass;

/** The requests that a shard's leader serves. */
final class ShardProtocol {
  static final Endpoint<Append, ShardReply> APPEND =
      new Endpoint<>("shard.append", TrafficClass.CONTROL, Append.class, ShardReply.class);
  static final Endpoint<Append, ShardReply> BULK_APPEND =
      new Endpoint<>("shard.bulkAppend", TrafficClass.BULK, Append.class, ShardReply.class);
  static final Endpoint<Summarize, TableSummary> SUMMARIZE =
      new Endpoint<>("shard.summarize", TrafficClass.BULK, Summarize.class, TableSummary.class);

  private ShardProtocol() {}

  /** {@code entry} is an encoded {@link ShardEntry}. */
  record Append(int shardId, boolean hasInserts, byte[] entry) {}

  record Summarize(int shardId, TableDescriptor table) {}
}
