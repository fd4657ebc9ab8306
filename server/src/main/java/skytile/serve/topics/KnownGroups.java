package skytile.serve.topics;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.common.security.scram.internals.ScramMechanism;
import skytile.limit.GroupAllowance;
import skytile.save.ledger.SurveyDeclarations;
import skytile.serve.http.Call;
import skytile.serve.http.Caller;
import skytile.serve.http.ChunkedBody;
import skytile.serve.http.HttpError;
import skytile.serve.http.Response;
import skytile.serve.http.Route;
import skytile.serve.kafka.KafkaLogins;
import skytile.world.Futures;

/** The declared groups as this node has heard of them, with what each takes of it. */
public final class KnownGroups implements KafkaLogins {
  /** Another token, such as the telescope's, names no group. */
  private static final Pattern BEARER =
      Pattern.compile("(?i:Bearer) +((" + DeclaredGroup.NAME + ")\\.\\p{XDigit}{64}) *");

  private static final double MIB = 1 << 20;

  record Known(DeclaredGroup declared, GroupAllowance allowance) {
    /** Whether its token is still valid by these. */
    boolean standsIn(SurveyDeclarations all) {
      return DeclaredGroup.KIND
          .find(all, allowance.name())
          .filter(it -> it.secret().equals(declared.secret()))
          .isPresent();
    }
  }

  private final HeardOutlook outlook;
  private volatile Map<String, Known> byName = Map.of();

  KnownGroups(HeardOutlook outlook) {
    this.outlook = outlook;
  }

  /** The group whose token an {@code Authorization} header carries. It does not block. */
  public Optional<GroupAllowance> allowanceOf(String authorization) {
    return of(authorization).map(Known::allowance);
  }

  @Override
  public Optional<Login> find(String name, ScramMechanism mechanism) {
    if (!byName.containsKey(name)) {
      var _ = outlook.fresh();
    }
    return Optional.ofNullable(byName.get(name))
        .flatMap(
            known ->
                known
                    .declared
                    .secret()
                    .credential(mechanism)
                    .map(it -> new Login(known.allowance, it)));
  }

  /** Counts a route's streams against their groups, and refuses a group's token that is wrong. */
  public Route counting(Route streams) {
    return streams.handledBy(
        call -> {
          Optional<GroupAllowance> group = requireValid(call).map(Known::allowance);
          if (group.isEmpty()) {
            return streams.handler().handle(call);
          }
          Caller caller = call.caller();
          group.get().openStream(caller);
          Runnable close = () -> group.get().closeStream(caller);
          try {
            Response answer = streams.handler().handle(call);
            if (answer instanceof Response.Streamed streamed) {
              return streamed.alsoTelling(body -> pace(body, group.get(), close));
            }
            close.run();
            return answer;
          } catch (RuntimeException refused) {
            close.run();
            throw refused;
          }
        });
  }

  private static void pace(ChunkedBody body, GroupAllowance group, Runnable onClose) {
    body.paceBy(group);
    Futures.whenDone(body.closed(), onClose);
  }

  /** Empty if the request has no group's token. It reads the ledger before it refuses one. */
  Optional<Known> requireValid(Call call) {
    String authorization = call.header("Authorization").orElse("");
    if (!BEARER.matcher(authorization).matches()) {
      return Optional.empty();
    }
    if (of(authorization).isEmpty()) {
      var _ = outlook.fresh();
    }
    return Optional.of(of(authorization).orElseThrow(KnownGroups::unauthorized));
  }

  static HttpError unauthorized() {
    return new HttpError(
        401,
        "this needs 'Authorization: Bearer TOKEN' with a group's valid token; ask the operator",
        Map.of("WWW-Authenticate", "Bearer"));
  }

  private Optional<Known> of(String authorization) {
    Matcher token = BEARER.matcher(authorization);
    return token.matches()
        ? Optional.ofNullable(byName.get(token.group(2)))
            .filter(it -> it.declared.secret().isOf(token.group(1)))
        : Optional.empty();
  }

  /** Cuts off whoever has a token that is no longer valid. */
  void hear(SurveyDeclarations all) {
    Map<String, Known> gone = new HashMap<>(byName);
    Map<String, Known> next = new HashMap<>();
    DeclaredGroup.KIND
        .all(all)
        .forEach(
            (name, declared) -> {
              Known old = gone.get(name);
              GroupAllowance allowance = new GroupAllowance(name);
              if (old != null && old.declared.secret().equals(declared.secret())) {
                allowance = old.allowance;
                gone.remove(name);
              }
              if (old == null || !old.declared.equals(declared)) {
                DeclaredGroup.Limits limits = declared.limits();
                allowance.limit(limits.streams(), limits.mibPerSecond().map(it -> it * MIB));
              }
              next.put(name, new Known(declared, allowance));
            });
    byName = next;
    gone.values().forEach(it -> it.allowance.revoke());
  }
}
