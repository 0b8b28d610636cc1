/** The command line behind bin/convoy. */
package dev.convoy.cli;
