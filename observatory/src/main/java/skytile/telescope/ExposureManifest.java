package skytile.telescope;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import skytile.exposure.Band;
import skytile.exposure.ContentHash;
import skytile.exposure.Ids;
import skytile.table.ExposureStamp;
import skytile.table.Field;
import skytile.table.TimeScale;
import skytile.world.BadInput;

/**
 * A writer's word on what it has finished: which exposure some files are, what comes before it, and
 * that they are all of it or all of some chips. {@link ManifestText} reads and writes it.
 *
 * @param chips those that it speaks for; none if it speaks for the whole exposure
 * @param missing the chips that will not come
 * @param hashes by each file's {@link FileNames#absolute} path, which is below the manifest's
 *     folder
 */
record ExposureManifest(
    Path file,
    long id,
    long previous,
    Optional<Double> mjd,
    Optional<Band> band,
    List<Integer> chips,
    List<Integer> missing,
    Map<Path, String> hashes) {
  ExposureManifest {
    BadInput.require(
        id >= 1 && id <= Ids.MAX_EXPOSURE,
        "%s: exposure %s is not within 1 to %s".formatted(file, id, Ids.MAX_EXPOSURE));
    BadInput.require(
        previous >= 0 && previous < id,
        "%s: previous must be from 0 to below the exposure's id, not %s".formatted(file, previous));
    BadInput.require(!hashes.isEmpty() || !missing.isEmpty(), file + " lists no file");
  }

  /** The same for all manifests that state the same of the same bytes, whatever their names. */
  long digest() {
    String all =
        "%s %s %s %s %s %s %s"
            .formatted(
                id,
                previous,
                mjd.orElse(0.0),
                band.map(Band::letter).orElse(""),
                chips,
                missing,
                FileHashes.digestOf(hashes.values()));
    return ByteBuffer.wrap(ContentHash.sha256().digest(all.getBytes(ISO_8859_1))).getLong();
  }

  /** Whether it states all that the other does of its files. */
  boolean covers(ExposureManifest other) {
    return id == other.id
        && previous == other.previous
        && !other.hashes.isEmpty()
        && missing.containsAll(other.missing)
        && hashes.entrySet().containsAll(other.hashes.entrySet());
  }

  ExposureManifest without(Set<Path> files) {
    Map<Path, String> rest = new HashMap<>(hashes);
    rest.keySet().removeAll(files);
    return new ExposureManifest(file, id, previous, mjd, band, chips, missing, rest);
  }

  /** Whether it says that the chips that it speaks for, if any, will not come. */
  boolean givesUpItsChips() {
    return missing.containsAll(chips)
        || hashes.keySet().stream().anyMatch(FileNames::isMissingChip);
  }

  /** In TAI. Its line has the scale of a table's bare column. */
  Optional<Double> time(TimeScale scale) {
    return mjd.map(scale::toTai);
  }

  /** A table's own time may show that the line is in TAI already, as release 5.0 demanded. */
  private Optional<Double> timeBeside(double ownMjd, TimeScale scale) {
    return mjd.filter(it -> Math.abs(it - ownMjd) <= SpooledExposure.SAME_TIME_DAYS)
        .or(() -> time(scale));
  }

  /** What it says of every row that it lists. */
  Map<Field, String> values(TimeScale scale) {
    Map<Field, String> values = new EnumMap<>(Field.class);
    time(scale).ifPresent(time -> values.put(Field.MJD, time.toString()));
    band.ifPresent(it -> values.put(Field.BAND, it.letter()));
    if (chips.size() == 1) {
      values.put(Field.CHIP, chips.getFirst().toString());
    }
    return values;
  }

  /** This also keeps a pipe from being opened, which would never return. */
  void checkFilesAreThere() {
    for (Path listed : hashes.keySet()) {
      if (!Files.isRegularFile(listed)) {
        throw new FileHashes.Mismatch("%s, which is in %s, is not there".formatted(listed, file));
      }
    }
  }

  /**
   * The stamp of a listed row. A table's id that is too long for a cluster is only its own name for
   * the exposure.
   *
   * @throws BadInput if the row is of another exposure
   */
  ExposureStamp stampOf(ExposureStamp row, TimeScale scale) {
    double time = timeBeside(row.mjd(), scale).orElse(row.mjd());
    checkAgrees(row.id(), row.mjd(), scale);
    if (band.isPresent() && band.get() != row.band()) {
      throw disagreement("band " + band.get().letter(), row.band().letter());
    }
    return new ExposureStamp(id, time, row.band());
  }

  /** A table's id may be {@link ExposureStamp#NO_ID}, and its time NaN. */
  void checkAgrees(long ownId, double ownMjd, TimeScale scale) {
    if (ownId != ExposureStamp.NO_ID && ownId <= Ids.MAX_EXPOSURE && ownId != id) {
      throw disagreement("exposure " + id, ownId);
    } else if (Math.abs(timeBeside(ownMjd, scale).orElse(ownMjd) - ownMjd)
        > SpooledExposure.SAME_TIME_DAYS) {
      throw disagreement("mjd " + mjd.orElseThrow(), ownMjd);
    }
  }

  private BadInput disagreement(String line, Object inTable) {
    return new BadInput(
        "%s has the line '%s', but the table gives %s; a manifest is of one exposure, and must agree with its tables"
            .formatted(file, line, inTable));
  }
}
