"""A survey's own columns on every way out, through this package and through stock clients."""

import io
import json
import random
import re
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from types import SimpleNamespace

import confluent_kafka
import fastavro
import pandas
import pyarrow.csv
import pyarrow.parquet
import pytest
import requests
from astropy.io import votable
from confluent_kafka.schema_registry import SchemaRegistryClient
from confluent_kafka.schema_registry.avro import AvroDeserializer

import skytile
from cluster import ROOT, Cluster, field, mirror_of, text

STARS = field(53, 200)
VALUES = {
    "reliability": [0.0, 0.25, 0.75, -0.125],
    "ssObjectId": [2**53 + 1, 2**53, 2**63 - 1, -(2**63), -7],
    "isDipole": [True, False],
    "end": [0, -(2**31), 2**31 - 1],
    "chi2": [0.1, -1e300, 5e-324],
    "parent": [2**62 + 1, 0],
}
DECLARED = {
    3: ["reliability:float:history", "ssObjectId:long"],
    4: ["isDipole:boolean:history"],
    6: ["end:int", "chi2:double", "parent:long:history"],
}
"""By the first exposure that has them."""
LAST = 7


def names(exposure, suffix=""):
    words = [word for first in DECLARED if first <= exposure for word in DECLARED[first]]
    return [word.split(":")[0] for word in words if word.endswith(suffix)]


@pytest.fixture(scope="module")
def survey(tmp_path_factory):
    settings = ["kafka=embedded", 'kafka-topics=real: "reliability" > 0.5']
    cluster = Cluster(tmp_path_factory.mktemp("own"), nodes=1, settings=settings)
    try:
        with mirror_of(cluster, tmp_path_factory.mktemp("own-mirror")) as mirror:
            yield observe(cluster, mirror)
    finally:
        cluster.run("down")


def observe(cluster, mirror):
    chance, sent = random.Random(1), {}
    client = skytile.Client(cluster.urls)
    with ThreadPoolExecutor() as threads:
        live = [
            threads.submit(list, stream)
            for source in (client, skytile.Client(mirror))
            for stream in (source.alerts(until_exposure=LAST), source.batches(until_exposure=LAST))
        ]
        for exposure in range(1, LAST + 1):
            if exposure == 3:
                served, flowed = topics_and_alerts(cluster, len(sent))
            if exposure in DECLARED:
                command = ["columns", "add", *DECLARED[exposure], "--dir", cluster.folder]
                subprocess.run([ROOT / "skytile", *command], check=True)
            if exposure == 6:
                cluster.await_published()
                query = {"where": "end < 0", "until": LAST}
                early = requests.get(f"{cluster.urls[0]}/v1/alerts", query, stream=True)
            own = [{name: chance.choice([None, *VALUES[name]]) for name in VALUES} for _ in STARS]
            cells = [["" if it is None else it for it in row.values()] for row in own]
            rows = [(*star, *more) for star, more in zip(STARS, cells, strict=True)]
            ids = cluster.save(rows, columns=",".join(["ra,dec,flux,fluxErr", *VALUES]))
            for alert_id, row in zip(ids, own, strict=True):
                sent[alert_id] = dict.fromkeys(VALUES) | {
                    name: row[name] for name in names(exposure)
                }
    return SimpleNamespace(
        cluster=cluster,
        mirror=mirror,
        client=client,
        sent=sent,
        served=served,
        flowed=flowed,
        live=[each.result() for each in live],
        early=list(fastavro.reader(early.raw)),
    )


def topics_and_alerts(cluster, count):
    """The topics that are listed, and the error of each of the first records of `alerts`."""
    access = {"bootstrap.servers": cluster.described["kafka"], "group.id": "topics"}
    with closing(confluent_kafka.Consumer(access | {"auto.offset.reset": "earliest"})) as consumer:
        consumer.subscribe(["alerts"])
        records = consumer.consume(count, 120)
        return set(consumer.list_topics().topics), [it.error() for it in records]


def own_of(detection):
    return {name: value for name, value in detection.items() if name in VALUES}


def records_of(items):
    return [it for item in items for it in ([item] if isinstance(item, dict) else item.to_pylist())]


def check(survey, alerts, passes=lambda _: True, has_history=True):
    wanted = [alert_id for alert_id, row in survey.sent.items() if passes(row)]
    assert sorted(alert["alertId"] for alert in alerts) == wanted != []
    for alert in alerts:
        assert len(alert["history"]) == (alert["exposureId"] - 1) * has_history
        for detection, suffix in [
            (alert["detection"], ""),
            *((it, ":history") for it in alert["history"]),
        ]:
            row = survey.sent[detection["detectionId"]]
            assert own_of(detection) == {it: row[it] for it in names(alert["exposureId"], suffix)}


