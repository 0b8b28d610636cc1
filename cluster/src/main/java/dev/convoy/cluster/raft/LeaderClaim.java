package dev.convoy.cluster.raft;

import dev.convoy.types.Tag;

/**
 * A replica's belief that it leads {@code term}. What it read after a request was sent is current
 * if a quorum of {@code voters}, asked after that, knows of no later term.
 */
@Tag("LeaderClaim")
public record LeaderClaim(long term, Voters voters) {}
