package dev.convoy.plan.catalog;

import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.io.ClusterVersion;
import java.util.regex.Pattern;

/**
 * Relates predicate version 2, of release 0.3.0, to version 3. They select the same rows unless the
 * predicate has a changed operation. Nodes of both may write an index until cluster version 5.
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

  /** Returns the version of an index that is created at {@code clusterVersion}. */
  static int selectVersion(ClusterVersion clusterVersion) {
    return clusterVersion.isAtLeast(ClusterVersion.V5)
        ? IndexDescriptor.PREDICATE_VERSION
        : PREVIOUS_VERSION;
  }

  /**
   * Raises 55000 if a node of release 0.3.0 may read {@code index}, and its predicate may select
   * other rows there than on this node.
   */
  public static void requireWritableIndex(IndexDescriptor index, ClusterVersion clusterVersion) {
    if (!isWritableIndex(index, clusterVersion)) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "cannot add rows to index \"%s\" at cluster version %d, because its predicate has an operation whose result has changed since release 0.3.0; drop the index, or run 'convoy admin finalize-upgrade'"
              .formatted(index.storage().name(), clusterVersion.number()));
    }
  }

  /** See {@link #requireWritableIndex}. */
  public static boolean isWritableIndex(IndexDescriptor index, ClusterVersion clusterVersion) {
    return clusterVersion.isAtLeast(ClusterVersion.V5)
        || index.predicateSql() == null
        || !hasChangedOperation(index.predicateSql());
  }

  /** Returns 57P03, after which a build or a resharding repeats its step and deletes nothing. */
  public static SqlException createDeferredCopyFailure(
      TableDescriptor table, ClusterVersion clusterVersion) {
    return new SqlException(
        SqlState.CANNOT_CONNECT_NOW,
        "an upgraded node cannot copy rows to a partial index of table \"%s\" at cluster version %d, because its predicate has an operation whose result has changed since release 0.3.0; drop the index, or run 'convoy admin finalize-upgrade'"
            .formatted(table.name(), clusterVersion.number()));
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
