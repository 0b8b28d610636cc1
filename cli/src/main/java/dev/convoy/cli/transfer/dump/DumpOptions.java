package dev.convoy.cli.transfer.dump;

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
          "Compare the text of a dump by its bytes, whatever the collation of its database.")
  boolean acceptsByteOrderText;
}
