/** Reads the runs that release 1 wrote, until a merge has rewritten them. */
package skytile.store.migration.runs;
