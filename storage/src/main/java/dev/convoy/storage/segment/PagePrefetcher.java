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
  private static final int MADV_POPULATE_READ = 22;
  private static final int MAX_PREFETCH_BYTES = 128 << 10;
  static final int PAGE_BYTES = readPageSize();
  private static final MethodHandle MADVISE =
      Linker.nativeLinker()
          .downcallHandle(
              Linker.nativeLinker().defaultLookup().findOrThrow("madvise"),
              FunctionDescriptor.ofVoid(
                  ValueLayout.ADDRESS, ValueLayout.JAVA_LONG, ValueLayout.JAVA_INT));

  private PagePrefetcher() {}

  private static int readPageSize() {
    MethodHandle getPageSize =
        Linker.nativeLinker()
            .downcallHandle(
                Linker.nativeLinker().defaultLookup().findOrThrow("getpagesize"),
                FunctionDescriptor.of(ValueLayout.JAVA_INT));
    try {
      return (int) getPageSize.invokeExact();
    } catch (Throwable e) {
      throw new IllegalStateException("getpagesize failed", e);
    }
  }

  /** Starts reading {@code pages}. */
  static void prefetch(MemorySegment pages) {
    // One call reads no more than the device's read-ahead, which may be as small as this.
    for (long offset = 0; offset < pages.byteSize(); offset += MAX_PREFETCH_BYTES) {
      advise(
          pages.asSlice(offset, Math.min(MAX_PREFETCH_BYTES, pages.byteSize() - offset)),
          MADV_WILLNEED);
    }
  }

  /**
   * Reads and maps {@code pages}. It does nothing before Linux 5.14 or on other systems, and
   * ignores read errors: the access that follows then waits, or reports them.
   */
  static void load(MemorySegment pages) {
    advise(pages, MADV_POPULATE_READ);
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
