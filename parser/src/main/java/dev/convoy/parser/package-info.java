/** Turns SQL text into the records of {@code dev.convoy.parser.syntax}. */
package dev.convoy.parser;
