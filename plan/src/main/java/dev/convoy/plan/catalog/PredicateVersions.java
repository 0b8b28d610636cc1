package dev.convoy.plan.catalog;

import java.util.regex.Pattern;

/**
 * Relates predicate version 2, of release 0.3.0, to version 3. They select the same rows unless the
 * predicate has a changed operation.
 */
public final class PredicateVersions {
  private static final int PREVIOUS_VERSION = 2;

  /**
   * The operations whose results changed with predicate version 3. A pattern or a path that is no
   * plain literal may have any value.
   */
  private static final Pattern CHANGED_TEXT_OPERATION =
      Pattern.compile(
          """
          (?ix)
            (?:::|\\bAS\\b|\\.)\\s*"?(?:bytea|json\\b|_time\\b|time"?\\s*(?:\\[|ARRAY|without|\\())
          | (?:\\bILIKE\\b|~~\\*)(?!\\s*'[^']*+'(?!\\s*(?:::|')))
          | \\#>>?+(?!\\s*'\\{\\w) | :(?:upper|lower): | \\bMSK\\b
          | \\bCASE\\b(?s:.*)\\bCOLLATE\\b
          | (?:[\\w)"'/]\\s*!?~(?!~)\\*?+|\\bSIMILAR\\s+TO\\b)(?!\\s*'[^']*+'(?!\\s*(?:\\|\\||')))
          | \\bregexp_\\w+\\s*\\((?![^,()']*+,\\s*'[^']*+'\\s*[,)])
          """);

  /** A comment can separate the tokens of a cast, or a pattern from its cast. */
  private static final Pattern COMMENT_START = Pattern.compile("--|/\\*");

  private static final Pattern CHANGED_TOKEN =
      Pattern.compile("(?i)\\b(?:bytea|json|_?time|ILIKE)\\b|~");

  private PredicateVersions() {}

  static boolean isCurrent(int version, String predicateSql) {
    return version == IndexDescriptor.PREDICATE_VERSION
        || (version == PREVIOUS_VERSION && !hasChangedOperation(predicateSql));
  }

  public static boolean mayHaveComment(String predicateSql) {
    return COMMENT_START.matcher(predicateSql).find();
  }

  /** Returns whether version 3 may select other rows than version 2. */
  public static boolean hasChangedOperation(String predicateSql) {
    return CHANGED_TEXT_OPERATION.matcher(predicateSql).find()
        || (mayHaveComment(predicateSql) && CHANGED_TOKEN.matcher(predicateSql).find());
  }
}
