package skytile.serve.api;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import skytile.alert.AlertSchema;
import skytile.exposure.Column;
import skytile.exposure.Rider;
import skytile.save.access.ClusterLedger;
import skytile.save.access.LedgerClient;
import skytile.save.ledger.Outlook;
import skytile.save.ledger.SurveyDeclarations;
import skytile.serve.http.Call;
import skytile.serve.http.Query;
import skytile.serve.http.Response;
import skytile.serve.http.Route;
import skytile.table.NewColumns;

/** Lists and declares a survey's own columns. Both answer with those of the next new exposure. */
public final class ColumnRoutes {
  private record Listed(
      String name, String type, boolean history, Optional<Long> firstExposureId) {}

  private ColumnRoutes() {}

  static Route listing(LedgerClient ledger) {
    return Route.get("/v1/columns", _ -> answer(Call.await(ledger.outlook()))).asVital();
  }

  public static Route declaring(ClusterLedger ledger) {
    return Route.of(
            "POST",
            "/v1/admin/columns",
            call -> answer(Call.await(ledger.add(declared(call, ledger)))))
        .taking("add")
        .needing(Route.Access.ADMIN);
  }

  private static List<Rider> declared(Call call, LedgerClient ledger) {
    String list =
        call.query()
            .text("add")
            .filter(it -> !it.isEmpty())
            .orElseThrow(() -> Query.missing("add"));
    List<Column> asked = Column.parseAll(list).stream().map(TakenNames::requireFree).toList();
    List<Column> declared = Call.await(ledger.outlook()).edition().columns();
    List<Column> added = asked.stream().distinct().filter(it -> !declared.contains(it)).toList();
    if (NewColumns.objection(declared, added).isEmpty()) { // or else the ledger tells it
      AlertSchema.requireNewIds(declared, added);
    }
    return asked.stream().<Rider>map(Rider.NewColumn::new).toList();
  }

  private static Response answer(Outlook outlook) {
    Map<Rider, Long> firstIds =
        outlook.declared().stream()
            .collect(Collectors.toMap(Rider.Carried::rider, Rider.Carried::exposureId));
    List<Listed> columns =
        outlook.edition().columns().stream()
            .map(
                it ->
                    new Listed(
                        it.name(),
                        it.type().label(),
                        it.history(),
                        Optional.ofNullable(firstIds.get(new Rider.NewColumn(it)))))
            .toList();
    // A sender reads its files under both, and so asks only once.
    return Response.json(
        200,
        Map.of(
            "columns",
            columns,
            "units",
            UnitsRoutes.unitsIn(new SurveyDeclarations(outlook.declarations()))));
  }
}
