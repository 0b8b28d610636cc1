/**
 * Scalar functions, operators and casts, with PostgreSQL's overloads, results and errors. Each has
 * a <em>body</em>, which defines it on boxed values, and the frequent ones also have a {@link
 * dev.convoy.types.kernel.FastPath}.
 */
package dev.convoy.types.function;
