/**
 * The routes of the public interface. Each turns a request into a call, and its result into an
 * answer.
 */
package skytile.serve.api;
