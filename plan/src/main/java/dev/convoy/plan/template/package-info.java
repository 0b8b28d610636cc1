/**
 * Separates a plan from its values. A <em>template</em> is a plan with {@link
 * dev.convoy.plan.expression.Parameter}s, and an <em>instance</em> is a template with one argument
 * for each. Operators only ever see a plan in which the arguments have become constants.
 *
 * <p>Binding is pure substitution, so every node that has a template's digest and the arguments
 * derives the same plan. A template contains no layout, priority, snapshot or time.
 */
package dev.convoy.plan.template;
