/** A simulated sky and the telescope that observes it, with the truth about each detection. */
package skytile.survey;
