package skytile.publish.kafka;

import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import skytile.exposure.Ids;

/** Works out, at a take-over, what a topic was owed when, and which of that is still to check. */
record TopicPast(KafkaSettings settings, SurveyView survey, Topic topic) {
  /**
   * What retention has left of a topic.
   *
   * @param oldest the exposure of its oldest record
   * @param wholeFrom no record of this exposure or a later one has expired
   * @param hasAStart some partition has had none expire
   */
  record Kept(Optional<Long> oldest, long wholeFrom, boolean hasAStart) {}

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
      whole =
          withFiltersOf(copy.get(), whole)
              .havingReached(copy.get().furthest())
              .havingReached(Place.afterExposure(copy.get().completeThrough()))
              .withEarlierThrough(earlierThrough(copy.get()));
    }
    if (last.filters() == null && whole.filters() != null && whole.filters().hasACondition()) {
      // That release may have filled a loss by its own reading, which leaves no trace.
      whole = whole.unsureBefore(last.digestAsOf() + 1);
    }
    return excused(whole.withEarlierThrough(earlierThrough(last)), settings);
  }

  /** A position without filters is an earlier release's, which may have sent all that it covers. */
  private static long earlierThrough(TopicPosition position) {
    return position.filters() == null ? position.digestAsOf() : position.earlierThrough();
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
   * meant to leave out an alert that the brokers refuse, so it applies to that one too, unless that
   * is being sent again.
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
    FilterHistory filters = Objects.requireNonNull(next.filters());
    Optional<Place> refused = refusedAt(position.isHeld() ? position : last, next.furthest());
    if (topic.filterId().equals(position.filter())
        && (refused.isEmpty() || filters.at(refused.get()).condition().equals(condition()))) {
      return next;
    }
    Place start =
        Stream.concat(lasts.stream().map(HeldAlert::after), Stream.ofNullable(next.furthest()))
            .reduce(Place.of(last, survey), BinaryOperator.maxBy(Place.ORDER));
    if (refused.isPresent()) {
      filters = filters.endingWith(new FilterHistory.Era(refused.get(), condition(), true));
    }
    return next.withFilters(filters.then(start, condition()));
  }

  /** The place before a refused alert, if the topic has never had that one. */
  private Optional<Place> refusedAt(TopicPosition position, @Nullable Place furthest)
      throws ExecutionException, InterruptedException {
    return position.isHeld()
        ? Optional.of(Place.of(position, survey))
            .filter(at -> furthest == null || !furthest.isPast(at))
        : Optional.empty();
  }

  /**
   * Begins the history of a topic that is new, or an earlier release's. Release 4.0 named only its
   * last filter, and earlier ones none. Where the filter is not known, the topic is checked with
   * today's. That cannot show what another filter chose, so a filtered topic counts as complete
   * only from here on. No release knew of a lost start, so the check begins at {@code kafka-from}.
   *
   * @param last the position that was found
   * @param reached the exposure of the topic's newest record, or of the position if that is later
   */
  TopicPosition inherited(
      TopicPosition position, Optional<TopicPosition> last, Kept records, long reached) {
    long next = position.completeThrough() + 1;
    long kept = Math.min(records.oldest().orElse(next), next);
    long began = position.filter() == null ? kept : position.filterFrom();
    long from =
        records.hasAStart() ? Math.min(settings.fromExposure(), Math.min(began, kept)) : kept;
    long sent = Math.max(reached, last.map(TopicPosition::exposureId).orElse(0L));
    boolean hasChanged = position.filter() != null && !position.filter().equals(topic.filterId());
    // A gap that the writer finds halts for good, so a mere guess is left to the check.
    boolean isGuess =
        last.filter(found -> found.ends() == null).isPresent() && topic.condition().isPresent();
    long through =
        hasChanged ? sent : isGuess ? reached : Math.max(position.exposureId(), began - 1);
    long knownFrom = hasChanged || isGuess ? through + 1 : began;
    long complete = last.map(TopicPosition::completeThrough).orElse(0L);
    long sureFrom =
        topic.condition().isPresent() ? sent + 1 : Math.min(sent + 1, records.wholeFrom());
    TopicPosition toCheck =
        position
            .unsureBefore(sureFrom)
            .withEarlierThrough(sent)
            .withInheritedThrough(topic.condition().isPresent() ? complete : 0)
            .havingReached(Place.afterExposure(complete))
            .withFilters(FilterHistory.from(knownFrom, condition()))
            .withUnchecked(new Unchecked(from, through, condition(), zeros(position), from, null));
    return position.filter() == null && topic.condition().isPresent()
        ? excusedBefore(Math.min(settings.fromExposure(), through + 1), toCheck)
        : excused(toCheck, settings);
  }

  /**
   * By {@code kafka-from}, the operator says since when a topic is owed its filter's alerts. One
   * with no filter is owed them at least since its first record. The setting may be meant for
   * another topic, so a known filter is forgotten only once the check finds a hole in its time.
   */
  static TopicPosition excused(TopicPosition position, KafkaSettings settings) {
    Unchecked rest = position.unchecked();
    if (rest == null) {
      return position;
    }
    long latest = position.owedFrom();
    if (!rest.condition().isEmpty()) {
      Unchecked.Hole hole = rest.hole();
      boolean isInDoubt = hole != null && Ids.exposureOf(hole.alertId()) >= latest;
      latest = isInDoubt ? rest.through() + 1 : Math.min(latest, rest.through() + 1);
    }
    return excusedBefore(Math.min(settings.fromExposure(), latest), position);
  }

  private static TopicPosition excusedBefore(long from, TopicPosition position) {
    Unchecked rest = position.unchecked();
    if (rest == null || from <= rest.from()) {
      return position;
    }
    FilterHistory filters = Objects.requireNonNull(position.filters());
    return position
        .withFilters(filters.since(Place.afterExposure(from - 1)))
        .withUnchecked(rest.excusing(from - 1).restFrom(from, rest.offsets()));
  }

  private String condition() {
    return topic.condition().orElse("");
  }

  private static List<Long> zeros(TopicPosition position) {
    return Collections.nCopies(position.partitions(), 0L);
  }
}
