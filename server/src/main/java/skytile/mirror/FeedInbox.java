package skytile.mirror;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import skytile.cluster.Charter;
import skytile.exposure.DecidedExposure;
import skytile.exposure.ExposureRecord;
import skytile.mirror.feed.FeedListener;
import skytile.publish.feed.FeedNews;
import skytile.save.access.DatedOutlook;
import skytile.save.access.QuorumContact;
import skytile.save.ledger.Lineage;
import skytile.save.ledger.Outlook;
import skytile.sky.Pointing;
import skytile.world.Futures;
import skytile.world.Scheduler;

/** Hands what the feed brings to the parts of a mirror. */
record FeedInbox(
    Scheduler loop,
    MirrorRegister register,
    Kinship kinship,
    Intake intake,
    Freshness freshness,
    Consumer<Pointing> pointings)
    implements FeedListener {
  @Override
  public long last() {
    return register.end().exposureId();
  }

  @Override
  public long waitsThrough() {
    return register.store().publishedThrough();
  }

  @Override
  public CompletableFuture<Void> meet(Charter charter) {
    return register.meet(charter);
  }

  /** A word counts unless it is from before this mirror's last exposure, or cannot be checked. */
  @Override
  public void hear(QuorumContact word) {
    Lineage decided = word.decided();
    if (decided.exposureId() > last() || decided.equals(register.end())) {
      freshness.hear(word);
    } else if (decided.isStamped()) {
      Futures.listen(
          loop,
          register.rows().continues(decided),
          fits -> {
            if (!fits) {
              throw MirrorRegister.otherHistory(decided.exposureId());
            }
          },
          _ -> {}); // the next word is checked again
    }
  }

  /** Another history's orders and forks must not reach this mirror's backups or its promotion. */
  @Override
  public void expect(FeedNews news, long sentNanos) {
    Optional<Outlook> told = news.outlook();
    boolean hasAll = kinship.hasAllOfRegister(news);
    news.standing()
        .flatMap(FeedNews.Standing::level)
        .ifPresent(it -> freshness.clusterHas(it.featureLevel()));
    if (hasAll && told.isPresent()) {
      Optional<Long> asOfNanos = news.outlookAge().map(age -> sentNanos - age.toNanos());
      Futures.listen(
          loop,
          register.hear(news.nextRecipe(), new DatedOutlook(told.get(), asOfNanos)),
          isKnown -> asOfNanos.filter(_ -> isKnown).ifPresent(this::wasCompleteAt),
          _ -> {}); // the next news tries again
    }
  }

  private void wasCompleteAt(long nanos) {
    if (!register.isTimelineInferred()) {
      freshness.hasOrdersAsOf(nanos);
    }
    register.watch().signal();
  }

  @Override
  public void trouble(String why) {
    freshness.lost(why);
  }

  @Override
  public void pointed(Pointing pointing) {
    pointings.accept(pointing);
  }

  @Override
  public void waits(List<FeedNews.Wait> waits) {
    register.setWaits(waits);
  }

  @Override
  public CompletableFuture<Void> rows(ExposureRecord exposure, byte[] file) {
    return intake.rows(exposure, file);
  }

  @Override
  public CompletableFuture<Void> decided(DecidedExposure exposure, byte[] file) {
    return intake.decided(exposure, file);
  }

  @Override
  public CompletableFuture<Void> listed(List<DecidedExposure> exposures) {
    return intake.listed(exposures);
  }
}
