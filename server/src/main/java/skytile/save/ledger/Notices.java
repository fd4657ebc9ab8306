package skytile.save.ledger;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import skytile.exposure.Rider;

/**
 * A survey's newest notices, in order. Those of a timeline only ever grow, so a timeline and a
 * number name one notice for good. The ledger adds them as it applies its commands.
 */
public final class Notices {
  /** The kinds of declaration that concern one subscriber alone, and so make no notice. */
  public static final String GROUP = "group";

  public static final String TOPIC = "topic";

  /** Holds about 7,000 withdrawals. Past it the oldest notices are forgotten. */
  static final int MAX_CHARS = 1 << 20;

  private final Deque<Notice> kept = new ArrayDeque<>();
  private int chars;

  /** With the forks among them. */
  public static List<Notice> withForks(List<Notice> stored, Timelines timelines) {
    Map<Long, List<Notice>> byTimeline =
        stored.stream().collect(Collectors.groupingBy(Notice::timeline));
    List<Notice> all = new ArrayList<>();
    for (SurveyTimeline next : timelines.all()) {
      if (next.cause() != SurveyTimeline.Cause.FOUNDING) {
        all.add(new Notice(next.id(), 0, next.forkedAfter(), new Notice.Forked(next)));
      }
      all.addAll(byTimeline.getOrDefault(next.id(), List.of()));
    }
    return all;
  }

  List<Notice> all() {
    return List.copyOf(kept);
  }

  /** Those of a snapshot or a backup. */
  void putBack(List<Notice> earlier) {
    earlier.forEach(this::keep);
  }

  void add(long timeline, long lastSaved, Rider rider) {
    add(
        timeline,
        lastSaved,
        switch (rider) {
          case Rider.NewColumn it -> new Notice.ColumnAdded(it.column());
          case Rider.Withdrawal it ->
              new Notice.Withdrawn(it.exposureId(), it.chips(), it.reason());
        });
  }

  void add(long timeline, LoggedDeclaration change) {
    if (!change.kind().equals(GROUP) && !change.kind().equals(TOPIC) && !Skips.isTidying(change)) {
      var subject = new Notice.Declared(change.kind(), change.name(), change.document());
      add(timeline, change.afterExposure(), subject);
    }
  }

  private void add(long timeline, long lastSaved, Notice.Subject subject) {
    Notice last = kept.peekLast();
    long number = last != null && last.timeline() == timeline ? last.number() + 1 : 1;
    keep(new Notice(timeline, number, lastSaved, subject));
  }

  private void keep(Notice next) {
    kept.add(next);
    chars += next.chars();
    while (chars > MAX_CHARS) {
      chars -= kept.remove().chars();
    }
  }
}
