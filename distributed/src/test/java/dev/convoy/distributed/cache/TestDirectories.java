package dev.convoy.distributed.cache;

import java.util.List;
import java.util.Map;
import java.util.Set;

/** Directories for the tests of other packages. */
public final class TestDirectories {
  private TestDirectories() {}

  /** Returns a directory that holds an empty answer for {@code fingerprint}. */
  public static SubplanDirectory createWithAnswer(Digest fingerprint) {
    SubplanDirectory directory = new SubplanDirectory(1, 1 << 20);
    SubplanDirectory.Reply reply =
        directory.lookUp(new SubplanDirectory.Lookup(0, List.of(fingerprint), new int[0]));
    CachedResult answer = new CachedResult(1, Digest.EMPTY, null, new RecordedRows(List.of()));
    directory.acceptReport(
        new SubplanDirectory.Report(
            reply.seed(),
            reply.lookupNumber(),
            Map.of(fingerprint, Digest.EMPTY),
            Map.of(fingerprint, answer),
            Set.of()));
    return directory;
  }
}
