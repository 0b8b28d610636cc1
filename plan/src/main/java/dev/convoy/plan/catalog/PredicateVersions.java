package dev.convoy.plan.catalog;

import dev.convoy.types.io.ClusterVersion;
import java.util.regex.Pattern;

/**
 * Relates predicate version 2, of release 0.3.0, to version 3. They select the same rows unless the
 * predicate has a changed operation. Nodes of both may write an index until cluster version 5.
 */
public final class PredicateVersions {
  private static final int PREVIOUS_VERSION = 2;

  /** Neither release derives the rows of an index of this version from its predicate. */
  private static final int UNTRUSTED_VERSION = 1;

  /**
   * The operations whose results changed with predicate version 3. A pattern or a path that is no
   * plain literal may have any value, and a comment can separate any tokens.
   */
  private static final Pattern CHANGED_TEXT_OPERATION =
      Pattern.compile(
          """
          (?ix)
            (?:::|\\bAS\\b|\\.)\\s*"?(?:bytea|json\\b|_time\\b|time"?\\s*(?:\\[|ARRAY|without|\\())
          | (?:\\bILIKE\\b|~~\\*)(?!\\s*'[^']*+'(?!\\s*(?:::|')))
          | \\#>>?+(?!\\s*'\\{\\w) | :(?:upper|lower): | \\bMSK\\b | -- | /\\*
          """);

  private PredicateVersions() {}

  static boolean isCurrent(int version, String predicateSql) {
    return version == IndexDescriptor.PREDICATE_VERSION
        || (version == PREVIOUS_VERSION && !hasChangedOperation(predicateSql));
  }

  /** Returns the version of an index that is created at {@code clusterVersion}. */
  static int selectVersion(String predicateSql, ClusterVersion clusterVersion) {
    if (clusterVersion.isAtLeast(ClusterVersion.V5)) {
      return IndexDescriptor.PREDICATE_VERSION;
    }
    return hasChangedOperation(predicateSql) ? UNTRUSTED_VERSION : PREVIOUS_VERSION;
  }

  /** Returns whether version 3 may select other rows than version 2. */
  public static boolean hasChangedOperation(String predicateSql) {
    return CHANGED_TEXT_OPERATION.matcher(predicateSql).find();
  }
}
