package dev.convoy.testsupport;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Marks the check of an open bug as expected to fail. */
public final class KnownIssues {
  private static final Path README = Path.of("..", "README.md");
  private static final Path GUARANTEES = Path.of("..", "docs", "guarantees.md");

  /** Asserts the correct behavior. */
  @FunctionalInterface
  public interface Check {
    void run() throws Exception;
  }

  private KnownIssues() {}

  /**
   * Passes if {@code check} throws an {@link AssertionError}, and the README names {@code bugId}.
   * Any other exception fails the test, as does a failure of the set-up before this call.
   */
  public static void expectFailure(String bugId, Check check) throws Exception {
    try {
      check.run();
    } catch (AssertionError _) {
      assertDocumented(bugId);
      return;
    }
    throw new AssertionError(
        bugId + " no longer shows: make its test a regular one, and remove it from the README");
  }

  /** Fails unless the README, or a limit of the guarantees, has {@code bugId} as a code span. */
  public static void assertDocumented(String bugId) {
    try {
      if (!(Files.readString(README) + Files.readString(GUARANTEES)).contains("`" + bugId + "`")) {
        throw new AssertionError("the README's known issues do not name `" + bugId + "`");
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
