package skytile.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static skytile.simulation.Timeline.MILLI;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import skytile.exposure.Band;
import skytile.exposure.Column;
import skytile.exposure.Exposure;
import skytile.exposure.ExposureRecord;
import skytile.exposure.Ids;
import skytile.exposure.Rider;
import skytile.exposure.RiderLabels;
import skytile.exposure.UploadReceipt;
import skytile.save.files.FileSettings;
import skytile.save.ledger.Admission;
import skytile.save.ledger.PlannedFork;
import skytile.save.ledger.SurveyTimeline.Cause;
import skytile.save.ledger.Timelines;
import skytile.simulation.Site.Machine;
import skytile.world.BadInput;
import skytile.world.Futures;
import skytile.world.SimulatedDisk;

/**
 * One seed's sequence of uploads, declarations, withdrawals, losses and resends, with leaders that
 * die under them. Each answer is held against a model, which also remembers every lost history.
 */
final class LossSimulation {
  /** What a run met, to show that the seeds reach what they are meant to. */
  enum Met {
    CUT,
    BUNDLE,
    BUNDLE_RESENT,
    BUNDLE_ORDERED_AGAIN,
    UPLOAD_AWAITED_REOPEN,
    REPLACEMENT_RESENT,
    ORIGINAL_RESENT_OVER_REPLACEMENT,
    LOSS_FORGOTTEN,
    RESTORE
  }

  /** An exposure as it was once acknowledged, and the one that it followed. */
  private record Issued(
      Exposure table,
      ExposureRecord row,
      UploadReceipt receipt,
      Optional<UploadReceipt> previous) {}

  /** A timeline, and the last exposure that it kept. */
  private record Fork(long id, long kept) {}

  /** What a cluster must have. */
  private record Model(List<Issued> saved, Set<Rider> orders, List<Fork> forks) {
    Model copy() {
      return new Model(new ArrayList<>(saved), new LinkedHashSet<>(orders), new ArrayList<>(forks));
    }
  }

  private record Checkpoint(
      Runnable rollBack, Optional<Consumer<PlannedFork>> restore, Model model) {}

  /** Before any simulated loss. */
  private static final double MJD = 40_000;

  private static final int STEPS = 30;

  private final SplittableRandom random;
  private final boolean restores;
  private final Site site;
  private final LossOperator operator;
  private final KeptReceipts sender;
  private final List<Issued> issued = new ArrayList<>();
  private final Set<Met> met = EnumSet.noneOf(Met.class);
  private Model model = new Model(List.of(), Set.of(), List.of()).copy();
  private Checkpoint checkpoint;
  private boolean isClosed;

  /** All that each timeline has had, which a reader there may have got. */
  private final Map<Long, List<Issued>> histories = new LinkedHashMap<>();

  /** Whether reads hang, so that a backlog builds up. A restart would end that. */
  private boolean isHung;

  private LossSimulation(Timeline timeline, boolean restores) {
    this.restores = restores;
    random = timeline.random;
    site = new Site(timeline);
    // A cut needs rows that lie in files.
    site.files =
        new FileSettings(0, site.files.groupedBytes(), site.files.slackBytes(), 200, 1 << 20);
    site.restartAll();
    operator = new LossOperator(site);
    sender = new KeptReceipts(site, 1);
    began();
    sendAsNew();
    checkpoint = checkpoint();
  }

  static Set<Met> run(long seed, boolean restores) {
    Timeline timeline = new Timeline(seed);
    try {
      return NodeLogs.heard(timeline, () -> new LossSimulation(timeline, restores).run());
    } catch (RuntimeException | AssertionError e) {
      throw new AssertionError(
          "seed " + seed + " failed: " + e.getMessage() + "\n" + timeline.story(), e);
    }
  }

  private Set<Met> run() {
    for (int step = 0; step < STEPS; step++) {
      switch (random.nextInt(16)) {
        case 0 -> checkpoint = checkpoint();
        case 1, 2, 3 -> goBack();
        case 4, 5 -> cut();
        default -> work();
      }
    }
    if (model.forks.size() > 1 && random.nextInt(4) == 0) {
      loseABundleButNotItsOrders();
    }
    checkResumes();
    site.close();
    return met;
  }

  /** Random steps seldom come to this. */
  private void loseABundleButNotItsOrders() {
    order(Stream.generate(this::anyWithdrawal).limit(50).toList());
    checkpoint = checkpoint();
    sendAsNew();
    goBack();
    resend(issued.getLast());
  }

  private void work() {
    List<Issued> lost = issued.stream().filter(this::comesNext).toList();
    if (!lost.isEmpty() && random.nextInt(3) > 0) {
      resend(lost.get(random.nextInt(lost.size())));
      return;
    }
    if (random.nextInt(4) == 0) {
      order(
          List.of(
              new Rider.NewColumn(
                  new Column(
                      "c" + random.nextInt(1 << 30), Column.Type.INT, random.nextBoolean()))));
    }
    if (random.nextInt(3) > 0) {
      order(Stream.generate(this::anyWithdrawal).limit(random.nextInt(1, 36)).toList());
    }
    sendAsNew();
  }

