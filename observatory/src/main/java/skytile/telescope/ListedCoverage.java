package skytile.telescope;

import java.io.IOException;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import skytile.table.input.CoverageReader;
import skytile.table.input.TableFile;
import skytile.world.BadInput;

/**
 * The coverage among a manifest's files, read whatever state its detections are in.
 *
 * @param chips those that it has outlines of
 */
record ListedCoverage(Set<Path> files, BitSet chips) {
  /** Throws if it has a fault, or a file has yet to come. */
  static ListedCoverage of(ExposureManifest manifest, IngestSettings rules) throws IOException {
    Set<Path> files = new HashSet<>();
    try (Spool spool = new Spool()) {
      CoverageFiles coverage = new CoverageFiles(spool, rules, new Skipped());
      for (Map.Entry<Path, String> listed : manifest.hashes().entrySet()) {
        Path file = listed.getKey();
        try {
          TableFile.readCopy(
              out -> FileHashes.copy(file, listed.getValue(), out),
              file.toString(),
              rules.mapping(),
              (name, table) -> {
                if (CoverageReader.isCoverage(table, rules.mapping())) {
                  files.add(file);
                  coverage.read(file, Optional.of(manifest), name, table);
                }
              });
        } catch (FileHashes.Mismatch notCopiedYet) {
          throw notCopiedYet;
        } catch (BadInput fault) {
          BadInput.require(
              !files.contains(file) && !(FileNames.isCoverage(file) && FileNames.isTable(file)),
              file + ": " + fault.getMessage());
        }
      }
      spool.endAppending();
      return new ListedCoverage(files, coverage.chips());
    }
  }
}
