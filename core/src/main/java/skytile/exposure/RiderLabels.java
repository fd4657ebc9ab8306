package skytile.exposure;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.LongPredicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * How a receipt names an exposure's riders. They are spelt out, so that a cluster that has lost one
 * can say which. A loss can pile up more than fit, and the oldest then form a {@link Bundle}.
 */
public final class RiderLabels {
  /** Two receipts must fit in the line of a request. */
  public static final int MAX_CHARS = 12_000;

  private static final Comparator<Rider> BY_LABEL = Comparator.comparing(Rider::label);

  /**
   * Names a set of withdrawals.
   *
   * @param sum of the first 128 bits of each label's SHA-256, without sign or overflow
   * @param sketch of the last 64 of those bits
   */
  public record Bundle(int count, BigInteger sum, SetSketch sketch) {
    private static final Pattern LABEL =
        Pattern.compile("withdrawals~([1-9]\\d{0,8})~([0-9a-f]{1,40})~(" + SetSketch.TEXT + ")");

    static Bundle of(List<Rider> riders) {
      return new Bundle(
          riders.size(),
          riders.stream().map(Bundle::hash).reduce(BigInteger.ZERO, BigInteger::add),
          sketchOf(riders));
    }

    private static SetSketch sketchOf(List<Rider> riders) {
      return SetSketch.of(riders.stream().mapToLong(it -> hash(it).longValue()));
    }

    public static Optional<Bundle> in(String label) {
      return Optional.of(LABEL.matcher(label))
          .filter(Matcher::matches)
          .map(
              it ->
                  new Bundle(
                      Integer.parseInt(it.group(1)),
                      new BigInteger(it.group(2), 16),
                      SetSketch.parse(it.group(3))));
    }

    String label() {
      return "withdrawals~" + count + "~" + sum.toString(16) + "~" + sketch.text();
    }

    /**
     * Its riders as their exposure has them, if they are here in any order. Among more others than
     * the sketch can tell, they must lie side by side.
     */
    public Optional<List<Rider>> findAmong(List<Rider> riders) {
      return findRun(riders).or(() -> withoutStrangers(riders).flatMap(this::findRun));
    }

    private Optional<List<Rider>> withoutStrangers(List<Rider> riders) {
      int strangers = riders.size() - count;
      if (strangers < 1 || strangers > SetSketch.CAPACITY) {
        return Optional.empty();
      }
      LongPredicate isStranger = sketch.strangersIn(sketchOf(riders), strangers);
      return Optional.of(
          riders.stream().filter(it -> !isStranger.test(hash(it).longValue())).toList());
    }

    private Optional<List<Rider>> findRun(List<Rider> riders) {
      BigInteger running = BigInteger.ZERO;
      for (int end = 1; end <= riders.size(); end++) {
        running = running.add(hash(riders.get(end - 1)));
        if (end >= count) {
          if (running.equals(sum)) {
            return Optional.of(riders.subList(end - count, end).stream().sorted(BY_LABEL).toList());
          }
          running = running.subtract(hash(riders.get(end - count)));
        }
      }
      return Optional.empty();
    }

    private static BigInteger hash(Rider rider) {
      return new BigInteger(
          1, ContentHash.sha256().digest(rider.label().getBytes(US_ASCII)), 0, 16);
    }
  }

  private RiderLabels() {}

  static List<String> of(List<Rider> carried) {
    int bundled = surplus(carried);
    return Stream.concat(
            bundled == 0
                ? Stream.empty()
                : Stream.of(Bundle.of(carried.subList(0, bundled)).label()),
            carried.stream().skip(bundled).map(Rider::label))
        .toList();
  }

  /**
   * Puts riders in the order in which an exposure carries them. If there is a bundle, it holds no
   * column, and is sorted, so that an operator may give its orders again in any order.
   */
  public static List<Rider> arranged(List<Rider> oldestFirst) {
    List<Rider> riders = new ArrayList<>(oldestFirst);
    if (surplus(riders) > 0) {
      riders.sort(Comparator.comparing(Rider.NewColumn.class::isInstance));
      riders.subList(0, surplus(riders)).sort(BY_LABEL);
    }
    return List.copyOf(riders);
  }

  /** How many of the first must go into a bundle, so that the others fit. */
  public static int surplus(List<Rider> riders) {
    int left = riders.size();
    for (int room = MAX_CHARS; left > 0; left--) {
      room -= riders.get(left - 1).label().length();
      if (room < 0) {
        break;
      }
    }
    return left;
  }
}
