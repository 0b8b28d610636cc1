package dev.convoy.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class SyncRecorderTest {
  @Test
  void takesNoPartialCopyForAnIntactDisk(@TempDir Path directory, @TempDir Path followerDirectory)
      throws IOException {
    try (IsolatedFollower follower = new IsolatedFollower(followerDirectory);
        SyncRecordFile file = new SyncRecordFile(null, 1, directory, 1)) {
      var options = (GroupOptions) follower.getRunning().getNode().getOptions();
      ReplicaDisk disk = new ReplicaDisk(directory, options, true, () -> {});
      SyncRecorder recorder = new SyncRecorder(file, directory, disk, DiskOrigin.ORIGINAL);
      recorder.startRecording();
      disk.getLog().append(RaftLogTest.createEntries(1, 5, 1, 10));
      assertThat(recorder.classifyDisk()).isEqualTo(DiskState.INTACT);

      disk.discardData(List.of("corrupt-file"));
      disk.getLog().append(RaftLogTest.createEntries(1, 3, 1, 10));
      assertThat(recorder.classifyDisk()).isEqualTo(DiskState.ROLLED_BACK);
      disk.getLog().append(RaftLogTest.createEntries(4, 5, 1, 10));
      assertThat(recorder.classifyDisk()).isEqualTo(DiskState.INTACT);
      disk.getLog().close();
    }
  }
}
