/**
 * Reads the files and replays the log entries of released formats, so that the other packages know
 * one format. The results of those entries never change.
 */
package dev.convoy.cluster.migration;
