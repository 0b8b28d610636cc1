package dev.convoy.execution;

import dev.convoy.runtime.TaskContext;
import dev.convoy.storage.scan.ScanTask;

/** Runs a scan under the CPU permit of a task. */
public record OperatorScanTask(TaskContext task) implements ScanTask {
  @Override
  public void checkpoint() {
    task.checkpoint();
  }

  @Override
  public void awaitDisk(Runnable read) {
    task.runWithoutPermit(read);
  }
}
