package dev.convoy.distributed.scheduler;

import dev.convoy.distributed.cache.Digest;
import dev.convoy.distributed.placement.ReplicaCandidates;
import dev.convoy.distributed.schedule.QueryShape;
import dev.convoy.plan.node.ExchangeObservation;
import dev.convoy.transport.Endpoint;
import dev.convoy.transport.TrafficClass;
import dev.convoy.types.Tag;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The messages between a coordinator and the shared scheduler. */
final class LeaseMessages {
  /** The reply comes when the query is admitted, and is an error if it is released before. */
  static final Endpoint<Request, LeaseGrant> ACQUIRE =
      new Endpoint<>("lease.acquire", TrafficClass.CONTROL, Request.class, LeaseGrant.class);

  static final Endpoint<Notice, Void> NOTIFY =
      Endpoint.createOneWay("lease.notify", TrafficClass.CONTROL, Notice.class);
  static final Endpoint<Queued, Void> QUEUED =
      Endpoint.createOneWay("lease.queued", TrafficClass.CONTROL, Queued.class);

  private LeaseMessages() {}

  /**
   * Asks for the grant of one attempt.
   *
   * @param isAdmitted whether an earlier attempt of the query was admitted
   * @param failedNodeIds the nodes that earlier attempts failed on, which other queries avoid too
   * @param cacheShape identifies the tables and columns that the query reads
   * @param fingerprints the subplans to look up in the cache's directory
   * @param answerFingerprint the one among them that stands for the whole query
   */
  @Tag("Request")
  record Request(
      long queryId,
      QueryShape shape,
      boolean isAdmitted,
      boolean mayBeRefused,
      ReplicaCandidates candidates,
      Set<Integer> failedNodeIds,
      long cacheShape,
      List<Digest> fingerprints,
      @Nullable Digest answerFingerprint) {}

  /** Tells the coordinator that the reply is late because of the queue, and not of a failure. */
  @Tag("Queued")
  record Queued(long queryId) {}

  /** A one-way message to the scheduler. */
  @Tag("Notice")
  sealed interface Notice {}

  /** The query has begun to stream its rows, so it needs its slot no longer. */
  @Tag("ReleaseSlot")
  record ReleaseSlot(long queryId) implements Notice {}

  /** The query has ended. */
  @Tag("ReleaseLease")
  record ReleaseLease(long queryId, @Nullable QueryUsage usage) implements Notice {}

  /** A plan of {@code shape} was replaced because of {@code observation}. */
  @Tag("Misestimate")
  record Misestimate(QueryShape shape, ExchangeObservation observation) implements Notice {}
}
