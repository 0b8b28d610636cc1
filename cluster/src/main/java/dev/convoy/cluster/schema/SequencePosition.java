package dev.convoy.cluster.schema;

import dev.convoy.types.Tag;

/** The next value of a sequence is {@code lastValue}, or the one after it if {@code isCalled}. */
@Tag("SequencePosition")
public record SequencePosition(long lastValue, boolean isCalled) {}
