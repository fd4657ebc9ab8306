package skytile.publish.topic;

import skytile.publish.offsets.OffsetPlace.InExposure;
import skytile.publish.pull.PulledAlert;

/** An alert at its offset. */
public record NumberedAlert(long offset, InExposure place, PulledAlert alert) {}
