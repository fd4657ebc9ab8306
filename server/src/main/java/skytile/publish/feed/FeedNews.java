package skytile.publish.feed;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import skytile.cluster.Charter;
import skytile.cluster.FeatureLevel;
import skytile.exposure.DecidedExposure;
import skytile.save.access.QuorumContact;
import skytile.save.ledger.Lineage;
import skytile.save.ledger.Outlook;
import skytile.sky.Pointing;
import skytile.wire.Tag;
import skytile.world.Unavailable;

/**
 * The answer to a mirror's long poll. It alone says what was decided, and is never cached.
 *
 * @param addresses the HOST:PORT of each node of a cluster; none for a mirror
 * @param word its age is as of this answer
 * @param heldMillis how long the poll was held. The mirror adds the rest of the round trip to the
 *     word's age, so a word that waited in a buffer is never taken for a new one
 * @param last the last exposure that the sender knows to be decided
 * @param decided the next exposures past the one that the poll named
 * @param pointings of the last few seconds, so a mirror may hear one several times
 * @param connections how many data connections a mirror may keep to this sender
 * @param nextRecipe that of the next new exposure
 * @param outlook up to a few seconds old. It is left out while it is being read
 * @param standing absent from what a release before 4.1 sends
 */
public record FeedNews(
    Charter charter,
    List<String> addresses,
    Optional<QuorumContact> word,
    long heldMillis,
    long last,
    List<DecidedExposure> decided,
    Waits waits,
    List<Pointing> pointings,
    int connections,
    int nextRecipe,
    Optional<Outlook> outlook,
    Optional<Standing> standing) {
  /** The most that {@link #connections} can be. */
  public static final int MAX_CONNECTIONS = 32;

  /**
   * What the sender's outlook rests on.
   *
   * @param decided its history, up to {@link #last}
   * @param outlookAgeMillis the outlook has all that the cluster had acknowledged so long before
   *     this answer. It is empty if the sender cannot tell
   * @param level that its cluster has reached. Release 5.0 never tells it
   */
  @Tag("FeedStanding")
  public record Standing(
      Lineage decided, Optional<Long> outlookAgeMillis, Optional<SurveyLevel> level) {}

  /** A {@link FeatureLevel}. */
  public record SurveyLevel(int featureLevel) {}

  /** Throws {@link Unavailable} if the sender, or a member of its cluster, is from before 4.1. */
  public FeedNews requireServedRelease() {
    if (standing.isEmpty()
        || standing.get().level().stream()
            .anyMatch(it -> it.featureLevel() < FeatureLevel.OLDEST_SERVED)) {
      throw new Unavailable(
          "it or its cluster runs a release before 4.1. Upgrade that, and this mirror goes on");
    }
    return this;
  }

  public FeedNews with(UnaryOperator<Outlook> change) {
    return new FeedNews(
        charter,
        addresses,
        word,
        heldMillis,
        last,
        decided,
        waits,
        pointings,
        connections,
        nextRecipe,
        outlook.map(change),
        standing);
  }

  /** A position of the sender's history. */
  public Optional<Lineage> position() {
    return standing.map(Standing::decided);
  }

  public Optional<Duration> outlookAge() {
    return standing.flatMap(Standing::outlookAgeMillis).map(Duration::ofMillis);
  }

  /**
   * Asks for news.
   *
   * @param held the last exposure that the mirror holds, for the operator to see
   * @param after the last exposure that it has heard of
   * @param waitsAfter it wants the waits of the exposures past this one
   * @param atOnce whether to answer now, and not after a second or at the next decision
   */
  public record Poll(long held, long after, long waitsAfter, boolean atOnce) {}

  /** The waits that are known of the exposures up to an id. The others will never have one. */
  @Tag("FeedWaits")
  public record Waits(List<Wait> known, long through) {
    static final Waits NONE = new Waits(List.of(), 0);
  }

  /** One exposure's time from acknowledgment to publication. */
  @Tag("FeedWait")
  public record Wait(long exposureId, double seconds) {}
}
