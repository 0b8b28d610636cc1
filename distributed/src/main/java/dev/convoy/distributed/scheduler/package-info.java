/**
 * Decides in one request when a query starts, at which priority, on which replicas, and with which
 * cached subplans. A query holds a <em>lease</em> from that request until it releases it with the
 * resources that it used. In a small cluster each coordinator is its own scheduler.
 */
package dev.convoy.distributed.scheduler;
