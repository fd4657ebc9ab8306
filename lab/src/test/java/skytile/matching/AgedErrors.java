package skytile.matching;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import skytile.matching.AgedSky.Kind;
import skytile.matching.MainObjects.Match;

/** A rule's errors in the last tenth of an {@link AgedSky}'s visits, in percent of each kind. */
final class AgedErrors {
  private static final class Tally {
    int detections;
    int split;
    int merged;
    int firsts;
    int firstsWithHistory;
    int sources;
    int junkHeld;
  }

  private final Map<Kind, Tally> tallies = new EnumMap<>(Kind.class);

  AgedErrors(AgedSky.Survey survey, MatchRule rule) throws InterruptedException {
    List<Match> matches = new ArrayList<>();
    BitSet seen = new BitSet();
    LongSet founded = new LongOpenHashSet();
    int firstLateMatch = 0;
    for (KnownExposure visit : survey.visits()) {
      boolean isLate = visit.exposure().id() > 0.9 * survey.visits().size();
      long[] objectIds = rule.decide(visit.exposure()).objectIds();
      for (int row = 0; row < objectIds.length; row++) {
        int source = (int) visit.sources()[row];
        matches.add(new Match(source, objectIds[row]));
        if (isLate && !seen.get(source)) {
          Tally tally = tally(survey.kinds().get(source));
          tally.firsts++;
          tally.firstsWithHistory += founded.contains(objectIds[row]) ? 1 : 0;
        }
        seen.set(source);
      }
      founded.addAll(LongArrayList.wrap(objectIds));
      firstLateMatch = isLate ? firstLateMatch : matches.size();
    }
    MainObjects main = new MainObjects(matches);
    for (Match match : matches.subList(firstLateMatch, matches.size())) {
      Tally tally = tally(survey.kinds().get((int) match.source()));
      tally.detections++;
      tally.split += main.isSplit(match) ? 1 : 0;
      tally.merged += main.isMerged(match) ? 1 : 0;
    }
    survey.kinds().forEach(kind -> tally(kind).sources++);
    for (Match match : matches) {
      if (survey.kinds().get((int) match.source()) == Kind.JUNK) {
        tally(survey.kinds().get((int) main.sourceOf(match.object()))).junkHeld++;
      }
    }
  }

  private Tally tally(Kind kind) {
    return tallies.computeIfAbsent(kind, _ -> new Tally());
  }

  /** Sources whose first detection joined an older object. */
  double falseHistories(Kind kind) {
    return 100.0 * tally(kind).firstsWithHistory / tally(kind).firsts;
  }

  /** How many pieces of evenly spread junk each such source's objects hold after all visits. */
  double junkInHistory(Kind kind) {
    return (double) tally(kind).junkHeld / tally(kind).sources;
  }

  double split(Kind kind) {
    return 100.0 * tally(kind).split / tally(kind).detections;
  }

  double merged(Kind kind) {
    return 100.0 * tally(kind).merged / tally(kind).detections;
  }
}
