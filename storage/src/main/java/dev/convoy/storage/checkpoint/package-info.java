/**
 * Writes and loads <em>checkpoints</em>: hard links to segments, and a <em>manifest</em> with the
 * rest of the state.
 */
package dev.convoy.storage.checkpoint;
