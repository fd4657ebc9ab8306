package skytile.table;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.avro.Schema;

/**
 * What reading a file takes of its Avro schema, found in time and memory that follow the schema's
 * length. Avro's own parser copies a namespace into every name and alias that lies in it, and walks
 * the whole schema again for each named type.
 */
final class AvroSchema {
  /** A node of the JSON tree, and its share of the types and columns that are made from it. */
  private static final int TOKEN_BYTES = 128;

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

  record Member(String name, AvroSchema schema, JsonNode properties) {}

  private Schema.Type type = Schema.Type.NULL;
  private JsonNode properties = JSON.missingNode();
  private List<AvroSchema> inner = List.of();
  private List<Member> members = List.of();
  private List<String> symbols = List.of();
  private int fixedBytes;

  private AvroSchema() {}

  static AvroSchema parse(String json, ReadBudget budget) {
    budget.spend(4L * json.length());
    try (JsonParser tokens = JSON.createParser(json)) {
      while (tokens.nextToken() != null) {
        budget.spend(TOKEN_BYTES);
      }
      return new Resolver().resolve(JSON.readTree(json));
    } catch (IOException e) {
      throw FormatErrors.of("schema of the Avro", e);
    }
  }

  Schema.Type type() {
    return type;
  }

  JsonNode properties() {
    return properties;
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
      return root;
    }

    private AvroSchema read(JsonNode json, Map<String, AvroSchema> space) throws IOException {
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
      schema.properties = json;
      String kind = json.isTextual() ? json.asText() : text(json, "type");
      switch (json.isTextual() ? "" : kind) {
        case "record", "error" -> readMembers(schema, define(schema, Schema.Type.RECORD, space));
        case "enum" -> {
          define(schema, Schema.Type.ENUM, space);
          schema.symbols = list(json, "symbols").valueStream().map(JsonNode::asText).toList();
        }
        case "fixed" -> {
          define(schema, Schema.Type.FIXED, space);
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

    private void readMembers(AvroSchema record, Map<String, AvroSchema> space) throws IOException {
      Map<String, Member> byName = new HashMap<>();
      record.members = new ArrayList<>();
      for (JsonNode field : list(record.properties, "fields")) {
        Member member = new Member(text(field, "name"), read(field.path("type"), space), field);
        require(
            byName.put(member.name(), member) == null,
            "a record has two fields named " + Row.quote(member.name()));
        record.members.add(member);
      }
    }

    /** Returns the namespace that the type lies in. */
    private Map<String, AvroSchema> define(
        AvroSchema schema, Schema.Type type, Map<String, AvroSchema> outer) throws IOException {
      schema.type = type;
      String name = text(schema.properties, "name");
      String stated = schema.properties.path("namespace").textValue();
      Map<String, AvroSchema> space = spaceOf(name, stated == null ? outer : space(stated));
      require(
          space.put(shortName(name), schema) == null, "it has two types named " + Row.quote(name));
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

  private void become(AvroSchema named) {
    type = named.type;
    properties = named.properties;
    members = named.members;
    symbols = named.symbols;
    fixedBytes = named.fixedBytes;
  }
}
