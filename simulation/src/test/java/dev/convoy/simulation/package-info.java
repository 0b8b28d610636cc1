/**
 * Runs whole nodes and their SQL clients in one JVM, in an order that a seed determines
 * (docs/simulation.md).
 */
package dev.convoy.simulation;
