package skytile.save.ledger;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import skytile.exposure.Column;
import skytile.exposure.Edition;
import skytile.exposure.ExposureRecord;
import skytile.exposure.HistoryDigest;
import skytile.exposure.Premises;
import skytile.exposure.Rider;
import skytile.exposure.RiderLabels;
import skytile.exposure.SubsetKey;
import skytile.exposure.UploadReceipt;

/**
 * Gives each exposure its recipe, its riders and its past, from the feature level of editions on. A
 * new exposure gets the level's recipe and the riders that wait. One that is sent again gets just
 * what its receipt names. This is part of the {@link Ledger}, so it reads nothing but the log.
 */
final class Editions {
  private static final String SCATTERED =
      ". If all are given, too many others wait among them. Then give once more just the"
          + " withdrawals that this exposure took, in any order";

  private final Register register;
  private final WaitingRiders riders;
  private final EarlierLosses losses;
  private final BooleanSupplier hasRecovery;
  private final BooleanSupplier hasCorrections;

  Editions(
      Register register,
      WaitingRiders riders,
      EarlierLosses losses,
      BooleanSupplier hasRecovery,
      BooleanSupplier hasCorrections) {
    this.hasCorrections = hasCorrections;
    this.register = register;
    this.riders = riders;
    this.losses = losses;
    this.hasRecovery = hasRecovery;
  }

  /** The answer to an upload whose id is taken, unless it was read under the same columns. */
  Optional<Admission> otherColumns(Terms terms, long takenId) {
    return otherColumns(
        terms,
        Edition.of(
                0,
                register.riders().stream()
                    .filter(it -> it.exposureId() <= takenId)
                    .map(Rider.Carried::rider))
            .columns());
  }

  private static Optional<Admission> otherColumns(Terms terms, List<Column> columns) {
    return terms.columns().equals(columns)
        ? Optional.empty()
        : Optional.of(new Admission.OtherColumns(columns));
  }

  /**
   * Why an upload that comes next may not be saved with this past, if the level has that recipe.
   */
  Optional<Admission> refusal(Command.Save save, HistoryDigest past, int recipe) {
    Terms terms = save.given();
    return terms
        .objection(save.exposure(), past, register::endsWith, recipe)
        .or(() -> terms.receipt().flatMap(this::fallingRecipe))
        .or(() -> terms.receipt().flatMap(this::missingRiders))
        .<Admission>map(Admission.Conflict::new)
        .or(() -> otherColumns(terms, riders.edition(recipe, ridersOf(save)).columns()))
        .or(() -> terms.otherContent(save.exposure()).map(Admission.Conflict::new));
  }

  /**
   * Whether an upload that is not yet next was read as it will have to be. A receipt does not name
   * the columns that unsaved predecessors bring, but it names the content.
   */
  boolean isReadAsForeseen(Command.Save save, int recipe) {
    Terms terms = save.given();
    return terms.receipt().isPresent()
        ? terms.otherContent(save.exposure()).isEmpty()
        : terms.columns().equals(riders.edition(recipe, ridersOf(save)).columns());
  }

  /** No history has a recipe that falls, and nothing in a receipt of 4.0 covers its recipe. */
  private Optional<String> fallingRecipe(UploadReceipt receipt) {
    return register
        .last()
        .filter(last -> last.recipe() > receipt.recipe())
        .map(
            last ->
                ("the receipt of exposure %s names recipe %s, which cannot follow recipe %s. It is"
                        + " not the text that an upload's answer gave")
                    .formatted(receipt.exposureId(), receipt.recipe(), last.recipe()));
  }

  /** Why release 4 refused an upload without a receipt, though its sender could insist. */
  Optional<String> earlierRefusal(Command.Save save, HistoryDigest past, int recipe) {
    return EarlierRelease.objection(save, register.last(), recipe, losses.known())
        .or(() -> hasRecovery.getAsBoolean() ? lostId(save, past, recipe) : Optional.empty());
  }

  /** Whether only what release 4 lost may have been saved since, so that more of it may follow. */
  boolean mayRetraceALoss() {
    return hasCorrections.getAsBoolean() && losses.mayBeRetraced(register.last());
  }

  /** As a sender gets it. */
  Optional<UploadReceipt> receiptOf(ExposureRecord saved) {
    return UploadReceipt.of(saved)
        .map(it -> hasCorrections.getAsBoolean() ? it.keyedFor(saved) : it);
  }

