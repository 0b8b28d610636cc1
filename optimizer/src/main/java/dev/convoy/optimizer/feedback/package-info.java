/**
 * Feedback from a running plan. Each exchange has a <em>limit</em> on its rows and on the rows of
 * one key. An <em>observation</em> that exceeds a limit becomes <em>corrections</em> of the
 * estimates, with which the same query is planned again.
 */
@NullMarked
package dev.convoy.optimizer.feedback;

import org.jspecify.annotations.NullMarked;
