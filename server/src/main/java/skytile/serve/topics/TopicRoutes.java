package skytile.serve.topics;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import skytile.catalog.CatalogShelf;
import skytile.cluster.FeatureLevel;
import skytile.cluster.security.Tokens;
import skytile.exposure.ExposureRecord;
import skytile.exposure.Ids;
import skytile.limit.BytePace;
import skytile.publish.offsets.ExposureCount;
import skytile.publish.offsets.TopicOrigin;
import skytile.publish.topic.ValueFormat;
import skytile.save.access.ClusterLedger;
import skytile.save.ledger.Outlook;
import skytile.save.ledger.SurveyDeclarations;
import skytile.serve.api.StoredFilter;
import skytile.serve.api.Vocabulary;
import skytile.serve.http.Call;
import skytile.serve.http.HttpError;
import skytile.serve.http.Query;
import skytile.serve.http.Response;
import skytile.serve.http.Route;
import skytile.world.BadInput;
import skytile.world.Unavailable;

/** Makes and deletes topics, for a group or for the operator. */
final class TopicRoutes {
  /** Every node counts a topic's past before it can be read. This is about a month's worth. */
  private static final int MAX_PAST_EXPOSURES = 30_000;

  private static final int REGISTER_PAGE = 5000;

  /** What an order costs beside its document, against its group's pace. */
  private static final int ORDER_CHARS = 4096;

  private final ClusterLedger ledger;
  private final HeardOutlook outlook;
  private final KnownGroups groups;
  private final Tokens tokens;
  private final StoredFilter.Reader filters;

  /** By group. Each order is an entry of the log, which every node then reads. */
  private final Map<String, BytePace> paces = new ConcurrentHashMap<>();

  TopicRoutes(
      ClusterLedger ledger,
      HeardOutlook outlook,
      KnownGroups groups,
      Tokens tokens,
      CatalogShelf shelf) {
    this.ledger = ledger;
    this.outlook = outlook;
    this.groups = groups;
    this.tokens = tokens;
    filters = new StoredFilter.Reader(() -> Vocabulary.of(Call.await(ledger.outlook()), shelf));
  }

  List<Route> routes() {
    return routes(this::make, this::delete);
  }

  /** For a mirror. */
  static List<Route> refusing() {
    Route.Handler refusal =
        _ -> {
          throw new HttpError(
              405,
              "a mirror's topics are those of its options; ask a node of the cluster",
              Map.of("Allow", "GET"));
        };
    return routes(refusal, refusal);
  }

  private static List<Route> routes(Route.Handler make, Route.Handler delete) {
    String[] parameters =
        Stream.concat(
                Stream.of("partitions", "format", "history", "from", "fromMjd"),
                StoredFilter.Reader.PARAMETERS.stream())
            .toArray(String[]::new);
    return List.of(
        Route.of("PUT", TopicList.PATH + "/{name}", make).taking(parameters).withBody(),
        Route.of("DELETE", TopicList.PATH + "/{name}", delete));
  }

