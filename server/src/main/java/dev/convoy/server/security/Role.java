package dev.convoy.server.security;

import dev.convoy.cluster.Snapshot;
import dev.convoy.cluster.Transaction;
import dev.convoy.types.io.RecordCodec;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A user. Every role may read all tables.
 *
 * @param canWrite whether the role may change rows and the schema
 * @param settings the parameter values with which its sessions start
 */
public record Role(
    String name,
    boolean canLogin,
    boolean isSuperuser,
    boolean canWrite,
    @Nullable PasswordVerifier password,
    Map<String, String> settings) {
  /** The superuser that every cluster has. */
  public static final Role ADMINISTRATOR = new Role("convoy", true, true, true, null, Map.of());

  /** Membership in this predefined role is {@code canWrite}. */
  public static final String WRITER_ROLE_NAME = "pg_write_all_data";

  private static final String KEY_PREFIX = "role/";

  public static Optional<Role> find(Snapshot snapshot, String name) {
    return decodeOrDefault(snapshot.findProperty(KEY_PREFIX + name), name);
  }

  /** Returns the newest definition, even if the snapshot of {@code transaction} is older. */
  public static Optional<Role> findLatest(Transaction transaction, String name) {
    return decodeOrDefault(
        Optional.ofNullable(transaction.readLatestProperties().get(KEY_PREFIX + name)), name);
  }

  /** Makes {@code transaction} fail with 40001 if another one changes or drops this role. */
  public void requireUnchanged(Transaction transaction) {
    transaction.requireUnchangedProperty(KEY_PREFIX + name);
  }

  private static Optional<Role> decodeOrDefault(Optional<String> property, String name) {
    return property
        .map(Role::decode)
        .or(() -> Optional.of(ADMINISTRATOR).filter(role -> role.name().equals(name)));
  }

  /** Returns all roles, ordered by name. */
  public static List<Role> listAll(Snapshot snapshot) {
    Map<String, Role> roles = new TreeMap<>(Map.of(ADMINISTRATOR.name(), ADMINISTRATOR));
    snapshot.getProperties(KEY_PREFIX).values().stream()
        .map(Role::decode)
        .forEach(role -> roles.put(role.name(), role));
    return List.copyOf(roles.values());
  }

  public void store(Transaction transaction) {
    transaction.setProperty(
        KEY_PREFIX + name, Base64.getEncoder().encodeToString(RecordCodec.encode(this)));
  }

  public void remove(Transaction transaction) {
    transaction.setProperty(KEY_PREFIX + name, null);
  }

  private static Role decode(String text) {
    return RecordCodec.decode(Base64.getDecoder().decode(text), Role.class);
  }
}
