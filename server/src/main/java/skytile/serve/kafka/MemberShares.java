package skytile.serve.kafka;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import skytile.cluster.Peers;
import skytile.cluster.Request;
import skytile.cluster.Timeouts;
import skytile.wire.Tag;

/**
 * The partitions of kafka-python's group members, which the coordinator tells every live node. A
 * fetch names neither its member nor what that fetches elsewhere, and {@link StaleView} needs both.
 * They are only hints, which may be lost. Any thread may use it.
 */
public final class MemberShares {
  /** A member's heartbeat has its share told again after this long. */
  static final Duration RETELL = Duration.ofSeconds(30);

  /** It outlasts a change of coordinator. */
  static final Duration LIFE = Duration.ofMinutes(2);

  /** Of members and their partitions together. The oldest give way. */
  static final int MAX_SIZE = 1 << 14;

  /** A member with more is not noted, since it fetches from every node. */
  private static final int MAX_PARTS = 256;

  /** A partition of a topic. */
  @Tag("KafkaPart")
  public record Part(String topic, int partition) {}

  /**
   * What a member has been assigned.
   *
   * @param member a hash of its id
   * @param client a hash of its address and its client id. Members may share it
   */
  public record TellShare(long member, long client, List<Part> parts)
      implements Request.Live<Boolean> {}

  private record Heard(TellShare share, long atNanos) {}

  private final LongSupplier nanos;
  private final Consumer<TellShare> tellOthers;
  private final SequencedMap<Long, Heard> byMember = new LinkedHashMap<>();
  private int size;

  MemberShares(LongSupplier nanos, Consumer<TellShare> tellOthers) {
    this.nanos = nanos;
    this.tellOthers = tellOthers;
  }

  /** The supplier gives the nodes that are live. One of release 5.0 declines to listen. */
  public static MemberShares among(Peers peers, Supplier<List<Integer>> live) {
    var shares =
        new MemberShares(
            System::nanoTime,
            share -> {
              for (int node : live.get()) {
                if (node != peers.self()) {
                  var _ = peers.call(node, share, Timeouts.ANSWER);
                }
              }
            });
    peers.handle(
        TellShare.class,
        share -> {
          shares.hear(share);
          return CompletableFuture.completedFuture(true);
        });
    return shares;
  }

  void tell(TellShare share) {
    TellShare told =
        share.parts.size() > MAX_PARTS
            ? new TellShare(share.member, share.client, List.of())
            : share;
    hear(told);
    tellOthers.accept(told);
  }

  /** Hears a member's heartbeat. */
  void renew(long member) {
    find(member).filter(it -> isOlder(it, RETELL)).map(Heard::share).ifPresent(this::tell);
  }

  synchronized void hear(TellShare share) {
    forget(share.member);
    if (!share.parts.isEmpty()) {
      byMember.putLast(share.member, new Heard(share, nanos.getAsLong()));
      size += 1 + share.parts.size();
    }
    forgetOld();
  }

  /** Whether this member is known to have no such partition. */
  boolean hasNone(long member, Predicate<Part> hasMoved) {
    return find(member).filter(it -> it.share.parts.stream().noneMatch(hasMoved)).isPresent();
  }

  /**
   * The same for whoever has fetched these, of those that are served here. Of the members that look
   * alike and have them all, it may be any with the fewest others here.
   */
  boolean hasNone(
      long client, Set<Part> fetched, Predicate<Part> isHere, Predicate<Part> hasMoved) {
    var byCountHere =
        sharesOf(client).stream()
            .filter(it -> it.containsAll(fetched))
            .collect(groupingBy(it -> it.stream().filter(isHere).count(), TreeMap::new, toList()));
    return !byCountHere.isEmpty()
        && byCountHere.firstEntry().getValue().stream().flatMap(List::stream).noneMatch(hasMoved);
  }

  private synchronized List<List<Part>> sharesOf(long client) {
    forgetOld();
    return byMember.values().stream()
        .filter(it -> it.share.client == client)
        .map(it -> it.share.parts)
        .toList();
  }

  private synchronized Optional<Heard> find(long member) {
    forgetOld();
    return Optional.ofNullable(byMember.get(member));
  }

  private void forgetOld() {
    while (size > MAX_SIZE || (size > 0 && isOlder(byMember.firstEntry().getValue(), LIFE))) {
      forget(byMember.firstEntry().getKey());
    }
  }

  private void forget(long member) {
    Heard old = byMember.remove(member);
    size -= old == null ? 0 : 1 + old.share.parts.size();
  }

  private boolean isOlder(Heard heard, Duration age) {
    return nanos.getAsLong() - heard.atNanos >= age.toNanos();
  }
}
