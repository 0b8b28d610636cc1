/** Which indexes can replace a scan, and which new ones would make a query cheaper. */
package dev.convoy.optimizer.index;
