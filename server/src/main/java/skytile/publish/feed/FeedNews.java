package skytile.publish.feed;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import skytile.cluster.Charter;
import skytile.cluster.FeatureLevel;
import skytile.exposure.DecidedExposure;
import skytile.save.access.QuorumContact;
import skytile.save.access.SurveyLevel;
import skytile.save.ledger.Lineage;
import skytile.save.ledger.Outlook;
import skytile.sky.Pointing;
import skytile.wire.Tag;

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
 * @param nextRecipe that of the next new exposure; 0 from release 3
 * @param outlook up to a few seconds old. It is left out while it is being read
 * @param standing from release 4.1 on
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
   * What the sender's outlook rests on, and its cluster's level.
   *
   * @param decided its history, up to {@link #last}
   * @param outlookAgeMillis the outlook has all that the cluster had acknowledged so long before
   *     this answer. It is empty if the sender cannot tell
   * @param level empty if the sender has not heard it
   */
  @Tag("FeedStanding")
  public record Standing(
      Lineage decided, Optional<Long> outlookAgeMillis, Optional<SurveyLevel> level) {}

  /** Such a survey has no orders and no record of losses. */
  public boolean isOfRelease3() {
    return nextRecipe == 0;
  }

  /** A position of the sender's history. An earlier release names only its cluster's. */
  public Optional<Lineage> position() {
    return standing.map(Standing::decided).or(() -> word.map(QuorumContact::decided));
  }

  /** An earlier release does not say, but read its outlook about as the poll came. */
  public Optional<Duration> outlookAge() {
    return standing
        .map(Standing::outlookAgeMillis)
        .orElseGet(
            () ->
                word.map(
                    it -> Math.max(it.ageMillis(), heldMillis + NewsDesk.WAITS_LAST.toMillis())))
        .map(Duration::ofMillis);
  }

  /**
   * An earlier release does not say. Its node keeps its cluster at release 4.0's level at most, but
   * its mirror may follow a cluster of any level.
   */
  public Optional<SurveyLevel> level() {
    return standing
        .map(Standing::level)
        .orElseGet(
            () ->
                word.filter(_ -> !addresses.isEmpty())
                    .map(it -> new SurveyLevel(FeatureLevel.EDITIONS, it.ageMillis())));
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
