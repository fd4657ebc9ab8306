/**
 * A bounded HTTP server: connections, routing, request bodies and streamed answers. It knows
 * nothing of the routes that it serves.
 */
package skytile.serve.http;
