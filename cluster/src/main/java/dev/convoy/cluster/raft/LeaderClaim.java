package dev.convoy.cluster.raft;

/**
 * A replica's belief that it leads {@code term}. What it read after a request was sent is current
 * if a quorum of {@code voters}, asked after that, knows of no later term.
 */
public record LeaderClaim(long term, Voters voters) {}
