/** The catalog below cluster version 4, frozen for the replay of old logs, and its conversion. */
package dev.convoy.cluster.migration.catalog;
