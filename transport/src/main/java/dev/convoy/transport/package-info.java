/**
 * Messages between nodes.
 *
 * <p>A node sends on one connection per peer and {@link dev.convoy.transport.TrafficClass}, and
 * opens those that queries need in advance. Both directions of interactive traffic usually share
 * one. A message is delivered at most once. Messages on one connection arrive in order; when it
 * breaks, those in transit may be lost, and later ones use a new connection. A <em>round trip</em>
 * is a request, or the opening of a stream.
 */
package dev.convoy.transport;
