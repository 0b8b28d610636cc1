/** Runs one node's part of a query attempt. */
package dev.convoy.distributed.worker;
