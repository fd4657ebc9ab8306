package skytile.telescope;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.BiConsumer;
import java.util.function.Function;
import skytile.client.Client;
import skytile.client.Outcome;
import skytile.client.Upload;
import skytile.exposure.Exposure;
import skytile.telescope.Numbering.Step;
import skytile.telescope.SpooledExposure.Limits;
import skytile.world.BadInput;
import skytile.world.Unavailable;

/**
 * Sends exposures with many requests open at once. Each names its predecessor, so the cluster saves
 * them in order, and none after one that failed.
 */
final class Sender {
  private static final int MAX_OPEN_REQUESTS = 64;
  private static final long MAX_OPEN_BYTES = 32 << 20;
  private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(1);

  /** The cluster's final answer, with its HTTP status. */
  static final class Refusal extends BadInput {
    final int status;
    final transient Step step;

    Refusal(Step step, String which, Outcome.Refused refused) {
      super("%s was refused (%s): %s".formatted(which, refused.status(), refused.message()));
      status = refused.status();
      this.step = step;
    }
  }

  /** A column was declared meanwhile, so the files only need to be read again. */
  static final class OtherColumns extends BadInput {
    OtherColumns(String message) {
      super(message);
    }
  }

  /** After a fork, the cluster takes nothing without a receipt until its operator reopens it. */
  static final class AwaitsReopen extends BadInput {
    AwaitsReopen(String message) {
      super(message);
    }
  }

  /** The exposure that it follows is not saved. */
  static final class OutOfTurn extends BadInput {
    OutOfTurn(String message) {
      super(message);
    }
  }

  record Request(Step step, Upload upload, Future<Outcome> outcome) {}

  private final Client client;
  private final SurveyCamera camera;
  private final Receipts receipts;
  private final Duration patience;
  private final boolean waitsForReopening;
  private final boolean jump;
  private final IngestOutput output;

  /**
   * Makes a sender.
   *
   * @param patience how long one exposure may go without a final answer
   * @param waitsForReopening false for a caller that has other things to try meanwhile
   */
  Sender(
      Delivery.Destination to,
      Duration patience,
      boolean waitsForReopening,
      IngestSettings settings,
      IngestOutput output) {
    client = to.client().orElseThrow();
    camera = to.camera();
    receipts = to.receipts();
    jump = settings.has(IngestSettings.Option.JUMP);
    this.waitsForReopening = waitsForReopening;
    this.patience = patience;
    this.output = output;
  }

  /**
   * Returns once all is saved. Nothing new is sent if a repeat differs from what was saved, unless
   * it is just what an earlier release made of the same files.
   */
  void deliver(Delivery delivery, Withdrawing withdrawing)
      throws IOException, InterruptedException {
    Staged staged = delivery.staged();
    Function<Step, Upload> encoder = step -> uploadOf(staged, step);
    BiConsumer<Request, Outcome.Saved> witness =
        (request, saved) -> {
          SpooledExposure group = request.step.group();
          note(staged, group, request.upload, saved);
        };
    try {
      for (List<Step> repeats = delivery.plan().repeats(); !repeats.isEmpty(); ) {
        try {
          send("compared", repeats, encoder, witness);
          break;
        } catch (Refusal refusal) {
          if (refusal.status != 409 || !delivery.tryEarlierReading(refusal.step)) {
            throw refusal;
          }
          repeats = repeats.subList(repeats.indexOf(refusal.step), repeats.size());
        }
      }
      withdrawing.saveAmong(delivery.plan(), steps -> send("saved", steps, encoder, witness));
    } finally {
      receipts.sync();
    }
  }

  /** Notes an acknowledgment among the receipts, until their next sync. */
  void note(Staged staged, SpooledExposure group, Upload upload, Outcome.Saved saved) {
    Optional<String> units =
        Optional.of(staged.unitsOf(group).toString()).filter(_ -> group.comesByChip());
    receipts.add(FileNames.nameOf(staged.fileOf(group)), upload, saved, units);
    receipts.add(group.manifests);
  }

