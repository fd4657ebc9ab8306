/** Opens streams and moves each through the sheets: which rows it takes, and whose turn it is. */
package skytile.publish.stream;
