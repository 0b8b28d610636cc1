/**
 * The physical alternatives for each logical operator, and the extraction of the chosen plan.
 *
 * <p>A <em>candidate</em> is a costed physical subplan. It delivers a <em>distribution</em>. A
 * <em>plan set</em> holds the cheapest candidate for each distribution of one relation, and adds an
 * exchange when another one is required.
 */
package dev.convoy.optimizer.physical;
