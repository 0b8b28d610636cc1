package dev.convoy.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class VoteFileTest {
  @Test
  void repeatsFailedSaveOfTerm(@TempDir Path directory) throws IOException {
    Path file = directory.resolve("missing/vote");
    VoteFile votes = new VoteFile(file);
    assertThatIOException().isThrownBy(() -> votes.forbidVotesThrough(5, 1));
    assertThatIOException().isThrownBy(() -> votes.forbidVotesThrough(5, 1));

    Files.createDirectory(file.getParent());
    votes.forbidVotesThrough(5, 1);
    assertThat(new VoteFile(file).getTerm()).isEqualTo(5);
  }
}