  /** Its label has about 350 characters, so that a few dozen fill a receipt. */
  private Rider anyWithdrawal() {
    ExposureRecord of = model.saved.get(random.nextInt(model.saved.size())).row;
    return Rider.Withdrawal.of(
        of,
        IntStream.rangeClosed(0, Ids.MAX_CHIP).filter(_ -> random.nextBoolean()).boxed().toList(),
        "clouds");
  }

  /** Says whether there was room. */
  private boolean order(List<Rider> riders) {
    threatenLeader();
    boolean isLogged =
        operator.answer(
            node ->
                node.ledger()
                    .add(riders)
                    .thenApply(_ -> true)
                    .exceptionallyCompose(
                        failure ->
                            Futures.cause(failure) instanceof BadInput refusal
                                    && refusal.toString().contains("can take no more")
                                ? CompletableFuture.completedFuture(false)
                                : CompletableFuture.failedFuture(failure)));
    if (isLogged) {
      model.orders.addAll(riders);
    }
    return isLogged;
  }

  private void sendAsNew() {
    long id = nextId();
    Exposure table = Exposure.blank(id, MJD, random.nextBoolean() ? Band.R : Band.G, 1);
    Admission answer = offer(table, Optional.empty(), isClosed && random.nextBoolean());
    if (isClosed) {
      assertThat(answer)
          .as("no id gets other bytes until an operator reopens the survey")
          .isEqualTo(new Admission.AwaitsReopen(model.forks.getLast().kept));
      met.add(Met.UPLOAD_AWAITED_REOPEN);
      threatenLeader();
      operator.reopen();
      isClosed = false;
      answer = offer(table, Optional.empty(), false);
    }
    keep(table, receiptIn(answer));
    assertThat(model.saved.stream().flatMap(it -> it.row.riders().stream()))
        .as("a new exposure heeds every order that the cluster has")
        .containsExactlyInAnyOrderElementsOf(
            model.orders.stream()
                .filter(it -> !(it instanceof Rider.Withdrawal of) || of.exposureId() < id)
                .toList());
  }

  private void resend(Issued lost) {
    List<Rider> lacked = new ArrayList<>(lost.row.riders());
    lacked.removeAll(model.orders);
    if (!lacked.isEmpty()) {
      assertThat(offer(lost.table, Optional.of(lost.receipt), false))
          .asString()
          .contains("which this cluster lacks");
      Collections.shuffle(lacked, random);
      assertThat(order(lacked)).as("lost orders can be given again").isTrue();
    }
    assertThat(receiptIn(offer(lost.table, Optional.of(lost.receipt), false)))
        .isEqualTo(lost.receipt);
    assertThat(keep(lost.table, lost.receipt).riders()).isEqualTo(lost.row.riders());
    if (RiderLabels.surplus(lost.row.riders()) > 0) {
      met.add(lacked.isEmpty() ? Met.BUNDLE_RESENT : Met.BUNDLE_ORDERED_AGAIN);
    }
    if (!versionsOf(lost.row.id()).stream().allMatch(lost.receipt::agreesWith)) {
      met.add(
          lost.receipt.agreesWith(versionsOf(lost.row.id()).getFirst())
              ? Met.ORIGINAL_RESENT_OVER_REPLACEMENT
              : Met.REPLACEMENT_RESENT);
    }
  }

  private ExposureRecord keep(Exposure table, UploadReceipt receipt) {
    ExposureRecord row = operator.rows().getLast();
    UploadReceipt plain = UploadReceipt.of(row).orElseThrow();
    assertThat(receipt).isEqualTo(plain.keyedFor(row));
    assertThat(plain.toString().length()).isLessThan(13_200);
    assertThat(receipt.toString().length() - plain.toString().length())
        .isEqualTo(RiderLabels.surplus(row.riders()) > 0 ? 1371 : 0);
    if (RiderLabels.surplus(row.riders()) > 0) {
      met.add(Met.BUNDLE);
    }
    Issued next = new Issued(table, row, receipt, lastReceipt());
    issued.add(next);
    model.saved.add(next);
    assertThat(row.timeline()).isEqualTo(model.forks.getLast().id);
    histories.put(row.timeline(), List.copyOf(model.saved));
    model.orders.removeIf(
        it -> it instanceof Rider.Withdrawal of && of.exposureId() == row.id() && !of.isOf(row));
    return row;
  }

  private Checkpoint checkpoint() {
    site.timeline.rest(Duration.ofSeconds(12));
    return new Checkpoint(
        operator.checkpoint(),
        restores ? Optional.of(operator.backup()) : Optional.empty(),
        model.copy());
  }

