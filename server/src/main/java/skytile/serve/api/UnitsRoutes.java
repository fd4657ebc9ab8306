package skytile.serve.api;

import java.util.Map;
import java.util.Optional;
import skytile.save.access.ClusterLedger;
import skytile.save.access.LedgerClient;
import skytile.save.ledger.SurveyDeclarations;
import skytile.serve.http.Call;
import skytile.serve.http.Query;
import skytile.serve.http.Response;
import skytile.serve.http.Route;
import skytile.table.SurveyUnits;
import skytile.table.UnitsHistory;

/** States and shows the units of a survey's uploads. */
public final class UnitsRoutes {
  private static final DeclarationKind<UnitsHistory> UNITS =
      new DeclarationKind<>("units", UnitsHistory.class);

  private UnitsRoutes() {}

  static UnitsHistory unitsIn(SurveyDeclarations all) {
    return UNITS.find(all, DeclarationKind.ONLY).orElse(UnitsHistory.NONE);
  }

  static Route showing(LedgerClient ledger) {
    return Route.get(
            "/v1/units",
            _ -> Response.json(200, Map.of("units", unitsIn(Call.await(ledger.declarations())))))
        .asVital();
  }

  /** Nothing is ever removed, since a resend may need any earlier statement. */
  public static Route stating(ClusterLedger ledger) {
    return UNITS.setting(
        ledger,
        query -> {
          SurveyUnits next =
              SurveyUnits.parse(query.text("stated").orElseThrow(() -> Query.missing("stated")));
          return Optional.of(unitsIn(Call.await(ledger.declarations())).then(next));
        },
        "stated");
  }
}