def test_live_streams_of_a_node_and_a_mirror_cross_each_declaration(survey):
    for items in survey.live:
        check(survey, records_of(items))


@pytest.mark.parametrize("how", ["alerts", "batches"])
def test_replays_cross_them_with_parts_matches_and_light_alerts(survey, how):
    def read(**options):
        return records_of(
            getattr(survey.client, how)(from_exposure=1, until_exposure=LAST, **options)
        )

    check(survey, [alert for part in range(3) for alert in read(part=(part, 3), connections=2)])
    check(survey, read(history=False), has_history=False)
    matched = read(watchlist=[(ra, dec, 1) for ra, dec, *_ in STARS], matches=True)
    check(survey, matched)
    assert all(
        [match["row"] for match in it["matches"]] == [it["alertId"] % 2**28] for it in matched
    )


def test_filters_are_exact_and_a_column_is_null_before_its_declaration(survey):
    for where, passes in {
        f"ssObjectId = {2**53 + 1}": lambda row: row["ssObjectId"] == 2**53 + 1,
        "ssObjectId IS NULL": lambda row: row["ssObjectId"] is None,
        "NOT isDipole AND chi2 > 0": lambda row: (
            row["isDipole"] is False and (row["chi2"] or 0) > 0
        ),
    }.items():
        for url in (survey.cluster.urls[0], survey.mirror):
            stream = skytile.Client(url).alerts(
                from_exposure=1, until_exposure=LAST, where=where, history="lazy"
            )
            check(survey, list(stream), passes)


def test_a_stock_reader_that_comes_between_the_command_and_the_exposure_is_not_cut(survey):
    check(survey, survey.early, lambda row: (row["end"] or 0) < 0)


def test_listen_prints_a_long_as_a_string(survey):
    options = ["--from=1", f"--until={LAST}", "--json", f"--url={survey.mirror}"]
    lines = subprocess.check_output([ROOT / "skytile", "listen", *options]).splitlines()

    def with_longs(record):
        longs = {"alertId", "detectionId", "ssObjectId", "parent"}
        return {k: int(v, 10) if k in longs and v is not None else v for k, v in record.items()}

    check(survey, [json.loads(line, object_hook=with_longs) for line in lines])


def test_fastavro_reads_them_with_the_schema_of_recipe_2(survey):
    url = survey.cluster.urls[0]
    old = json.loads(requests.get(f"{url}/schemas/ids/2").json()["schema"])
    with requests.get(f"{url}/v1/alerts?from={LAST}&until={LAST}", stream=True) as answer:
        alerts = list(fastavro.reader(answer.raw, reader_schema=old))
    assert [len(alert["history"]) for alert in alerts] == [LAST - 1] * len(STARS)
    assert own_of(alerts[0]["detection"]) == own_of(alerts[0]["history"][-1]) == {}


def test_fastavro_reads_every_alert_with_the_latest_schema_and_with_each_earlier_one(survey):
    url = survey.cluster.urls[0]

    def version(name):
        return requests.get(f"{url}/subjects/alerts-value/versions/{name}").json()

    latest = version("latest")
    assert requests.get(f"{url}/schemas/ids/{latest['id']}").json()["schema"] == latest["schema"]
    earlier = [version(number) for number in range(1, latest["version"] + 1)]
    for exposure in range(1, LAST + 1):
        body = requests.get(f"{url}/v1/alerts?from={exposure}&until={exposure}").content
        due = [[it["band"] for it in a["history"]] for a in fastavro.reader(io.BytesIO(body))]
        known = len(earlier) - len(VALUES) + len(names(exposure))
        for reader in [latest, *earlier[:known]]:
            alerts = fastavro.reader(io.BytesIO(body), json.loads(reader["schema"]))
            assert [[it["band"] for it in alert["history"]] for alert in alerts] == due


@pytest.mark.xfail(
    raises=fastavro.read.SchemaResolutionError,
    strict=True,
    reason="latest-schema-cannot-read-old-alerts",
)
def test_fastavro_reads_every_alert_with_the_schema_of_the_newest_stream(survey):
    def stream(exposure):
        url = f"{survey.cluster.urls[0]}/v1/alerts?from={exposure}&until={exposure}"
        return io.BytesIO(requests.get(url).content)

    newest = fastavro.reader(stream(LAST)).writer_schema
    for exposure in range(1, LAST + 1):
        due = [alert["alertId"] for alert in fastavro.reader(stream(exposure))]
        assert [alert["alertId"] for alert in fastavro.reader(stream(exposure), newest)] == due


