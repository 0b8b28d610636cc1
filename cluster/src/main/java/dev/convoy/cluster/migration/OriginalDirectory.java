package dev.convoy.cluster.migration;

import dev.convoy.runtime.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** A copy of a data directory from before it got a cluster id that nothing in it confirms. */
final class OriginalDirectory {
  private static final String NAME = "before-cluster-id";

  private OriginalDirectory() {}

  static Path getPath(Path dataDirectory) {
    return dataDirectory.resolve(NAME);
  }

  /** Replaces an interrupted copy. Segment files are immutable, so they become hard links. */
  static void saveCopy(Path dataDirectory) throws IOException {
    Path copy = getPath(dataDirectory);
    deleteCopy(dataDirectory);
    DurableFiles.createDirectory(copy);
    for (String name : List.of("identity", "topology", "replicas")) {
      copyRecursively(dataDirectory.resolve(name), copy.resolve(name));
    }
    DurableFiles.syncPath(copy);
  }

  static void deleteCopy(Path dataDirectory) throws IOException {
    if (Files.exists(getPath(dataDirectory))) {
      DurableFiles.deleteDirectory(getPath(dataDirectory));
    }
  }

  private static void copyRecursively(Path source, Path target) throws IOException {
    if (Files.isDirectory(source)) {
      Files.createDirectory(target);
      for (Path child : DurableFiles.listDirectory(source)) {
        copyRecursively(child, target.resolve(child.getFileName()));
      }
    } else if (source.toString().endsWith(".segment")
        && Files.getFileStore(source).equals(Files.getFileStore(target.getParent()))) {
      Files.createLink(target, source);
    } else if (Files.exists(source)) {
      Files.copy(source, target);
    } else {
      return;
    }
    DurableFiles.syncPath(target);
  }
}
