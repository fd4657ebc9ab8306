package skytile.publish.offsets;

import java.util.OptionalLong;

/**
 * Where a topic begins. It is fixed when the topic is made.
 *
 * @param madeMillis chooses its first offset, which so lies above those of an earlier topic of the
 *     same name, even of one that a restore has forgotten
 * @param madeIn the timeline of that moment, or empty for the survey's first
 */
public record TopicOrigin(long fromExposure, long madeMillis, OptionalLong madeIn) {
  /** Of a topic that is as old as its survey. Its first offset is 0. */
  public static final TopicOrigin FOUNDING = new TopicOrigin(1, 0, OptionalLong.empty());
}
