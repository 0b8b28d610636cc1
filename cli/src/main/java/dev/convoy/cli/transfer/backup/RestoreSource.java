package dev.convoy.cli.transfer.backup;

import dev.convoy.cli.transfer.manifest.BackupManifest;
import dev.convoy.repository.ObjectGraph;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;

/**
 * A backup that is ready to be restored.
 *
 * @param identity differs from that of every other backup with the same progress table
 * @param isLogical whether the rows are loaded by COPY
 * @param objects null below cluster version 6
 * @param tableLabels those that --table may name
 * @param isResumed whether the cluster must already have the progress table
 */
record RestoreSource(
    long version,
    String identity,
    boolean isLogical,
    List<BackupManifest.Definition> definitions,
    @Nullable ObjectGraph objects,
    List<String> tableLabels,
    RestoreProgress progressTable,
    boolean isResumed,
    RowLoader rowLoader) {
  /** Loads the remaining rows, once the objects exist. */
  interface RowLoader {
    /** Returns what it has left out, unless the progress table has that. */
    List<String> loadRows(List<String> tableLabels)
        throws IOException, SQLException, ExecutionException, InterruptedException;
  }
}
