/** The operator of WITH RECURSIVE, which uses joins and aggregates when its rows spill. */
package dev.convoy.execution.recursion;