  private Response make(Call call) {
    Optional<KnownGroups.Known> group = groupOf(call);
    String name = requireOwnName(call.pathText());
    StoredFilter.Reader.Weighed read = filters.read(call);
    if (read.chars() > TopicRoom.MAX_CHARS) {
      throw new BadInput.TooLarge(
          "compressed, this filter takes %s KiB, and a topic's may take %s. Use a stream, or fewer columns"
              .formatted(read.chars() >> 10, TopicRoom.MAX_CHARS >> 10));
    }
    DeclaredTopic.Content content = contentOf(call.query(), read.filter());
    Outlook now = outlook.fresh();
    // The token may have been taken back while the body came.
    if (hasLostToken(group, new SurveyDeclarations(now.declarations()))) {
      throw KnownGroups.unauthorized();
    }
    Optional<Long> from = start(call.query(), now.lastSaved());
    TopicOrigin origin = DeclaredTopic.originOf(name, from.orElse(now.lastSaved() + 1), now);
    Optional<Long> fromMillis =
        call.query().decimal("fromMjd", 0, 1e6).map(ExposureCount::millisOf);
    // A member of release 5.0 would count the exposures before that time.
    if (fromMillis.isPresent()
        && origin.fromExposure() > now.lastSaved()
        && Call.await(ledger.freshMap()).has(FeatureLevel.CORRECTIONS)) {
      origin = origin.notBefore(fromMillis.get());
    }
    var wanted =
        new DeclaredTopic(
            group.map(it -> it.allowance().name()),
            content,
            origin,
            read.chars(),
            DeclaredTopic.pinsOf(read.catalogs()));
    DeclaredTopic standing =
        DeclaredTopic.KIND
            .find(new SurveyDeclarations(now.declarations()), name)
            .orElseGet(() -> declare(name, wanted, group, now));
    boolean startsAlike =
        standing.origin().fromMillis().stream().anyMatch(it -> fromMillis.equals(Optional.of(it)))
            || from.stream().allMatch(it -> it == standing.origin().fromExposure());
    if (!standing.group().equals(wanted.group())
        || !standing.content().equals(content)
        || !startsAlike) {
      throw new HttpError(
          409,
          "there is another topic '%s', and a topic never changes; choose another name, or delete it"
              .formatted(name));
    }
    return Response.json(
        standing.equals(wanted) ? 201 : 200, TopicList.View.of(name, standing, now));
  }

  /** Gives the topic that then has the name, which another request may have made. */
  private DeclaredTopic declare(
      String name, DeclaredTopic wanted, Optional<KnownGroups.Known> group, Outlook before) {
    int most = group.map(it -> it.declared().limits().topics()).orElse(TopicRoom.MAX_TOPICS);
    Optional<String> objection =
        TopicRoom.objection(
            wanted,
            DeclaredTopic.KIND.all(new SurveyDeclarations(before.declarations())).values(),
            most);
    if (objection.isPresent()) {
      throw new HttpError(403, objection.get());
    }
    if (group.isPresent()) {
      requireShortPast(wanted.origin().fromExposure(), before.lastSaved());
      pace(group.get(), wanted.chars());
    }
    SurveyDeclarations after = DeclaredTopic.KIND.createUnlessTaken(ledger, name, wanted);
    Map<String, DeclaredTopic> all = DeclaredTopic.KIND.all(after);
    // Others may have been made meanwhile, and only the ledger's order tells who came too late.
    List<DeclaredTopic> earlier =
        all.entrySet().stream()
            .takeWhile(it -> !it.getKey().equals(name))
            .map(Map.Entry::getValue)
            .toList();
    DeclaredTopic standing = Objects.requireNonNull(all.get(name));
    if (standing.equals(wanted) && hasLostToken(group, after)) {
      DeclaredTopic.KIND.replace(ledger, after, name, Optional.empty());
      throw KnownGroups.unauthorized();
    }
    objection =
        TopicRoom.objection(wanted, earlier, most)
            .or(() -> lostCatalog(wanted, after))
            .filter(_ -> standing.equals(wanted));
    if (objection.isPresent()) {
      DeclaredTopic.KIND.replace(ledger, after, name, Optional.empty());
      throw new HttpError(403, objection.get());
    }
    var _ = outlook.fresh();
    return standing;
  }

  private static boolean hasLostToken(Optional<KnownGroups.Known> group, SurveyDeclarations all) {
    return group.filter(it -> !it.standsIn(all)).isPresent();
  }

  /** Once a topic stands beside its catalogues, they cannot be removed. */
  private static Optional<String> lostCatalog(DeclaredTopic topic, SurveyDeclarations all) {
    long standing = Vocabulary.CATALOGS.all(all).values().stream().filter(topic::pins).count();
    return Optional.of("a catalog of this filter has just been removed")
        .filter(_ -> standing < topic.catalogs().size());
  }

