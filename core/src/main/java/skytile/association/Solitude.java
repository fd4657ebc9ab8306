package skytile.association;

import skytile.sky.Vector;

/** Looks for another detection within an arcminute of one. */
final class Solitude extends NearestSearch {
  private static final double LIMIT = Vector.chordSquaredOf(60);

  private final Detections detections;
  private final int seeker;
  private boolean hasCompany;

  private Solitude(Detections detections, int seeker) {
    super(detections.index());
    this.detections = detections;
    this.seeker = seeker;
  }

  static boolean isAlone(Detections detections, int detection) {
    Solitude search = new Solitude(detections, detection);
    search.search(detections.cell(detection), LIMIT);
    return !search.hasCompany;
  }

  @Override
  double visit(int other, double limit) {
    hasCompany |=
        other != seeker && detections.chordSquared(seeker, detections.vector(other)) < LIMIT;
    return hasCompany ? 0 : limit;
  }
}
