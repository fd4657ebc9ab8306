package skytile.serve.api;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import skytile.exposure.Chips;
import skytile.exposure.DeclaredCamera;
import skytile.exposure.Ids;
import skytile.save.access.ClusterLedger;
import skytile.save.access.LedgerClient;
import skytile.save.ledger.Skips;
import skytile.save.ledger.SurveyDeclarations;
import skytile.serve.http.Call;
import skytile.serve.http.HttpError;
import skytile.serve.http.Query;
import skytile.serve.http.Response;
import skytile.serve.http.Route;
import skytile.world.BadInput;

/** The operator's orders on what is waited for: the camera's chips, and skipped exposures. */
public final class CameraRoutes {
  private static final DeclarationKind<DeclaredCamera> CAMERA =
      new DeclarationKind<>("camera", DeclaredCamera.class);
  private static final DeclarationKind<Long> SKIP = new DeclarationKind<>(Skips.KIND, Long.class);

  /** A skip matters until the survey has passed it, and again only if a loss takes it back. */
  private static final int SKIPS_KEPT = 1000;

  private CameraRoutes() {}

  public static Optional<DeclaredCamera> cameraIn(SurveyDeclarations all) {
    return CAMERA.find(all, DeclarationKind.ONLY);
  }

  /** The last that was declared before this exposure was saved, or else today's. */
  static Optional<DeclaredCamera> cameraFor(SurveyDeclarations all, long exposureId) {
    return cameraIn(
            new SurveyDeclarations(
                all.changes().stream().filter(it -> it.afterExposure() < exposureId).toList()))
        .or(() -> cameraIn(all));
  }

  /** With those that were replaced or removed. */
  public static List<DeclaredCamera> allCamerasIn(SurveyDeclarations all) {
    return CAMERA.allKept(all, DeclarationKind.ONLY);
  }

  static Route showing(LedgerClient ledger) {
    return CAMERA.showing(ledger);
  }

  /** For senders, who would otherwise wait for a skipped exposure, or give its id to another. */
  static Route skips(LedgerClient ledger) {
    return Route.get(
            "/v1/skips",
            _ -> {
              List<Map<String, Long>> all =
                  SKIP.all(Call.await(ledger.declarations())).entrySet().stream()
                      .map(
                          it ->
                              Map.of(
                                  "exposureId",
                                  Long.valueOf(it.getKey()),
                                  "previous",
                                  it.getValue()))
                      .toList();
              return Response.json(200, Map.of("skips", all));
            })
        .asVital();
  }

  public static List<Route> orders(ClusterLedger ledger) {
    return List.of(
        CAMERA.setting(
            ledger,
            CameraRoutes::camera,
            "chips",
            "coverage",
            "deadline",
            "atLeast",
            "oneTable",
            "remove"),
        Route.of("POST", "/v1/admin/skip/{exposureId}", call -> skip(call, ledger))
            .taking("previous", "cancel")
            .needing(Route.Access.ADMIN),
        WatcherRoute.skipping(ledger));
  }

  private static Optional<DeclaredCamera> camera(Query query) {
    if (query.flag("remove").orElse(false)) {
      BadInput.require(query.text("chips").isEmpty(), "give either chips or remove, not both");
      return Optional.empty();
    }
    return Optional.of(
        DeclaredCamera.of(
            Chips.parse(query.text("chips").orElseThrow(() -> Query.missing("chips"))),
            query.flag("coverage").orElse(false),
            query.decimal("deadline", 0.1, 86_400),
            query.whole("atLeast", 1, Ids.MAX_CHIP + 1).map(Math::toIntExact),
            query.flag("oneTable").orElse(false)));
  }

  /** Answers with what an upload that names this exposure as its previous now follows. */
  private static Response skip(Call call, ClusterLedger ledger) {
    long id = call.pathWhole("exposureId", 1, Ids.MAX_EXPOSURE);
    long previous = call.query().whole("previous", 0, id - 1).orElse(id - 1);
    SurveyDeclarations all =
        call.query().flag("cancel").orElse(false)
            ? SKIP.remove(ledger, Long.toString(id))
            : giveUp(ledger, id, previous);
    long lastSaved = Call.await(ledger.ownStatus()).watermarks().lastSaved();
    List<String> names = List.copyOf(SKIP.all(all).keySet());
    names.stream()
        .limit(Math.max(0, names.size() - SKIPS_KEPT))
        .filter(name -> Long.parseLong(name) < lastSaved)
        .forEach(name -> SKIP.remove(ledger, name));
    return Response.json(
        200, Map.of("follows", Skips.previousFor(all, lastSaved, id), "lastSaved", lastSaved));
  }

  private static SurveyDeclarations giveUp(ClusterLedger ledger, long id, long previous) {
    if (!isSaved(ledger, id)) {
      SurveyDeclarations all = SKIP.set(ledger, Long.toString(id), previous);
      if (!isSaved(ledger, id)) { // It may have overtaken the order.
        return all;
      }
      SKIP.remove(ledger, Long.toString(id));
    }
    throw new HttpError(
        409, "exposure %s is saved, so it cannot be skipped; see 'skytile withdraw'".formatted(id));
  }

  private static boolean isSaved(ClusterLedger ledger, long id) {
    return Call.await(ledger.exposures(id, 0, 1)).stream().anyMatch(it -> it.id() == id);
  }
}
