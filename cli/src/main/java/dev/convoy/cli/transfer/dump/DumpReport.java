package dev.convoy.cli.transfer.dump;

import com.google.common.base.Ascii;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Tells the user how the imported database differs from the dumped one. */
final class DumpReport {
  private static final int MAX_DESCRIPTION_LENGTH = 200;

  private final Set<String> refusals = new LinkedHashSet<>();
  private final List<String> writeDifferences = new ArrayList<>();

  /** Prints an omission that changes the result of no statement that succeeds in both systems. */
  static void printOmission(String description) {
    System.out.println(
        "left out: "
            + Ascii.truncate(description.replaceAll("\\s+", " "), MAX_DESCRIPTION_LENGTH, "..."));
  }

  /** Records an omission because of which a later write can store other values or rows. */
  void addWriteDifference(String description) {
    writeDifferences.add(description);
  }

  /** Records why a query of the imported rows could give another answer. */
  void addRefusal(String reason) {
    refusals.add(reason);
  }

  /** Call it before anything is created, so that the command can be repeated with more options. */
  void checkRefusals() {
    if (!refusals.isEmpty()) {
      throw new IllegalArgumentException(
          "nothing was imported, because queries of these tables could give other answers than in PostgreSQL:\n  "
              + String.join("\n  ", refusals));
    }
  }

  /** Returns whether there are any. */
  boolean printWriteDifferences() {
    if (!writeDifferences.isEmpty()) {
      System.out.println(
          "All rows are loaded. Without these definitions, later writes can store other values or rows than in PostgreSQL:");
      writeDifferences.forEach(DumpReport::printOmission);
    }
    return !writeDifferences.isEmpty();
  }
}
