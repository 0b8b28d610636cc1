package dev.convoy.cli.migration;

import dev.convoy.cli.transfer.manifest.BackupManifest.Definition;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Repairs the definitions of sequences that releases up to 0.3.0 wrote. */
public final class SequenceUpgrade {
  /** Quoted text, a digit of another script than ASCII, or a call that an overload could take. */
  private static final Pattern TOKEN =
      Pattern.compile("'[^']*+'|\"[^\"]*+\"|(?<digit>[\\p{Nd}&&[^0-9]])|(?<call>SELECT setval\\()");

  private static final Pattern IDENTITY =
      Pattern.compile(
          "(?s)(.* AS IDENTITY \\(SEQUENCE NAME (.*)) (INCREMENT [-\\w ]++)\\)(; SELECT .*)");

  private SequenceUpgrade() {}

  /**
   * Those releases printed numbers in the node's locale. As targets, they need the schema of {@code
   * setval}.
   */
  static Definition upgradeSequence(Definition definition) {
    return definition.kind().equals("sequence") || definition.kind().equals("identity")
        ? definition.withSql(
            TOKEN
                .matcher(definition.sql())
                .replaceAll(
                    token ->
                        token.group("digit") != null
                            ? Integer.toString(Character.digit(token.group().codePointAt(0), 10))
                            : token.group("call") != null ? "SELECT pg_catalog.setval(" : "$0"))
        : definition;
  }

  /**
   * Gives the sequence of an identity the type {@code bigint}. Those releases printed bounds beyond
   * the column's type without that.
   */
  public static String widenIdentity(String sql) {
    Matcher identity = IDENTITY.matcher(sql);
    return identity.matches()
        ? identity.replaceFirst("$1); ALTER SEQUENCE $2 AS bigint $3$4")
        : sql;
  }
}
