/**
 * The hash join. The <em>build</em> side is indexed in memory, and the <em>probe</em> side streams
 * past it; either may be the join's left input. A <em>candidate pair</em> is a probe row and a
 * build row with matching keys.
 */
package dev.convoy.execution.join;
