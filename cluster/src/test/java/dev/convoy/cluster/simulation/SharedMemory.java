package dev.convoy.cluster.simulation;

import dev.convoy.cluster.membership.HistoryMark;
import dev.convoy.cluster.placement.Topology;
import dev.convoy.cluster.raft.DiskState;
import dev.convoy.cluster.raft.Eras;
import dev.convoy.cluster.raft.LogPosition;
import dev.convoy.cluster.raft.RecordedProcesses;
import dev.convoy.cluster.raft.ReplicaStatus;
import dev.convoy.cluster.raft.SyncRecord;
import org.jspecify.annotations.Nullable;

/** The sync record and the history mark on one machine. */
final class SharedMemory {
  RecordedProcesses processes = RecordedProcesses.NONE;
  HistoryMark mark = HistoryMark.NONE;
  private @Nullable SyncRecord syncRecord;

  private LogPosition committedPosition = LogPosition.START;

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
      if (log.getLastPosition().isBefore(committedPosition)) {
        committedPosition = LogPosition.START;
      }
    }
    recordedLog = log;
  }

  long getRecordedEra() {
    return syncRecord == null ? 0 : Eras.getEra(syncRecord.term());
  }

  void recordCommit(LogPosition position) {
    committedPosition = committedPosition.max(position);
  }

  ReplicaStatus addMissingCommit(int groupId, ReplicaStatus status) {
    return groupId == Topology.METADATA_GROUP_ID
            && !status.isRunning()
            && status.lastPosition().isBefore(committedPosition)
        ? status.withMissingCommit(committedPosition)
        : status;
  }

  void stopRecording() {
    if (recordedLog != null) {
      syncRecord = recordedLog.toSyncRecord();
      recordedLog = null;
    }
  }
}
