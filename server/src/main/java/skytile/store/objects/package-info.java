/**
 * Each replica's table of objects: a cache of their rows, its files and its upkeep. See
 * docs/internals/objects.md.
 */
package skytile.store.objects;
