package dev.convoy.storage.table;

import java.nio.file.Path;

/**
 * A segment whose header is corrupt, on a replica without peers. Checkpoints keep its file and its
 * marks, so that its table serves again if the file is repaired.
 *
 * @param failureMessage why the file cannot be opened
 */
public record UnreadableSegment(
    long id,
    Path path,
    String checksum,
    WriteStamp stamp,
    DeleteMarks marks,
    String failureMessage) {}
