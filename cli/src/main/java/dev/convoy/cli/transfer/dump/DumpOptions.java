package dev.convoy.cli.transfer.dump;

import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The parts of a dump that may be left out, although that changes the answers of queries. */
public final class DumpOptions {
  @Option(
      names = "--omit-generated-columns",
      description = "Create the tables of a dump without their generated columns.")
  boolean omitsGeneratedColumns;

  @Option(
      names = "--omit-row-security",
      description = "Create the tables of a dump without their row policies.")
  boolean omitsRowSecurity;

  @Option(
      names = "--byte-order-text",
      description =
          "Compare the text of a dump by its bytes, whatever the collation of its database. Its letters keep their case.")
  boolean acceptsByteOrderText;

  @Option(
      names = "--source-locale",
      paramLabel = "LOCALE",
      description =
          "The lc_ctype of the dumped database, such as C or en_US.UTF-8. Only pg_dump --create writes it.")
  @Nullable String sourceLocale;

  @Option(
      names = "--utf8-text",
      description =
          "Read the text of a SQL_ASCII database as UTF-8, so that lengths count characters.")
  boolean acceptsUtf8Text;
}
