package skytile.save.ledger;

import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import skytile.exposure.Column;
import skytile.exposure.ExposureRecord;
import skytile.exposure.HistoryDigest;
import skytile.exposure.UploadReceipt;

/**
 * What an upload takes for granted. It is saved only if all of that holds.
 *
 * @param columns the survey's own, as it was read under them
 * @param receipt its own, if it is sent again
 * @param previousReceipt that of the exposure that it follows
 * @param declarations the {@linkplain SurveyDeclarations#mark mark} of those that it was read
 *     under. Only the leader checks it, and no replay does
 * @param uploadDeclarations their {@linkplain SurveyDeclarations#markForUploads mark for uploads},
 *     which counts instead. Release 5.0 neither sends nor reads it
 */
public record Terms(
    List<Column> columns,
    Optional<UploadReceipt> receipt,
    Optional<UploadReceipt> previousReceipt,
    Optional<Long> declarations,
    Optional<Long> uploadDeclarations) {
  public static final Terms NONE = new Terms(List.of(), Optional.empty(), Optional.empty());

  private static final String REMEDY =
      " Exposures were lost or replaced, or this is another survey. Send the lost ones again in"
          + " order, each with its receipt. To go on from what the cluster has now, leave out ";

  public Terms(
      List<Column> columns,
      Optional<UploadReceipt> receipt,
      Optional<UploadReceipt> previousReceipt) {
    this(columns, receipt, previousReceipt, Optional.empty(), Optional.empty());
  }

  /** The same, of an upload that was read under these. */
  public Terms under(SurveyDeclarations declared) {
    return new Terms(
        columns,
        receipt,
        previousReceipt,
        Optional.of(declared.mark()),
        Optional.of(declared.markForUploads()));
  }

  /** Whether the upload must be read again under these. */
  boolean areOutdatedBy(SurveyDeclarations declared) {
    return uploadDeclarations
        .map(mark -> mark != declared.markForUploads())
        .orElseGet(() -> declarations.filter(mark -> mark != declared.mark()).isPresent());
  }

  /** What is declared once an upload is admitted does not count for it. */
  public Terms underAnyDeclarations() {
    return new Terms(columns, receipt, previousReceipt);
  }

  /** Why the receipts cannot be this upload's, whatever is saved. */
  public Optional<String> mixUp(long exposureId, long previous) {
    return otherId("receipt", receipt, exposureId)
        .or(() -> otherId("previousReceipt", previousReceipt, previous));
  }

  private static Optional<String> otherId(String name, Optional<UploadReceipt> given, long id) {
    return given
        .filter(it -> it.exposureId() != id)
        .map(
            it ->
                "%s is the receipt of exposure %s, not of %s".formatted(name, it.exposureId(), id));
  }

  /**
   * Why the next exposure would not get the alerts that its sender expects, apart from its riders.
   *
   * @param past the one that it would have
   * @param isPrevious whether a receipt is that of the last saved exposure
   * @param newestRecipe that the cluster can give
   */
  public Optional<String> objection(
      ExposureRecord next,
      HistoryDigest past,
      Predicate<UploadReceipt> isPrevious,
      int newestRecipe) {
    return previousReceipt
        .filter(isPrevious.negate())
        .map(Terms::otherPrevious)
        .or(() -> receipt.flatMap(own -> objection(own, next.id(), past, newestRecipe)));
  }

  private static Optional<String> objection(
      UploadReceipt own, long id, HistoryDigest past, int newestRecipe) {
    if (!own.past().equals(past)) {
      return Optional.of(
          "the exposures that are saved before %s are not those that its receipt names.%sreceipt="
              .formatted(id, REMEDY));
    }
    if (own.recipe() < EarlierRelease.LAST_RECIPE) {
      return Optional.of(
          ("the receipt of exposure %s names recipe %s, by whose rule only release 1 can decide."
                  + " Restore with that release, send it again there, and then upgrade")
              .formatted(id, own.recipe()));
    }
    return Optional.of(
            ("the receipt of exposure %s names recipe %s, and this cluster has only those up to %s."
                    + " Upgrade every node, and send it again")
                .formatted(id, own.recipe(), newestRecipe))
        .filter(_ -> own.recipe() > newestRecipe);
  }

  /** Why these rows are not those of the receipt. */
  public Optional<String> otherContent(ExposureRecord next) {
    return receipt
        .filter(own -> !own.content().equals(next.hash()))
        .map(
            _ ->
                ("the receipt of exposure %s names other content: its time, band, rows, coverage"
                        + " or missing chips differ. Send just what was saved at first, and repeat"
                        + " any 'skytile units' or 'skytile camera' that was lost")
                    .formatted(next.id()));
  }

  /** Why the same content, which is saved with this receipt, is not what the sender expects. */
  public Optional<String> otherThan(UploadReceipt saved) {
    return receipt
        .filter(own -> !own.agreesWith(saved))
        .map(
            _ ->
                ("exposure %s is saved with this content, but with another past, recipe, column or"
                     + " withdrawal than its receipt names, so its alerts may differ. Its receipt"
                     + " here is %s")
                    .formatted(saved.exposureId(), saved));
  }

  public static String otherPrevious(UploadReceipt previous) {
    return "exposure %s, or one before it, is not saved as the receipt in previousReceipt names it.%spreviousReceipt="
        .formatted(previous.exposureId(), REMEDY);
  }

  public Terms withReceipt(UploadReceipt other) {
    return new Terms(
        columns, Optional.of(other), previousReceipt, declarations, uploadDeclarations);
  }
}
