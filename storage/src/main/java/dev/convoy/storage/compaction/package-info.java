/**
 * Plans and runs flushes and merges. They change only the layout, and yield the same files on every
 * replica.
 */
package dev.convoy.storage.compaction;
