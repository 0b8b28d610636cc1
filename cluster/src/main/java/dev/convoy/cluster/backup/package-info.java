/**
 * Backups to a repository, and restores from one.
 *
 * <p>The node that receives a command coordinates it, and the metadata leader runs the schedules.
 * The coordinator gives each shard as a <em>task</em> to a data node. Commands and tasks run as
 * <em>jobs</em>, which are cancelled once nobody polls them.
 */
package dev.convoy.cluster.backup;
