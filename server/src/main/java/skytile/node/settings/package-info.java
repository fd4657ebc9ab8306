/** Reads and checks the settings of a node or a mirror. */
package skytile.node.settings;
