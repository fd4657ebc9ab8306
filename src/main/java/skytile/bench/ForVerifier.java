package skytile.bench;

import skytile.exposure.Exposure;
import skytile.verify.Sent;

/** The verifier shares no type with the server, so exposures are handed over through this. */
public final class ForVerifier {
  private ForVerifier() {}

  public static Sent sent(Exposure e) {
    return new Sent(
        e.id(),
        e.mjd(),
        e.band().letter(),
        e.keys(),
        e.ra(),
        e.dec(),
        e.flux(),
        e.fluxErr(),
        e.flags());
  }
}
