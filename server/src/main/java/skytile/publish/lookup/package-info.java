/** Look-ups of alerts, light curves and cones, and the ranking of outbursts. */
package skytile.publish.lookup;
