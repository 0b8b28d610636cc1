package dev.convoy.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.entity.LocalFileMetaOutter.LocalFileMeta;
import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.storage.snapshot.Snapshot;
import com.alipay.sofa.jraft.storage.snapshot.local.LocalSnapshotMetaTable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class SnapshotIdentityTest {
  @TempDir Path directory;

  @Test
  void detectsEveryFlippedBitAndTruncationOfAManifest() throws IOException {
    SnapshotMeta meta =
        SnapshotMeta.newBuilder()
            .setLastIncludedIndex(1234)
            .setLastIncludedTerm(7)
            .addAllPeers(List.of("node:1", "node:2", "node:4"))
            .addAllOldPeers(List.of("node:1", "node:2", "node:3"))
            .build();
    Map<String, String> checksumsByName = Map.of("manifest", "1f-20", "17.segment", "c0-31");
    LocalSnapshotMetaTable table = new LocalSnapshotMetaTable(new RaftOptions());
    table.setMeta(meta);
    table.addFile(SnapshotIdentity.FILE_NAME, LocalFileMeta.getDefaultInstance());
    checksumsByName.forEach(
        (name, checksum) ->
            table.addFile(name, LocalFileMeta.newBuilder().setChecksum(checksum).build()));
    Path file = directory.resolve(Snapshot.JRAFT_SNAPSHOT_META_FILE);
    table.saveToFile(file.toString());
    SnapshotIdentity.writeFile(directory, SnapshotIdentity.toConfiguration(meta), checksumsByName);
    assertThat(SnapshotIdentity.isManifestIntact(directory)).isTrue();

    byte[] intact = Files.readAllBytes(file);
    for (int offset = 0; offset < intact.length; offset++) {
      Files.write(file, Arrays.copyOf(intact, offset));
      assertThat(SnapshotIdentity.isManifestIntact(directory)).as("length %d", offset).isFalse();
      for (int bit = 0; bit < Byte.SIZE; bit++) {
        byte[] corrupt = intact.clone();
        corrupt[offset] ^= (byte) (1 << bit);
        Files.write(file, corrupt);
        assertThat(SnapshotIdentity.isManifestIntact(directory))
            .as("bit %d at offset %d", bit, offset)
            .isFalse();
      }
    }
  }
}
