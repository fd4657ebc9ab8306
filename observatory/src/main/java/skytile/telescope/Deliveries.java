package skytile.telescope;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import skytile.client.Client.SavedExposure;
import skytile.table.ExposureStamp;
import skytile.world.BadInput;

/**
 * Reads a watched folder's arrivals, sends them and logs them. When to do so is not its concern.
 */
final class Deliveries {
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  private final IngestSettings settings;
  private final Connection connection;
  private final SavedExposures register;
  private final SentLog sent;
  private final IngestOutput output;
  private final Set<String> saidLeftOut = new HashSet<>();

  Deliveries(
      IngestSettings settings,
      Connection connection,
      SavedExposures register,
      SentLog sent,
      IngestOutput output) {
    this.settings = settings;
    this.connection = connection;
    this.register = register;
    this.sent = sent;
    this.output = output;
  }

  Delivery read(Arrival arrival, boolean withCoverage)
      throws Hold, IOException, InterruptedException {
    long files;
    Instant came;
    Staged staged;
    try {
      // These come first, so that a change during the reading shows later.
      List<Path> all = arrival.tablesAndMissing();
      files = Arrival.fingerprint(all);
      came = arrival.came();
      List<Path> tables = wanted(all, withCoverage);
      BadInput.require(tables.stream().anyMatch(FileNames::isTable), "it holds no table");
      staged = Staged.read(tables, settings, arrival.isChips(), output);
    } catch (BadInput e) {
      throw Hold.faultIn(arrival, e);
    } catch (IOException e) {
      throw Hold.waiting(arrival, e.toString());
    }
    try {
      return new Delivery(arrival, withCoverage, files, came, staged, plan(arrival, staged));
    } catch (Hold | InterruptedException | RuntimeException e) {
      staged.close();
      throw e;
    }
  }

  private static List<Path> wanted(List<Path> files, boolean withCoverage) {
    return files.stream().filter(file -> withCoverage || !FileNames.isCoverage(file)).toList();
  }

  private Numbering plan(Arrival arrival, Staged staged) throws Hold, InterruptedException {
    NavigableMap<Long, SavedExposure> saved = register.toNumber(staged.groups());
    try {
      return Numbering.of(staged.groups(), saved, settings, new SavedRows(staged, connection));
    } catch (BadInput e) {
      throw Hold.faultIn(arrival, e);
    }
  }

  /** An arrival that is read and numbered. */
  final class Delivery implements Closeable {
    final Staged staged;
    final Numbering plan;
    private final Arrival arrival;
    private final boolean withCoverage;
    private final long files;
    private final Instant came;

    private Delivery(
        Arrival arrival,
        boolean withCoverage,
        long files,
        Instant came,
        Staged staged,
        Numbering plan) {
      this.arrival = arrival;
      this.withCoverage = withCoverage;
      this.files = files;
      this.came = came;
      this.staged = staged;
      this.plan = plan;
    }

    /** The exposure that a restore has lost, and that this is not. */
    Optional<SentLog.Content> contradicted() throws IOException {
      return sent.contradicted(
          arrival, Arrival.fingerprint(wanted(arrival.paths(), withCoverage)), staged, plan);
    }

    /**
     * Where the names show no chips, the tables may, as a FITS file's extensions do. Where the
     * names show all of these chips, the tables may say otherwise.
     */
    void awaitStatedChips(BitSet named) throws Hold, IOException, InterruptedException {
      try {
        if (arrival.isChips()) {
          BitSet alive = (BitSet) named.clone();
          arrival.files().stream()
              .filter(FileNames::isMissingChip)
              .forEach(file -> FileNames.chip(file).ifPresent(alive::clear));
          new ChipSets(staged, List.of()).checkContent(plan.fresh(), alive);
        } else {
          ChipSets.ofWatchedFile(staged)
              .checkStated(plan.fresh(), settings.chips(), connection.get());
        }
      } catch (BadInput e) {
        throw Hold.waiting(arrival, String.valueOf(e.getMessage()));
      }
    }

    void noteColumnsLeftOut() {
      staged.leftOut().stream()
          .filter(line -> saidLeftOut.add(line.replaceFirst(", as in .*", "")))
          .forEach(output::note);
    }

    void send() throws Hold, IOException, InterruptedException {
      Map<Long, SentLog.Content> contents = new TreeMap<>();
      try {
        new Sender(connection, PATIENCE, output)
            .deliver(
                staged,
                plan,
                settings.allowJumps(),
                exposure -> contents.put(exposure.id(), SentLog.Content.of(arrival, exposure)));
      } catch (Sender.Refusal refusal) {
        // The file has passed every check but the comparison with what is saved. Any other refusal
        // is about the token, a proxy or another sender.
        if (refusal.status == 409 && !plan.repeats().isEmpty()) {
          throw Hold.faultIn(arrival, refusal);
        }
        throw refusal;
      }
      output.result(arrival.name() + ": " + Ingest.summary("saved", plan));
      Numbering.Step last = (plan.fresh().isEmpty() ? plan.repeats() : plan.fresh()).getLast();
      ExposureStamp stamp = last.group().stamp;
      sent.add(
          arrival,
          new SentLog.Proof(
              arrival.name(), last.id(), stamp.mjd(), OptionalLong.of(files), stamp.id(), came),
          contents.values());
    }

    @Override
    public void close() throws IOException {
      staged.close();
    }
  }
}
