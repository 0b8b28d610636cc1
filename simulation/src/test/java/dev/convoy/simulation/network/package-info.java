/**
 * TCP in virtual time, below Netty's channels and the JDK's sockets.
 *
 * <p>A <em>host</em> is a node id, or 0 for the clients. A {@link
 * dev.convoy.simulation.network.Link} is one end of a connection. Its data arrives in order, or the
 * connection breaks: a partition only delays it, and a reset drops what is in flight.
 */
package dev.convoy.simulation.network;
