package dev.convoy.distributed.admission;

/** The expected CPU time of a query. Each class has its own slots and its own queue. */
public enum CostClass {
  /** Measured at a small fraction of the mean query. */
  LIGHT,
  STANDARD,
  /** No query of the same shape has ended yet. */
  UNMEASURED,
  LONG
}
