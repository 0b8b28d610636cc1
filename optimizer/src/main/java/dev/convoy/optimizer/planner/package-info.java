/** The entry points of the optimizer: planning a query, and suggesting indexes for a workload. */
package dev.convoy.optimizer.planner;
