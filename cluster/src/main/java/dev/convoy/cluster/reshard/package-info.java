/**
 * Changes the shard count. Writers use only the current map. The metadata leader fills a
 * <em>target</em> map in <em>passes</em>: the first pass of a table copies its rows at one version,
 * and each later pass the difference to a newer version. The commit log <em>switches</em> the maps
 * only if no table has changed since its last pass.
 */
package dev.convoy.cluster.reshard;
