"""The libraries that astronomers already have, without this package."""

import io
import json
import subprocess
from contextlib import closing

import confluent_kafka
import fastavro
import pytest
import pyvo
import requests
import urllib3
from confluent_kafka.schema_registry import Schema, SchemaRegistryClient, SchemaRegistryError
from confluent_kafka.schema_registry.avro import AvroDeserializer

import skytile
from cluster import ROOT, consumed, field, text


def test_fastavro_gets_a_lone_alert_at_once_and_raises_at_a_cut(cluster):
    cluster.await_published()
    with requests.get(f"{cluster.urls[1]}/v1/alerts", stream=True, timeout=30) as response:
        alerts = fastavro.reader(response.raw)
        (alert_id,) = cluster.save(field(10, 1))
        assert next(alerts)["alertId"] == alert_id
        with cluster.killed(1), pytest.raises(urllib3.exceptions.ProtocolError):
            next(alerts)


def test_pyvo_runs_a_cone_search(cluster):
    ids = cluster.save([(359.999, 30, 50, 5), (0.002, 30, 50, 5), (0.02, 30, 50, 5)])
    objects = {alert["alertId"]: alert["objectId"] for alert in cluster.streamed(cluster.last)}
    table = pyvo.dal.conesearch(f"{cluster.urls[0]}/v1/scs", pos=(0, 30), radius=0.01).to_table()
    assert {int(found) for found in table["objectId"]} == {objects[ids[0]], objects[ids[1]]}


def test_the_registry_finds_a_schemas_version_as_kafka_connect_asks_it_to(cluster):
    def registry():
        return SchemaRegistryClient({"url": cluster.urls[0]})  # a new one has nothing cached

    schema = registry().get_schema(2).schema_str
    respelt = Schema(json.dumps(json.loads(schema), indent=2, sort_keys=True), "AVRO")
    found = registry().lookup_schema("alerts-value", respelt)
    assert (found.subject, found.version, found.schema_id) == ("alerts-value", 2, 2)
    assert registry().get_version("alerts-value", 2).schema.schema_str == schema
    latest = registry().get_version("alerts-value", 3)
    assert latest.schema_id == 1257425589
    assert "nWithdrawn" in registry().get_schema(latest.schema_id).schema_str
    for subject, asked, code in [
        ("other-value", schema, 40401),
        ("alerts-value", schema.replace("nHistory", "nPast"), 40403),
        ("alerts-value", '{"type": "record"', 42201),
        ("alerts-value", '"Unknown"', 42201),
        ("alerts-value", '{"type": "fixed", "name": "f", "size": -1}', 42201),
    ]:
        with pytest.raises(SchemaRegistryError) as refusal:
            registry().lookup_schema(subject, Schema(asked, "AVRO"))
        assert refusal.value.error_code == code


@pytest.mark.parametrize("body", ["", "[]", "{}", '{"schema": null}', "[" * 5000])
def test_the_registry_refuses_a_body_without_a_schema(cluster, body):
    answer = requests.post(f"{cluster.urls[0]}/subjects/alerts-value", data=body)
    assert (answer.status_code, answer.json()["error_code"]) == (422, 42201)


def partition_ends(cluster):
    access = {"bootstrap.servers": cluster.described["kafka"], "group.id": "ends"}
    with closing(confluent_kafka.Consumer(access)) as raw:
        return {
            i: raw.get_watermark_offsets(confluent_kafka.TopicPartition("alerts", i))[1]
            for i in raw.list_topics("alerts").topics["alerts"].partitions
        }


