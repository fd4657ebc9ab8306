package skytile.bench;

import java.util.stream.IntStream;

/**
 * When each of a night's exposures sets out. They follow each other an interval apart, but for a
 * run of crowded ones in the middle, which keeps the survey's own cadence. A quarter of the way
 * through, an outage holds some back, and they all set out with the first one after it.
 */
record NightTimetable(
    int slots, int crowded, int heldBack, double intervalSeconds, double cadenceSeconds) {
  int firstCrowded() {
    return Math.min(slots / 2, slots - crowded);
  }

  boolean isCrowded(int slot) {
    return slot >= firstCrowded() && slot < firstCrowded() + crowded;
  }

  /** The crowded exposure at whose acknowledgment a node may be lost. */
  int peak() {
    return firstCrowded() + (crowded - 1) / 2;
  }

  int firstAfterOutage() {
    return slots / 4 + heldBack;
  }

  boolean isHeldBack(int slot) {
    return slot >= slots / 4 && slot < firstAfterOutage();
  }

  double secondsUntil(int slot) {
    return IntStream.rangeClosed(1, isHeldBack(slot) ? firstAfterOutage() : slot)
        .mapToDouble(this::secondsBefore)
        .sum();
  }

  /** The exposure after the last crowded one also waits a whole cadence. */
  double secondsBefore(int slot) {
    return isCrowded(slot) || isCrowded(slot - 1) ? cadenceSeconds : intervalSeconds;
  }
}