  private Response delete(Call call) {
    Optional<KnownGroups.Known> caller = groupOf(call);
    Optional<String> group = caller.map(it -> it.allowance().name());
    String name = requireOwnName(call.pathText());
    SurveyDeclarations all = Call.await(ledger.declarations());
    if (hasLostToken(caller, all)) {
      throw KnownGroups.unauthorized();
    }
    DeclaredTopic topic =
        DeclaredTopic.KIND.find(all, name).orElseThrow(() -> TopicList.noSuchTopic(name));
    if (group.isPresent() && !topic.group().equals(group)) {
      throw new HttpError(
          403, "the topic '%s' is not of the group %s".formatted(name, group.get()));
    }
    DeclaredTopic.KIND.replace(ledger, all, name, Optional.empty());
    return Response.json(200, TopicList.View.of(name, topic, outlook.fresh()));
  }

  /** Empty for the operator. */
  private Optional<KnownGroups.Known> groupOf(Call call) {
    Optional<KnownGroups.Known> group = groups.requireValid(call);
    if (group.isEmpty()
        && !tokens.allows(Tokens.Role.ADMIN, call.header("Authorization").orElse(null))) {
      throw KnownGroups.unauthorized();
    }
    return group;
  }

  private void pace(KnownGroups.Known group, long chars) {
    BytePace pace =
        paces.computeIfAbsent(group.allowance().name(), _ -> new BytePace(16 << 10, 4 << 20));
    if (pace.waitNanos() > 0) {
      throw new Unavailable("this group has made many topics just now; try again in some seconds");
    }
    pace.charge(ORDER_CHARS + chars);
  }

  /** Empty for the next exposure. */
  private Optional<Long> start(Query query, long lastSaved) {
    Optional<Long> from = query.whole("from", 0, Ids.MAX_EXPOSURE).map(it -> Math.max(1, it));
    Optional<Double> fromMjd = query.decimal("fromMjd", 0, 1e6);
    if (fromMjd.isEmpty()) {
      return from;
    }
    List<ExposureRecord> first = Call.await(ledger.exposures(from.orElse(1L), fromMjd.get(), 1));
    return first.stream()
        .map(ExposureRecord::id)
        .findAny()
        .or(() -> from.filter(it -> it > lastSaved));
  }

  /** Ids may leap, so only the register can tell how many exposures lie between two. */
  private void requireShortPast(long from, long lastSaved) {
    int left = MAX_PAST_EXPOSURES;
    for (long next = from; lastSaved - next >= left; ) {
      BadInput.require(
          left > 0,
          "a topic may start up to %s exposures back; read older alerts from a stream"
              .formatted(MAX_PAST_EXPOSURES));
      List<ExposureRecord> page =
          Call.await(ledger.exposures(next, 0, Math.min(left, REGISTER_PAGE)));
      left -= page.size();
      next = page.isEmpty() ? lastSaved + 1 : page.getLast().id() + 1;
    }
  }

  private static DeclaredTopic.Content contentOf(Query query, StoredFilter filter) {
    return new DeclaredTopic.Content(
        query
            .whole("partitions", 1, DeclaredTopic.MAX_PARTITIONS)
            .map(Math::toIntExact)
            .orElse(DeclaredTopic.USUAL_PARTITIONS),
        query.oneOf("format", "avro", "json").filter("json"::equals).isPresent()
            ? ValueFormat.JSON
            : ValueFormat.AVRO,
        query.flag("history").orElse(true),
        filter);
  }

  private static String requireOwnName(String name) {
    BadInput.require(
        DeclaredTopic.NAME.matcher(name).matches(),
        "a topic's name has up to 200 letters, digits, '.', '-' and '_', unlike '%s'"
            .formatted(name));
    if (TopicList.BUILT_IN.contains(name)) {
      throw new HttpError(
          403, "every survey has the topic '%s', and nobody may change it".formatted(name));
    }
    return name;
  }
}