  private void goBack() {
    checkResumes();
    if (model.forks.size() > checkpoint.model.forks.size()) {
      met.add(Met.LOSS_FORGOTTEN);
    }
    model = checkpoint.model.copy();
    if (restores && random.nextBoolean()) {
      restore(random.nextBoolean());
      return;
    }
    checkpoint.rollBack.run();
    lost(false);
  }

  private void restore(boolean reopens) {
    checkpoint.restore.orElseThrow().accept(new PlannedFork(Cause.RESTORE, reopens));
    met.add(Met.RESTORE);
    lost(reopens);
    checkpoint = checkpoint(); // the old log is gone
  }

  private void cut() {
    checkResumes();
    site.machines.forEach(it -> it.life.hangReads());
    isHung = true;
    IntStream.range(0, Math.min(site.maxBacklog, random.nextInt(2, 6))).forEach(_ -> work());
    isHung = false;
    long kept = operator.answer(node -> node.ledger().freshDecided());

    operator.cutFrom(kept + 1);
    model.saved.removeIf(it -> it.row.id() > kept);
    met.add(Met.CUT);
    lost(false);
  }

  private void lost(boolean isReopened) {
    site.timeline.note("lost all from %s on".formatted(nextId()));
    isClosed = !isReopened;
    began();
    assertThat(operator.rows())
        .map(row -> UploadReceipt.of(row).orElseThrow().keyedFor(row))
        .isEqualTo(model.saved.stream().map(Issued::receipt).toList());
  }

  /** The cluster must have just one more timeline, which no reader has ever seen. */
  private void began() {
    Timelines now = operator.timelines();
    model.forks.add(new Fork(now.current().id(), model.saved.size()));
    assertThat(now.all()).map(it -> new Fork(it.id(), it.forkedAfter())).isEqualTo(model.forks);
    assertThat(now.awaitsReopen()).isEqualTo(isClosed);
    assertThat(histories.put(now.current().id(), List.copyOf(model.saved))).isNull();
  }

  /** Readers of any timeline, lost or not, resume in each exposure. */
  private void checkResumes() {
    site.timeline.rest(Duration.ofSeconds(12));
    Listener.Server server = Listener.Server.of(site.machines.getFirst());
    for (Issued now : model.saved) {
      int id = (int) now.row.id();
      assertThat(operator.refusesToResume(server, id))
          .as("a reader of exposure %s that names no timeline is refused", id)
          .isEqualTo(isPastAFork(0, id));
      histories.forEach(
          (timeline, history) -> {
            if (history.size() >= id) {
              int place = model.forks.stream().map(Fork::id).toList().indexOf(timeline);
              boolean isRefused = operator.refusesToResume(server, id, Optional.of(timeline));
              assertThat(isRefused || history.get(id - 1).receipt.agreesWith(now.receipt))
                  .as("a reader of another exposure %s is told", id)
                  .isTrue();
              assertThat(isRefused)
                  .as("a reader of exposure %s is refused", id)
                  .isEqualTo(place < 0 || isPastAFork(place, id));
            }
          });
    }
  }

  private boolean isPastAFork(int place, long id) {
    return model.forks.stream().skip(place + 1L).anyMatch(it -> it.kept < id);
  }

  private Admission offer(Exposure table, Optional<UploadReceipt> own, boolean jump) {
    threatenLeader();
    sender.jumps = jump;
    Admission answer =
        operator.await(
            done -> sender.offer(table, table.id() - 1, own, lastReceipt(), done::complete));
    if (answer instanceof Admission.Backlogged) {
      site.timeline.rest(Duration.ofSeconds(1));
      return offer(table, own, jump);
    }
    return answer;
  }

  private void threatenLeader() {
    if (!isHung && random.nextInt(8) == 0) {
      site.timeline.after(
          random.nextLong(10 * MILLI),
          () -> {
            Machine victim = site.machines.get(site.log.leader().orElse(0));
            victim.life.kill();
            victim.eachFolder(SimulatedDisk::powerCut);
            site.start(victim);
          });
    }
  }

  private static UploadReceipt receiptIn(Admission answer) {
    return switch (answer) {
      case Admission.Saved(var receipt) -> receipt.orElseThrow();
      case Admission.AlreadySaved(var receipt, _) -> receipt.orElseThrow();
      default -> throw new AssertionError(answer);
    };
  }

  private boolean comesNext(Issued lost) {
    return lost.previous.filter(lastReceipt().orElseThrow()::agreesWith).isPresent();
  }

  private List<UploadReceipt> versionsOf(long id) {
    return issued.stream().map(Issued::receipt).filter(it -> it.exposureId() == id).toList();
  }

  private Optional<UploadReceipt> lastReceipt() {
    return model.saved.reversed().stream().findFirst().map(Issued::receipt);
  }

  private long nextId() {
    return model.saved.size() + 1L;
  }
}
