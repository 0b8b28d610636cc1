package dev.convoy.execution.operator;

import dev.convoy.types.vector.BatchSource;

/** An operator with one input, which it closes. */
public abstract class UnaryOperatorBase implements BatchSource {
  protected final BatchSource input;

  protected UnaryOperatorBase(BatchSource input) {
    this.input = input;
  }

  @Override
  public void close() {
    input.close();
  }
}
