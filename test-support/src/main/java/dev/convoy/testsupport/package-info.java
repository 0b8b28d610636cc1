/** Code that the tests of several modules share. It is not part of the distribution. */
package dev.convoy.testsupport;
