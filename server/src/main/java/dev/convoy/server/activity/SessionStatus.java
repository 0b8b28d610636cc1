package dev.convoy.server.activity;

import dev.convoy.cluster.lock.LockStatus;
import dev.convoy.types.Tag;
import org.jspecify.annotations.Nullable;

/**
 * One session, as {@code pg_stat_activity} shows it.
 *
 * @param state {@code active}, {@code idle}, {@code idle in transaction} or {@code idle in
 *     transaction (aborted)}
 * @param sql the running statement, else the previous one
 */
@Tag("SessionStatus")
public record SessionStatus(
    int nodeId,
    int processId,
    String userName,
    String applicationName,
    String clientAddress,
    long sessionStartMicroseconds,
    @Nullable Long statementStartMicroseconds,
    String state,
    String sql,
    @Nullable LockStatus locks) {}