  Upload uploadOf(Staged staged, Step step) {
    SpooledExposure group = step.group();
    Exposure exposure = staged.exposure(group, step.id());
    group.detections = exposure.size(); // Late chips are left out by now.
    boolean hasCoverage = !group.coverage.isEmpty() && group.limits != Limits.NONE;
    Upload rows =
        group.isAPart
            ? Uploads.ofChips(
                exposure, group.columns, group.present, staged.givenCoverage(group), hasCoverage)
            : camera.whole(Uploads.checked(exposure, group.columns, hasCoverage));
    // A receipt shows that its time was admitted once, and no jump gets other alerts past it.
    return receipts
        .attach(rows, step.previous())
        .with("jump", jump || receipts.receiptOf(step.id(), exposure.mjd()).isPresent());
  }

  /**
   * Returns once each step is saved, and meanwhile reports progress with this verb.
   *
   * @throws Refusal if one is refused
   * @throws Unavailable if patience runs out
   */
  void send(
      String verb,
      List<Step> steps,
      Function<Step, Upload> encoder,
      BiConsumer<Request, Outcome.Saved> witness)
      throws IOException, InterruptedException {
    long reportedNanos = System.nanoTime();
    ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    try {
      Deque<Request> open = new ArrayDeque<>();
      long openBytes = 0;
      int next = 0;
      // The window opens with each success, so that a wrong token or a rival writer is met once.
      int window = 1;
      for (int done = 0; done < steps.size(); done++) {
        while (next < steps.size() && open.size() < window && openBytes < MAX_OPEN_BYTES) {
          Step step = steps.get(next++);
          Upload upload = encoder.apply(step);
          open.add(new Request(step, upload, threads.submit(() -> save(upload))));
          openBytes += upload.body().length;
        }
        Request oldest = open.removeFirst();
        Outcome outcome = oldest.outcome().get();
        window = Math.min(MAX_OPEN_REQUESTS, window + 1);
        if (outcome instanceof Outcome.TooEarly && done > 0) {
          // Its predecessor is saved by now. Those behind it go again one by one, and new ones
          // would only come too early as well, so the window closes.
          outcome = save(oldest.upload());
          window = 1;
        }
        witness.accept(oldest, saved(oldest.step(), outcome));
        openBytes -= oldest.upload().body().length;
        if (oldest.step().isRenumbered()) {
          output.result("renumbered " + oldest.step().group().ownId + " -> " + oldest.step().id());
        }
        if (System.nanoTime() - reportedNanos > PROGRESS_INTERVAL.toNanos()) {
          reportedNanos = System.nanoTime();
          receipts.sync();
          output.note(verb + " " + (done + 1) + " of " + steps.size() + " exposures");
        }
      }
    } catch (ExecutionException e) {
      throw new IllegalStateException(e.getCause());
    } finally {
      threads.shutdownNow();
    }
  }

  private Outcome save(Upload upload) throws IOException, InterruptedException {
    return waitsForReopening
        ? Reopening.waitOut(client::save, upload, patience, output::note)
        : client.save(upload, patience);
  }

  /** Throws unless it is. */
  Outcome.Saved saved(Step step, Outcome outcome) {
    String which = step.group().stamp + (step.keepsItsId() ? "" : ", sent as " + step.id() + ",");
    return switch (outcome) {
      case Outcome.Saved saved -> saved;
      case Outcome.Refused refused when refused.awaitsReopen() ->
          throw new AwaitsReopen(which + " is not saved yet: " + refused.message());
      case Outcome.Refused(int status, String message, _)
          when status == 409 && message.startsWith("columns=") ->
          throw new OtherColumns(which + " was refused (409): " + message);
      case Outcome.Refused refused -> throw new Refusal(step, which, receipts.withRemedy(refused));
      case Outcome.TooEarly(long lastSaved) ->
          throw new OutOfTurn(
              "%s is not saved: it follows %s, and the last saved is %s. Send those between them first"
                  .formatted(which, step.previous(), lastSaved));
      case Outcome.Backlogged _ ->
          throw new Unavailable(which + " is not saved: the cluster's backlog stays full");
      case Outcome.Unknown(String cause) ->
          throw new Unavailable(
              which + " may or may not be saved, and is safe to send again: " + cause);
    };
  }
}
