package skytile.serve.topics;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import skytile.save.access.DatedOutlook;
import skytile.save.access.LedgerClient;
import skytile.save.ledger.EarlierLoss;
import skytile.save.ledger.Outlook;
import skytile.world.Await;

class HeardOutlookTest {
  private volatile DatedOutlook mirrors = new DatedOutlook(Outlook.EARLIER, Optional.empty());

  @Test
  void aRewoundMirrorOfReleaseFourIsInDoubtUntilItsListenerHasHadTheLoss() throws Exception {
    var ledger =
        (LedgerClient)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {LedgerClient.class},
                (_, _, _) -> Optional.of(mirrors));
    List<Outlook> told = new CopyOnWriteArrayList<>();
    HeardOutlook heard = new HeardOutlook(ledger);
    heard.start(told::add);
    var _ = heard.refresh().join();
    assertThat(heard.knowsLosses()).as("before any upstream has answered").isFalse();

    List<EarlierLoss> losses = List.of(new EarlierLoss(61_000, 6));
    Outlook lost = new Outlook(0, Outlook.EARLIER.edition(), List.of(), List.of(), losses);
    mirrors = new DatedOutlook(lost, Optional.of(0L));
    assertThat(heard.knowsLosses()).isFalse();
    heard.hearOf(lost.mark());

    Await.until("the listener to have had the loss", heard::knowsLosses);
    assertThat(told).containsExactly(Outlook.EARLIER, lost);
  }
}
