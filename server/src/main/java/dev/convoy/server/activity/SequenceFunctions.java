package dev.convoy.server.activity;

import dev.convoy.types.function.SequenceCheck;
import org.jspecify.annotations.Nullable;

/** Runs nextval and the other sequence functions for one session. Several threads may call it. */
@FunctionalInterface
public interface SequenceFunctions {
  @Nullable Long callFunction(
      SequenceCheck check, String functionName, String sequenceName, long value, boolean isCalled);
}
