/**
 * A cluster as a program outside sees it: uploads, streams and look-ups that go on through the loss
 * of a node.
 */
package skytile.client;
