/** The routes from which a backup, an export or a new mirror copies a survey. */
package skytile.serve.backup;
