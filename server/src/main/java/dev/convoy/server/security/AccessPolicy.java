package dev.convoy.server.security;

import dev.convoy.cluster.Cluster;
import org.jspecify.annotations.Nullable;
import dev.convoy.cluster.Snapshot;

/**
 * Decides who may connect. A node with credentials requires TLS and a password. One without
 * listens on loopback only, and asks for a password only if the role has one.
 */
public record AccessPolicy(Cluster cluster, @Nullable Credentials credentials) {
  /**
   * What a user has to prove.
   *
   * @param role null if no such role may log in
   * @param password null if no password is right
   */
  public record Challenge(@Nullable Role role, boolean requiresPassword, @Nullable PasswordVerifier password) {}

  public Challenge getChallenge(String userName) {
    Role role;
    try (Snapshot snapshot = cluster.acquireSnapshot()) {
      role = Role.find(snapshot, userName).filter(Role::canLogin).orElse(null);
    }
    PasswordVerifier password = role == null ? null : role.password();
    if (password == null && credentials != null && userName.equals(Role.ADMINISTRATOR.name())) {
      password = credentials.administratorPassword();
    }
    return new Challenge(role, credentials != null || password != null, password);
  }
}
