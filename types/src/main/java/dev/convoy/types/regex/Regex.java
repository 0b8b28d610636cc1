package dev.convoy.types.regex;

import dev.convoy.types.Cancellation;
import dev.convoy.types.kernel.TextPaths;
import dev.convoy.types.regex.RegexTerm.Anchor;
import dev.convoy.types.regex.RegexTerm.Sequence;
import java.util.BitSet;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A compiled regular expression. Used by one thread at a time. */
public final class Regex {
  /** A noncharacter before a pattern, which selects the cases and classes of Unicode. */
  public static final String UNICODE_PREFIX = Character.toString(0xFFFF);

  private final Subexpression root;
  private final int groupCount;
  private final boolean ignoresCase;
  private final boolean isAnchored;
  private final Automaton endSearch;
  private @Nullable Automaton startSearch;

  /** Raises 2201B for an invalid {@code pattern} and 22023 for invalid {@code flags}. */
  public Regex(String pattern, String flags) {
    RegexScanner scanner = new RegexScanner(pattern, flags);
    RegexParser parser = new RegexParser(scanner);
    RegexTerm term = parser.parsePattern();
    groupCount = parser.getGroupCount();
    ignoresCase = scanner.ignoresCase;
    isAnchored =
        term instanceof Sequence sequence
            && !sequence.terms().isEmpty()
            && sequence.terms().getFirst() == Anchor.TEXT_START;
    endSearch = new Automaton(term, false, !isAnchored);
    root = Subexpression.create(term);
  }

  /** Returns whether the UTF-8 text {@code bytes[start, end)} contains a match. */
  public boolean hasMatch(byte[] bytes, int start, int end) {
    Subject subject = new Subject(bytes, start, end);
    try {
      return endSearch.acceptsAnywhere(subject)
          && (!root.traits.hasBackReference()
              || findMatch(subject, new CaptureResolver(subject, groupCount, ignoresCase), start)
                  != null);
    } finally {
      subject.releaseMemory();
    }
  }

  /**
   * Returns a function that gives the successive matches in the UTF-8 text {@code bytes}, and then
   * null.
   */
  public Supplier<@Nullable RegexMatch> findMatches(byte[] bytes) {
    Subject subject = new Subject(bytes, 0, bytes.length);
    CaptureResolver resolver = new CaptureResolver(subject, groupCount, ignoresCase);
    int[] position = {0};
    return () -> {
      RegexMatch match;
      try {
        match = findMatch(subject, resolver, position[0]);
      } finally {
        subject.releaseMemory();
      }
      // No match starts inside a code point, so one byte is enough to get past an empty match.
      position[0] =
          match == null ? bytes.length + 1 : Math.max(match.getEnd(0), match.getStart(0) + 1);
      return match;
    };
  }

  private @Nullable RegexMatch findMatch(Subject subject, CaptureResolver resolver, int position) {
    if (isAnchored) {
      return position == subject.start ? resolver.findMatch(root, position) : null;
    }
    if (startSearch == null) {
      startSearch = new Automaton(root.term, true, true);
    }
    BitSet offsets = subject.getAcceptedOffsets(startSearch);
    for (int offset = offsets.nextSetBit(position - subject.start);
        offset >= 0;
        offset = offsets.nextSetBit(offset + 1)) {
      if (subject.start + offset == subject.end
          && root.traits.hasBackReference()
          && !reachesEnd(subject, offsets, position)) {
        return null;
      }
      RegexMatch match = resolver.findMatch(root, subject.start + offset);
      if (match != null) {
        return match;
      }
    }
    return null;
  }

  /**
   * Returns whether PostgreSQL tries an empty match at the end of the text, if all earlier starts
   * from {@code position} fail on a back reference. It tries the starts up to the earliest end of a
   * candidate, and continues after that end only if two more characters follow.
   */
  private boolean reachesEnd(Subject subject, BitSet startOffsets, int position) {
    int earliestEnd = subject.end;
    for (int offset = startOffsets.nextSetBit(position - subject.start);
        offset >= 0;
        offset = startOffsets.nextSetBit(offset + 1)) {
      Cancellation.checkCancellation();
      int start = subject.start + offset;
      if (start > earliestEnd) {
        // Five bytes reach into a second code point, if there is one.
        if (TextPaths.countCodePoints(
                subject.bytes, earliestEnd, Math.min(subject.end, earliestEnd + 5))
            == 1) {
          return false;
        }
        earliestEnd = subject.end;
      }
      int length = root.findLengths(subject, start, earliestEnd).nextSetBit(0);
      earliestEnd = length < 0 ? earliestEnd : start + length;
    }
    return true;
  }
}
