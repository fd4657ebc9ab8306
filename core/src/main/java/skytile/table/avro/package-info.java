/** Reads an Avro container as a table, within bounds that no sender's schema can raise. */
package skytile.table.avro;
