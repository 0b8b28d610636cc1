package dev.convoy.distributed.worker;

import dev.convoy.plan.node.ExchangeObservation;
import dev.convoy.transport.Endpoint;
import dev.convoy.transport.TrafficClass;
import dev.convoy.types.Tag;

/**
 * A one-way message to the coordinator, which replaces the earlier ones of the same sender and
 * exchange.
 */
@Tag("SenderReport")
public record SenderReport(long attemptId, int senderIndex, ExchangeObservation observation) {
  static final Endpoint<SenderReport, Void> ENDPOINT =
      Endpoint.createOneWay("query.observation", TrafficClass.INTERACTIVE, SenderReport.class);
}
