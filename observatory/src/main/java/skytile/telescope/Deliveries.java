package skytile.telescope;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Stream;
import skytile.exposure.Chips;
import skytile.exposure.Column;
import skytile.table.ExposureStamp;
import skytile.world.BadInput;

/**
 * Reads a watched folder's arrivals, sends them and logs them. When to do so is not its concern.
 */
final class Deliveries {
  private static final Duration PATIENCE = Duration.ofSeconds(30);
  private static final String IF_LATE =
      "\nIf these rows came late, the exposure was saved without them, and they can never be added."
          + " Their files are kept. Have the writer put all of an exposure's files into one"
          + " subfolder, and seal that when the last is there.";

  /** The names of the arrivals that were found to have other rows of a saved exposure. */
  final Set<String> differing = new HashSet<>();

  private final IngestSettings settings;
  private final Connection connection;
  private final SavedExposures register;
  private final SentLog sent;
  private final IngestOutput output;
  private final Set<String> saidLeftOut = new HashSet<>();

  /** The columns that the cluster last listed, which nearly always are the next exposure's. */
  private volatile List<Column> usualColumns = List.of();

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

  /**
   * What may have been sent of an arrival, which can since have gained a coverage or chips. None of
   * these needs a seal, since it counts only if it has the content that the cluster or the log has.
   */
  List<Parcel> earlierForms(Arrival arrival, List<Integer> missingChips) throws IOException {
    Parcel chosen = arrival.without(missingChips);
    List<Integer> marked = chipsOf(chosen.files().stream().filter(FileNames::isMissingChip));
    Set<Path> byRows = new HashSet<>();
    if (chosen.files().stream()
        .anyMatch(it -> FileNames.isMissingChip(it) && !FileNames.isCoverage(it))) {
      try (Staged staged = peek(arrival, chosen)) {
        ChipCensus census = new ChipCensus(staged, chosen.files(), true);
        staged.groups().forEach(each -> byRows.addAll(census.filesOfMarkedChips(each)));
      } catch (BadInput aLateFileIsUnreadable) {
        // Its name may still tell.
      }
    }
    return withAndWithoutCoverage(
        List.of(
            chosen,
            chosen.except(byRows::contains),
            chosen.except(file -> FileNames.isTable(file) && FileNames.isOfChips(file, marked))));
  }

  /**
   * Those and, with no log, the chip that was sealed first, alone. That is enough to ask the
   * cluster which chips it has, where a late one is unreadable. It must never be sent as a new
   * exposure.
   */
  List<Parcel> formsToLookUp(Arrival arrival) throws IOException {
    List<Parcel> forms = new ArrayList<>(earlierForms(arrival, sent.choiceFor(arrival).chips()));
    if (arrival.isChips() && !sent.knows(arrival.name())) {
      Parcel all = Parcel.of(arrival.tablesAndMissing());
      List<Path> tables = all.files().stream().filter(FileNames::isTable).toList();
      tables.stream()
          .filter(file -> FileNames.chip(file).isPresent() && Files.exists(FileNames.sealOf(file)))
          .min(Comparator.comparingLong(file -> FileNames.sealOf(file).toFile().lastModified()))
          .map(first -> all.without(chipsOf(tables.stream().filter(file -> !file.equals(first)))))
          .ifPresent(forms::add);
    }
    return withAndWithoutCoverage(forms);
  }

  /** Reads the detections that are there, only to see whose they are. */
  Staged peek(Arrival arrival, Parcel parcel) throws IOException {
    return peek(arrival, parcel, settings);
  }

  private static Staged peek(Arrival arrival, Parcel parcel, IngestSettings rules)
      throws IOException {
    Parcel tables = parcel.except(file -> FileNames.isCoverage(file) || !Files.isRegularFile(file));
    return new Stager(tables, rules.ignoringRemarks(), arrival.isChips()).guess(List.of());
  }

