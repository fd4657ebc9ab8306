/** The feed over HTTP, from both ends. */
package skytile.serve.feed;
