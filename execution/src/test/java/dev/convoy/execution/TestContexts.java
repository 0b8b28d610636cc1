package dev.convoy.execution;

import dev.convoy.runtime.NodeResources;
import dev.convoy.types.time.EvaluationContext;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.concurrent.ConcurrentHashMap;

/** Creates operator contexts for tests. */
public final class TestContexts {
  private TestContexts() {}

  /** Returns the context of an operator that runs outside any distributed query. */
  public static OperatorContext createStandalone(long memoryLimitBytes, Path spillDirectory) {
    NodeResources node =
        new NodeResources(1, Runtime.getRuntime().maxMemory() / 2, spillDirectory, Long.MAX_VALUE);
    return new OperatorContext(
        node.openQuery(memoryLimitBytes).createTask(),
        EvaluationContext.DEFAULT,
        new ConcurrentHashMap<>(),
        new HashMap<>());
  }
}
