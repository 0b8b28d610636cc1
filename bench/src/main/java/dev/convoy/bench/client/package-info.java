/** Connections, statements and concurrent tasks of a benchmark client. */
package dev.convoy.bench.client;
