package skytile.mirror.feed;

import static java.util.Comparator.comparing;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skytile.cluster.Timeouts;
import skytile.world.World;

/**
 * The upstreams that a mirror follows at once. One that fails, or lags while another could be
 * tried, gives its place to the one that has waited longest. The control thread owns this.
 */
final class UpstreamLinks {
  private static final Logger LOG = LoggerFactory.getLogger(UpstreamLinks.class);
  private static final int AT_ONCE = 3;

  /** A word that has come round through this mirror and another is at least so much older. */
  private static final long TWO_HOPS_MILLIS = 1800;

  private final World world;
  private final FeedSources sources;
  private final int connections;
  private final UpstreamLink.Reader reader;
  private final Consumer<String> onTrouble;
  private final long startNanos;
  private final List<UpstreamLink> links = new ArrayList<>();
  private final List<String> spare = new ArrayList<>();

  /** What was last logged of each upstream. */
  private final Map<String, String> logged = new HashMap<>();

  private Optional<UpstreamLink> preferred = Optional.empty();

  UpstreamLinks(
      World world,
      FeedSources sources,
      int connections,
      UpstreamLink.Reader reader,
      Consumer<String> onTrouble) {
    this.world = world;
    this.sources = sources;
    this.connections = connections;
    this.reader = reader;
    this.onTrouble = onTrouble;
    startNanos = world.loop().nanoTime();
  }

  /** Judges the links, and fills their places. It is called a few times a second. */
  void tend() {
    List<String> urls = sources.urls();
    spare.retainAll(urls);
    List<String> unseen = new ArrayList<>(urls);
    unseen.removeAll(spare);
    links.forEach(link -> unseen.remove(link.url));
    // Mirrors that were given the same list must not all follow its first nodes.
    Collections.shuffle(unseen, world.random());
    spare.addAll(0, unseen);
    for (UpstreamLink link : List.copyOf(links)) {
      link.closeStalledConnections();
      Optional<String> lag = link.lastingLag();
      if (link.isSilent()) {
        leave(link, "it is silent");
      } else if (lag.isPresent() && !spare.isEmpty()) {
        leave(link, lag.get());
      } else if (lag.isPresent()) {
        trouble(link, lag.get());
      }
    }
    while (links.size() < AT_ONCE && !spare.isEmpty()) {
      UpstreamLink link = new UpstreamLink(world.loop(), sources, spare.removeFirst(), reader);
      links.add(link);
      link.poll();
    }
    // In this order, mirrors of the same relays ask each for the same slices.
    links.sort(comparing(link -> link.url));
    choosePreferred();
  }

  /** Hears that a link has brought its first news. */
  void greeted(UpstreamLink link) {
    if (link.lag().isEmpty() && !"".equals(logged.put(link.url, ""))) {
      LOG.info("following {} past exposure {}", link.url, reader.heardOf());
    }
    choosePreferred();
  }

  private void choosePreferred() {
    List<UpstreamLink> usable = usable();
    if (preferred.filter(usable::contains).isEmpty()) {
      preferred =
          usable.isEmpty()
              ? Optional.empty()
              : Optional.of(usable.get(world.random().nextInt(usable.size())));
    }
    sources.prefer(
        Stream.concat(preferred.stream(), usable.stream()).distinct().map(it -> it.url).toList(),
        links.stream()
            .filter(it -> it.isGreeted() && !usable.contains(it))
            .map(it -> it.url)
            .toList());
  }

  void leave(UpstreamLink link, String why) {
    trouble(link, why);
    link.close();
    links.remove(link);
    spare.add(link.url);
    choosePreferred();
  }

  void trouble(UpstreamLink link, String why) {
    if (!why.equals(logged.put(link.url, why))) {
      LOG.warn("{}: {}", link.url, why);
    }
    onTrouble.accept(link.url + ": " + why);
  }

  /**
   * The current ones that are nearest to the cluster, since a mirror that is further may follow
   * this one. Without any, it is all that answer, since they may still have older files.
   */
  List<UpstreamLink> usable() {
    List<UpstreamLink> current = links.stream().filter(UpstreamLink::isCurrent).toList();
    long nearest = current.stream().mapToLong(UpstreamLink::wordAgeMillis).min().orElse(0);
    return current.isEmpty()
        ? links.stream().filter(UpstreamLink::isGreeted).toList()
        : current.stream().filter(it -> it.wordAgeMillis() < nearest + TWO_HOPS_MILLIS).toList();
  }

  /** Whether the mirror has just started, and some upstreams may yet come to take their share. */
  boolean areOpening() {
    return !world.loop().hasPassed(Timeouts.SILENT, startNanos)
        && !links.stream().allMatch(UpstreamLink::isGreeted);
  }

  List<DataConnection> connections(List<UpstreamLink> of) {
    int each = Math.ceilDiv(connections, Math.max(1, Math.min(AT_ONCE, sources.urls().size())));
    return of.stream().flatMap(link -> link.connections(each).stream()).toList();
  }
}
