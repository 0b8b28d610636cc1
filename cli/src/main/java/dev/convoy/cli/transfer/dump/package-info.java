/**
 * Imports a plain pg_dump file. What would change the answer of a query is refused, unless an
 * option accepts it; every other omission is reported.
 */
package dev.convoy.cli.transfer.dump;
