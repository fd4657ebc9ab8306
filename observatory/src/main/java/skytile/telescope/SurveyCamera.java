package skytile.telescope;

import static java.net.HttpURLConnection.HTTP_NOT_FOUND;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.BitSet;
import skytile.client.Client;
import skytile.client.Reply;
import skytile.client.Upload;
import skytile.exposure.Chips;

/**
 * The camera that a survey has declared. A sender puts all of an exposure's chips into one table,
 * where the cluster cannot tell a quiet chip from an absent one, so the sender counts them.
 *
 * @param chips none if no camera is declared
 */
public record SurveyCamera(BitSet chips, boolean coverage, boolean oneTable) {
  static final SurveyCamera NONE = new SurveyCamera(new BitSet(), false, false);

  /** A node of release 4 lacks the route, and while there is one, no camera can be declared. */
  public static SurveyCamera of(Client client) throws InterruptedException {
    Reply reply = client.get("/v1/camera", "camera");
    if (reply.status() == HTTP_NOT_FOUND) {
      return NONE;
    }
    JsonNode camera = reply.succeeded().json().required("camera");
    return camera.isNull()
        ? NONE
        : new SurveyCamera(
            Chips.parse(camera.required("chips").asText()),
            camera.path("coverage").asBoolean(),
            camera.path("oneTable").asBoolean());
  }

  /** That is no part of this record, since it does not bear on how chips are read. */
  static boolean hasDeadline(Client client) throws InterruptedException {
    return client.json("/v1/camera").path("camera").hasNonNull("deadlineSeconds");
  }

  boolean isDeclared() {
    return !chips.isEmpty();
  }

  /** The upload, saying that its chips without rows were only quiet. */
  public Upload whole(Upload upload) {
    return isDeclared() ? upload.with("whole", true) : upload;
  }
}
