/** Limits the number of queries that run at once. */
package dev.convoy.distributed.admission;
