/** Backs a survey up, restores it, and loads an old one straight into shards. */
package skytile.archive;
