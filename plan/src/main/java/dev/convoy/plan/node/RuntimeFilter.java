package dev.convoy.plan.node;

import dev.convoy.plan.expression.Column;

/**
 * Links a hash join's build key to a probe-side scan column in the same fragment: both list the
 * same {@code filterId}. A filter that has not been published when the scan starts is ignored.
 */
public record RuntimeFilter(int filterId, Column column) {}
