package skytile.simulation;

import java.util.List;
import java.util.Optional;
import skytile.exposure.Band;
import skytile.exposure.ChipRows;
import skytile.exposure.Chips;
import skytile.exposure.Exposure;
import skytile.exposure.GivenCoverage;
import skytile.exposure.Heading;
import skytile.exposure.Ids;
import skytile.exposure.UploadReceipt;
import skytile.save.chips.ChipDigest;
import skytile.save.chips.ChipRequests.AwaitChips;
import skytile.save.chips.ChipRequests.ChipBody;
import skytile.save.chips.ChipRequests.ChipHeading;
import skytile.save.chips.ChipRequests.ChipOffer;
import skytile.save.chips.ChipRequests.ChipOutcome;
import skytile.save.chips.ChipRequests.HandInChips;
import skytile.save.chips.ChipRequests.Pending;
import skytile.save.chips.ChipRequests.Settled;
import skytile.save.ledger.Admission;
import skytile.save.ledger.Terms;
import skytile.simulation.Site.Machine;

/** The sender of one chip, together with the route that serves it. It retries to the end. */
final class ChipWorker {
  private final Site site;
  private final Machine node;
  private ChipHeading sent;
  private ChipBody body;

  /** Each of its connections has its own number. */
  private int connection;

  Optional<Admission> answer = Optional.empty();

  ChipWorker(Site site, Machine node, long id, int chip, Band band, List<Integer> missing) {
    this.site = site;
    this.node = node;
    Exposure rows = Exposure.blank(id, 61_000, band, 1);
    rows.keys()[0] = Ids.key(chip, 0);
    rows.ra()[0] = 10 + chip;
    sent =
        new ChipHeading(
            new Heading(id, rows.mjd(), band, missing),
            id - 1,
            false,
            Terms.NONE,
            List.of(chip),
            Optional.empty(),
            Optional.empty());
    body =
        new ChipBody(
            ChipRows.of(rows, Chips.setOf(List.of(chip))), GivenCoverage.NONE, List.of(), false);
  }

  void send() {
    int own = ++connection;
    site.ask(
        node,
        it -> it.ledger().askLeader(new HandInChips(sent, body)),
        it -> hear(own, it),
        _ -> retry(own));
  }

  void resend(UploadReceipt receipt) {
    Terms terms = new Terms(List.of(), Optional.of(receipt), Optional.empty());
    sent =
        new ChipHeading(
            sent.heading(),
            sent.previous(),
            false,
            terms,
            sent.chips(),
            sent.offer(),
            sent.units());
    send();
  }

  /** As the offer of a watcher, which has this one chip. */
  void offer(ChipOffer offer) {
    offer(offer, sent.chips());
  }

  /** The same for one that so far has only a coverage. */
  void offerCoverage(ChipOffer offer) {
    body = new ChipBody(List.of(), GivenCoverage.NONE, sent.chips(), false);
    offer(offer, List.of());
  }

  /** The same for a request that names these chips. */
  void offer(ChipOffer offer, List<Integer> chips) {
    sent =
        new ChipHeading(
            sent.heading(),
            sent.previous(),
            false,
            sent.terms(),
            chips,
            Optional.of(offer),
            sent.units());
    send();
  }

  void leave() {
    connection++;
  }

  private void hear(int own, ChipOutcome outcome) {
    if (own != connection) {
      return;
    }
    switch (outcome) {
      case Pending(long ticket) -> {
        var ask =
            new AwaitChips(sent, ticket, ChipDigest.of(body.rows(), body.coverage().outlines()));
        site.ask(node, it -> it.ledger().askLeader(ask), it -> hear(own, it), _ -> retry(own));
      }
      case Settled settled when !(settled.admission() instanceof Admission.TooEarly) ->
          answer = Optional.of(settled.admission());
      default -> retry(own);
    }
  }

  private void retry(int own) {
    site.timeline.after(
        200 * Timeline.MILLI,
        () -> {
          if (own == connection) {
            send();
          }
        });
  }

  boolean isSaved() {
    return answer
        .filter(it -> it instanceof Admission.Saved || it instanceof Admission.AlreadySaved)
        .isPresent();
  }
}
