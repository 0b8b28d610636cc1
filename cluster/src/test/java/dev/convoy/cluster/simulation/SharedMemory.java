package dev.convoy.cluster.simulation;

import dev.convoy.cluster.raft.DiskState;
import dev.convoy.cluster.raft.RecordedProcesses;
import dev.convoy.cluster.raft.SyncRecord;
import org.jspecify.annotations.Nullable;

/** The sync record on one machine. */
final class SharedMemory {
  RecordedProcesses processes = RecordedProcesses.NONE;
  private @Nullable SyncRecord syncRecord;

  /** The log whose writes update the record, if a process on this machine runs it. */
  private Disk.@Nullable Log recordedLog;

  DiskState classifyDisk(Disk.Log log) {
    return syncRecord == null
        ? DiskState.fromOrigin(log.origin)
        : syncRecord.classifyDisk(log.toSyncRecord(), log::hasPosition, log.origin);
  }

  void startRecording(Disk.Log log, long newDiskToken) {
    if (classifyDisk(log) != DiskState.INTACT) {
      log.diskToken = newDiskToken;
    }
    recordedLog = log;
  }

  void stopRecording() {
    if (recordedLog != null) {
      syncRecord = recordedLog.toSyncRecord();
      recordedLog = null;
    }
  }
}
