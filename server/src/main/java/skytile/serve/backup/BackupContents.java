package skytile.serve.backup;

import java.util.List;
import java.util.Locale;
import java.util.Optional;
import skytile.cluster.Charter;
import skytile.exposure.DecidedExposure;
import skytile.exposure.ExposureRecord;
import skytile.exposure.HistoryDigest;
import skytile.save.ledger.AlertCounts;
import skytile.save.ledger.Lineage;
import skytile.save.ledger.Register;
import skytile.store.shard.CorruptData;
import skytile.wire.Envelope;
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
 */
public record BackupContents(
    Charter charter,
    Optional<Register.Base> base,
    long exposures,
    long fromId,
    List<ExposureRecord> register) {
  public static final String FILE = "contents";

  public static BackupContents empty(Charter charter) {
    return new BackupContents(charter, Optional.empty(), 0, 0, List.of());
  }

  public static Optional<BackupContents> read(Disk folder) {
    return folder
        .read(FILE)
        .map(
            bytes ->
                Envelope.decode(BackupContents.class, bytes, "the file " + FILE)
                    .orElseThrow(
                        () -> new CorruptData("the file " + FILE + " fails its checksum")));
  }

  public static boolean isIn(Disk folder) {
    return folder.list().contains(FILE);
  }

  public void write(Disk folder) {
    folder.write(FILE, Envelope.encode(this));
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
    HistoryDigest before =
        lineage().digest().orElseGet(() -> HistoryDigest.origin(charter.matchRadiusArcsec()));
    return new DecidedExposure(exposure, before.then(exposure));
  }

  public BackupContents plus(DecidedExposure next) {
    Register.Base raised = new Register.Base(next, alerts().plus(next.exposure()));
    return new BackupContents(charter, Optional.of(raised), exposures + 1, fromId, register);
  }

  /** With exposures that are in the shards alone. */
  public BackupContents sparing(long firstId, List<ExposureRecord> rest) {
    return new BackupContents(charter, base, exposures, firstId, rest);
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
    return new BackupContents(other, base, exposures, fromId, register);
  }

  public String describe() {
    return String.format(
        Locale.ROOT,
        "%,d exposures with %,d detections, through exposure %d",
        exposures,
        alerts().published(),
        through());
  }
}