  /** The same for the valid rows of one that may be half written, if it has any. */
  Optional<Staged> glimpse(Arrival arrival) throws IOException {
    try {
      return Optional.of(
          peek(arrival, Parcel.of(arrival.tablesAndMissing()), settings.skippingBadRows()));
    } catch (BadInput | NoSuchFileException | AccessDeniedException reportedAtItsTurn) {
      return Optional.empty();
    }
  }

  private static List<Parcel> withAndWithoutCoverage(List<Parcel> forms) {
    return forms.stream()
        .flatMap(
            form ->
                Stream.of(
                    form,
                    form.except(file -> FileNames.isCoverage(file) && FileNames.isTable(file))))
        .filter(form -> form.files().stream().anyMatch(FileNames::isTable))
        .distinct()
        .toList();
  }

  private static List<Integer> chipsOf(Stream<Path> files) {
    return files
        .flatMapToInt(it -> FileNames.chip(it).stream())
        .sorted()
        .distinct()
        .boxed()
        .toList();
  }

  Delivery read(Arrival arrival, Parcel parcel) throws Hold, IOException, InterruptedException {
    return read(arrival, parcel, settings);
  }

  /** To see whether it is saved, with remarks that an earlier release may have let in. */
  Delivery readToCompare(Arrival arrival, Parcel parcel)
      throws Hold, IOException, InterruptedException {
    return read(arrival, parcel, settings.ignoringRemarks());
  }

  /** To compare it with a lost exposure, which a person or an earlier release may have let in. */
  Delivery readAgain(Arrival arrival, Parcel parcel)
      throws Hold, IOException, InterruptedException {
    return read(arrival, parcel, settings.withoutDoubts().ignoringRemarks());
  }

  /** Reads each exposure under the columns that count for it. */
  private Delivery read(Arrival arrival, Parcel parcel, IngestSettings rules)
      throws Hold, IOException, InterruptedException {
    try (SurveyColumns.Asked asked =
        SurveyColumns.Asked.of(connection.get(), columns -> usualColumns = columns.all())) {
      return read(arrival, parcel, rules, asked);
    }
  }

  /** If its exposure is saved, it is read with the chips that the cluster has. */
  private Delivery read(
      Arrival arrival, Parcel parcel, IngestSettings rules, SurveyColumns.Asked columns)
      throws Hold, IOException, InterruptedException {
    Staging guess = stager -> stager.guess(usualColumns);
    Delivery delivery = new Delivery(arrival, parcel, rules, guess);
    try {
      List<SpooledExposure> groups = delivery.staged.groups();
      Optional<List<Integer>> saved =
          groups.size() == 1
              ? register.missingChips(groups).values().stream().findFirst()
              : Optional.empty();
      if (saved.isPresent() && !saved.get().equals(parcel.missingChips())) {
        boolean hadCoverage = parcel.files().stream().anyMatch(FileNames::isCoverage);
        Parcel asSaved =
            Parcel.of(arrival.tablesAndMissing())
                .except(file -> !hadCoverage && FileNames.isCoverage(file))
                .without(saved.get());
        Delivery first = delivery;
        delivery = new Delivery(arrival, asSaved, rules, guess);
        first.close();
        delivery.number(rules);
        if (delivery.isNew()) {
          throw Hold.forAPerson(arrival, "it is not the exposure that was saved at its time");
        }
      } else {
        delivery.number(rules);
      }
      Map<SpooledExposure, List<Column>> counted =
          columns.await().ofEach(delivery.plan, sent.receipts);
      if (!Stager.wereReadUnder(counted)) {
        delivery.close();
        delivery =
            new Delivery(arrival, delivery.parcel, rules, stager -> stager.readUnder(counted));
        delivery.number(rules);
      }
      return delivery;
    } catch (Hold | IOException | InterruptedException | RuntimeException e) {
      delivery.close();
      throw e;
    }
  }

  private interface Staging {
    Staged by(Stager stager) throws IOException;
  }

  /** An arrival that is read and numbered. */
  final class Delivery implements Closeable {
    final Staged staged;
    final Parcel parcel;
    Numbering plan = new Numbering(List.of(), List.of());
    private final Arrival arrival;
    private final long files;
    private final Instant came;

