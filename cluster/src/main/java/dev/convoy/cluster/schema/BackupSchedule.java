package dev.convoy.cluster.schema;

import dev.convoy.repository.store.StoreLocation;
import dev.convoy.types.Tag;
import org.jspecify.annotations.Nullable;

/** Repeated backups to one repository. A null {@code retentionMillis} keeps all. */
@Tag("BackupSchedule")
public record BackupSchedule(
    StoreLocation location, long intervalMillis, @Nullable Long retentionMillis) {}
