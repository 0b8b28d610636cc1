/** Recognizes the definitions that earlier releases stored, and whose meaning has changed since. */
package dev.convoy.optimizer.migration;
