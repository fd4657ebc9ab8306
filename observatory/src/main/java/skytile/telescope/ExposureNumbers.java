package skytile.telescope;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.stream.Collectors.toSet;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import skytile.table.ExposureStamp;
import skytile.world.BadInput;

/**
 * Numbers exposures where they are written, which is the only place that knows their order. Its
 * file has a line {@code NAME ID PREVIOUS DIGEST MJD BAND numbered} for each, so the count outlasts
 * the manifests, and sealing again never makes a second exposure. Several writers may share it.
 */
record ExposureNumbers(Path file) {
  record Place(long id, long previous) {}

  /** The time is NaN and the band a dash where the files did not tell them. */
  private record Given(Place number, String digest, double mjd, String band) {
    static Given in(Matcher line) {
      return new Given(
          new Place(Long.parseLong(line.group("id")), Long.parseLong(line.group("previous"))),
          line.group("digest"),
          Double.parseDouble(line.group("mjd")),
          line.group("band"));
    }

    /**
     * Files that were mended keep their time, and a cloudy exposure's may be the last one's bytes.
     */
    boolean isOf(Given other) {
      return (Double.isNaN(mjd) || Double.isNaN(other.mjd))
          ? digest.equals(other.digest)
          : band.equals(other.band) && Math.abs(mjd - other.mjd) < SpooledExposure.SAME_TIME_DAYS;
    }
  }

  private static final String WORDS =
      LogFile.ID
          + " (?<previous>[0-9]{1,11}) (?<digest>[0-9a-f]+) (?<mjd>NaN|[0-9]+\\.[0-9]+)"
          + " (?<band>\\S)";

  /** The number that the writer states, or that these files had before, or else the next. */
  Place of(
      Path manifest,
      Map<Path, String> hashes,
      Optional<ExposureStamp> when,
      Optional<Long> id,
      Optional<Long> previous)
      throws IOException {
    // Closing any channel to a file would end this process's lock on it.
    Path lock = file.resolveSibling(FileNames.nameOf(file) + ".lock");
    try (FileChannel channel = FileChannel.open(lock, CREATE, WRITE);
        FileLock _ = channel.lock()) {
      LogFile log = new LogFile(file);
      Given own =
          new Given(
              new Place(0, 0),
              FileHashes.digestOf(hashes.values()),
              when.map(ExposureStamp::mjd).orElse(Double.NaN),
              when.map(it -> it.band().letter()).orElse("-"));
      List<Given> logged = LogFile.matching(log.open(), "numbered", WORDS).map(Given::in).toList();
      Set<Long> ids = logged.stream().map(it -> it.number.id).collect(toSet());
      List<Given> all = new ArrayList<>(beside(manifest));
      all.removeIf(it -> ids.contains(it.number.id));
      all.addAll(logged);
      Optional<Place> before =
          all.reversed().stream()
              .filter(own::isOf)
              .map(Given::number)
              .filter(it -> id.isEmpty() || id.get() == it.id)
              .findFirst();
      BadInput.require(
          id.isPresent()
              || before.isPresent()
              || when.isPresent()
              || !ManifestText.of(manifest).namesAnExposure(),
          manifest + " lists other bytes, and the files give no time; give --exposure N");
      long last = all.stream().mapToLong(it -> it.number.id).max().orElse(0);
      long chosen = id.or(() -> before.map(Place::id)).orElse(last + 1);
      Place number =
          new Place(chosen, previous.or(() -> before.map(Place::previous)).orElse(chosen - 1));
      BadInput.require(
          number.previous >= 0 && number.previous < chosen,
          "--previous must be from 0 to below the exposure's id, " + chosen);
      log.append(
          LogFile.line(
              FileNames.nameOf(manifest),
              chosen,
              number.previous,
              own.digest,
              own.mjd,
              own.band,
              "numbered"));
      return number;
    }
  }

  /** Other means may have numbered some of the folder's manifests. */
  private static List<Given> beside(Path manifest) throws IOException {
    List<Given> found = new ArrayList<>();
    for (Path other : Listing.children(FileNames.folderOf(manifest))) {
      if (FileNames.isManifest(other)) {
        ManifestText.of(other)
            .manifestIfSound()
            .map(
                it ->
                    new Given(
                        new Place(it.id(), it.previous()),
                        FileHashes.digestOf(it.hashes().values()),
                        Double.NaN,
                        "-"))
            .ifPresent(found::add);
      }
    }
    return found;
  }
}