    private Delivery(Arrival arrival, Parcel parcel, IngestSettings rules, Staging staging)
        throws Hold {
      this.arrival = arrival;
      this.parcel = parcel;
      for (Path file : parcel.files()) {
        if (FileNames.isTable(file) && !Files.isRegularFile(file)) {
          // Opening a pipe would stop the watcher for good.
          throw Hold.waiting(arrival, file + " is gone, or is no plain file");
        }
      }
      try {
        // These come first, so that a change during the reading shows later.
        files = arrival.fingerprintWithout(parcel.missingChips());
        came = arrival.cameInFull();
        staged = staging.by(new Stager(parcel, rules, arrival.isChips()));
      } catch (Staged.NoRows e) {
        // Chips with rows may be yet to come.
        throw arrival.isChips()
            ? Hold.waiting(arrival, e.getMessage() + ", or add .skip to its name")
            : Hold.faultIn(arrival, e);
      } catch (Seal.Mismatch e) {
        throw Hold.waiting(arrival, String.valueOf(e.getMessage()));
      } catch (BadInput e) {
        throw Hold.faultIn(arrival, e);
      } catch (IOException e) {
        throw Hold.waiting(arrival, e.toString());
      }
    }

    private void number(IngestSettings rules) throws Hold, InterruptedException {
      var saved = register.toNumber(staged.groups());
      try {
        plan = Numbering.of(staged.groups(), saved, rules, new SavedRows(staged, connection));
      } catch (BadInput e) {
        throw Hold.faultIn(arrival, e);
      }
    }

    boolean isNew() {
      return !plan.fresh().isEmpty();
    }

    double mjd() {
      return staged.groups().getFirst().stamp.mjd();
    }

    /** The exposure that the cluster has lost, and that this is not. */
    Optional<Receipts.Content> contradicted() throws IOException {
      boolean hasCoverage = parcel.files().stream().anyMatch(FileNames::isCoverage);
      List<Path> paths =
          arrival.paths().stream().filter(it -> hasCoverage || !FileNames.isCoverage(it)).toList();
      return sent.receipts.contradicted(staged, plan, Arrival.fingerprint(paths));
    }

    /** Whether the log has just this content under its new ids. */
    boolean wasLost() throws IOException {
      return isNew() && sent.receipts.has(plan.fresh().getLast().id()) && contradicted().isEmpty();
    }

    /** Throws unless its new exposures are whole. */
    void checkIsWhole(Readiness.Finished finished) throws Hold, IOException, InterruptedException {
      if (finished.seal().isEmpty()) {
        Leftovers.checkNoneIn(arrival, parcel, staged, sent);
      }
      Wholeness judge = new Wholeness(staged, provenance(finished.seal(), finished.seals()));
      try {
        judge.check(plan.fresh(), finished.chips(), Optional.of(connection.get()));
      } catch (BadInput e) {
        throw Hold.waiting(arrival, String.valueOf(e.getMessage()));
      }
    }

    /** Notes what a saved arrival shows of later ones that are laid out alike. */
    void learn() throws IOException {
      try {
        Optional<Seal> seal = arrival.ownSeal();
        Map<Path, Seal> seals = new HashMap<>();
        seal.ifPresent(own -> own.addTo(seals));
        sent.note(new Wholeness(staged, provenance(seal, seals)).precedents());
      } catch (BadInput itsSealIsDamaged) {
        // Then it shows nothing.
      }
    }

    private Provenance provenance(Optional<Seal> seal, Map<Path, Seal> seals) {
      Provenance.Kind ofSeveral =
          seal.isPresent() ? Provenance.Kind.WATCHED_AS_ONE : Provenance.Kind.WATCHED_PARTS;
      return new Provenance(
          arrival.isChips() ? ofSeveral : Provenance.Kind.WATCHED_FILE,
          parcel.files(),
          seals,
          Set.of(FileNames.folderOf(arrival.paths().getFirst())),
          sent.precedents);
    }