def test_a_stock_kafka_consumer_gets_each_alert_once_through_its_own_restarts(cluster):
    """librdkafka stores the offset of a transaction marker that it has only prefetched."""
    stock = {"bootstrap.servers": cluster.described["kafka"], "group.id": "restarting"}
    cluster.await_published()
    with closing(confluent_kafka.Consumer(stock)) as consumer:
        ends = partition_ends(cluster).items()
        start = [confluent_kafka.TopicPartition("alerts", i, end) for i, end in ends]
        consumer.commit(offsets=start, asynchronous=False)
    saved = []
    for _ in range(10):
        saved += cluster.save(field(12, 300))
        cluster.await_published()

    got = []
    for _ in range(6):
        with closing(confluent_kafka.Consumer(stock)) as consumer:
            consumer.subscribe(["alerts"])
            for _ in range(len(saved) // 6):
                message = consumer.poll(30)
                assert message is not None, f"{len(saved) - len(got)} of {len(saved)} never came"
                got.append(fastavro.schemaless_reader(io.BytesIO(message.value()[5:]), "long"))
    assert sorted(got) == saved


def test_confluent_kafka_reads_what_the_stream_gives_though_the_leader_is_killed(cluster):
    for _ in range(3):
        cluster.save(field(11, 4000))
    leader = cluster.status()["leader"]
    cluster.save(field(11, 4000))
    with cluster.killed(leader):
        cluster.save(field(11, 4000))
    cluster.await_published()

    consumer = confluent_kafka.DeserializingConsumer(
        {
            "bootstrap.servers": cluster.described["kafka"],
            "group.id": "test",
            "auto.offset.reset": "earliest",
            "enable.partition.eof": True,
            "key.deserializer": lambda key, _: int.from_bytes(key, "big"),
            "value.deserializer": AvroDeserializer(SchemaRegistryClient({"url": cluster.urls[0]})),
        }
    )
    consumer.subscribe(["alerts"])
    got, ends = [], partition_ends(cluster)
    while ends:
        try:
            if (message := consumer.poll(1)) is not None:
                assert message.key() == message.value()["objectId"]
                got.append(message.value())
        except confluent_kafka.error.ConsumeError as error:
            if error.code != confluent_kafka.KafkaError._PARTITION_EOF:
                raise
            partition, offset = error.kafka_message.partition(), error.kafka_message.offset()
            if offset >= ends.get(partition, 0):
                ends.pop(partition, None)
    consumer.close()

    def by_object(alerts):
        return text(sorted(alerts, key=lambda alert: alert["objectId"]))  # keeps each one's order

    firsts = {}
    for alert in got:
        assert repr(firsts.setdefault(alert["alertId"], alert)) == repr(alert)
    assert len(firsts) >= 20_000
    assert by_object(firsts.values()) == by_object(cluster.streamed(1))


def test_a_watchlist_whose_charset_would_give_other_names_is_refused(cluster):
    def status(route, charset):
        part = ("list.csv", "name,ra,dec\nµ Cep,1,2\n".encode(), f"text/csv; charset={charset}")
        return requests.post(cluster.urls[0] + route, files={"watchlist": part}).status_code

    stream = "/v1/alerts?radius=1&follow=false"
    for route in ("/v1/light-curves?radius=1", stream + "&matches=true"):
        assert (status(route, "latin1"), status(route, "utf-8")) == (415, 200)
    assert status(stream, "latin1") == 200


def test_a_group_makes_a_topic_for_its_consumer_and_hears_of_a_withdrawal(cluster):
    def run(*words):
        command = [ROOT / "skytile", *words, "--dir", cluster.folder]
        return subprocess.run(command, check=True, capture_output=True, text=True).stdout

    token = run("group", "add", "fink")
    client = skytile.Client(cluster.urls, token=token)
    stars = field(14, 30)
    near = {"watchlist": [star[:2] for star in stars[:7]], "radius": 0.1}
    with pytest.raises(skytile.Refused, match="valid token"):
        skytile.Client(cluster.urls).make_topic("near", **near)
    first = client.make_topic("near", format="json", partitions=2, **near)["from"]
    with pytest.raises(skytile.Refused, match="never changes"):
        client.make_topic("near")
    cluster.save(stars)

    due = [it["alertId"] for it in client.alerts(from_exposure=first, until_exposure=first, **near)]
    settings = {
        "bootstrap.servers": cluster.described["kafka"],
        "group.id": "g",
        "group.protocol": "consumer",
        "auto.offset.reset": "earliest",
        "security.protocol": "SASL_PLAINTEXT",
        "sasl.mechanism": "SCRAM-SHA-256",
        "sasl.username": "fink",
        "sasl.password": token.strip(),
    }
    with closing(confluent_kafka.Consumer(settings)) as consumer:
        consumer.subscribe(["near"])
        got = [int(json.loads(it)["alertId"]) for it in consumed(consumer, 7)]
    assert len(due) == 7
    assert sorted(got) == sorted(due)

    notices = client.notices(([None] + [it["cursor"] for it in client.notices(follow=False)])[-1])
    run("withdraw", str(first), "--reason=clouds")
    assert next(notices)["exposureId"] == first
    client.delete_topic("near")
    assert [it["name"] for it in client.topics()] == ["alerts"]
