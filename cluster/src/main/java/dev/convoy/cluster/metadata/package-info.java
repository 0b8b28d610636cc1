/**
 * The metadata group: topology, schema, statistics, gateway epochs and the commit log.
 *
 * <p>An <em>epoch</em> names one registration of a gateway. Only that gateway can commit the
 * epoch's transactions, and only while the epoch is live. A transaction is therefore
 * <em>finished</em> once its gateway says so or its epoch has ended, and the log needs no abort
 * records. The <em>horizon</em> is the oldest version that a live gateway may still read.
 */
package dev.convoy.cluster.metadata;
