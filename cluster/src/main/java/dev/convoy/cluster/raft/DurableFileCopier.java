package dev.convoy.cluster.raft;

import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.option.CopyOptions;
import com.alipay.sofa.jraft.storage.snapshot.local.LocalSnapshotCopier;
import com.alipay.sofa.jraft.storage.snapshot.remote.CopySession;
import com.alipay.sofa.jraft.storage.snapshot.remote.RemoteFileCopier;
import com.alipay.sofa.jraft.storage.snapshot.remote.Session;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Copies the files of a snapshot. Unlike JRaft's copier, it fails if a file cannot be synced. */
final class DurableFileCopier extends RemoteFileCopier {
  private static final Logger LOG = LoggerFactory.getLogger(DurableFileCopier.class);

  private volatile boolean hasSyncFailed;

  /** Makes the initialized {@code snapshotCopier} copy its files with this copier. */
  void installIn(LocalSnapshotCopier snapshotCopier) {
    try {
      Field field = LocalSnapshotCopier.class.getDeclaredField("copier");
      field.setAccessible(true);
      field.set(snapshotCopier, this);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("this JRaft version has no field LocalSnapshotCopier.copier", e);
    }
  }

  /** Returns null after a failed sync, which makes JRaft discard the whole copy. */
  @Override
  public @Nullable Session startCopyToFile(
      String source, String destination, @Nullable CopyOptions unused) throws IOException {
    if (hasSyncFailed) {
      return null;
    }
    // The old file may be a hard link to a file of the current snapshot.
    Files.deleteIfExists(Path.of(destination));
    CopySession session = createSession(source);
    session.setOutputStream(openOutput(Path.of(destination), session.status()));
    session.setDestPath(destination);
    invoke(CopySession.class, session, "sendNextRpc");
    return session;
  }

  /**
   * Opens a stream that syncs {@code file} when it is closed, and reports a failure in {@code
   * status}, because JRaft ignores an exception there. An incomplete file is deleted.
   */
  OutputStream openOutput(Path file, Status status) throws IOException {
    return new FileOutputStream(file.toFile()) {
      @Override
      public void close() throws IOException {
        try {
          getFD().sync();
        } catch (IOException e) {
          LOG.error("Cannot sync {}: {}", file, e.toString());
          hasSyncFailed = true;
          status.setError(RaftError.EIO, "cannot sync %s", file);
        }
        super.close();
        if (!status.isOk()) {
          Files.deleteIfExists(file);
        }
      }
    };
  }

  private CopySession createSession(String source) {
    return (CopySession) invoke(RemoteFileCopier.class, this, "newCopySession", source);
  }

  /** Calls a private method of JRaft. */
  static Object invoke(Class<?> owner, Object target, String name, Object... arguments) {
    try {
      Method method =
          owner.getDeclaredMethod(
              name, Arrays.stream(arguments).map(Object::getClass).toArray(Class<?>[]::new));
      method.setAccessible(true);
      return method.invoke(target, arguments);
    } catch (ReflectiveOperationException e) {
      if (e.getCause() instanceof RuntimeException failure) {
        throw failure;
      }
      throw new LinkageError("this JRaft version has no method " + owner.getName() + "." + name, e);
    }
  }
}
