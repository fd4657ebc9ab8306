"""The package's own reading of histories, held against fastavro's."""

import io
import json
import math
import pickle
import random
import struct

import fastavro
import pandas
import pytest

from cluster import ROOT, text
from skytile.container import read_blocks

PROGRESS = {
    "type": "record",
    "name": "skytile.Progress",
    "fields": [{"name": "completeThrough", "type": "long"}, {"name": "padding", "type": "bytes"}],
}
NEW_FIELD = {"name": "new", "type": "string", "default": "a later recipe's"}
OWN = {
    "boolean": [True, False],
    "long": [0, -(2**63), 2**63 - 1, 300],
    "float": [math.nan, 0.0, 1e-40],
    "int": [0, -(2**31), 64],
    "double": [-0.0, math.inf, 0.1],
}


@pytest.fixture
def schema():
    return json.loads(next((ROOT / "core/src/main/resources").rglob("*.avsc")).read_text())


def detection(chance):
    """Ids and flags of every length, and floats of any bits."""
    mjd, ra, dec, flux, error = struct.unpack("dddff", chance.randbytes(32))
    bits = chance.randint(29, 63)
    return {
        "detectionId": chance.choice([1 << 28, 2**63 - 1, chance.randrange(1 << 28, 1 << bits)]),
        "mjd": mjd,
        "band": chance.choice("ugrizy"),
        "ra": chance.choice([ra, 0.0]),
        "dec": chance.choice([dec, -0.0]),
        "flux": chance.choice([flux, math.nan]),
        "fluxErr": error,
        "flags": chance.choice([0, -(2**31), chance.randint(-(2**31), 2**31 - 1) >> bits % 32]),
    } | {kind: chance.choice([None, *values]) for kind, values in OWN.items()}


def container(schema):
    chance = random.Random(1)
    records = []
    for length in [0, 1, 63, 64, 9000, *chance.choices([0, 0, 1, 2, 40], k=300), 1]:
        alert = {field["name"]: 1 for field in schema["fields"] if "default" not in field}
        history = [detection(chance) for _ in range(length)]
        records.append(alert | {"detection": detection(chance), "history": history})
        if chance.random() < 0.05:
            records.append({"completeThrough": 7, "padding": bytes(9000)})
    out = io.BytesIO()
    fastavro.writer(out, [schema, PROGRESS], [r | {"isPrimary": True} for r in records])
    return out.getvalue()


def read(encoded, lazy):
    return [record for block in read_blocks(io.BytesIO(encoded), lazy=lazy) for record in block]


@pytest.mark.parametrize("lazy", [False, True])
@pytest.mark.parametrize("grown", ["nowhere", "before history", "after history", "in detections"])
def test_records_are_fastavros_wherever_the_schema_has_grown(schema, grown, lazy):
    match grown:
        case "before history":
            schema["fields"].insert(-1, NEW_FIELD)
        case "after history":
            schema["fields"].append(NEW_FIELD)
        case "in detections":
            schema["fields"][3]["type"]["fields"].append(NEW_FIELD)
    encoded = container(schema)
    assert text(read(encoded, lazy)) == text(fastavro.reader(io.BytesIO(encoded)))


@pytest.mark.parametrize("lazy", [False, True])
def test_entries_with_a_surveys_own_columns_are_fastavros_too(schema, lazy):
    core = [
        field | {"type": "skytile.Band"} if field["name"] == "band" else field
        for field in schema["fields"][3]["type"]["fields"]
    ]
    own = [{"name": kind, "type": ["null", kind], "default": None} for kind in OWN]
    entry = {"type": "record", "name": "skytile.history.Detection", "fields": core + own}
    entries = {"type": "array", "items": entry}
    schema["fields"].insert(4, {"name": "historyType", "type": entries, "default": []})
    schema["fields"][-1]["type"]["items"] = entry["name"]
    encoded = container(schema)
    records = read(encoded, lazy)
    assert text(records) == text(fastavro.reader(io.BytesIO(encoded)))
    assert isinstance(records[1]["history"], list) != lazy


def test_alerts_are_plain_data_by_default(schema):
    encoded = container(schema)
    alerts = [record for record in read(encoded, lazy=False) if "history" in record]
    expected = [record for record in fastavro.reader(io.BytesIO(encoded)) if "history" in record]
    assert json.dumps(alerts) == json.dumps(expected)
    assert {(type(alert), type(alert["history"])) for alert in alerts} == {(dict, list)}


def test_a_lazy_history_reads_as_its_list_does(schema):
    encoded = container(schema)
    lazy, plain = (
        next(r["history"] for r in read(encoded, how) if len(r.get("history", ())) == 64)
        for how in (True, False)
    )
    assert not isinstance(lazy, list)
    assert text(pickle.loads(pickle.dumps(lazy))) == text(plain)
    assert text([lazy[-1], lazy[3:9]]) == text([plain[-1], plain[3:9]])
    assert lazy == list(lazy)
    assert lazy != []
    assert pandas.DataFrame(lazy).equals(pandas.DataFrame(plain))
