package skytile.serve.topics;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import skytile.cluster.security.Tokens;
import skytile.save.access.ClusterLedger;
import skytile.save.ledger.Notices;
import skytile.save.ledger.SurveyDeclarations;
import skytile.serve.http.BodyReader;
import skytile.serve.http.Call;
import skytile.serve.http.HttpError;
import skytile.serve.http.Query;
import skytile.serve.http.Response;
import skytile.serve.http.Route;
import skytile.serve.topics.DeclaredGroup.Limits;
import skytile.serve.topics.DeclaredGroup.Secret;
import skytile.world.BadInput;

/** The operator's orders on groups. */
record GroupRoutes(ClusterLedger ledger, HeardOutlook outlook) {
  private static final String PATH = "/v1/admin/groups";
  private static final String[] LIMITS = {"streams", "topics", "mibPerSecond"};
  private static final int MAX_GROUPS = 1000;
  private static final BodyReader SECRETS = new BodyReader(256, 1 << 20);

  /** A token is shown once, since the ledger keeps only what checks it. */
  private record GroupView(
      String name,
      @JsonUnwrapped Limits limits,
      @JsonInclude(JsonInclude.Include.NON_ABSENT) Optional<String> token) {}

  List<Route> routes() {
    return Stream.of(
            Route.get(PATH, _ -> list()),
            Route.of("POST", PATH + "/{name}/add", this::add).taking(LIMITS).withBody(),
            Route.of("POST", PATH + "/{name}/limit", this::limit).taking(LIMITS),
            Route.of("POST", PATH + "/{name}/token", this::replaceToken).withBody(),
            Route.of("POST", PATH + "/{name}/remove", this::remove))
        .map(it -> it.needing(Route.Access.ADMIN))
        .toList();
  }

  private Response list() {
    List<GroupView> groups =
        DeclaredGroup.KIND.all(declarations()).entrySet().stream()
            .map(it -> new GroupView(it.getKey(), it.getValue().limits(), Optional.empty()))
            .toList();
    return Response.json(200, Map.of("groups", groups));
  }

  private Response add(Call call) {
    String name = call.pathText();
    BadInput.require(
        DeclaredGroup.NAME.matcher(name).matches(),
        "a group's name has up to 64 small letters, digits, '-' and '_', unlike '%s'"
            .formatted(name));
    Limits limits = limits(call.query(), Limits.USUAL);
    SurveyDeclarations all = declarations();
    String token = tokenOf(call);
    if (DeclaredGroup.KIND.find(all, name).filter(it -> !it.secret().isOf(token)).isPresent()) {
      throw new HttpError(
          409,
          "the group %1$s exists; 'skytile group token %1$s' gives it a new token".formatted(name));
    }
    BadInput.require(
        all.of(Notices.GROUP).size() < MAX_GROUPS,
        "a survey may have %s groups; remove one".formatted(MAX_GROUPS));
    DeclaredGroup.KIND.create(ledger, name, new DeclaredGroup(Secret.of(token), limits));
    return answer(name, limits, Optional.of(token));
  }

  private Response limit(Call call) {
    String name = call.pathText();
    SurveyDeclarations all = declarations();
    DeclaredGroup old = find(all, name);
    Limits limits = limits(call.query(), old.limits());
    DeclaredGroup.KIND.replace(
        ledger, all, name, Optional.of(new DeclaredGroup(old.secret(), limits)));
    return answer(name, limits, Optional.empty());
  }

  private Response replaceToken(Call call) {
    String name = call.pathText();
    SurveyDeclarations all = declarations();
    Limits limits = find(all, name).limits();
    String token = tokenOf(call);
    DeclaredGroup.KIND.replace(
        ledger, all, name, Optional.of(new DeclaredGroup(Secret.of(token), limits)));
    return answer(name, limits, Optional.of(token));
  }

  /** Its topics go after its token, so that it makes no more. A repeat finishes the work. */
  private Response remove(Call call) {
    String name = call.pathText();
    boolean existed = declarations().find(Notices.GROUP, name).isPresent();
    SurveyDeclarations all = DeclaredGroup.KIND.remove(ledger, name);
    List<String> topics =
        DeclaredTopic.KIND.all(all).entrySet().stream()
            .filter(it -> it.getValue().group().equals(Optional.of(name)))
            .map(Map.Entry::getKey)
            .toList();
    topics.forEach(it -> DeclaredTopic.KIND.replace(ledger, all, it, Optional.empty()));
    var _ = outlook.fresh();
    return Response.json(200, Map.of("removed", existed, "topics", topics));
  }

  private Response answer(String name, Limits limits, Optional<String> token) {
    var _ = outlook.fresh();
    return Response.json(200, new GroupView(name, limits, token));
  }

  private SurveyDeclarations declarations() {
    return Call.await(ledger.declarations());
  }

  private static DeclaredGroup find(SurveyDeclarations all, String name) {
    return DeclaredGroup.KIND
        .find(all, name)
        .orElseThrow(() -> new HttpError(404, "there is no group '" + name + "'"));
  }

  /** A caller that draws the secret itself can safely repeat its order. */
  private static String tokenOf(Call call) {
    try (BodyReader.Body body = SECRETS.open(call, 0)) {
      String secret = new String(body.bytes(), UTF_8).strip();
      BadInput.require(
          secret.matches("(\\p{XDigit}{64})?"),
          "the body must be empty, or 64 random hexadecimal digits");
      return call.pathText() + "." + (secret.isEmpty() ? Tokens.generate() : secret);
    }
  }

  /** A rate of 0 lifts that limit. */
  private static Limits limits(Query query, Limits otherwise) {
    Optional<Double> rate =
        query.decimal("mibPerSecond", 0, 1e6).or(otherwise::mibPerSecond).filter(it -> it > 0);
    BadInput.require(
        rate.orElse(1.0) >= 0.01, "mibPerSecond must be at least 0.01, or 0 for no limit");
    return new Limits(
        query.whole("streams", 0, 1_000_000).map(Math::toIntExact).orElse(otherwise.streams()),
        query
            .whole("topics", 0, TopicRoom.MAX_TOPICS)
            .map(Math::toIntExact)
            .orElse(otherwise.topics()),
        rate);
  }
}
