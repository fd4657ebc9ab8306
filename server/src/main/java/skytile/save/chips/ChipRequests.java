package skytile.save.chips;

import java.util.List;
import java.util.Optional;
import skytile.cluster.ClusterMap;
import skytile.cluster.FeatureLevel;
import skytile.cluster.Request;
import skytile.exposure.ChipRows;
import skytile.exposure.GivenCoverage;
import skytile.exposure.Heading;
import skytile.save.ledger.Admission;
import skytile.save.ledger.LoggedDeclaration;
import skytile.save.ledger.SurveyDeclarations;
import skytile.save.ledger.Terms;

/**
 * What a node that takes chips asks of the leader. It announces them before it reads their body,
 * hands them in, and then awaits their exposure with only their hashes in its memory.
 */
public final class ChipRequests {
  /**
   * What a sender says of its chips' exposure.
   *
   * @param chips those that its request names, or none if that is for the whole coverage
   * @param offer if the sender is a watcher
   * @param units the {@linkplain #unitsIn statement} under which the chips are read
   */
  public record ChipHeading(
      Heading heading,
      long previous,
      boolean jump,
      Terms terms,
      List<Integer> chips,
      Optional<ChipOffer> offer,
      Optional<String> units) {}

  /** All that one run of a watcher has of an exposure. A higher number takes its place. */
  public record ChipOffer(long watcher, long number) {}

  /**
   * A watcher's word that it is there.
   *
   * @param latest its offers with lower numbers are void
   * @param exposureId of which it offers chips under that number, if it offers any
   * @param folder with its machine, which outlasts a restart
   * @param answers the roll calls after which it has looked, and found no more than it offers
   * @param withheld the chips of its largest group of another time or band than its offer
   * @param isStopped whether this is its last word, since it was told to end
   * @param origin tells its folder from what lies at that path while a share is away. It is empty
   *     until the watcher has looked
   * @param hadChips with its last word: that it may have had some, if only before this leader's
   *     time
   */
  public record Attend(
      ChipOffer latest,
      Optional<Long> exposureId,
      String folder,
      List<Long> answers,
      long withheld,
      boolean isStopped,
      String origin,
      boolean hadChips)
      implements Request<RollCalls> {
    public Attend(
        ChipOffer latest,
        Optional<Long> exposureId,
        String folder,
        List<Long> answers,
        long withheld,
        boolean isStopped,
        String origin) {
      this(latest, exposureId, folder, answers, withheld, isStopped, origin, false);
    }
  }

  /** An operator's word that no deadline is to wait for the watcher of this folder. */
  public record SkipWatcher(String folder) implements Request<Boolean> {}

  /** From the leader of this term to the voters. Its later words have higher numbers. */
  public record KeepSenders(long term, long number, KnownSenders senders)
      implements Request<Boolean> {}

  /** From a new leader to the voters. */
  public record GetSenders() implements Request<KeepSenders> {}

  /** From any node to the leader, for a backup or a mirror. */
  public record CopySenders() implements Request<KnownSenders> {}

  /** As in {@link Senders}. */
  public record KnownSenders(List<KeptWatcher> watchers, int loneCoverages) {
    public static final KnownSenders NONE = new KnownSenders(List.of(), 0);

    /** What anybody may have, which names no machine or folder. */
    public KnownSenders forStrangers() {
      return new KnownSenders(watchers.stream().map(KeptWatcher::aliased).toList(), loneCoverages);
    }
  }

  /** One run of a watcher, as {@link Watchers} knows it. */
  public record KeptWatcher(
      long watcher,
      String folder,
      String origin,
      List<Integer> parts,
      boolean isStopped,
      boolean hasTwin) {
    private KeptWatcher aliased() {
      return new KeptWatcher(
          watcher, FolderAlias.of(folder), FolderAlias.of(origin), parts, isStopped, hasTwin);
    }
  }

