/**
 * PostgreSQL's advanced regular expressions in locale C, on UTF-8 bytes. A <i>position</i> is a
 * byte index between two code points of the <i>subject</i>, the text that is searched.
 *
 * <p>Automata find the extent of a match, and {@link dev.convoy.types.regex.CaptureResolver} then
 * divides it among the groups. Whether a pattern without back references matches is decided in time
 * linear in the subject.
 */
package dev.convoy.types.regex;
