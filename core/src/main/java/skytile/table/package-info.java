/**
 * A table in any format, and what its columns mean in the survey's own terms. Callers begin at
 * {@code table.input}.
 *
 * <p>A format's reader only collects columns, their declarations and the file's text. {@link
 * skytile.table.Binding} finds each field's column, {@code Conversion} applies what is declared,
 * and {@code Defaults} refuses a table whose text makes a default unsafe.
 */
package skytile.table;
