/**
 * Typed scalar expressions. They contain no subquery, aggregate or window call: those are plan
 * nodes.
 */
package dev.convoy.plan.expression;
