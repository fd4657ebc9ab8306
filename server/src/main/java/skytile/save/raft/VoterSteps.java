package skytile.save.raft;

import static java.util.Comparator.comparingLong;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import skytile.cluster.Timeouts;
import skytile.cluster.Zones;
import skytile.save.rejoin.Voter;

/**
 * The order in which the log's voters change, one at a time. Newcomers join first. Then the longest
 * silent leave, so that the rest keep their majority.
 *
 * <p>Where that would give one zone most of the votes on the way, the nearest order that does not,
 * and that keeps a majority, is taken. Votes that lie in two zones alone may have no such order.
 */
final class VoterSteps {
  private final AtomicInteger turn = new AtomicInteger();

  /** The voters after one more step, which are the wanted ones if that is the last. */
  List<Voter> next(
      List<Voter> present, List<Voter> wanted, Zones zones, ToLongFunction<Voter> silenceMillis) {
    List<Voter> movers = new ArrayList<>(without(wanted, present));
    // Newcomers take turns, so that one which cannot be called keeps no other out.
    Collections.rotate(movers, movers.size() > 1 ? -turn.getAndIncrement() : 0);
    without(present, wanted).stream()
        .sorted(comparingLong(silenceMillis).reversed())
        .forEach(movers::add);
    if (movers.size() <= 1) {
      return wanted;
    }
    Predicate<Voter> answers = it -> silenceMillis.applyAsLong(it) < Timeouts.SILENT.toMillis();
    Predicate<List<Voter>> isGood =
        voters ->
            2 * voters.stream().filter(answers).count() > voters.size()
                && zones.spread(voters.stream().map(Voter::id).toList());
    return after(
        present, firstOfAWay(present, movers, isGood, new HashSet<>()).orElse(movers.getFirst()));
  }

  private static Optional<Voter> firstOfAWay(
      List<Voter> from, List<Voter> movers, Predicate<List<Voter>> isGood, Set<List<Voter>> tried) {
    if (!tried.add(movers) || !isGood.test(from)) {
      return Optional.empty();
    }
    return movers.stream()
        .filter(
            it ->
                movers.size() == 1
                    ? isGood.test(after(from, it))
                    : firstOfAWay(after(from, it), without(movers, List.of(it)), isGood, tried)
                        .isPresent())
        .findFirst();
  }

  /** Once that one has joined or left. */
  private static List<Voter> after(List<Voter> voters, Voter mover) {
    return voters.contains(mover)
        ? without(voters, List.of(mover))
        : Stream.concat(voters.stream(), Stream.of(mover)).toList();
  }

  private static List<Voter> without(List<Voter> voters, List<Voter> others) {
    return voters.stream()
        .filter(voter -> others.stream().noneMatch(it -> it.id() == voter.id()))
        .toList();
  }
}
