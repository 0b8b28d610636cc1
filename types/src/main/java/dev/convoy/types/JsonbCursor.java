package dev.convoy.types;

import java.util.Arrays;

/**
 * Visits the values of a document in the order of its text, without recursion: a stored document
 * can be deeper than any stack. It stops at each scalar, and at the start and the end of each
 * container.
 */
public final class JsonbCursor {
  private static final int INITIAL_DEPTH = 4;

  // The open containers, and the index of the current child of each.
  private Jsonb[] containers = new Jsonb[INITIAL_DEPTH];
  private int[] childIndexes = new int[INITIAL_DEPTH];
  private int depth;
  private Jsonb value;
  private boolean isContainerEnd;

  /** Starts at {@code document} itself. */
  public JsonbCursor(Jsonb document) {
    value = document;
  }

  /** Returns false at the end of the document. */
  public boolean advance() {
    if (!isValueComplete()) {
      if (depth == containers.length) {
        containers = Arrays.copyOf(containers, 2 * depth);
        childIndexes = Arrays.copyOf(childIndexes, 2 * depth);
      }
      containers[depth] = value;
      childIndexes[depth++] = -1;
    } else if (depth == 0) {
      return false;
    }
    Jsonb container = containers[depth - 1];
    int index = ++childIndexes[depth - 1];
    isContainerEnd = index == container.getChildCount();
    value = isContainerEnd ? containers[--depth] : container.getChild(index);
    return true;
  }

  public Jsonb getValue() {
    return value;
  }

  /** Returns the number of containers around the current value. */
  public int getDepth() {
    return depth;
  }

  public boolean isContainerEnd() {
    return isContainerEnd;
  }

  /** Returns whether the cursor is at a scalar or at the end of a container. */
  public boolean isValueComplete() {
    return isContainerEnd || value.getKind().isScalar();
  }

  /** Returns whether the cursor is at the start of the value of an object's member. */
  public boolean isMemberStart() {
    return !isContainerEnd && depth > 0 && getParent().getKind() == Jsonb.Kind.OBJECT;
  }

  /** Requires {@link #isMemberStart}. */
  public String getKey() {
    return getParent().getKey(getChildIndex());
  }

  /** Requires a depth above 0. */
  Jsonb getParent() {
    return containers[depth - 1];
  }

  /** Requires a depth above 0. */
  int getChildIndex() {
    return childIndexes[depth - 1];
  }
}
