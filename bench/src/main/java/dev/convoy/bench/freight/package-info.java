/**
 * The freight benchmark: a data generator, an open-loop load driver and an answer checker.
 *
 * <p>The <em>base data</em> is a pure function of the {@code DataSet}. A <em>run</em> is a period
 * of load at one rate, whose events are logged to a file. The <em>reference</em> is an embedded
 * DuckDB that holds some days of base data and replays the logged writes.
 */
package dev.convoy.bench.freight;
