/** Tables, views and properties, and the changes that a transaction makes to them. Pure. */
package dev.convoy.cluster.schema;
