/**
 * An alert as a function of its object's detections: the recipes, their scores, and the bytes and
 * JSON that they give.
 */
package skytile.alert;
