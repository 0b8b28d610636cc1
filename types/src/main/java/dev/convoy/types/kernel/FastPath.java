package dev.convoy.types.kernel;

import dev.convoy.types.vector.FlatVector;
import dev.convoy.types.vector.Vector;

/** A primitive implementation of a function, which may decline a batch. */
public interface FastPath {
  /**
   * Fills the values of {@code result}, which already has its row count and is NULL where an
   * argument is. Returns false if some row needs the general implementation, which also raises the
   * errors.
   */
  boolean tryApply(Vector[] arguments, FlatVector result);
}
