package skytile.census;

/** The highest scores among one star's alerts. Where there was no alert, it is below any score. */
final class CensusTally {
  static final float NO_ALERT = -1;

  final Star star;
  float ever = NO_ALERT;
  float beforeOnset = NO_ALERT;
  float byHalfMag = NO_ALERT;
  float byHalfFlux = NO_ALERT;
  float byPeak = NO_ALERT;
  float afterOnset = NO_ALERT;
  int objects;

  CensusTally(Star star) {
    this.star = star;
  }

  /** An alert from before the onset is a false alarm, and does not find the outburst. */
  synchronized void add(double day, float score, boolean foundsObject) {
    objects += foundsObject ? 1 : 0;
    ever = Math.max(ever, score);
    if (star.outburst.isEmpty()) {
      return;
    }
    TrueOutburst outburst = star.outburst.get();
    if (day < outburst.onsetDay()) {
      beforeOnset = Math.max(beforeOnset, score);
      return;
    }
    afterOnset = Math.max(afterOnset, score);
    byPeak = day <= outburst.peakDay() ? Math.max(byPeak, score) : byPeak;
    byHalfFlux = day <= outburst.halfFluxDay() ? Math.max(byHalfFlux, score) : byHalfFlux;
    byHalfMag = day <= outburst.halfMagDay() ? Math.max(byHalfMag, score) : byHalfMag;
  }
}
