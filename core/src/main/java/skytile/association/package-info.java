/**
 * The rule that gives each detection its object, as pure functions. {@link
 * skytile.association.Association} is the way in.
 */
package skytile.association;
