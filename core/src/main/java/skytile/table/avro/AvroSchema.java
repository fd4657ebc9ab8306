package skytile.table.avro;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import org.apache.avro.Schema;
import org.apache.commons.lang3.StringUtils;
import org.jspecify.annotations.Nullable;
import skytile.table.FormatErrors;
import skytile.table.ReadBudget;
import skytile.table.Row;

/**
 * What reading a file takes of its Avro schema, found in time and memory that follow the schema's
 * length. Avro's own parser copies a namespace into every name and alias that lies in it, and walks
 * the whole schema again for each named type.
 */
final class AvroSchema {
  /** A node of the JSON tree, which is dropped once the types are made. */
  private static final int TOKEN_BYTES = 128;

  private static final int TYPE_BYTES = 128;
  private static final int SYMBOL_BYTES = 64;

  /** With the column that is made from it. */
  private static final int FIELD_BYTES = 256;

  /** A named type's properties are read for each column that it gives, so they are kept short. */
  private static final int MAX_PROPERTY_CHARS = 128;

  private static final ObjectMapper JSON =
      JsonMapper.builder()
          .enable(JsonReadFeature.ALLOW_JAVA_COMMENTS, JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
          .build();

  private static final Map<String, Schema.Type> PRIMITIVES =
      Map.of(
          "null", Schema.Type.NULL,
          "boolean", Schema.Type.BOOLEAN,
          "int", Schema.Type.INT,
          "long", Schema.Type.LONG,
          "float", Schema.Type.FLOAT,
          "double", Schema.Type.DOUBLE,
          "bytes", Schema.Type.BYTES,
          "string", Schema.Type.STRING);

  /** Those of a type or a field that say what its values mean. */
  record Properties(
      @Nullable String unit, @Nullable String units, @Nullable String logicalType, int scale) {
    static final Properties NONE = new Properties(null, null, null, 0);

    static Properties of(JsonNode json) {
      Properties found =
          new Properties(
              text(json, "unit"),
              text(json, "units"),
              text(json, "logicalType"),
              json.path("scale").asInt());
      return found.equals(NONE) ? NONE : found;
    }

    private static @Nullable String text(JsonNode json, String name) {
      return StringUtils.left(json.path(name).textValue(), MAX_PROPERTY_CHARS);
    }
  }

  record Member(String name, AvroSchema schema, Properties properties) {}

  private Schema.Type type = Schema.Type.NULL;
  private Properties properties = Properties.NONE;
  private List<AvroSchema> inner = List.of();
  private List<Member> members = List.of();
  private List<String> symbols = List.of();
  private int fixedBytes;

  /** The first definition under its name, if it has a name. */
  private @Nullable AvroSchema definition;

  private AvroSchema() {}

  static AvroSchema parse(String json, ReadBudget budget) {
    budget.spend(4L * json.length());
    long count = 0;
    try (JsonParser tokens = JSON.createParser(json)) {
      while (tokens.nextToken() != null) {
        count++;
      }
    } catch (IOException e) {
      throw FormatErrors.of("schema of the Avro", e);
    }
    return budget.briefly(
        TOKEN_BYTES * count,
        () -> {
          try {
            return new Resolver(budget).resolve(JSON.readTree(json));
          } catch (IOException e) {
            throw FormatErrors.of("schema of the Avro", e);
          }
        });
  }

  Schema.Type type() {
    return type;
  }

  Properties properties() {
    return properties;
  }

  boolean isDecimal() {
    return "decimal".equals(properties.logicalType)
        && (type == Schema.Type.BYTES || type == Schema.Type.FIXED);
  }

  /** Of a union. */
  List<AvroSchema> branches() {
    return inner;
  }

  /** Of an array or a map. */
  AvroSchema item() {
    return inner.getFirst();
  }

  /** A record's fields. */
  List<Member> members() {
    return members;
  }

  List<String> symbols() {
    return symbols;
  }

  int fixedBytes() {
    return fixedBytes;
  }

  /** Reads types from JSON, whose parser bounds their depth. A namespace is a map of its types. */
  private static final class Resolver {
    private record Mention(AvroSchema schema, String name, Map<String, AvroSchema> space) {}

    private final Map<String, Map<String, AvroSchema>> spaces = new HashMap<>();

    /** A name may come before its type, so all are looked up at the end. */
    private final List<Mention> mentions = new ArrayList<>();

    private final ReadBudget budget;

    /** Avro forbids a second definition, but its own parser takes one that is the same. */
    private final Map<AvroSchema, String> repeats = new LinkedHashMap<>();

    Resolver(ReadBudget budget) {
      this.budget = budget;
    }

    AvroSchema resolve(JsonNode json) throws IOException {
      AvroSchema root = read(json, space(""));
      for (Mention mention : mentions) {
        String name = mention.name();
        mention
            .schema()
            .become(
                Optional.ofNullable(spaceOf(name, mention.space()).get(shortName(name)))
                    .or(() -> Optional.ofNullable(space("").get(name)))
                    .orElseThrow(
                        () -> new IOException("it does not define the type " + Row.quote(name))));
      }
      for (Map.Entry<AvroSchema, String> repeat : repeats.entrySet()) {
        AvroSchema again = repeat.getKey();
        require(
            again.isSpeltAs(Objects.requireNonNull(again.definition)),
            "it has two types named " + Row.quote(repeat.getValue()));
      }
      return root;
    }

    private AvroSchema read(JsonNode json, Map<String, AvroSchema> space) throws IOException {
      budget.spend(TYPE_BYTES);
      AvroSchema schema = new AvroSchema();
      if (json.isArray()) {
        schema.type = Schema.Type.UNION;
        schema.inner = new ArrayList<>();
        for (JsonNode branch : json) {
          require(!branch.isArray(), "a union holds a union");
          schema.inner.add(read(branch, space));
        }
        return schema;
      }
      schema.properties = Properties.of(json);
      String kind = json.isTextual() ? json.asText() : text(json, "type");
      switch (json.isTextual() ? "" : kind) {
        case "record", "error" ->
            readMembers(schema, json, define(schema, json, Schema.Type.RECORD, space));
        case "enum" -> {
          define(schema, json, Schema.Type.ENUM, space);
          budget.spend((long) SYMBOL_BYTES * list(json, "symbols").size());
          schema.symbols = list(json, "symbols").valueStream().map(JsonNode::asText).toList();
        }
        case "fixed" -> {
          define(schema, json, Schema.Type.FIXED, space);
          require(json.path("size").isInt(), "a fixed type has no size");
          schema.fixedBytes = json.path("size").intValue();
        }
        case "array", "map" -> {
          schema.type = kind.equals("map") ? Schema.Type.MAP : Schema.Type.ARRAY;
          schema.inner = List.of(read(json.path(kind.equals("map") ? "values" : "items"), space));
        }
        default -> {
          schema.type = PRIMITIVES.getOrDefault(kind, Schema.Type.NULL);
          if (!PRIMITIVES.containsKey(kind)) {
            mentions.add(new Mention(schema, kind, space));
          }
        }
      }
      return schema;
    }

    private void readMembers(AvroSchema record, JsonNode json, Map<String, AvroSchema> space)
        throws IOException {
      Map<String, Member> byName = new HashMap<>();
      record.members = new ArrayList<>();
      for (JsonNode field : list(json, "fields")) {
        budget.spend(FIELD_BYTES);
        Member member =
            new Member(text(field, "name"), read(field.path("type"), space), Properties.of(field));
        require(
            byName.put(member.name(), member) == null,
            "a record has two fields named " + Row.quote(member.name()));
        record.members.add(member);
      }
    }

    /** Returns the namespace that the type lies in. */
    private Map<String, AvroSchema> define(
        AvroSchema schema, JsonNode json, Schema.Type type, Map<String, AvroSchema> outer)
        throws IOException {
      schema.type = type;
      String name = text(json, "name");
      String stated = json.path("namespace").textValue();
      Map<String, AvroSchema> space = spaceOf(name, stated == null ? outer : space(stated));
      if (space.containsKey(shortName(name))) {
        repeats.put(schema, name);
      }
      schema.definition = space.computeIfAbsent(shortName(name), _ -> schema);
      return space;
    }

    private Map<String, AvroSchema> spaceOf(String name, Map<String, AvroSchema> unlessDotted) {
      int dot = name.lastIndexOf('.');
      return dot < 0 ? unlessDotted : space(name.substring(0, dot));
    }

    private Map<String, AvroSchema> space(String name) {
      return spaces.computeIfAbsent(name, _ -> new HashMap<>());
    }

    private static String shortName(String name) {
      return name.substring(name.lastIndexOf('.') + 1);
    }

    private static String text(JsonNode json, String key) throws IOException {
      require(json.path(key).isTextual(), "a type or a field has no '" + key + "'");
      return json.path(key).asText();
    }

    private static JsonNode list(JsonNode json, String key) throws IOException {
      require(json.path(key).isArray(), "a type has no list of " + key);
      return json.path(key);
    }

    private static void require(boolean holds, String problem) throws IOException {
      if (!holds) {
        throw new IOException(problem);
      }
    }
  }

  private boolean isSpeltAs(AvroSchema other) {
    return type == other.type
        && fixedBytes == other.fixedBytes
        && properties.equals(other.properties)
        && symbols.equals(other.symbols)
        && inner.size() == other.inner.size()
        && IntStream.range(0, inner.size()).allMatch(at -> inner.get(at).is(other.inner.get(at)))
        && members.size() == other.members.size()
        && IntStream.range(0, members.size())
            .allMatch(at -> isSame(members.get(at), other.members.get(at)));
  }

  private static boolean isSame(Member one, Member other) {
    return one.name.equals(other.name)
        && one.properties.equals(other.properties)
        && one.schema.is(other.schema);
  }

  /** A named type is known by its name, since each repeat of it is checked on its own. */
  private boolean is(AvroSchema other) {
    return Objects.equals(definition, other.definition) && (definition != null || isSpeltAs(other));
  }

  private void become(AvroSchema named) {
    definition = named;
    type = named.type;
    properties = named.properties;
    members = named.members;
    symbols = named.symbols;
    fixedBytes = named.fixedBytes;
  }
}
