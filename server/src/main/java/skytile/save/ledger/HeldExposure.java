package skytile.save.ledger;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import skytile.exposure.ExposureRecord;

/** A saved exposure above the delete watermark, whose rows and decision can still be read. */
public record HeldExposure(ExposureRecord exposure, Payload detections, Optional<Part> decision) {
  /** Where its decision lies, in a payload that may cover several exposures. */
  public record Part(Payload payload, int offset, int length) {}

  /** The files that it needs. */
  public List<Payload.InFile> files() {
    return Stream.concat(Stream.of(detections), decision.map(Part::payload).stream())
        .flatMap(payload -> payload.file().stream())
        .toList();
  }

  /** Whether the voters lack its rows. */
  public boolean hasHome() {
    return detections.file().filter(file -> file.home().isPresent()).isPresent();
  }

  long bytes() {
    return (long) detections.bytes() + decision.map(Part::length).orElse(0);
  }
}
