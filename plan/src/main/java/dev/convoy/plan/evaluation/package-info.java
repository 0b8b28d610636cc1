/**
 * Typed construction, analysis and vectorized evaluation of expressions. A compiled expression
 * reuses its vectors and belongs to one thread.
 */
package dev.convoy.plan.evaluation;