    /**
     * Notes how an exposure is divided between this and some other files, so that later ones that
     * are laid out alike wait. A second take of an exposure is no division of it.
     */
    void learnFromParts(List<Path> others) throws IOException {
      List<Path> all = Stream.concat(parcel.files().stream(), others.stream()).distinct().toList();
      try (Staged joined = peek(arrival, Parcel.of(all))) {
        if (joined.groups().stream().anyMatch(each -> isInNoOneTable(joined, each))) {
          sent.note(new Wholeness(joined, provenance(Optional.empty(), Map.of())).precedents());
        }
      } catch (BadInput | NoSuchFileException theyDoNotFitTogether) {
        // Then they show nothing.
      }
    }

    private static boolean isInNoOneTable(Staged joined, SpooledExposure spooled) {
      return joined.tablesOf(spooled).stream()
          .allMatch(table -> table.chips().cardinality() < spooled.chips.cardinality());
    }

    private Hold differsFromWhatIsSaved(Sender.Refusal refusal) throws IOException {
      Optional<String> saved =
          sent.nameOf(refusal.step.id()).filter(it -> !it.equals(arrival.name()));
      learnFromParts(saved.isPresent() ? arrival.filesOfItsNeighbour(saved.get()) : List.of());
      differing.add(arrival.name());
      return Hold.faultIn(arrival, new BadInput(refusal.getMessage() + IF_LATE));
    }

    void send(Optional<Seal> seal) throws Hold, IOException, InterruptedException {
      staged.reportSkipped(output);
      if (isNew()) {
        staged.leftOut().stream()
            .filter(line -> saidLeftOut.add(line.replaceFirst(", as in .*", "")))
            .forEach(output::note);
        sent.choose(arrival, mjd(), parcel.missingChips());
      }
      // A receipt shows that its time was admitted once, and no jump gets other alerts past it.
      boolean wasAdmitted =
          isNew() && plan.fresh().stream().allMatch(step -> sent.receipts.hasReceipt(step.id()));
      try {
        new Sender(connection, PATIENCE, sent.receipts, output)
            .deliver(staged, plan, settings.allowJumps() || wasAdmitted, _ -> arrival.name());
      } catch (Sender.Refusal refusal) {
        // A refusal that is not told apart here is about the token or another sender.
        if (refusal.isOfColumns) {
          throw Hold.waiting(arrival, "the survey's columns have changed, so it is read again");
        } else if (refusal.status == 409 && !plan.repeats().isEmpty()) {
          throw differsFromWhatIsSaved(refusal);
        } else if (refusal.isOfAReceipt) {
          throw Hold.forAPerson(arrival, String.valueOf(refusal.getMessage()));
        } else if (refusal.status == 400
            && String.valueOf(refusal.getMessage()).contains("unknown parameter 'missingChips'")) {
          // While any node is of release 3, none can have saved it so, and the chips may yet come.
          sent.choose(arrival, mjd(), List.of());
          throw Hold.waiting(
              arrival,
              "it can go without chip %s only once every node has release 4. Until then, seal that, or mark it %s"
                  .formatted(Chips.format(parcel.missingChips()), FileNames.MISSING));
        } else if (refusal.status == 400 || refusal.status == 413 || refusal.status == 415) {
          // The cluster, or a proxy before it, will refuse the same body again.
          throw Hold.faultIn(arrival, refusal);
        }
        throw refusal;
      }
      sent.choose(arrival, mjd(), parcel.missingChips());
      differing.remove(arrival.name());
      learn();
      Numbering.Step last = (isNew() ? plan.fresh() : plan.repeats()).getLast();
      ExposureStamp stamp = last.group().stamp;
      sent.add(
          arrival,
          new SentLog.Proof(
              arrival.name(), last.id(), stamp.mjd(), OptionalLong.of(files), stamp.id(), came),
          seal);
      List<Integer> missing = parcel.missingChips();
      output.result(
          arrival.name()
              + ": "
              + Ingest.summary("saved", plan)
              + (missing.isEmpty() ? "" : ", without chip " + Chips.format(missing)));
    }

    @Override
    public void close() throws IOException {
      staged.close();
    }
  }
}
