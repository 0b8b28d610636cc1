/** Describes a query and assigns the fragments of its plan to workers. */
package dev.convoy.distributed.schedule;
