package skytile.serve.api;

import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import skytile.exposure.Band;
import skytile.exposure.Chips;
import skytile.exposure.Column;
import skytile.exposure.Heading;
import skytile.exposure.Ids;
import skytile.exposure.UploadReceipt;
import skytile.save.ledger.SurveyDeclarations;
import skytile.save.ledger.Terms;
import skytile.serve.http.Call;
import skytile.serve.http.Query;
import skytile.table.NewColumns;

/**
 * What the path and the query say of an exposure.
 *
 * @param chips the parts that the body must have, but for those of missing chips
 * @param partialCoverage whether the coverage may miss most of the detections
 * @param whole whether a chip without rows in a single table was only quiet
 * @param columns the survey's own, as the sender read its files under them
 */
record IngestParameters(
    Heading heading,
    long previous,
    Optional<BitSet> chips,
    boolean jump,
    boolean skipBadRows,
    boolean partialCoverage,
    boolean whole,
    Optional<List<Column>> columns,
    Optional<UploadReceipt> receipt,
    Optional<UploadReceipt> previousReceipt) {
  /** Those of the query: these, and those that every upload takes. */
  static String[] names(String... own) {
    Stream<String> common =
        Stream.of(
            "mjd",
            "band",
            "previous",
            "missingChips",
            "whole",
            "jump",
            "badRows",
            "partialCoverage",
            "columns",
            "receipt",
            "previousReceipt");
    return Stream.concat(common, Stream.of(own)).toArray(String[]::new);
  }

  static IngestParameters of(Call call) {
    long id = call.pathWhole("exposureId", 1, Ids.MAX_EXPOSURE);
    Query query = call.query();
    double mjd = query.decimal("mjd", 15_000, 100_000).orElseThrow(() -> Query.missing("mjd"));
    Band band = Band.parse(query.text("band").orElseThrow(() -> Query.missing("band")));
    return new IngestParameters(
        new Heading(id, mjd, band, missingChips(query)),
        query.whole("previous", 0, id - 1).orElse(id - 1),
        query.text("chips").map(Chips::parse),
        query.flag("jump").orElse(false),
        query.oneOf("badRows", "skip", "refuse").equals(Optional.of("skip")),
        query.flag("partialCoverage").orElse(false),
        query.flag("whole").orElse(false),
        query.text("columns").map(IngestParameters::columnsIn),
        receipt(query, "receipt"),
        receipt(query, "previousReceipt"));
  }

  /** Those of an upload that was read under these. */
  Terms terms(List<Column> counted, SurveyDeclarations declared) {
    return new Terms(counted, receipt, previousReceipt).under(declared);
  }

  private static List<Column> columnsIn(String list) {
    List<Column> columns = Column.parseAll(list);
    NewColumns.require(columns);
    return columns;
  }

  private static Optional<UploadReceipt> receipt(Query query, String name) {
    return query.text(name).map(text -> UploadReceipt.parse(name, text));
  }

  private static List<Integer> missingChips(Query query) {
    return query
        .text("missingChips")
        .filter(list -> !list.isEmpty())
        .map(list -> Chips.parse("missingChips", list).stream().boxed().toList())
        .orElse(List.of());
  }
}
