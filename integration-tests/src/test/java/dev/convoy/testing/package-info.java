/** Support for tests that use a cluster of real processes. */
package dev.convoy.testing;