  /**
   * The deadlines whose time is up.
   *
   * @param gathering the time and band of most chips of each exposure that waits, which a watcher
   *     with only a coverage needs to send that
   */
  public record RollCalls(List<RollCall> calls, List<MostChips> gathering) {}

  /** The largest group of an exposure's chips, and how many they are. */
  public record MostChips(Heading heading, int chips) {}

  /** Whoever has more of this exposure is to send it now. */
  public record RollCall(long exposureId, long number) {}

  /**
   * The body of one request.
   *
   * @param covers the chips whose coverage it settles
   * @param partialCoverage whether the coverage may miss most of the detections
   * @param earlier of a request with a receipt: what it gives under earlier units, where that
   *     differs
   * @param ownFluxes empty if every release would have given the same numbers
   */
  public record ChipBody(
      List<ChipRows> rows,
      GivenCoverage coverage,
      List<Integer> covers,
      boolean partialCoverage,
      List<EarlierReading> earlier,
      Optional<OwnFluxReading> ownFluxes) {
    public ChipBody(
        List<ChipRows> rows,
        GivenCoverage coverage,
        List<Integer> covers,
        boolean partialCoverage) {
      this(rows, coverage, covers, partialCoverage, List.of(), Optional.empty());
    }

    public ChipBody with(List<EarlierReading> readings) {
      return new ChipBody(rows, coverage, covers, partialCoverage, readings, ownFluxes);
    }

    public long bytes() {
      return rows.stream().mapToLong(ChipRows::bytes).sum();
    }
  }

  /** What was done to any of the survey's own columns that states a flux unit. */
  public enum OwnFluxReading {
    /** By a skytile before release 5.1. */
    AS_WRITTEN,
    CONVERTED
  }

  /** The same body under units that the survey stated before. */
  public record EarlierReading(String units, ChipBody body) {}

  /**
   * These chips are in transit, for the next second. The answer is the refusal of any rows for
   * them, if there is one. Out of turn, it comes after a short wait.
   */
  public record AnnounceChips(ChipHeading sent) implements Request<Optional<Admission>> {}

  public record HandInChips(ChipHeading sent, ChipBody body)
      implements Request.Saving<ChipOutcome> {}

  /** Answers within a second, if only with {@link Pending}. */
  public record AwaitChips(ChipHeading sent, long ticket, ChipDigest digest)
      implements Request.Saving<ChipOutcome> {}

  /** Some chips of this exposure are on their way to their sender. */
  public record NoteComing(long exposureId) implements Request<Boolean> {}

  /** A whole upload was told that its {@code previous} is not saved. */
  public record NoteEarly(long exposureId, long previous) implements Request<Boolean> {}

  /** How things stand for the chips of one request. */
  public sealed interface ChipOutcome {}

  /** The leader has them, in the gathering with this ticket. */
  public record Pending(long ticket) implements ChipOutcome {}

  /** The answer that a whole upload would get, and the chips that a saved exposure lacks. */
  public record Settled(Admission admission, List<Integer> missingChips) implements ChipOutcome {
    static Settled conflict(String reason) {
      return new Settled(new Admission.Conflict(reason), List.of());
    }
  }

  /** The exposure as a whole is bad input. */
  public record Faulty(String reason, boolean isTooLarge) implements ChipOutcome {}

  /** The leader does not have them, or no longer. They may or may not be saved. */
  public record SendAgain(String reason) implements ChipOutcome {}

  /** While a member may be of release 5.0, all read uploads as that does, so that no two differ. */
  public static boolean areReadAsInRelease50(Optional<ClusterMap> map) {
    return map.filter(it -> !it.has(FeatureLevel.CORRECTIONS)).isPresent();
  }

  /** The survey's statement of its units and the way of reading, only for telling from another. */
  public static String unitsIn(SurveyDeclarations all, boolean asInRelease50) {
    return all.find("units", "").flatMap(LoggedDeclaration::document).orElse("")
        + (asInRelease50 ? " (5.0)" : "");
  }

  private ChipRequests() {}
}
