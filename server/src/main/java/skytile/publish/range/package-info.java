/**
 * Says which alerts a subscriber asks for, works out where its stream starts and ends, and checks
 * that a resume is in this survey's history.
 */
package skytile.publish.range;
