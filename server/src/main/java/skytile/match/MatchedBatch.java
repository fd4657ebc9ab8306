package skytile.match;

import java.io.ByteArrayOutputStream;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import skytile.exposure.Decision;
import skytile.exposure.DecisionHash;
import skytile.exposure.Exposure;
import skytile.exposure.ExposureFile;
import skytile.save.ledger.Stored;

/**
 * The decisions of a batch's exposures, as the log records them.
 *
 * @param file has them one after another, with these sizes. It is empty once it is stored
 */
public record MatchedBatch(
    byte[] file, Optional<Stored> stored, int[] sizes, List<DecisionHash> hashes, int[] newObjects)
    implements MatchOutcome {
  static MatchedBatch of(List<Exposure> exposures, List<Decision> decisions) {
    List<byte[]> parts = decisions.stream().map(ExposureFile::encode).toList();
    int[] sizes = parts.stream().mapToInt(part -> part.length).toArray();
    ByteArrayOutputStream file = new ByteArrayOutputStream(IntStream.of(sizes).sum());
    parts.forEach(file::writeBytes);
    return new MatchedBatch(
        file.toByteArray(),
        Optional.empty(),
        sizes,
        IntStream.range(0, exposures.size())
            .mapToObj(at -> DecisionHash.of(exposures.get(at), decisions.get(at)))
            .toList(),
        decisions.stream().mapToInt(it -> it.newObjects().orElseThrow()).toArray());
  }

  MatchedBatch storedAs(Stored atHome) {
    return new MatchedBatch(new byte[0], Optional.of(atHome), sizes, hashes, newObjects);
  }
}
