package dev.convoy.cluster.migration;

import dev.convoy.cluster.raft.LogPosition;
import dev.convoy.runtime.DurableFiles;
import dev.convoy.types.Tag;
import dev.convoy.types.io.RecordCodec;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Rewrites the files {@code GROUP.successors} that release 0.1.0 stored under another tag. */
public final class SuccessorFiles {
  @Tag("StoredSuccessors")
  private sealed interface StoredSuccessors {}

  @Tag("Voters")
  private record Voters(LogPosition position, List<Integer> memberIds)
      implements StoredSuccessors {}

  @Tag("Successors")
  private record Successors(LogPosition position, List<Integer> memberIds)
      implements StoredSuccessors {}

  private SuccessorFiles() {}

  public static void convertFiles(Path replicasDirectory) throws IOException {
    if (Files.notExists(replicasDirectory)) {
      return;
    }
    try (DirectoryStream<Path> files =
        Files.newDirectoryStream(replicasDirectory, "*.successors")) {
      for (Path file : files) {
        StoredSuccessors content =
            DurableFiles.readFile(file)
                .map(bytes -> RecordCodec.decode(bytes, StoredSuccessors.class))
                .orElse(null);
        if (content instanceof Voters(var position, var memberIds)) {
          DurableFiles.writeFile(file, RecordCodec.encode(new Successors(position, memberIds)));
        }
      }
    }
  }
}
