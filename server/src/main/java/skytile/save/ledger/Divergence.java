package skytile.save.ledger;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import skytile.exposure.Rider;

/**
 * What one copy of a survey's {@link Outlook} has, and another lacks. A fork gives the numbers of
 * lost declarations, and the ids of lost exposures, to others. So every comparison of two copies
 * that may be of different timelines goes through here, and is by content.
 */
public final class Divergence {
  private final Outlook own;
  private final Outlook other;
  private final SurveyDeclarations theirs;

  /** From this number on, the other copy has none of its declarations. */
  private final long partedAt;

  /**
   * It has those up to this number. Between the two it has forgotten them, or a fork has lost them.
   */
  private final long sharedThrough;

  public Divergence(Outlook own, Outlook other) {
    this.own = own;
    this.other = other;
    theirs = new SurveyDeclarations(other.declarations());
    Map<Long, LoggedDeclaration> byNumber =
        theirs.changes().stream().collect(Collectors.toMap(LoggedDeclaration::number, it -> it));
    long parted = theirs.last() + 1;
    long shared = 0;
    for (LoggedDeclaration change : own.declarations()) {
      LoggedDeclaration twin = byNumber.get(change.number());
      if (change.equals(twin)) {
        shared = change.number();
      } else if (twin != null) {
        parted = change.number();
        break;
      }
    }
    partedAt = parted;
    boolean isOneTimeline = own.timelines().current().id() == other.timelines().current().id();
    long kept = other.timelines().declarationsKeptOf(own.timelines().current().id());
    sharedThrough =
        isOneTimeline && parted > theirs.last()
            ? theirs.last()
            : Math.max(shared, kept < parted ? kept : 0);
  }

  /** The waiting riders that neither wait there, nor are among these that its exposures carry. */
  public List<Rider> riders(Stream<Rider> carried) {
    Set<String> known =
        Stream.concat(other.waiting().stream(), carried)
            .map(Rider::identity)
            .collect(Collectors.toSet());
    return own.waiting().stream().filter(it -> !known.contains(it.identity())).toList();
  }

  /** The changes that the other copy may never have had, unless it has made them again. */
  public List<LoggedDeclaration> declarations() {
    return own.declarations().stream()
        .filter(it -> it.number() > sharedThrough && (it.number() >= partedAt || isLatest(it)))
        .filter(it -> !standsThere(it) && sinceParting(other, it).noneMatch(it.document()::equals))
        .toList();
  }

  /**
   * The changes that bring the other copy up to this one, in order. They undo nothing that it has
   * declared by itself, and bring back nothing that it may have removed.
   */
  public List<LoggedDeclaration> declarationsToRepeat() {
    return declarations().stream()
        .filter(it -> it.number() >= partedAt && isLatest(it))
        .filter(it -> sinceParting(other, it).allMatch(sinceParting(own, it).toList()::contains))
        .toList();
  }

  private boolean isLatest(LoggedDeclaration change) {
    return own.declarations().reversed().stream()
        .takeWhile(it -> it.number() > change.number())
        .noneMatch(it -> it.isOf(change.kind(), change.name()));
  }

  private boolean standsThere(LoggedDeclaration change) {
    return theirs
        .find(change.kind(), change.name())
        .flatMap(LoggedDeclaration::document)
        .equals(change.document());
  }

  /** The documents that one copy alone has had under the name of a change. */
  private Stream<Optional<String>> sinceParting(Outlook copy, LoggedDeclaration change) {
    return copy.declarations().stream()
        .filter(it -> it.number() > sharedThrough && it.isOf(change.kind(), change.name()))
        .map(LoggedDeclaration::document);
  }
}
