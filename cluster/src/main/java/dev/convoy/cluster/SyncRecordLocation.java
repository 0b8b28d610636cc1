package dev.convoy.cluster;

import java.nio.file.Path;

/**
 * Where the nodes of a cluster record their last sync.
 *
 * @param sharedMemoryDirectory a directory whose content no reboot and no backup retains
 * @param clusterName tells the cluster from a copy that runs beside it
 */
public record SyncRecordLocation(Path sharedMemoryDirectory, String clusterName) {}
