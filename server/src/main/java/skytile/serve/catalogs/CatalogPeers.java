package skytile.serve.catalogs;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import skytile.catalog.CatalogShelf;
import skytile.cluster.ClusterMap;
import skytile.cluster.FeatureLevel;
import skytile.cluster.Member;
import skytile.cluster.Peers;
import skytile.cluster.Timeouts;
import skytile.save.access.CatalogRequests.GetCatalogFile;
import skytile.save.access.CatalogRequests.HoldCatalog;
import skytile.save.access.CatalogRequests.HoldsCatalogs;
import skytile.save.access.LedgerClient;
import skytile.save.ledger.SurveyDeclarations;
import skytile.serve.http.Call;
import skytile.world.Futures;
import skytile.world.Unavailable;

/** Both ends of what nodes ask each other about catalogues. */
public final class CatalogPeers {
  private final Peers peers;
  private final LedgerClient ledger;
  private final CatalogKeeper keeper;

  /** The keeper's thread alone uses it. */
  private int lastGiver;

  /** Files are read on the executor. */
  public CatalogPeers(
      Peers peers,
      LedgerClient ledger,
      CatalogShelf shelf,
      LongSupplier spareBytes,
      Executor threads) {
    this.peers = peers;
    this.ledger = ledger;
    lastGiver = peers.self();
    keeper =
        new CatalogKeeper(shelf, this::declarations, this::fetch, spareBytes, System::nanoTime);
    peers.handle(
        GetCatalogFile.class,
        ask -> CompletableFuture.supplyAsync(() -> shelf.read(ask.hash()), threads));
    peers.handle(
        HoldCatalog.class,
        ask -> CompletableFuture.supplyAsync(() -> keeper.hold(ask.hash()), threads));
    peers.handle(
        HoldsCatalogs.class,
        ask -> CompletableFuture.completedFuture(keeper.holdsAllAsOf(ask.declaration())));
  }

  public CatalogKeeper keeper() {
    return keeper;
  }

  /** While any member runs release 4, nothing can have been declared. */
  private SurveyDeclarations declarations() {
    return Call.await(ledger.allHave(FeatureLevel.TIMELINES))
        ? Call.await(ledger.declarations())
        : SurveyDeclarations.NONE;
  }

  /** Asks the node that gave the last file, then the others of this zone, and then the rest. */
  private byte[] fetch(String file) {
    ClusterMap map = ledger.map().orElseGet(() -> Call.await(ledger.freshMap()));
    String zone = map.member(peers.self()).map(Member::zone).orElse("");
    List<Member> others = new ArrayList<>(map.members());
    Collections.rotate(others, -peers.self());
    others.removeIf(it -> it.id() == peers.self());
    others.sort(
        Comparator.comparing((Member it) -> it.id() != lastGiver)
            .thenComparing(it -> !it.zone().equals(zone)));
    for (Member other : others) {
      byte[] bytes =
          peers.call(other.id(), new GetCatalogFile(file)).exceptionally(_ -> null).join();
      if (bytes != null) {
        lastGiver = other.id();
        return bytes;
      }
    }
    throw new Unavailable("no node gives its file " + file + ". If none has it, add it again");
  }

  /**
   * Has every member fetch a catalogue, and gives them a moment. Throws {@link Unavailable} unless
   * this node and a majority of the voters then have it synced.
   */
  void requireHeld(String catalog) {
    ClusterMap map = Call.await(ledger.freshMap());
    Set<Integer> lacking = new HashSet<>(map.members().stream().map(Member::id).toList());
    lacking.add(peers.self());
    long endNanos = System.nanoTime() + Timeouts.LATE.toNanos() / 2;
    for (; ; LockSupport.parkNanos(Timeouts.RETRY.toNanos())) {
      List<Integer> asked = List.copyOf(lacking);
      List<Boolean> answers =
          Futures.all(asked.stream().map(it -> holds(it, catalog)).toList()).join();
      lacking.removeIf(node -> answers.get(asked.indexOf(node)));
      if (lacking.isEmpty() || System.nanoTime() - endNanos > 0) {
        break;
      }
    }
    long holding = map.voters().stream().filter(node -> !lacking.contains(node)).count();
    if (2 * holding <= map.voters().size() || lacking.contains(peers.self())) {
      throw new Unavailable(
          "%s of the %s voters have the whole catalog so far, and the nodes %s lack it"
              .formatted(holding, map.voters().size(), lacking));
    }
  }

  private CompletableFuture<Boolean> holds(int node, String catalog) {
    return peers.call(node, new HoldCatalog(catalog), Timeouts.LATE).exceptionally(_ -> false);
  }
}
