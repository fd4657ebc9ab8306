package skytile.save.ledger;

import java.util.List;
import java.util.Optional;
import skytile.cluster.ClusterMap;
import skytile.cluster.FeatureLevel;
import skytile.save.ledger.SurveyTimeline.Cause;
import skytile.wire.Tag;

/**
 * The ledger's {@link Timelines}, and the breaks in the log that they account for. A go-on and a
 * reboot leave no entry, and a cut has no random id. So the leader follows each with a {@link
 * Command.BeginTimeline}, and saves nothing before that.
 */
@Tag("LedgerForks")
public record Forks(Timelines timelines, Breaks noted) {
  /** How often a log has gone on without proof that it lost nothing, in each of the three ways. */
  @Tag("LogBreaks")
  public record Breaks(int goOns, int cuts, int reboots) {
    Optional<Cause> causeSince(Breaks earlier) {
      return goOns > earlier.goOns || cuts > earlier.cuts
          ? Optional.of(Cause.GO_ON)
          : Optional.of(Cause.REBOOT).filter(_ -> reboots > earlier.reboots);
    }
  }

  /**
   * Those that a new log begins with.
   *
   * @param id random
   * @param reboots those that the log has had so far, before which it held nothing
   * @param lastSaved the last exposure that the nodes were loaded with
   */
  public static Forks founding(
      Optional<Outlook> restored,
      Optional<PlannedFork> planned,
      long lastSaved,
      long id,
      long millis,
      int reboots) {
    Timelines first =
        restored
            .filter(it -> planned.isPresent() || !it.losses().isEmpty() || it.begun().isPresent())
            .map(it -> it.timelines().after(it.losses(), id, lastSaved))
            .orElse(Timelines.founded(id, millis));
    if (planned.isPresent()) {
      first = first.forked(id, planned.get().cause(), lastSaved, millis);
      first = planned.get().reopens() ? first.reopened() : first;
    }
    return new Forks(first, new Breaks(0, 0, reboots));
  }

  /** Those that a log of release 4 goes on with. It too may be an old copy, so it gets a new id. */
  static Forks upgraded(Command.BeginTimeline begin, List<EarlierLoss> losses, long lastSaved) {
    return new Forks(
        Timelines.EARLIER
            .after(losses, begin.id(), lastSaved)
            .forked(begin.id(), Cause.UPGRADE, lastSaved, begin.millis()),
        begin.breaks());
  }

  /**
   * From the level of corrections on, a timeline that begins draws its Kafka offsets, and notes
   * which declarations it has kept.
   */
  public Forks begunUnder(ClusterMap map, Timelines before, SurveyDeclarations kept) {
    return map.has(FeatureLevel.CORRECTIONS)
        ? new Forks(timelines.drawingSince(before, kept.last()), noted)
        : this;
  }

  boolean accountFor(Breaks breaks) {
    return breaks.causeSince(noted).isEmpty();
  }

  Forks after(Command.BeginTimeline begin, long lastSaved) {
    return begin
        .breaks()
        .causeSince(noted)
        .map(cause -> timelines.forked(begin.id(), cause, lastSaved, begin.millis()))
        .map(next -> new Forks(next, begin.breaks()))
        .orElse(this);
  }

  Forks after(Command.Reopen order) {
    return order.timeline() == timelines.current().id()
        ? new Forks(timelines.reopened(), noted)
        : this;
  }
}
