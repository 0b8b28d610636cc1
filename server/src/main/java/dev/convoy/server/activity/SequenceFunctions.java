package dev.convoy.server.activity;

import org.jspecify.annotations.Nullable;

/** Runs nextval and the other sequence functions for one session. Several threads may call it. */
@FunctionalInterface
public interface SequenceFunctions {
  @Nullable Long callFunction(
      String functionName, String sequenceName, long value, boolean isCalled);
}
