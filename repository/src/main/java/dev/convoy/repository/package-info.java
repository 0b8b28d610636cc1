/**
 * The format of a backup repository, and what needs no cluster: listing, verifying and pruning.
 *
 * <p>Backups are numbered consecutively, and one exists once its <em>descriptor</em> does. The key
 * of each data object has the number of the backup that wrote it. No operation takes a lock,
 * because of two invariants:
 *
 * <ol>
 *   <li>Backup N names only objects with the number N, and objects that backup N - 1 names.
 *   <li>Pruning keeps the latest backup, and every object with a higher number.
 * </ol>
 */
package dev.convoy.repository;
