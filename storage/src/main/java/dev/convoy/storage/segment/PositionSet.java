package dev.convoy.storage.segment;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * An immutable set of row positions of one segment, as a paged bitmap. A set that is derived from
 * another shares its unchanged pages, so deriving and comparing them costs only the changed ones.
 */
@SuppressWarnings("ReferenceEquality")
public final class PositionSet {
  public static final PositionSet EMPTY = new PositionSet(new long[0][], 0);

  private static final int PAGE_SHIFT = 11;
  private static final int PAGE_WORD_COUNT = (1 << PAGE_SHIFT) / Long.SIZE;
  private static final long[] EMPTY_PAGE = new long[PAGE_WORD_COUNT];

  private final long[][] pages;
  private final int size;

  private PositionSet(long[][] pages, int size) {
    this.pages = pages;
    this.size = size;
  }

  /** Derives one set from {@code base}. */
  public static final class Builder {
    private final PositionSet base;
    private long[][] pages;
    private int size;
    // The page that was written last.
    private int writablePageIndex = -1;
    private long[] writablePage = EMPTY_PAGE;

    public Builder(PositionSet base) {
      this.base = base;
      pages = base.pages;
      size = base.size;
    }

    public void addPosition(int position) {
      if (position >>> PAGE_SHIFT == writablePageIndex) {
        int index = (position >>> 6) & (PAGE_WORD_COUNT - 1);
        size += (int) (~writablePage[index] >>> position) & 1;
        writablePage[index] |= 1L << position;
      } else {
        setWord(position >>> 6, getWord(pages, position >>> 6) | (1L << position));
      }
    }

    public void removePosition(int position) {
      setWord(position >>> 6, getWord(pages, position >>> 6) & ~(1L << position));
    }

    private void setWord(int wordIndex, long word) {
      long previous = getWord(pages, wordIndex);
      if (word != previous) {
        getWritablePage(wordIndex / PAGE_WORD_COUNT)[wordIndex % PAGE_WORD_COUNT] = word;
        size += Long.bitCount(word) - Long.bitCount(previous);
      }
    }

    private long[] getWritablePage(int pageIndex) {
      if (pages == base.pages || pageIndex >= pages.length) {
        int pageCount = pages.length;
        pages = Arrays.copyOf(pages, Math.max(pageCount, pageIndex + 1));
        Arrays.fill(pages, pageCount, pages.length, EMPTY_PAGE);
      }
      if (pages[pageIndex] == getPage(base.pages, pageIndex)) {
        pages[pageIndex] = pages[pageIndex].clone();
      }
      writablePageIndex = pageIndex;
      writablePage = pages[pageIndex];
      return writablePage;
    }

    /** Returns {@code base} itself if nothing has changed. The builder must not be used again. */
    public PositionSet buildSet() {
      return pages == base.pages ? base : new PositionSet(pages, size);
    }
  }

  /** Returns the largest heap size of a set of a segment with {@code rowCount} rows. */
  public static long estimateMaxBytes(int rowCount) {
    return (1L + (rowCount >>> PAGE_SHIFT)) * (PAGE_WORD_COUNT + 3) * Long.BYTES;
  }

  public long estimateBytes() {
    return estimateMaxBytes(Math.min(pages.length, size) << PAGE_SHIFT);
  }

  private static long[] getPage(long[][] pages, int pageIndex) {
    return pageIndex < pages.length ? pages[pageIndex] : EMPTY_PAGE;
  }

  private static long getWord(long[][] pages, int wordIndex) {
    return getPage(pages, wordIndex >>> (PAGE_SHIFT - 6))[wordIndex & (PAGE_WORD_COUNT - 1)];
  }

  public int getSize() {
    return size;
  }

  public boolean isEmpty() {
    return size == 0;
  }

  public boolean contains(int position) {
    return getBit(position) != 0;
  }

  /** Returns 1 for a member, and else 0. */
  int getBit(int position) {
    return (int) (getWord(pages, position >>> 6) >>> position) & 1;
  }

  /** Returns one bit for each of the positions from {@code start} to {@code end}, at most 64. */
  long getBits(int start, int end) {
    long bits =
        (getWord(pages, start >>> 6) >>> start)
            | (getWord(pages, (start >>> 6) + 1) << 1 << ~start);
    return end - start >= Long.SIZE ? bits : bits & ~(-1L << (end - start));
  }

  /** Returns the number of members in {@code [start, end)}. */
  public int countMembers(int start, int end) {
    int count = 0;
    for (int position = start; size > 0 && position < end; position += Long.SIZE) {
      count += Long.bitCount(getBits(position, end));
    }
    return count;
  }

  /**
   * Writes the ascending members in {@code [start, end)}, less {@code start}, to {@code rows}, and
   * returns their count.
   */
  public int findRows(int start, int end, int[] rows) {
    int count = 0;
    for (int position = start; size > 0 && position < end; position += Long.SIZE) {
      for (long bits = getBits(position, end); bits != 0; bits &= bits - 1) {
        rows[count++] = position - start + Long.numberOfTrailingZeros(bits);
      }
    }
    return count;
  }

  /** Returns the first member from {@code start} on, or -1. */
  public int findNext(int start) {
    long mask = -1L << start;
    for (int index = start >>> 6; index < pages.length * PAGE_WORD_COUNT; index++, mask = -1) {
      long word = getWord(pages, index) & mask;
      if (word != 0) {
        return index * Long.SIZE + Long.numberOfTrailingZeros(word);
      }
      index |= pages[index / PAGE_WORD_COUNT] == EMPTY_PAGE ? PAGE_WORD_COUNT - 1 : 0;
    }
    return -1;
  }

  /** Returns the members that {@code other} lacks. */
  public PositionSet subtract(PositionSet other) {
    if (other.isEmpty()) {
      return this;
    }
    Builder difference = new Builder(EMPTY);
    for (int pageIndex = 0; pageIndex < pages.length; pageIndex++) {
      long[] page = pages[pageIndex];
      long[] otherPage = getPage(other.pages, pageIndex);
      for (int i = 0; page != otherPage && i < PAGE_WORD_COUNT; i++) {
        if ((page[i] & ~otherPage[i]) != 0) {
          difference.setWord(pageIndex * PAGE_WORD_COUNT + i, page[i] & ~otherPage[i]);
        }
      }
    }
    return difference.buildSet();
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof PositionSet set
        && size == set.size
        && (pages == set.pages || subtract(set).isEmpty());
  }

  @Override
  public int hashCode() {
    // The sets that are compared are those of one segment at different times.
    return size;
  }
}
