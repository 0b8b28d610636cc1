package dev.convoy.distributed.admission;

/** The class of a query, and its expected CPU time per core on one node. */
public record ExpectedCost(CostClass costClass, long coreNanos) {}
