/**
 * The pure rules by which a voter that starts is let back into the log. {@link
 * skytile.save.rejoin.Guard} states them, and why they are safe.
 */
package skytile.save.rejoin;
