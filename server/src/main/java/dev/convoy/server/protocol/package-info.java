/**
 * Version 3.0 of the PostgreSQL frontend/backend protocol, with one virtual thread per connection.
 */
package dev.convoy.server.protocol;
