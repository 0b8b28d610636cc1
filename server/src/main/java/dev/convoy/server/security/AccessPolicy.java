package dev.convoy.server.security;

import dev.convoy.cluster.Cluster;
import dev.convoy.cluster.NodeState;
import dev.convoy.cluster.access.Role;
import dev.convoy.types.SqlException;
import dev.convoy.types.format.Strings;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Decides who may connect. A node with credentials requires TLS and a password. One without listens
 * on loopback only, and asks for a password only if the role has one.
 */
public record AccessPolicy(
    Cluster cluster, @Nullable Credentials credentials, AdministratorPassword savedPassword) {
  private static final Duration POLL_PERIOD = Duration.ofMillis(2);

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
   * unavailable, so then only the administrator's last saved password and the recovery password
   * apply.
   */
  public Optional<Role> checkPassword(String userName, String password) {
    if (credentials != null
        && userName.equals(Role.ADMINISTRATOR.name())
        && cluster.getState() != NodeState.UP
        && credentials.isRecoveryPassword(password)) {
      return Optional.of(Role.ADMINISTRATOR);
    }
    Challenge challenge = awaitChallenge(userName);
    PasswordVerifier verifier = challenge.password();
    return verifier != null && verifier.matchesPassword(password)
        ? Optional.ofNullable(challenge.role())
        : Optional.empty();
  }

  /** Stops waiting for the roles as soon as the node notices that the cluster is unavailable. */
  private Challenge awaitChallenge(String userName) {
    if (credentials == null || !userName.equals(Role.ADMINISTRATOR.name())) {
      return getChallenge(AccessCatalog.readLatest(cluster), userName);
    }
    CompletableFuture<AccessCatalog> catalog =
        CompletableFuture.supplyAsync(
            () -> AccessCatalog.readLatest(cluster), Thread::startVirtualThread);
    while (cluster.getState() == NodeState.UP) {
      if (catalog.isCompletedExceptionally()) {
        throw SqlException.from(catalog.exceptionNow());
      }
      if (catalog.isDone()) {
        return getChallenge(catalog.join(), userName);
      }
      LockSupport.parkNanos(POLL_PERIOD.toNanos());
    }
    return new Challenge(
        Role.ADMINISTRATOR,
        true,
        savedPassword.findNewestPassword().orElse(credentials.administratorPassword()));
  }

  public Challenge getChallenge(AccessCatalog catalog, String userName) {
    Role role =
        catalog
            .findRole(userName)
            .or(() -> catalog.findRole(Strings.truncateName(userName)))
            .filter(Role::canLogin)
            .orElse(null);
    PasswordVerifier password =
        role == null || role.passwordVerifier() == null
            ? null
            : PasswordVerifier.parse(role.passwordVerifier());
    if (password == null && credentials != null && userName.equals(Role.ADMINISTRATOR.name())) {
      password = credentials.administratorPassword();
    }
    boolean requiresPassword = credentials != null || password != null;
    return role != null && role.isExpired()
        ? new Challenge(null, requiresPassword, null)
        : new Challenge(role, requiresPassword, password);
  }
}
