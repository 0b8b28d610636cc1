/**
 * Reads the checkpoints and replays the commands that data formats 1 to 3 contain. The records here
 * are frozen: their names and components are those that the released builds wrote, and each command
 * must keep its result. Only {@code ReplicaStore} calls this package.
 */
package dev.convoy.storage.migration;
