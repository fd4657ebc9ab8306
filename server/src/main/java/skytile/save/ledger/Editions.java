package skytile.save.ledger;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Collectors;
import skytile.exposure.Column;
import skytile.exposure.Edition;
import skytile.exposure.ExposureRecord;
import skytile.exposure.HistoryDigest;
import skytile.exposure.Premises;
import skytile.exposure.Rider;
import skytile.exposure.UploadReceipt;

/**
 * Gives each exposure its recipe, its riders and its past, from the feature level of editions on. A
 * new exposure gets the level's recipe and the riders that wait. One that is sent again gets just
 * what its receipt names. This is part of the {@link Ledger}, so it reads nothing but the log.
 */
final class Editions {
  private final Register register;
  private final WaitingRiders riders;
  private final Losses losses;

  Editions(Register register, WaitingRiders riders, Losses losses) {
    this.register = register;
    this.riders = riders;
    this.losses = losses;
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
        .or(
            () ->
                terms
                    .otherContent(save.exposure())
                    .or(
                        () ->
                            EarlierRelease.objection(save, register.last(), recipe, losses.known()))
                    .map(Admission.Conflict::new));
  }

  /** No history has a recipe that falls, and no hash in the receipt covers its own recipe. */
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

  private Optional<String> missingRiders(UploadReceipt receipt) {
    Map<String, Rider> due = dueByLabel(receipt);
    String missing =
        receipt.riders().stream()
            .filter(label -> !due.containsKey(label))
            .map(Rider::describe)
            .collect(Collectors.joining(", and "));
    return Optional.of(
            ("the receipt of exposure %s names %s, which this cluster lacks. Give that order again,"
                    + " and then send the exposure again")
                .formatted(receipt.exposureId(), missing))
        .filter(_ -> !missing.isEmpty());
  }

  private Map<String, Rider> dueByLabel(UploadReceipt receipt) {
    return riders.dueAfter(receipt.exposureId() - 1).stream()
        .filter(_ -> receipt.recipe() > EarlierRelease.LAST_RECIPE)
        .collect(Collectors.toMap(Rider::label, Function.identity()));
  }

  private List<Rider> ridersOf(Command.Save save) {
    return save.given()
        .receipt()
        .map(own -> own.riders().stream().map(dueByLabel(own)::get).toList())
        .orElseGet(() -> riders.takenAfter(save.previous()));
  }

  /** The row of an upload that has no {@link #refusal}. */
  ExposureRecord assign(Command.Save save, HistoryDigest past, int newestRecipe) {
    Optional<UploadReceipt> receipt = save.given().receipt();
    int recipe = receipt.map(UploadReceipt::recipe).orElse(newestRecipe);
    int doubts = receipt.isPresent() ? 0 : losses.known().size();
    List<Rider> taken = ridersOf(save);
    long columnsMark = riders.edition(recipe, taken).columnsMark();
    return recipe == EarlierRelease.LAST_RECIPE
        ? save.exposure()
        : save.exposure().under(recipe, new Premises(past, taken, doubts, columnsMark));
  }
}
