package skytile.save.ledger;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import skytile.cluster.FeatureLevel;
import skytile.cluster.Peers;
import skytile.cluster.Request;
import skytile.world.BadInput;
import skytile.world.Futures;

/** The leader's side of {@link SurveyDeclarations}. The control thread owns it. */
public final class DeclarationService {
  /**
   * Sets or removes a document, and answers with all declarations. A repeat changes nothing. It
   * fails as {@code BadInput} if there is no room.
   *
   * @param document empty to remove it
   * @param ifNumber unless the declaration that stands has this number, or none stands and this is
   *     0, nothing changes. {@link #isMetBy} the answer tells whether it did
   * @param ifLast likewise, for the number of the last change of any kind
   */
  public record Declare(
      String kind,
      String name,
      Optional<String> document,
      Optional<Long> ifNumber,
      Optional<Long> ifLast)
      implements Request<SurveyDeclarations> {
    public Declare(String kind, String name, Optional<String> document, Optional<Long> ifNumber) {
      this(kind, name, document, ifNumber, Optional.empty());
    }

    public boolean isMetBy(SurveyDeclarations all) {
      return all.find(kind, name).flatMap(LoggedDeclaration::document).equals(document);
    }
  }

  private final LedgerStateMachine stateMachine;

  public DeclarationService(
      LedgerStateMachine stateMachine, Peers peers, TimelineService timelines) {
    this.stateMachine = stateMachine;
    peers.handleOnLoop(Declare.class, order -> timelines.whenSettled(() -> declare(order)));
  }

  /** If another change takes the number first, this one is void, and is judged again. */
  private CompletableFuture<SurveyDeclarations> declare(Declare order) {
    Ledger ledger = stateMachine.ledger();
    if (!ledger.has(FeatureLevel.TIMELINES)) {
      return Futures.unavailable("the leader has yet to log the feature level");
    }
    SurveyDeclarations all = ledger.declarations();
    long standing = all.find(order.kind(), order.name()).map(LoggedDeclaration::number).orElse(0L);
    if (order.isMetBy(all)
        || order.ifNumber().orElse(standing) != standing
        || order.ifLast().orElse(all.last()) != all.last()) {
      return completedFuture(all);
    }
    LoggedDeclaration next =
        new LoggedDeclaration(
            all.last() + 1, ledger.lastSaved(), order.kind(), order.name(), order.document());
    Optional<String> objection = all.objection(next);
    if (objection.isPresent()) {
      throw new BadInput(objection.get());
    }
    return stateMachine
        .record(new Command.Declare(next))
        .thenCompose(
            _ ->
                stateMachine.ledger().declarations().last() >= next.number()
                    ? declare(order)
                    : Futures.unavailable("the ledger changed meanwhile"));
  }
}
