/** The thread-safe entry point to one shard replica. */
package dev.convoy.storage.replica;
