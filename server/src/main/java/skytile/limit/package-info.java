/** Bounds memory, threads and reads, and shares them fairly among clients. */
package skytile.limit;
