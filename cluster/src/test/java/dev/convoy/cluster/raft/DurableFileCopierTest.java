package dev.convoy.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.error.RaftError;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

final class DurableFileCopierTest {
  @Test
  @EnabledOnOs(value = OS.LINUX, disabledReason = "needs an fsync of /dev/null to fail")
  void reportsFailedSyncAndDeletesFile(@TempDir Path directory) throws IOException {
    Path file = Files.createSymbolicLink(directory.resolve("0.segment"), Path.of("/dev/null"));
    DurableFileCopier copier = new DurableFileCopier();
    Status status = Status.OK();
    copier.openOutput(file, status).close();
    assertThat(status.getRaftError()).isEqualTo(RaftError.EIO);
    assertThat(directory).isEmptyDirectory();
    assertThat(copier.startCopyToFile("1.segment", directory + "/1.segment", null)).isNull();
  }
}
