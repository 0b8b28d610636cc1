package dev.convoy.storage;

import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.types.Tag;
import org.jspecify.annotations.Nullable;

/**
 * What a replica stores of one table, for the comparison with the catalog after a loss.
 *
 * @param descriptor has the stored columns
 * @param originId the table that the rows were written to; it differs from the id in {@code
 *     descriptor} only for {@link LossFinding#UNKNOWN_OUTCOME}
 */
@Tag("TableInventory")
public record TableInventory(
    TableDescriptor descriptor,
    long lastCommitVersion,
    int droppedColumnCount,
    long originId,
    @Nullable LossFinding finding) {}
