/** Translates ADQL into the queries that the tables of objects answer. */
package skytile.adql;
