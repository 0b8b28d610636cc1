/**
 * The Cascades search over an unnested logical plan.
 *
 * <p>A <em>group</em> is a set of equivalent logical <em>expressions</em>. An expression is a plan
 * node whose inputs stand for their groups; nodes are found by identity, so a subtree that several
 * forms share is searched once. A <em>task</em> applies one exploration rule or costs one
 * expression. Past the task budget no expression is added, and each remaining group is planned from
 * its first expression.
 */
package dev.convoy.optimizer.memo;
