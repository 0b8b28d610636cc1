package dev.convoy.runtime;

import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.ValueLayout;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/**
 * Lowers the Linux priority of background threads on a machine without a spare core. A query on
 * many such machines would otherwise always wait for one that compiles or compacts
 * (journal/decisions/cluster/cold_start.md).
 */
public final class ThreadPriorities {
  // Set by the launcher. Where nodes share cores, a low priority would starve these threads.
  private static final boolean IS_ENABLED = Boolean.getBoolean("convoy.lowersBackgroundPriority");
  private static final int PRIO_PROCESS = 0;
  private static final int CURRENT_THREAD_ID = 0;
  private static final int COMPILER_NICE_VALUE = 10;
  // About a quarter of a contended core, because compaction also frees memory.
  private static final int BACKGROUND_NICE_VALUE = 5;

  private ThreadPriorities() {}

  /** Call on a platform thread. */
  public static void lowerCurrentThread() {
    if (IS_ENABLED) {
      setNiceValue(CURRENT_THREAD_ID, BACKGROUND_NICE_VALUE);
    }
  }

  /** Lowers the threads of the optimizing JIT compiler. */
  public static void lowerCompilerThreads() throws IOException {
    if (IS_ENABLED) {
      try (Stream<Path> threads = Files.list(Path.of("/proc/self/task"))) {
        threads
            .filter(ThreadPriorities::isCompilerThread)
            .forEach(
                thread ->
                    setNiceValue(
                        Integer.parseInt(thread.getFileName().toString()), COMPILER_NICE_VALUE));
      }
    }
  }

  private static boolean isCompilerThread(Path thread) {
    try {
      return Files.readString(thread.resolve("comm")).startsWith("C2 Compiler");
    } catch (IOException threadEnded) {
      return false;
    }
  }

  private static void setNiceValue(int threadId, int niceValue) {
    Linker linker = Linker.nativeLinker();
    try {
      linker
          .downcallHandle(
              linker.defaultLookup().findOrThrow("setpriority"),
              FunctionDescriptor.ofVoid(
                  ValueLayout.JAVA_INT, ValueLayout.JAVA_INT, ValueLayout.JAVA_INT))
          .invokeExact(PRIO_PROCESS, threadId, niceValue);
    } catch (Throwable e) {
      throw new IllegalStateException("setpriority failed for thread " + threadId, e);
    }
  }
}
