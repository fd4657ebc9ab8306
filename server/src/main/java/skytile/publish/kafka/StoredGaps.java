package skytile.publish.kafka;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;

/**
 * Judges, at a take-over, whether a topic still has the gap that its position tells of.
 *
 * @param starts each partition's oldest offset
 * @param ends and its next one
 */
record StoredGaps(
    SurveyView survey, AlertReader reader, Topic topic, List<Long> starts, List<Long> ends) {
  /**
   * Release 4.0 takes for a gap what a later one's reading of the filter has left out. Its position
   * stands just before that alert, so a true gap is found again unless records have gone since.
   */
  TopicPosition withoutDoubtfulGap(TopicPosition last) {
    boolean isDoubtful =
        last.hasGap()
            && last.filters() == null
            && topic.condition().isPresent()
            && topic.filterId().equals(last.filter())
            && IntStream.range(0, last.partitions()).noneMatch(i -> hasExpiredPast(last, i));
    return isDoubtful ? last.withGap(false) : last;
  }

  /** The position without its gaps. Throws if the topic still has one. */
  TopicPosition requireEnded(TopicPosition last) throws ExecutionException, InterruptedException {
    Unchecked rest = last.unchecked();
    TopicPosition next = rest == null ? last : last.withUnchecked(rest.within(starts));
    if (next.hasGapAhead() && next.ends() != null) {
      next = beforeTheGap(next);
    }
    next.requireNoGap(topic.name());
    return next;
  }

  /**
   * The lost alerts can go in order once their partition holds no later one. Another partition's
   * gap will show in its turn, unless retention has passed it, so the same is asked of those.
   * Earlier releases named no partition, and a gap of 3.1 may lie before its position.
   */
  private TopicPosition beforeTheGap(TopicPosition last)
      throws ExecutionException, InterruptedException {
    Integer named = last.gapPartition();
    Place place = named == null ? Place.afterExposure(0) : Place.of(last, survey);
    List<PartitionEnd> passed = new ArrayList<>(Objects.requireNonNull(last.ends()));
    for (int i = 0; i < passed.size(); i++) {
      if ((named == null || named == i || hasExpiredPast(last, i)) && holdsAlertPast(place, i)) {
        throw Tail.Gap.ahead(topic.name(), named == null ? null : i);
      }
      if (hasExpiredPast(last, i)) {
        passed.set(i, new PartitionEnd(starts.get(i), 0, passed.get(i).expiredThrough()));
      }
    }
    return last.withGap(false).withEnds(passed);
  }

  private boolean holdsAlertPast(Place place, int i) {
    return reader
        .lastAlert(new TopicPartition(topic.name(), i), starts.get(i), ends.get(i))
        .filter(held -> held.after().isPast(place))
        .isPresent();
  }

  private boolean hasExpiredPast(TopicPosition position, int partition) {
    return starts.get(partition) > Objects.requireNonNull(position.ends()).get(partition).offset();
  }
}
