package dev.convoy.storage;

import dev.convoy.types.Tag;
import java.util.Set;

/**
 * An operator's decision that a shard continues although it or the catalog lacks commits.
 *
 * @param version the commit version at which the loss was accepted
 * @param tableIds the tables and indexes of the catalog
 */
@Tag("AcceptedLoss")
public record AcceptedLoss(long version, Set<Long> tableIds) {}