def test_fastavro_writes_what_the_edited_schema_of_a_header_says(survey):
    body = requests.get(f"{survey.cluster.urls[0]}/v1/alerts?from={LAST}&until={LAST}").content
    reader = fastavro.reader(io.BytesIO(body))
    schema = json.loads(reader.metadata["avro.schema"])
    fields = {field["name"]: field["type"] for field in schema["fields"]}
    fields["historyType"]["items"]["fields"].reverse()
    alerts = list(reader)
    copy = io.BytesIO()
    fastavro.writer(copy, schema, alerts)

    def places(records):
        return [(it["ra"], it["dec"]) for alert in records for it in alert["history"]]

    assert places(fastavro.reader(io.BytesIO(copy.getvalue()))) == places(alerts) != []


@pytest.mark.parametrize("topic", ["alerts", "real"])
def test_kafkas_stock_clients_get_them_and_a_topic_waits_alone_for_its_column(survey, topic):
    assert survey.served == {"alerts", "notices"}
    assert survey.flowed == [None] * 2 * len(STARS)
    log = (survey.cluster.folder / "node-0/node.log").read_text()
    assert re.search(r"topic real is not served for now: .*reliability", log)

    def passes(row):
        return topic == "alerts" or row["reliability"] == 0.75

    registry = SchemaRegistryClient({"url": survey.mirror})
    stock = {
        "bootstrap.servers": survey.cluster.described["kafka"],
        "group.id": topic,
        "auto.offset.reset": "earliest",
        "value.deserializer": AvroDeserializer(registry),
    }
    with closing(confluent_kafka.DeserializingConsumer(stock)) as consumer:
        consumer.subscribe([topic])
        check(
            survey,
            [consumer.poll(30).value() for _ in filter(passes, survey.sent.values())],
            passes,
        )
    latest = registry.get_latest_version("alerts-value")
    assert "parent" in latest.schema.schema_str
    found = SchemaRegistryClient({"url": survey.cluster.urls[0]}).lookup_schema(
        f"{topic}-value", latest.schema
    )
    assert (found.schema_id, found.version) == (latest.schema_id, 3 + len(VALUES))


def test_look_ups_and_light_curves_have_them_in_every_format(survey):
    def by_id(frame):
        rows = frame.astype(object).where(frame.notna(), None).to_dict("records")
        return {row["detectionId"]: own_of(row) for row in rows if row["detectionId"]}

    url, last = survey.cluster.urls[0], survey.live[0][-len(STARS) :]
    objects = [alert["objectId"] for alert in last]
    assert by_id(survey.client.light_curves(objects)) == survey.sent
    cones = [(1, 50, 1), *((ra, dec, 1) for ra, dec, *_ in STARS)]
    assert (
        by_id(survey.client.light_curves(watchlist=cones, limits=True, unmatched=True))
        == survey.sent
    )
    files = {"objects": "\n".join(map(str, ["objectId", *objects]))}
    parquet = requests.post(f"{url}/v1/light-curves?format=parquet", files=files).content
    assert by_id(pandas.read_parquet(io.BytesIO(parquet))) == survey.sent
    csv = requests.post(f"{url}/v1/light-curves?format=csv", files=files).content
    assert (
        by_id(pyarrow.csv.read_csv(io.BytesIO(csv)).to_pandas(types_mapper=pandas.ArrowDtype))
        == survey.sent
    )
    for alert in last[:20]:
        assert text([survey.client.alert(alert["alertId"])]) == text([alert])
        ids = [it["detectionId"] for it in (*alert["history"], alert["detection"])]
        sent = {it: survey.sent[it] for it in ids}
        assert by_id(survey.client.light_curve(alert["objectId"])) == sent
        xml = requests.get(f"{url}/v1/objects/{alert['objectId']}?format=votable").content
        table = votable.parse_single_table(io.BytesIO(xml), verify="exception").to_table()
        assert {it: table[it].tolist() for it in VALUES} == {
            it: [sent[i][it] for i in ids] for it in VALUES
        }


def test_one_night_into_parquet_crosses_them(survey, tmp_path):
    page = (ROOT / "docs/subscribers/recipes.md").read_text(encoding="utf-8")
    code = re.search(r"## One night into Parquet.*?```python\n(.*?)```", page, re.DOTALL)[1]
    code = code.replace("http://127.0.0.1:7400", survey.mirror).replace("61409.7", "61000")
    subprocess.run([sys.executable, "-c", code], cwd=tmp_path, check=True)
    night = pyarrow.parquet.read_table(tmp_path / "night.parquet").to_pylist()
    assert {alert["alertId"]: own_of(alert["detection"]) for alert in night} == survey.sent
