package skytile.serve.http;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.datatype.jdk8.Jdk8Module;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;

/**
 * Strict JSON: a number that is not finite is written as null, and so is an empty Optional. A map's
 * keys are sorted, since {@code Map.of} orders them differently in each process.
 */
public final class Json {
  public static final ObjectMapper MAPPER =
      new ObjectMapper()
          .enable(SerializationFeature.ORDER_MAP_ENTRIES_BY_KEYS)
          .registerModule(new Jdk8Module())
          .registerModule(
              new SimpleModule()
                  .addSerializer(Double.class, new Finite())
                  .addSerializer(double.class, new Finite())
                  .addSerializer(Float.class, new Finite())
                  .addSerializer(float.class, new Finite()));

  private Json() {}

  public static byte[] bytes(Object value) {
    return write(json -> json.writeObject(value));
  }

  public static byte[] write(Content content) {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    try (JsonGenerator json = MAPPER.createGenerator(out)) {
      content.write(json);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return out.toByteArray();
  }

  public interface Content {
    void write(JsonGenerator json) throws IOException;
  }

  private static final class Finite extends JsonSerializer<Number> {
    @Override
    public void serialize(Number value, JsonGenerator out, SerializerProvider unused)
        throws IOException {
      if (Double.isFinite(value.doubleValue())) {
        out.writeNumber(value.toString());
      } else {
        out.writeNull();
      }
    }
  }
}
