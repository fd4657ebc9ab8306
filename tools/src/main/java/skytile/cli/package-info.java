/**
 * The command line. A command parses its options, and leaves the work to the package that does it.
 */
package skytile.cli;
