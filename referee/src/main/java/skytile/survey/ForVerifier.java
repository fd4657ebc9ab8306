package skytile.survey;

import java.util.stream.Stream;
import skytile.exposure.Coverage;
import skytile.exposure.Exposure;
import skytile.verify.SentChip;
import skytile.verify.SentExposure;

/** The verifier shares no type with the server, so exposures are handed over through this. */
public final class ForVerifier {
  private ForVerifier() {}

  public static SentExposure sent(Exposure e) {
    return new SentExposure(
        e.id(),
        e.mjd(),
        e.band().letter(),
        e.keys(),
        e.ra(),
        e.dec(),
        e.flux(),
        e.fluxErr(),
        e.flags(),
        e.coverage().chips().stream().map(ForVerifier::sent).toList());
  }

  private static SentChip sent(Coverage.Chip chip) {
    return new SentChip(
        chip.chip(),
        chip.limitFlux(),
        chip.corners().stream().flatMap(at -> Stream.of(at.raDeg(), at.decDeg())).toList());
  }
}
