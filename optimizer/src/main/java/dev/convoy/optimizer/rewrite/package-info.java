/**
 * Normalization and unnesting: everything between the bound plan and the memo.
 *
 * <p>The <em>outer rows</em> of a subquery are the left input of its Apply. A <em>binding</em> is
 * one value for each free column of the subquery, and the <em>domain</em> is the set of bindings of
 * the outer rows. A <em>form</em> is one plan for a subquery. An expression is <em>pure</em> if it
 * is not volatile and cannot fail.
 */
package dev.convoy.optimizer.rewrite;
