package skytile.telescope;

import static java.util.stream.Collectors.groupingBy;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import skytile.exposure.Coverage;
import skytile.exposure.CoverageRows;
import skytile.exposure.Detection;
import skytile.sky.Position;
import skytile.table.Binding;
import skytile.table.ExposureStamp;
import skytile.table.Row;
import skytile.table.Table;
import skytile.table.input.CoverageReader;
import skytile.telescope.FileReading.Source;
import skytile.world.BadInput;

/**
 * The tables of coverage among some files, and which exposure each of their rows is of. A chip
 * waits in the {@link Spool} as an entry for each corner, or as one bad entry. A corner's flux is
 * the chip's depth, and its fluxErr the depth as version 2 read it.
 */
final class CoverageFiles {
  /** What a row says of its exposure: an id, or else a time, or else nothing (NaN). */
  private record Owner(int table, long id, double mjd) {
    boolean mayBe(SpooledExposure exposure) {
      return id == ExposureStamp.NO_ID
          ? Double.isNaN(mjd) || exposure.isAt(mjd)
          : id == exposure.ownId
              || exposure.ownId == ExposureStamp.NO_ID
              || id == exposure.stamp.id();
    }
  }

  private final Spool spool;
  private final IngestSettings settings;
  private final Skipped skipped;
  private final List<Source> tables = new ArrayList<>();
  private final Map<Owner, Spool.Chain> chains = new LinkedHashMap<>();

  CoverageFiles(Spool spool, IngestSettings settings, Skipped skipped) {
    this.spool = spool;
    this.settings = settings;
    this.skipped = skipped;
  }

  List<Source> tables() {
    return tables;
  }

  boolean hasRows() {
    return !chains.isEmpty();
  }

  void read(Path file, Optional<ExposureManifest> manifest, String name, Table table) {
    Binding binding = Binding.ofCoverageFile(table, settings.mapping(), FileNames.values(file));
    tables.add(Source.of(name, file, manifest, binding));
    CoverageReader reader = new CoverageReader(binding);
    Binding version2 =
        Binding.ofCoverageFile(table, settings.mapping().asInVersion2(), FileNames.values(file));
    table.scan(binding.newRow(), row -> add(row, reader, new CoverageReader(version2)));
  }

  private void add(Row row, CoverageReader reader, CoverageReader version2) {
    int table = tables.size() - 1;
    int number = Math.toIntExact(row.number());
    int line = Math.toIntExact(row.line());
    Spool.Chain chain = null;
    try {
      Owner owner = new Owner(table, reader.exposureId(row), reader.mjd(row));
      chain = chains.computeIfAbsent(owner, _ -> new Spool.Chain());
      Coverage.Chip chip = reader.read(row);
      for (Position at : chip.corners()) {
        var corner =
            new Detection(
                chip.chip(), 0, at.raDeg(), at.decDeg(), chip.limitFlux(), version2.depth(row), 0);
        spool.append(chain, new Spool.Entry(table, number, line, false, corner));
      }
    } catch (BadInput e) {
      String problem = String.valueOf(e.getMessage());
      BadInput.require(
          settings.has(IngestSettings.Option.SKIP_BAD_ROWS),
          row.fault("", reader.failedColumn(), problem).message());
      skipped.add(row.fault(tables.getLast().name(), reader.failedColumn(), problem));
      if (chain != null) {
        var none = new Detection(reader.failedChip(), 0, 0, 0, 0, 0, 0);
        spool.append(chain, new Spool.Entry(table, number, line, true, none));
      }
    }
  }

