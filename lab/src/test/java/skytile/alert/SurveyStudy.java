package skytile.alert;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import skytile.exposure.Exposure;
import skytile.sky.Vector;
import skytile.survey.SimulatedDetection;
import skytile.survey.SimulatedSurvey;
import skytile.survey.SourceKind;
import skytile.survey.SurveyPlan;

/**
 * Prints how well both scores do on one field of the survey simulator, with each source's
 * detections joined by truth. Arguments: seed, detections an exposure, visits (3 days apart).
 */
final class SurveyStudy {
  private record Scored(SourceKind kind, boolean isFirst, float score) {}

  private static final class Track {
    final SourceKind kind;
    final Vector anchor;
    final List<Campaign.Point> points = new ArrayList<>();
    int flagged;

    Track(SimulatedDetection first) {
      kind = first.kind();
      anchor = first.position().vector();
    }
  }

  private final Map<Long, Track> tracks = new HashMap<>();
  private final List<Scored> scored = new ArrayList<>();
  private final History history = new History();

  SurveyStudy(long seed, int detections, int visits) {
    SimulatedSurvey survey =
        new SimulatedSurvey(new SurveyPlan(seed, detections, 1, 0, 1, 3, false));
    for (int id = 1; id <= visits; id++) {
      SimulatedSurvey.Observation seen = survey.observe(id);
      seen.truth().forEach(sighting -> add(seen.exposure(), sighting));
    }
  }

  static void main(String[] args) {
    SurveyStudy study =
        new SurveyStudy(
            Long.parseLong(args[0]), Integer.parseInt(args[1]), Integer.parseInt(args[2]));
    System.out.printf(
        "score's AUC: %.4f, on first detections %.4f%n", study.auc(), study.auc(Scored::isFirst));
    OutburstStudy.printCurve(study.tally(Double.POSITIVE_INFINITY));
    OutburstStudy.printRow("whole history", study.tally(Double.POSITIVE_INFINITY));
    OutburstStudy.printRow("30 days", study.tally(30));
  }

  private void add(Exposure exposure, SimulatedDetection seen) {
    // An asteroid has moved on by the next visit, so each of its detections starts an object.
    long key = seen.sourceId() + (seen.kind() == SourceKind.ASTEROID ? exposure.id() : 0);
    Track track = tracks.computeIfAbsent(key, _ -> new Track(seen));
    double day = exposure.mjd() - SimulatedSurvey.FIRST_MJD;
    if (!track.points.isEmpty() && track.points.getLast().day() == day) {
      return;
    }
    history.size = 0;
    history.flagged = track.flagged;
    track.points.forEach(point -> ScoreTally.append(history, point));
    history.sortByTime(day);
    int band = exposure.band().code();
    double snr = Exposure.strength(seen.flux(), seen.fluxErr());
    double arcsec = track.anchor.separationArcsec(seen.position().vector());
    float score =
        Score.RECIPE_2.of(
            snr, seen.flags(), arcsec, history.flaggedShare(), Summary.of(history, day, band));
    scored.add(new Scored(seen.kind(), history.size == 0, score));
    track.points.add(new Campaign.Point(day, band, seen.flux(), seen.fluxErr()));
    track.flagged += seen.flags() == 0 ? 0 : 1;
  }

  /** The chance that a real source's alert outscores an artefact's, with a tie counting half. */
  double auc() {
    return auc(_ -> true);
  }

  private double auc(Predicate<Scored> among) {
    double[] real = scores(among.and(each -> !each.kind.isArtefact()));
    double[] artefacts = scores(among.and(each -> each.kind.isArtefact()));
    double wins = 0;
    int below = 0;
    int notAbove = 0;
    for (double score : real) {
      while (below < artefacts.length && artefacts[below] < score) {
        below++;
      }
      while (notAbove < artefacts.length && artefacts[notAbove] <= score) {
        notAbove++;
      }
      wins += (below + notAbove) / 2.0;
    }
    return wins / real.length / artefacts.length;
  }

  private double[] scores(Predicate<Scored> among) {
    double[] scores = scored.stream().filter(among).mapToDouble(Scored::score).toArray();
    Arrays.sort(scores);
    return scores;
  }

  private ScoreTally tally(double memoryDays) {
    List<ScoreTally.Best> outbursts = new ArrayList<>();
    List<ScoreTally.Best> others = new ArrayList<>();
    tracks.forEach(
        (id, track) -> {
          // The first two traits of an outburst, as Kind draws them.
          SplittableRandom traits = new SplittableRandom(id);
          double onset = traits.nextDouble(-100, 700);
          double halfRisen = onset + traits.nextDouble(20, 200) / 2;
          Campaign.Curve curve = new Campaign.Curve(track.points, onset, halfRisen);
          if (track.kind != SourceKind.OUTBURST) {
            others.add(ScoreTally.best(track.kind.name(), curve, memoryDays));
          } else if (onset >= 0 && halfRisen <= track.points.getLast().day()) {
            outbursts.add(ScoreTally.best(track.kind.name(), curve, memoryDays));
          }
        });
    return new ScoreTally(outbursts, others);
  }
}
