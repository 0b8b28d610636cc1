package dev.convoy.types.regex;

import static java.nio.charset.StandardCharsets.UTF_8;

import org.jspecify.annotations.Nullable;

/** One match. Group 0 is the whole match, and positions are indexes into the subject's bytes. */
public final class RegexMatch {
  private final byte[] subject;
  private final int[] bounds;

  RegexMatch(byte[] subject, int[] bounds) {
    this.subject = subject;
    this.bounds = bounds;
  }

  public int getGroupCount() {
    return bounds.length / 2 - 1;
  }

  /** Returns -1 if {@code group} took no part in the match. */
  public int getStart(int group) {
    return bounds[2 * group];
  }

  public int getEnd(int group) {
    return bounds[2 * group + 1];
  }

  public @Nullable String getText(int group) {
    return getStart(group) < 0
        ? null
        : new String(subject, getStart(group), getEnd(group) - getStart(group), UTF_8);
  }
}
