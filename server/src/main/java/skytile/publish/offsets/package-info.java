/**
 * Numbers the alerts of a topic's partitions. It owns the stored counts of each exposure and part,
 * and the ranges of offsets that forks begin. It knows no protocol, thread or clock.
 */
package skytile.publish.offsets;