  /**
   * Gives each exposure its rows: those that its manifests list, or else those with its id, or else
   * its time, or else those of the table that is named for it.
   */
  void assign(Collection<SpooledExposure> exposures, Function<SpooledExposure, Path> fileOf) {
    if (chains.isEmpty()) {
      return;
    }
    Map<Long, List<SpooledExposure>> byId =
        exposures.stream().collect(groupingBy(each -> each.stamp.id()));
    NavigableMap<Double, List<SpooledExposure>> byTime =
        new TreeMap<>(exposures.stream().collect(groupingBy(each -> each.stamp.mjd())));
    Map<String, List<SpooledExposure>> byName =
        exposures.stream().collect(groupingBy(each -> FileNames.stem(fileOf.apply(each))));
    Map<String, List<SpooledExposure>> byFolder =
        exposures.stream()
            .collect(groupingBy(each -> FileNames.folderOf(fileOf.apply(each)).toString()));
    Map<String, List<SpooledExposure>> byFolderOfChipFolders =
        exposures.stream()
            .collect(
                groupingBy(
                    each -> String.valueOf(FileNames.folderOf(fileOf.apply(each)).getParent())));
    byFolderOfChipFolders.forEach(byFolder::putIfAbsent);
    chains.forEach(
        (owner, chain) -> {
          Source table = tables.get(owner.table());
          String stem = FileNames.stem(table.file());
          List<SpooledExposure> found;
          String which;
          if (table.manifest().isPresent()) {
            table
                .manifest()
                .get()
                .checkAgrees(owner.id(), owner.mjd(), settings.mapping().timeScale());
            which = "are in its manifest and agree with its exposureId and mjd";
            found =
                byId.getOrDefault(table.manifest().get().id(), List.of()).stream()
                    .filter(owner::mayBe)
                    .toList();
          } else if (owner.id() != ExposureStamp.NO_ID) {
            which = "have the id " + owner.id();
            found = byId.getOrDefault(owner.id(), List.of());
          } else if (!Double.isNaN(owner.mjd())) {
            which = "have the mjd " + owner.mjd();
            double slack = SpooledExposure.SAME_TIME_DAYS;
            found =
                byTime
                    .subMap(owner.mjd() - slack, true, owner.mjd() + slack, true)
                    .values()
                    .stream()
                    .flatMap(List::stream)
                    .toList();
          } else {
            which =
                "are named as it is (e7.csv or e7/ for e7-coverage.csv), and it gives no exposureId"
                    + " or mjd";
            found = byName.getOrDefault(stem, byFolder.getOrDefault(stem, List.of()));
          }
          if (found.size() != 1) {
            throw new BadInput(
                "%s is the coverage of one exposure, but %s exposures among the tables of detections %s"
                    .formatted(table.name(), found.isEmpty() ? "no" : found.size(), which));
          }
          found.getFirst().coverage.add(chain);
        });
  }

  Stream<Path> filesOf(SpooledExposure exposure) {
    return exposure.coverage.stream()
        .flatMapToLong(chain -> Arrays.stream(spool.indexes(chain)).limit(1))
        .mapToObj(index -> tables.get(spool.get(index).table()).file());
  }

  List<BitSet> chipsOfEach(SpooledExposure exposure) {
    return exposure.coverage.stream().map(chain -> chipsIn(List.of(chain))).toList();
  }

  /** Those of all its tables. */
  BitSet chips() {
    return chipsIn(chains.values());
  }

  private BitSet chipsIn(Collection<Spool.Chain> some) {
    return some.stream()
        .flatMapToLong(chain -> Arrays.stream(spool.indexes(chain)))
        .mapToInt(index -> spool.get(index).detection().chip())
        .filter(chip -> chip >= 0)
        .collect(BitSet::new, BitSet::set, BitSet::or);
  }

  /** Once the spool can be read. */
  CoverageRows rowsOf(SpooledExposure exposure) {
    boolean asInVersion2 = exposure.limits == SpooledExposure.Limits.AS_IN_VERSION_2;
    CoverageRows rows = new CoverageRows();
    exposure.uncovered.stream().forEach(rows::skippedDetectionOn);
    exposure.chipTables.filter(_ -> !exposure.isAPart).ifPresent(rows::keepOnly);
    List<Position> corners = new ArrayList<>();
    for (Spool.Chain chain : exposure.coverage) {
      for (long index : spool.indexes(chain)) {
        Spool.Entry entry = spool.get(index);
        Detection corner = entry.detection();
        if (entry.bad()) {
          rows.reject(corner.chip());
          continue;
        }
        corners.add(new Position(corner.ra(), corner.dec()));
        if (corners.size() == Coverage.CORNERS) {
          var chip =
              new Coverage.Chip(
                  corner.chip(),
                  asInVersion2 ? corner.fluxErr() : corner.flux(),
                  List.copyOf(corners));
          rows.add(tables.get(entry.table()).name(), entry.row(), entry.line(), chip);
          corners.clear();
        }
      }
    }
    return rows;
  }
}
