package dev.convoy.storage.segment;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;

/**
 * Asks the kernel to read mapped pages in the background. Without it, a scan of cold data waits for
 * one page fault after another, and during each the JVM cannot reach a safepoint.
 */
final class PagePrefetcher {
  private static final int MADV_RANDOM = 1;
  private static final int MADV_WILLNEED = 3;
  // A multiple of every page size in use.
  private static final int ALIGNMENT = 1 << 16;
  private static final MethodHandle MADVISE =
      Linker.nativeLinker()
          .downcallHandle(
              Linker.nativeLinker().defaultLookup().findOrThrow("madvise"),
              FunctionDescriptor.ofVoid(
                  ValueLayout.ADDRESS, ValueLayout.JAVA_LONG, ValueLayout.JAVA_INT));

  private PagePrefetcher() {}

  /**
   * Prefetches the bytes from {@code start} to {@code end} of a mapping that starts at a page
   * boundary.
   */
  static void prefetch(MemorySegment mapping, int start, int end) {
    long alignedStart = start & -ALIGNMENT;
    advise(mapping.asSlice(alignedStart, end - alignedStart), MADV_WILLNEED);
  }

  /**
   * Makes a page fault read one page. By default it reads up to megabytes around it: all other
   * columns.
   */
  static void disableReadAhead(MemorySegment mapping) {
    advise(mapping, MADV_RANDOM);
  }

  private static void advise(MemorySegment range, int advice) {
    try {
      MADVISE.invokeExact(range, range.byteSize(), advice);
    } catch (Throwable e) {
      throw new IllegalStateException("madvise " + advice + " failed for " + range, e);
    }
  }
}
