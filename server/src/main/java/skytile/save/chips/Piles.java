package skytile.save.chips;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import skytile.exposure.Chips;
import skytile.save.chips.ChipRequests.ChipBody;
import skytile.save.chips.ChipRequests.ChipHeading;
import skytile.save.chips.ChipRequests.ChipOffer;

/**
 * The requests of one gathering that still stand, in the order of their coming. Two kinds are kept
 * apart, since they can be taken back as a whole: a watcher's offer, and a coverage that came
 * alone, which gives way to a later one for any of its chips.
 */
final class Piles {
  private record Layer(Optional<ChipOffer> offer, boolean isCoverage, Pile pile) {
    boolean standsForGood() {
      return offer.isEmpty() && !isCoverage;
    }
  }

  private List<Layer> layers = List.of();
  private Pile sum = Pile.EMPTY;

  Pile sum() {
    return sum;
  }

  boolean isEmpty() {
    return layers.isEmpty();
  }

  boolean holds(ChipOffer offer) {
    return layers.stream().anyMatch(it -> it.offer.equals(Optional.of(offer)));
  }

  /**
   * The chips that no coverage has named. One that came beside a coverage of its own is left out on
   * purpose, but a watcher's offer joins whatever tables have come.
   */
  BitSet withoutCoverage() {
    BitSet lacking = sum.present();
    layers.stream()
        .filter(it -> it.offer.isEmpty())
        .forEach(it -> lacking.andNot(it.pile.outlined()));
    sum.coverage().outlines().chips().forEach(it -> lacking.clear(it.chip()));
    lacking.andNot(Chips.setOf(sum.coverage().rejected()));
    lacking.andNot(Chips.setOf(sum.coverage().incomplete()));
    return lacking;
  }

  /** For each coverage that came alone and from no watcher, whether it has any outline. */
  List<Boolean> loneCoverages() {
    return layers.stream()
        .filter(it -> it.isCoverage && it.offer.isEmpty())
        .map(it -> !it.pile.coverage().outlines().isEmpty())
        .toList();
  }

  void add(ChipHeading sent, ChipBody body) {
    Layer own =
        new Layer(
            sent.offer(), body.rows().isEmpty() && !body.covers().isEmpty(), Pile.of(sent, body));
    List<Layer> next = new ArrayList<>(layers);
    next.removeIf(it -> isReplaced(it, own));
    next.add(own);
    keep(next);
  }

  private static boolean isReplaced(Layer earlier, Layer later) {
    if (later.offer.isPresent()) {
      return earlier.offer.equals(later.offer);
    }
    return earlier.isCoverage
        && later.isCoverage
        && ((earlier.pile.coverage().outlines().isEmpty()
                && later.pile.coverage().outlines().isEmpty())
            || earlier.pile.sharesAnOutlineWith(later.pile));
  }

  /** Returns whether it had any such. */
  boolean withdraw(Predicate<ChipOffer> which) {
    List<Layer> next = layers.stream().filter(it -> it.offer.filter(which).isEmpty()).toList();
    boolean hadAny = next.size() < layers.size();
    if (hadAny) {
      keep(next);
    }
    return hadAny;
  }

  /** Neighbours that stand for good become one, so repeats take no memory. */
  private void keep(List<Layer> standing) {
    List<Layer> joined = new ArrayList<>();
    for (Layer next : standing) {
      boolean joins = next.standsForGood() && !joined.isEmpty() && joined.getLast().standsForGood();
      joined.add(
          joins
              ? new Layer(Optional.empty(), false, joined.removeLast().pile.plus(next.pile))
              : next);
    }
    layers = joined;
    sum = layers.stream().map(Layer::pile).reduce(Pile.EMPTY, Pile::plus);
  }

  long bytes() {
    return layers.stream()
        .flatMap(it -> it.pile.chips().values().stream())
        .mapToLong(it -> it.bytes())
        .sum();
  }
}
