package dev.convoy.server.local;

import dev.convoy.types.vector.Batch;
import java.util.List;

/**
 * The rows of one run of a {@link LocalPlan}, in the order of its source.
 *
 * @param isLocked whether the run has locked each key that it looked up
 */
public record LocalResult(List<Batch> batches, boolean isLocked) {}
