package dev.convoy.server.security;

import dev.convoy.cluster.Cluster;
import dev.convoy.cluster.NodeState;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Decides who may connect. A node with credentials requires TLS and a password. One without listens
 * on loopback only, and asks for a password only if the role has one.
 */
public record AccessPolicy(Cluster cluster, @Nullable Credentials credentials) {
  /**
   * What a user has to prove.
   *
   * @param role null if no such role may log in
   * @param password null if no password is right
   */
  public record Challenge(
      @Nullable Role role, boolean requiresPassword, @Nullable PasswordVerifier password) {}

  /**
   * Returns the role if {@code password} is right. Roles cannot be read while the cluster is
   * unavailable, so then the administrator's password from the credentials directory applies.
   */
  public Optional<Role> checkPassword(String userName, String password) {
    Challenge challenge =
        credentials != null
                && cluster.getState() != NodeState.UP
                && userName.equals(Role.ADMINISTRATOR.name())
            ? new Challenge(Role.ADMINISTRATOR, true, credentials.administratorPassword())
            : getChallenge(AccessCatalog.readLatest(cluster), userName);
    PasswordVerifier verifier = challenge.password();
    return verifier != null && verifier.matchesPassword(password)
        ? Optional.ofNullable(challenge.role())
        : Optional.empty();
  }

  public Challenge getChallenge(AccessCatalog catalog, String userName) {
    Role role = catalog.findRole(userName).filter(Role::canLogin).orElse(null);
    PasswordVerifier password = role == null ? null : role.password();
    if (password == null && credentials != null && userName.equals(Role.ADMINISTRATOR.name())) {
      password = credentials.administratorPassword();
    }
    boolean requiresPassword = credentials != null || password != null;
    return role != null && role.isExpired()
        ? new Challenge(null, requiresPassword, null)
        : new Challenge(role, requiresPassword, password);
  }
}
