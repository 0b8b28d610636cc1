package dev.convoy.storage.write;

import dev.convoy.types.Tag;

/**
 * A write for which this replica's last answer was a rejection. Its transaction cannot commit
 * without a rollback of its statement, unless another replica or an earlier run accepted it.
 *
 * @param isStored whether it took effect all the same, because only its check failed with XX001
 */
@Tag("RejectedWrite")
public record RejectedWrite(int statementNumber, long tableId, boolean isStored) {}
