/**
 * The head log: alerts' scalar fields, kept by exposure in packed columns, in memory and on disk.
 * It stores what it is given and works nothing out. All of it is derived, so any of it may be lost.
 */
package skytile.heads;
