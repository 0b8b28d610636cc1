package dev.convoy.repository;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.LongStream;

/**
 * The numbers of a repository's backups. Empty <em>marker</em> objects record the two bounds.
 *
 * @param firstNumber the lower ones are pruned, even if a slow writer has since created a
 *     descriptor
 * @param lastNumber the highest that has been complete, or 0
 * @param numbers those within the bounds whose descriptor exists, ascending
 */
public record BackupListing(long firstNumber, long lastNumber, List<Long> numbers) {
  static final String PREFIX = "backups/";

  /** The objects below {@link #PREFIX}. */
  enum KeyKind {
    BACKUP,
    FIRST,
    LAST;

    private final String suffix = "." + name().toLowerCase(Locale.ROOT);

    String formatKey(long number) {
      return String.format(Locale.ROOT, "%s%010d%s", PREFIX, number, suffix);
    }

    LongStream parseNumbers(Set<String> keys) {
      Pattern syntax = Pattern.compile(PREFIX + "(\\d{10,18})" + Pattern.quote(suffix));
      return keys.stream()
          .map(syntax::matcher)
          .filter(Matcher::matches)
          .mapToLong(key -> Long.parseLong(key.group(1)));
    }
  }

  static BackupListing parseKeys(Set<String> keys) {
    long firstNumber = KeyKind.FIRST.parseNumbers(keys).max().orElse(1);
    return new BackupListing(
        firstNumber,
        Arrays.stream(KeyKind.values())
            .flatMapToLong(kind -> kind.parseNumbers(keys))
            .max()
            .orElse(0),
        KeyKind.BACKUP
            .parseNumbers(keys)
            .filter(number -> number >= firstNumber)
            .sorted()
            .boxed()
            .toList());
  }

  /** Returns the numbers that should have a descriptor, ascending. */
  public List<Long> listExpectedNumbers() {
    return LongStream.rangeClosed(firstNumber, lastNumber).boxed().toList();
  }
}