  /** After the first exposure that is saved all the same, the history is another anyway. */
  private Optional<String> lostId(Command.Save save, HistoryDigest past, int recipe) {
    long id = save.exposure().id();
    if (save.jump()
        || save.given().receipt().isPresent()
        || id > losses.lastLostId()
        || !losses.mayBeRetraced(register.last())
        || UploadReceipt.of(assign(save, past, recipe)).flatMap(losses::cutRow).isPresent()) {
      return Optional.empty();
    }
    return Optional.of(
        ("the exposures up to %s are known to be lost, so exposure %s and those after it may get"
                + " %s. To keep their bytes, send each with its receipt. If other bytes will do,"
                + " send this one with jump=true (--jump).%s")
            .formatted(
                losses.lastLostId(),
                id,
                EarlierRelease.OTHER_BYTES,
                losses
                    .cutRow(id)
                    .flatMap(UploadReceipt::of)
                    .map(it -> " Its receipt was " + it)
                    .orElse("")));
  }

  /** The riders that each label of a receipt stands for, or none if this cluster lacks them. */
  private Map<String, List<Rider>> named(UploadReceipt receipt) {
    Map<String, Rider> due = new LinkedHashMap<>();
    if (receipt.recipe() > EarlierRelease.LAST_RECIPE) {
      riders.dueAfter(receipt.exposureId() - 1).forEach(it -> due.put(it.label(), it));
    }
    Map<String, List<Rider>> named = new LinkedHashMap<>();
    receipt
        .riders()
        .forEach(label -> named.put(label, Stream.ofNullable(due.remove(label)).toList()));
    if (hasRecovery.getAsBoolean() && !named.isEmpty()) {
      String first = receipt.riders().getFirst();
      due.values().removeIf(Rider.NewColumn.class::isInstance);
      List<Rider> rest = List.copyOf(due.values());
      Optional<SubsetKey> key = receipt.key().filter(_ -> hasCorrections.getAsBoolean());
      RiderLabels.Bundle.in(first)
          .flatMap(
              bundle ->
                  bundle
                      .findAmong(rest)
                      .or(() -> key.flatMap(it -> it.pick(rest)).flatMap(bundle::findAmong)))
          .ifPresent(found -> named.put(first, found));
    }
    return named;
  }

  private Optional<String> missingRiders(UploadReceipt receipt) {
    String missing =
        named(receipt).entrySet().stream()
            .filter(it -> it.getValue().isEmpty())
            .map(it -> Rider.describe(it.getKey()))
            .collect(Collectors.joining(", and "));
    return Optional.of(
            ("the receipt of exposure %s names %s, which this cluster lacks. Give that order again,"
                    + " and then send the exposure again")
                .formatted(receipt.exposureId(), missing))
        .filter(_ -> !missing.isEmpty())
        .map(why -> mayBeScattered(receipt) ? why + SCATTERED : why);
  }

  private boolean mayBeScattered(UploadReceipt receipt) {
    String first = receipt.riders().getFirst();
    return RiderLabels.Bundle.in(first).isPresent()
        && named(receipt).getOrDefault(first, List.of()).isEmpty();
  }

  private List<Rider> ridersOf(Command.Save save) {
    return save.given()
        .receipt()
        .map(own -> named(own).values().stream().flatMap(List::stream).toList())
        .orElseGet(
            () ->
                hasRecovery.getAsBoolean()
                    ? RiderLabels.arranged(riders.dueAfter(save.previous()))
                    : riders.takenByRelease40(save.previous()));
  }

  /** The row of an upload that has no {@link #refusal}. */
  ExposureRecord assign(Command.Save save, HistoryDigest past, int newestRecipe) {
    Optional<UploadReceipt> receipt = save.given().receipt();
    int recipe = receipt.map(UploadReceipt::recipe).orElse(newestRecipe);
    ExposureRecord sent = save.exposure();
    if (recipe == EarlierRelease.LAST_RECIPE) {
      return sent;
    }
    List<Rider> taken = ridersOf(save);
    long columnsMark = riders.edition(recipe, taken).columnsMark();
    List<EarlierLoss> known = losses.known();
    if (!hasRecovery.getAsBoolean()) {
      return sent.under(
          recipe, new Premises(past, taken, receipt.isPresent() ? 0 : known.size(), columnsMark));
    }
    return sent.under(
            recipe,
            new Premises(
                past,
                taken,
                receipt.map(this::doubtsOfResend).orElse(known.size()),
                columnsMark,
                receipt.map(UploadReceipt::hasChecksum).orElse(true)))
        .withMayReplace(
            receipt
                .map(UploadReceipt::mayReplace)
                .orElseGet(() -> known.stream().anyMatch(it -> it.mayHaveTaken(sent))));
  }

  /**
   * A receipt undoes the last loss. After an earlier one, another exposure may have had the id,
   * unless this is the very row that was cut off.
   */
  private int doubtsOfResend(UploadReceipt receipt) {
    return losses
        .cutRow(receipt)
        .map(ExposureRecord::lossesBefore)
        .orElse(Math.max(0, losses.known().size() - 1));
  }
}
