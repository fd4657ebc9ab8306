package skytile.telescope;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import skytile.telescope.Deliveries.Delivery;

/** Finds in an arrival what the cluster acknowledged and has lost. The log vouches for that. */
record LostExposures(SentLog sent, SavedExposures register, Deliveries deliveries) {
  /** A table of many exposures may have lost only its last ones. */
  Optional<Receipts.Content> firstOf(Arrival arrival, long afterId) throws InterruptedException {
    List<Receipts.Content> own =
        sent.receipts.after(afterId).stream()
            .filter(it -> it.name().equals(arrival.name()))
            .toList();
    long lastSaved = own.isEmpty() ? afterId : register.lastId();
    return own.stream().filter(it -> it.id() > lastSaved).findFirst();
  }

  /**
   * Reads it as it was saved, for the caller to close. The result is empty if it agrees with the
   * log but holds more, as a table does whose sending the loss interrupted.
   *
   * @throws Hold if it would give other alerts
   */
  Optional<Delivery> read(Arrival arrival, Receipts.Content lost)
      throws Hold, IOException, InterruptedException {
    Receipts.Content other = lost;
    for (Parcel form : deliveries.earlierForms(arrival, sent.missingChipsOf(lost))) {
      Delivery delivery;
      try {
        delivery = deliveries.readAgain(arrival, form);
      } catch (Hold notThisForm) {
        continue;
      }
      boolean wasLost = false;
      try {
        wasLost = delivery.wasLost();
        if (wasLost) {
          return Optional.of(delivery);
        }
        Optional<Receipts.Content> contradicted = delivery.contradicted();
        if (delivery.isNew() && contradicted.isEmpty()) {
          return Optional.empty();
        }
        other = contradicted.orElse(other);
      } finally {
        if (!wasLost) {
          delivery.close();
        }
      }
    }
    throw Hold.forAPerson(arrival, sent.receipts.describe(other));
  }
}
