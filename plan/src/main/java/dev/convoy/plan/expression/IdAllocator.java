package dev.convoy.plan.expression;

import dev.convoy.types.SqlType;

/** Allocates the column and spool ids of one query. */
public final class IdAllocator {
  private int nextId;

  public IdAllocator() {}

  /** Continues after another allocator, whose {@link #getNextId} was {@code firstId}. */
  public IdAllocator(int firstId) {
    nextId = firstId;
  }

  public int getNextId() {
    return nextId;
  }

  public int allocateId() {
    return nextId++;
  }

  public Column createColumn(String name, SqlType type) {
    return new Column(allocateId(), name, type);
  }
}
