package dev.convoy.cluster.raft;

import com.alipay.sofa.jraft.entity.LocalFileMetaOutter.LocalFileMeta;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileRequest;
import com.alipay.sofa.jraft.storage.FileService;
import com.alipay.sofa.jraft.storage.snapshot.local.SnapshotFileReader;
import java.lang.reflect.Field;
import java.nio.file.Path;
import java.util.Map;

/** The files of the snapshots that peers are copying, which a later snapshot may have replaced. */
final class OfferedFiles {
  private static final Map<?, ?> READERS_BY_ID = findReaders();

  private OfferedFiles() {}

  /** Reads the file of {@code request}, if its snapshot has a checksum for it. */
  static boolean isCorrupt(ReplicatedState.Factory<?> factory, GetFileRequest request) {
    if (!(READERS_BY_ID.get(request.getReaderId()) instanceof SnapshotFileReader reader)) {
      return false;
    }
    LocalFileMeta file = reader.getMetaTable().getFileMeta(request.getFilename());
    return file != null
        && file.hasChecksum()
        && !factory.isFileIntact(
            Path.of(reader.getPath()), request.getFilename(), file.getChecksum());
  }

  private static Map<?, ?> findReaders() {
    try {
      Field field = FileService.class.getDeclaredField("fileReaderMap");
      field.setAccessible(true);
      return (Map<?, ?>) field.get(FileService.getInstance());
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("this JRaft version has no field FileService.fileReaderMap", e);
    }
  }
}
