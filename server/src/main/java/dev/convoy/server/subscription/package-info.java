/**
 * Subscriptions to PostgreSQL databases.
 *
 * <p>The <em>source</em> is the database that publishes changes. The <em>subscriber</em> is the
 * thread that applies them, on one node. Its <em>position</em> is a source LSN.
 *
 * <p>Invariant: at each version, the copied tables of a subscription hold exactly the source
 * transactions that committed below its position. So every commit of rows also sets the position,
 * and requires that neither the position nor the subscription has changed. The source learns a
 * position only after its commit.
 */
package dev.convoy.server.subscription;
