package dev.convoy.plan.expression;

import dev.convoy.types.SqlType;

/** Allocates the column and spool ids of one query. */
public final class IdAllocator {
  private int nextId;

  public int allocateId() {
    return nextId++;
  }

  public Column createColumn(String name, SqlType type) {
    return new Column(allocateId(), name, type);
  }
}
