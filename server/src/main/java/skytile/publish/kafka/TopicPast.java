package skytile.publish.kafka;

import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;

/** Works out, at a take-over, what a topic was owed when, and which of that is still to check. */
record TopicPast(KafkaSettings settings, SurveyView survey, Topic topic) {
  /**
   * The last position, with what release 4.0 left out when it went on from one of this release's.
   *
   * @param copy the nodes', if it is of this survey's history
   * @param known positions that the topic has had, the newest first
   */
  TopicPosition recalled(
      TopicPosition last, Optional<TopicPosition> copy, List<TopicPosition> known) {
    TopicPosition whole =
        known.stream()
            .filter(each -> each.filters() != null && each.topicId().equals(last.topicId()))
            .filter(each -> Objects.equals(each.filter(), last.filter()))
            .filter(each -> each.filterFrom() == last.filterFrom())
            .findFirst()
            .map(last::withPastOf)
            .orElse(last);
    if (copy.isPresent()) {
      whole = withFiltersOf(copy.get(), whole);
    }
    return excused(last.filters() == null ? whole.withEarlierThrough(last.digestAsOf()) : whole);
  }

  /** The last position, with any later filters of a copy: a snapshot takes the positions back. */
  private static TopicPosition withFiltersOf(TopicPosition copy, TopicPosition last) {
    FilterHistory theirs = copy.filters();
    FilterHistory own = last.filters();
    if (theirs == null || theirs.equals(own)) {
      return last;
    }
    int order = own == null ? 0 : Place.ORDER.compare(theirs.lastStart(), own.lastStart());
    return order > 0 || (order == 0 && copy.isPast(last)) ? last.withPastOf(copy) : last;
  }

  /**
   * A changed filter applies after the last alert that the topic has, or has had. But it may be
   * meant to leave out an alert that the brokers refuse, so it applies to that one too.
   *
   * @param last the furthest that the topic has come, which a loss may have left behind
   * @param lasts of the partitions, if any lies past the position
   */
  TopicPosition continued(TopicPosition position, TopicPosition last, Collection<HeldAlert> lasts)
      throws ExecutionException, InterruptedException {
    TopicPosition next = position.havingReached(last.furthest());
    if (last.isPast(position)) {
      next = next.havingReached(Place.of(last, survey));
    }
    Unchecked rest = position.unchecked();
    List<Long> passed = PartitionEnd.offsets(Objects.requireNonNull(position.ends()));
    if (rest != null && PartitionEnd.isAnyShort(rest.offsets(), passed)) {
      next = next.withUnchecked(rest.restFrom(rest.from(), zeros(position)));
    }
    if (topic.filterId().equals(position.filter())) {
      return next;
    }
    Place start =
        Stream.concat(lasts.stream().map(HeldAlert::after), Stream.ofNullable(next.furthest()))
            .reduce(Place.of(last, survey), BinaryOperator.maxBy(Place.ORDER));
    FilterHistory filters = Objects.requireNonNull(next.filters());
    TopicPosition refused = position.isHeld() ? position : last;
    if (refused.isHeld()) {
      filters =
          filters.endingWith(new FilterHistory.Era(Place.of(refused, survey), condition(), true));
    }
    return next.withFilters(filters.then(start, condition()));
  }

  /**
   * Begins the history of a topic that is new, or an earlier release's. Release 4.0 named only its
   * last filter, and earlier ones none. Where the filter is not known, the topic is checked with
   * today's.
   *
   * @param last the position that was found
   * @param oldest the exposure of the topic's oldest record
   * @param reached and that of its newest, or of the position if that is later
   */
  TopicPosition inherited(
      TopicPosition position,
      Optional<TopicPosition> last,
      Optional<Long> oldest,
      boolean hasExpired,
      long reached) {
    long next = position.completeThrough() + 1;
    long kept = Math.min(oldest.orElse(next), next);
    long began = position.filter() == null ? kept : position.filterFrom();
    long from = hasExpired ? kept : Math.min(began, kept);
    long sent = Math.max(reached, last.map(TopicPosition::exposureId).orElse(0L));
    boolean hasChanged = position.filter() != null && !position.filter().equals(topic.filterId());
    // A gap that the writer finds halts for good, so a mere guess is left to the check.
    boolean isGuess =
        last.filter(found -> found.ends() == null).isPresent() && topic.condition().isPresent();
    long through =
        hasChanged ? sent : isGuess ? reached : Math.max(position.exposureId(), began - 1);
    long knownFrom = hasChanged || isGuess ? through + 1 : began;
    long complete = last.map(TopicPosition::completeThrough).orElse(0L);
    return excused(
        position
            .withEarlierThrough(sent)
            .withInheritedThrough(topic.condition().isPresent() ? complete : 0)
            .havingReached(Place.afterExposure(complete))
            .withFilters(FilterHistory.from(knownFrom, condition()))
            .withUnchecked(new Unchecked(from, through, condition(), zeros(position), 0)));
  }

  /** By {@code kafka-from}, the operator says since when a filtered topic is owed its alerts. */
  private TopicPosition excused(TopicPosition position) {
    Unchecked rest = position.unchecked();
    if (rest == null || rest.condition().isEmpty() || settings.fromExposure() <= rest.from()) {
      return position;
    }
    long from = Math.min(settings.fromExposure(), rest.through() + 1);
    FilterHistory filters = Objects.requireNonNull(position.filters());
    return position
        .withFilters(filters.since(Place.afterExposure(from - 1)))
        .withUnchecked(rest.restFrom(from, rest.offsets()));
  }

  private String condition() {
    return topic.condition().orElse("");
  }

  private static List<Long> zeros(TopicPosition position) {
    return Collections.nCopies(position.partitions(), 0L);
  }
}
