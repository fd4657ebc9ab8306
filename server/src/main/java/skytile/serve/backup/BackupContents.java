package skytile.serve.backup;

import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Stream;
import skytile.alert.Recipe;
import skytile.cluster.Charter;
import skytile.exposure.DecidedExposure;
import skytile.exposure.ExposureRecord;
import skytile.exposure.HistoryDigest;
import skytile.exposure.Premises;
import skytile.exposure.Rider;
import skytile.save.ledger.AlertCounts;
import skytile.save.ledger.Divergence;
import skytile.save.ledger.EarlierRelease;
import skytile.save.ledger.Lineage;
import skytile.save.ledger.Outlook;
import skytile.save.ledger.PlannedFork;
import skytile.save.ledger.Register;
import skytile.wire.Envelope;
import skytile.wire.StoredFormat;
import skytile.world.Disk;

/**
 * What the shards in a folder hold, after a load or a backup. It is written last, so a folder that
 * has it is complete.
 *
 * @param base where the folder's register ends
 * @param exposures how many that has
 * @param register exposures that the shards hold and that register lacks, up to the shards'
 *     position: all in format 1, and otherwise the last on a node that was spared a star grid
 * @param fromId where those start, or 0 if none is left out
 * @param outlook of a backup from release 4 on
 * @param holders the nodes among which a machine that loaded by itself divided the shards, from
 *     release 4.1 on
 * @param fork after a restore or a promotion
 */
public record BackupContents(
    Charter charter,
    Optional<Register.Base> base,
    long exposures,
    long fromId,
    List<ExposureRecord> register,
    Optional<Outlook> outlook,
    List<Integer> holders,
    Optional<PlannedFork> fork) {
  public static final String FILE = "contents";

  /** Beside it, with the commits of Kafka's consumers. */
  public static final String COMMITS_FILE = "commits";

  public static BackupContents empty(Charter charter) {
    return new BackupContents(
        charter, Optional.empty(), 0, 0, List.of(), Optional.empty(), List.of(), Optional.empty());
  }

  /** The newest that the folder has. */
  public static Optional<BackupContents> read(Disk folder) {
    return ContentsFile.newestIn(folder).map(ContentsFile::decode);
  }

  public void write(Disk folder) {
    byte format = outlook.orElse(Outlook.EARLIER).formatOr(StoredFormat.NOT_FOR_RELEASE_3);
    folder.write(FILE, Envelope.encode(this, format));
  }

  /**
   * Makes it a backup's newest, and leaves an earlier release the one that it took. Release 5.0
   * would restore this one without its commits, and with other offsets.
   */
  public void supersede(Disk folder) {
    ContentsFile.supersede(folder, Envelope.encode(this, StoredFormat.NOT_FOR_RELEASE_5_0));
  }

  public long through() {
    return register.isEmpty() ? lineage().exposureId() : register.getLast().id();
  }

  /** Whether both are of one history, to the same exposure, as far as each has worked that out. */
  public boolean isOfSameExposures(BackupContents other) {
    return lineage().equals(other.lineage()) && register.equals(other.register);
  }

  /** The position of its base. */
  public Lineage lineage() {
    return base.map(it -> Lineage.of(it.last())).orElse(Lineage.NONE);
  }

  /** That exposure, as the one after the base. */
  public DecidedExposure next(ExposureRecord exposure) {
    return new DecidedExposure(exposure, digest().then(exposure));
  }

  private HistoryDigest digest() {
    return lineage().digest().orElseGet(() -> HistoryDigest.origin(charter.matchRadiusArcsec()));
  }

  HistoryDigest nextPast() {
    return base.flatMap(it -> Premises.pastAfter(it.last().exposure())).orElseGet(this::digest);
  }

  public BackupContents plus(DecidedExposure next) {
    List<Rider.Carried> riders = base.map(Register.Base::riders).orElse(List.of());
    if (!next.exposure().riders().isEmpty()) {
      riders = Stream.concat(riders.stream(), Rider.Carried.by(next.exposure()).stream()).toList();
    }
    Register.Base raised = new Register.Base(next, alerts().plus(next.exposure()), riders);
    return new BackupContents(
        charter, Optional.of(raised), exposures + 1, fromId, register, outlook, holders, fork);
  }

  /** With exposures that are in the shards alone. */
  public BackupContents sparing(long firstId, List<ExposureRecord> rest) {
    return new BackupContents(charter, base, exposures, firstId, rest, outlook, holders, fork);
  }

  private AlertCounts alerts() {
    return base.map(Register.Base::alerts).orElse(AlertCounts.NONE);
  }

  /** Whether shards made for this would be right in a cluster with that charter. */
  public boolean fits(Charter other) {
    return charter.equals(
        new Charter(
            other.tileOrder(), other.matchRadiusArcsec(), other.shards(), charter.replicas()));
  }

  public BackupContents withCharter(Charter other) {
    return new BackupContents(other, base, exposures, fromId, register, outlook, holders, fork);
  }

  public BackupContents dividedAmong(List<Integer> nodes) {
    return new BackupContents(charter, base, exposures, fromId, register, outlook, nodes, fork);
  }

  public BackupContents with(Outlook next) {
    return new BackupContents(
        charter, base, exposures, fromId, register, Optional.of(next), holders, fork);
  }

  /** What a restore or a promotion of this leaves. */
  public BackupContents forking(PlannedFork planned) {
    return new BackupContents(
        charter,
        base,
        exposures,
        fromId,
        register,
        outlook.or(() -> Optional.of(Outlook.EARLIER)),
        holders,
        Optional.of(planned));
  }

  /** An order, in words, that is declared or awaits an exposure here, and is unknown there. */
  public Optional<String> orderLackedBy(BackupContents other) {
    Divergence lacked = against(other.outlook.orElse(Outlook.EARLIER));
    Stream<Rider> carried =
        other.base.stream().flatMap(it -> it.riders().stream()).map(Rider.Carried::rider);
    return Stream.concat(
            lacked.riders(carried).stream().map(it -> Rider.describe(it.label())),
            lacked.declarations().stream().map(it -> "a declaration of the " + it.describe()))
        .findFirst();
  }

  Divergence against(Outlook other) {
    return new Divergence(outlook.orElse(Outlook.EARLIER), other);
  }

  public List<Rider> waiting() {
    return outlook.map(Outlook::waiting).orElse(List.of());
  }

  /** Whether its survey has come through every fork that the other knows of. */
  public boolean hasForksOf(BackupContents other) {
    Outlook own = outlook.orElse(Outlook.EARLIER);
    Outlook theirs = other.outlook.orElse(Outlook.EARLIER);
    return own.losses().size() >= theirs.losses().size()
        && (!theirs.timelines().hasForked()
            || own.timelines().has(theirs.timelines().current().id()));
  }

  /** Whether the release that decided its last exposure would give later ones other alerts. */
  public boolean endsInEarlierRelease() {
    return base.filter(it -> EarlierRelease.decided(it.last().exposure(), Recipe.NEWEST))
        .isPresent();
  }

  public String describe() {
    return String.format(
        Locale.ROOT,
        "%,d exposures with %,d detections, through exposure %d",
        exposures,
        alerts().published(),
        through());
  }

  /** Whether its survey had yet to run release 5. */
  public boolean isOfEarlierRelease() {
    return outlook.flatMap(Outlook::begun).isEmpty();
  }
}
