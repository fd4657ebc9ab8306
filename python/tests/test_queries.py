"""Questions of the objects, through our client and through TAP's stock clients."""

import io
import random
import re
import subprocess

import duckdb
import pandas
import pytest
import pyvo
import requests
from astropy.coordinates import SkyCoord
from pandas.testing import assert_frame_equal

import skytile
from cluster import ROOT, STILTS, Cluster, mirror_of

STARS = 12_000
BIG = 2**62 + 1
ALL = {"LANG": "ADQL", "QUERY": "SELECT objectId FROM objects"}

pytestmark = pytest.mark.filterwarnings("error::astropy.utils.exceptions.AstropyWarning")


@pytest.fixture(scope="module")
def survey(tmp_path_factory):
    """A field with its own columns, and one star that rises."""
    own = Cluster(tmp_path_factory.mktemp("queries"), nodes=2, settings=["replicas=1"])
    try:
        declare = ["columns", "add", "ssObjectId:long", "value:float", "isDipole:boolean"]
        declare.append("templateFlux:float")
        subprocess.run([ROOT / "skytile", *declare, "--dir", own.folder], check=True)
        chance = random.Random(1)
        places = [(chance.uniform(11, 14), chance.uniform(-29, -27)) for _ in range(STARS - 1)]
        for band, some in zip("gru", (places, places[::3], places[::7]), strict=True):
            rows = [
                (
                    *place,
                    chance.gauss(0, 500),
                    20,
                    chance.choice(["", BIG + STARS * own.last + nth]),
                    chance.choice(["", chance.random()]),
                    chance.choice(["", "true", "false"]),
                )
                for nth, place in enumerate(some)
            ]
            own.save(rows, band, days=1, columns="ra,dec,flux,fluxErr,ssObjectId,value,isDipole")
        for night in range(24):
            rising = (12.6, -28, 150 * night, 20, 2100)
            own.save([rising], days=10, columns="ra,dec,flux,fluxErr,templateFlux")
        own.await_published()
        yield own
    finally:
        own.run("down")


@pytest.fixture(scope="module")
def urls(survey, tmp_path_factory):
    with mirror_of(survey, tmp_path_factory.mktemp("mirror")) as url:
        yield [survey.urls[0], url]


@pytest.fixture(scope="module")
def table(survey):
    return skytile.Client(survey.urls).objects()


def rows_of(result):
    return list(zip(*(column.tolist() for column in result.to_table().itercols()), strict=True))


def stilts(*words):
    command = [*STILTS, *words]
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout


def test_the_client_reads_all_pages_and_keeps_every_digit(urls, table):
    assert table["objectId"].is_monotonic_increasing
    assert table["objectId"].nunique() == len(table) == STARS
    assert table["ssObjectId"].nunique() == table["ssObjectId"].count() > STARS / 3
    due = table.sort_values(["lastFlux", "objectId"], ascending=[False, True], ignore_index=True)
    for url in urls:
        client = skytile.Client(url)
        assert_frame_equal(client.objects(order_by="lastFlux DESC", limit=11_000), due[:11_000])
        assert_frame_equal(client.objects("n_y > 0"), due[:0])
        with pytest.raises(skytile.Refused, match="nDetections"):
            client.objects("nDetection > 1")


def test_a_cone_a_watchlist_and_a_region_narrow_a_question(survey, table):
    client = skytile.Client(survey.urls)
    anchors = SkyCoord(table["ra"].to_numpy(), table["dec"].to_numpy(), unit="deg")
    near = anchors.separation(SkyCoord(12, -28, unit="deg")).arcsec < 900
    due = table[near & (table["n_r"] > 0)]["objectId"].tolist()
    assert len(due) > 50
    assert client.objects("n_r > 0", cone=(12, -28, 900))["objectId"].tolist() == due
    assert client.objects("n_r > 0", watchlist=[(12, -28)], radius=900)["objectId"].tolist() == due
    cell = due[0] >> 2 * (29 - 7)
    inside = client.objects(region=f"7/{cell}".encode())["objectId"].tolist()
    assert inside == [each for each in table["objectId"] if each >> 2 * (29 - 7) == cell]
    service = pyvo.dal.TAPService(f"{survey.urls[1]}/tap")
    for cone in [
        "CONTAINS(POINT('ICRS', ra, dec), CIRCLE('ICRS', 12, -28, 0.25)) = 1",
        "DISTANCE(POINT(ra, dec), POINT(12, -28)) < 900 / 3600.",
    ]:
        found = service.search(f"SELECT objectId FROM objects WHERE n_r > 0 AND {cone}")
        assert found["objectId"].tolist() == due


@pytest.mark.parametrize(
    "query",
    [
        "SELECT TOP 300 * FROM objects ORDER BY objectId",
        "SELECT objectId, ssObjectId, isDipole FROM objects ORDER BY lastFlux DESC, 1",
        "select top 9 O.OBJECTID, maxflux_g * 2 - N_R twice from Objects o order by twice, 1",
        'SELECT TOP 50 ra FROM objects WHERE isDipole = TRUE ORDER BY "value" DESC, objectId',
        "SELECT TOP 5000 lastBand, ra FROM objects WHERE lastBand > 'g' ORDER BY lastBand, 2",
        f"SELECT objectId, ssObjectId + 1 FROM objects WHERE ssObjectId <= {BIG + 9} ORDER BY 1",
        "SELECT TOP 9000 ssObjectId FROM objects ORDER BY ssObjectId DESC",
        "SELECT COUNT(*) FROM objects",
        "SELECT COUNT(value) FROM objects WHERE NOT (lastFlux_r < 0) OR lastBand IN ('u', 'V')",
        "SELECT COUNT(*) AS n FROM objects WHERE n_y > 0",
        "SELECT ra + 1 FROM objects WHERE n_y > 0",
        "SELECT TOP 0 ra FROM objects",
        "SELECT TOP 9 ra, ABS(lastFlux) AS score FROM objects ORDER BY score DESC",
        "SELECT MIN(ra), MAX(lastBand), MAX(ssObjectId), SUM(n_r), COUNT(value) FROM objects",
        "SELECT MAX(dec) - MIN(dec), ROUND(AVG(ra), 6), AVG(nNights) FROM objects WHERE n_u > 0",
        "SELECT MIN(ra), SUM(n_r), AVG(value), COUNT(*) FROM objects WHERE n_y > 0",
    ],
)
def test_pyvo_gets_what_duckdb_finds(urls, table, query):
    top = re.search(r"(?i)TOP (\d+)", query)
    sql = query.replace(top[0], "") + f" LIMIT {top[1]}" if top else query
    with duckdb.connect() as database:
        database.register("objects", table)
        due = database.sql(sql.replace("maxflux_g", "maxflux_g::DOUBLE")).fetchall()
    for url in urls:
        assert rows_of(pyvo.dal.TAPService(f"{url}/tap").search(query)) == due


def random_text(chance, kind, depth):
    """A {c}ondition or a {n}umber, with no more parentheses than chance gives it."""
    leaves = {
        "n": ["ra", "dec", "n_r", "nNights", "lastFlux_u", "2", "12.5e0"],
        "c": ["isDipole", "lastBand LIKE 'g%'", "'r' <= lastBand", "lastBand NOT IN ('u', 'x')"],
    }
    forms = {
        "n": "({n}) | -({n}) | -ra | {n} - {n} | {n} * {n} | {n} / 4 | ABS({n}) | COALESCE({n}, 1)",
        "c": "({c}) | NOT {c} | {c} AND {c} | {c} OR {c} | {c} AND {c} OR {c} | {n} < {n}"
        " | {n} IS NULL | {n} NOT BETWEEN dec AND {n} | {n} IN (1, 2) | {n} <> {n}",
    }
    form = chance.choice(forms[kind].split(" | ") if depth else leaves[kind])
    return re.sub(r"\{(.)}", lambda slot: random_text(chance, slot[1], depth - 1), form)


def test_random_conditions_mean_what_they_mean_to_duckdb(survey, table):
    chance = random.Random(1)
    with duckdb.connect() as database, requests.Session() as session:
        database.from_df(table).create("objects")
        for _ in range(200):
            query = "SELECT COUNT(*) FROM objects WHERE " + random_text(
                chance, "c", chance.randint(2, 4)
            )
            answer = session.post(f"{survey.urls[0]}/tap/sync", {"QUERY": query, "FORMAT": "csv"})
            assert answer.text.split() == ["count", str(*database.sql(query).fetchone())], query


def random_number(chance, depth):
    """A call of ADQL's functions, within the ranges in which DuckDB takes them."""
    forms = (
        "SIN(@) | COS(@) | TAN(SIN(@)) | COT(2 + COS(@)) | ASIN(SIN(@) / 2) | ACOS(COS(@) / 2)"
        " | ATAN(@) | ATAN2(@, 1 + ABS(@)) | EXP(COS(@)) | LOG(1 + ABS(@)) | LOG10(1 + ABS(@))"
        " | FLOOR(dec * 7) + @ | CEILING(ra * 3) - @ | ROUND(dec, 2) * @ | ROUND(ra) + @"
        " | TRUNCATE(dec) + @ | SQRT(1 + ABS(@)) | POWER(@, 2) / 99 | DEGREES(@) / 99 | RADIANS(@)"
    )
    if depth == 0:
        return chance.choice(["ra", "dec", "nNights", "(lastFlux_u / 1e3)", "PI()"])
    form = chance.choice(forms.split(" | "))
    return re.sub("@", lambda _: f"({random_number(chance, depth - 1)})", form)


def test_random_functions_and_aggregates_give_what_duckdb_gives(survey, table):
    chance = random.Random(2)
    with duckdb.connect() as database, requests.Session() as session:
        database.from_df(table.astype({"lastFlux_u": "Float64"})).create("objects")
        for _ in range(60):
            calls = chance.choices(["MIN", "MAX", "SUM", "AVG", "COUNT"], k=2)
            values = ", ".join(f"{call}({random_number(chance, 2)})" for call in calls)
            query = f"SELECT {values} FROM objects WHERE " + random_text(chance, "c", 1)
            answer = session.post(f"{survey.urls[0]}/tap/sync", {"QUERY": query, "FORMAT": "csv"})
            assert answer.ok, answer.text
            got = [float(cell) if cell else None for cell in answer.text.split()[1].split(",")]
            due = database.sql(query.replace("LOG(", "LN(").replace("TRUNCATE", "TRUNC")).fetchone()
            assert got == pytest.approx(list(due), rel=1e-9, abs=1e-7), query


def test_a_top_that_astroquery_adds_cuts_nothing_in_silence(survey):
    home = {"X-Forwarded-For": "127.0.0.6"}

    def ask(query, route="sync"):
        given = {"QUERY": query, "FORMAT": "csv", "PHASE": "RUN", "tapclient": "aqtappy1-1.0.1"}
        return requests.post(f"{survey.urls[0]}/tap/{route}", given, headers=home).text

    for route in ("sync", "async"):
        assert f"has {STARS} rows, and astroquery" in ask("SELECT  TOP 2000 ra FROM objects", route)
    assert len(ask("SELECT TOP 2000 ra FROM objects").split()) == 2001
    assert 1000 < len(ask("SELECT  TOP 2000 ra FROM objects WHERE n_u > 0").split()) < 2000


def test_a_client_is_shown_its_own_jobs_and_no_strangers(survey):
    url = f"{survey.urls[0]}/tap"
    mine, other = pyvo.dal.TAPService(url), pyvo.dal.TAPService(url)
    pending, done = mine.submit_job(ALL["QUERY"]), mine.submit_job(ALL["QUERY"]).run().wait()
    others = other.submit_job("SELECT ra FROM objects")
    for service, choice, due in [
        (mine, {}, [done, pending]),
        (mine, {"phases": ["PENDING", "ERROR"]}, [pending]),
        (mine, {"last": 1}, [done]),
        (mine, {"after": "2100-01-01T00:00:00Z"}, []),
        (other, {}, [others]),
        (pyvo.dal.TAPService(url), {}, []),
    ]:
        assert [job.jobid for job in service.get_job_list(**choice)] == [it.job_id for it in due]


def test_astroquerys_jobs_are_listed_by_address_without_their_queries(survey):
    url = f"{survey.urls[0]}/tap/async"
    home = {"X-Forwarded-For": "127.0.0.4", "User-Agent": "astroquery/0.4"}
    given = {"QUERY": "SELECT nDetektions, 12.345 FROM objects", "PHASE": "RUN", "tapclient": "aq"}
    job = requests.post(url, given, headers=home)
    assert "12.345" not in job.text
    assert "no column nDetektions" in requests.get(f"{job.url}/results/result").text
    listed = requests.get(url, headers=home).text
    assert re.search(f'<uws:jobref [^>]*"{job.url}">\\s*<uws:phase>ERROR<', listed)
    for stranger in ({"X-Forwarded-For": "127.0.0.5"}, {"Origin": "null"}, {"User-Agent": "b"}):
        assert "jobref" not in requests.get(url, headers=home | stranger).text


def test_pages_of_other_sites_may_read_the_public_routes_and_no_other(urls):
    allow = "Access-Control-Allow-Origin"
    for url in urls:
        for route in requests.get(f"{url}/v1").json():
            path = url + re.sub(r"\{\w+}|\*\*", "1", route["path"])
            methods = requests.options(path).headers.get("Access-Control-Allow-Methods", "")
            is_public = route["access"].lower() == "public"
            assert (route["method"] in methods) == is_public, route
            with requests.request(route["method"], path, stream=True) as answer:
                assert answer.headers.get(allow) == ("*" if is_public else None), route


def test_pyvo_reads_the_metadata_overflows_errors_and_jobs(urls, table):
    for url in urls:
        service = pyvo.dal.TAPService(f"{url}/tap")
        assert (service.maxrec, service.hardlimit) == (1_000_000, 1_000_000)
        columns = service.tables["objects"].columns
        assert [column.name.strip('"') for column in columns] == list(table)
        ten = service.search("SELECT TOP 10 ra AS x, lastFlux FROM objects", maxrec=10)
        assert (ten.query_status, ten.fieldname_with_ucd("pos.eq.ra")) == ("OK", "x")
        assert ten.to_table()["lastFlux"].unit == "nJy"
        for most in (0, 9):
            with pytest.warns(pyvo.dal.DALOverflowWarning):
                cut = service.search("SELECT TOP 10 ra FROM objects", MAXREC=most)
            assert (cut.query_status, len(cut)) == ("OVERFLOW", most)
        assert rows_of(service.run_async("SELECT COUNT(*) FROM objects")) == [(STARS,)]
        for run in (service.run_sync, service.run_async):
            with pytest.raises(pyvo.dal.DALQueryError, match="GROUP BY is not supported"):
                run("SELECT lastBand FROM objects GROUP BY lastBand")
            with pytest.raises(pyvo.dal.DALQueryError, match="not a condition"):
                run("SELECT ra FROM objects WHERE ra", maxrec=0)
        with pytest.raises(pyvo.dal.DALQueryError, match="UPLOAD is not supported"):
            service.search("SELECT * FROM TAP_UPLOAD.mine", uploads={"mine": ten.to_table()})


def test_a_query_may_come_in_the_url_or_in_either_kind_of_form(survey, table):
    url = f"{survey.urls[0]}/tap/sync"
    query = 'SELECT TOP 2 objectId AS "<a>, ""b"" & é#" FROM objects;'
    given = {"lang": "ADQL", "Query": query, "format": "csv", "other": "1"}
    for answer in [
        requests.get(url, params=given),
        requests.post(url, params=given),
        requests.post(url, data=given),
        requests.post(url, files={name: (None, value) for name, value in given.items()}),
    ]:
        found = pandas.read_csv(io.BytesIO(answer.content)).to_dict("list")
        assert found == {'<a>, "b" & é#': table["objectId"][:2].tolist()}
    nulls = requests.get(url, params=given | {"Query": "SELECT ssObjectId FROM objects"})
    assert len(pandas.read_csv(io.BytesIO(nulls.content))) == STARS
    for wrong, status, words in [
        ({"LANG": "PQL"}, 400, "LANG 'PQL' is not supported"),
        ({"FORMAT": "fits"}, 400, "FORMAT 'fits' is not supported"),
        ({"MAXREC": "-1"}, 400, "MAXREC"),
        ({"QUERY": "SELECT <a>\0"}, 400, "&lt;a&gt;"),
        ({"QUERY": "(" * 1_000_000}, 413, "past the limit"),
    ]:
        answer = requests.post(url, data=ALL | wrong)
        assert answer.status_code == status
        assert re.search(f'name="QUERY_STATUS" value="ERROR">.*{words}', answer.text)


def test_stilts_queries_both_ways_and_taplint_finds_no_error(urls, table):
    for url, how in zip(urls, (["sync=true"], []), strict=True):
        text = stilts("tapquery", f"tapurl={url}/tap", f"adql={ALL['QUERY']}", "ofmt=csv", *how)
        assert text.split() == ["objectId", *map(str, table["objectId"])]
    report = stilts("taplint", f"tapurl={urls[0]}/tap", "report=EWF")
    assert "Errors: 0; Warnings: 0;" in report, report


def test_stock_clients_get_all_of_a_long_answer(tmp_path):
    own = Cluster(tmp_path, nodes=1, settings=[])
    try:
        own.save([(20 + n % 335 / 100, n // 335 / 100, 500, 10) for n in range(100_500)])
        own.await_published()
        url, query = f"{own.urls[0]}/tap", ALL["QUERY"]
        for sync in ("true", "false"):
            text = stilts("tapquery", f"tapurl={url}", f"adql={query}", "ofmt=csv", f"sync={sync}")
            assert len(set(text.split()[1:])) == 100_500
        assert len(pyvo.dal.TAPService(url).run_async(query)) == 100_500
    finally:
        own.run("down")


def test_the_manuals_examples(survey):
    page = (ROOT / "docs/subscribers/queries.md").read_text(encoding="utf-8")
    page = page.replace("http://127.0.0.1:7400", survey.urls[0])
    *programs, command = re.findall(r"^```\w+\n(.*?)^```", page, re.DOTALL | re.MULTILINE)
    names = {}
    exec("\n".join(programs), names)
    assert names["risen"]["objectId"].tolist() == [names["nearest"]["objectId"][0]]
    assert len(names["nearest"]) == 5
    command = command.replace("stilts", " ".join(STILTS))
    assert subprocess.check_output(command, shell=True, text=True).split() == ["n", "1"]


@pytest.mark.parametrize(
    ("headers", "due"),
    [
        ({"Host": "[::1]:80"}, ">http://[::1]:80/tap<"),
        (
            {"Forwarded": 'for=a;Proto=https;host="b.invalid:8", host=c'},
            ">https://b.invalid:8/tap<",
        ),
        ({"X-Forwarded-Host": "a.invalid, b", "X-Forwarded-Prefix": "/s/"}, "/a.invalid/s/tap<"),
        ({"X-Forwarded-Host": "<b>"}, "make no URL: http://&lt;b&gt;"),
    ],
)
def test_the_service_names_itself_as_its_proxies_say(survey, headers, due):
    assert due in requests.get(f"{survey.urls[0]}/tap/capabilities", headers=headers).text


def test_one_clients_many_jobs_leave_room_for_anothers(survey):
    def submit(client):
        given = ALL | {"QUERY": ALL["QUERY"].ljust(16_000), "PHASE": "RUN"}
        return requests.post(
            f"{survey.urls[1]}/tap/async", data=given, headers={"X-Forwarded-For": client}
        )

    kept = submit("127.0.0.3").url
    answers = [submit("127.0.0.2") for _ in range(140)]
    assert 100 < sum(answer.ok and requests.get(answer.url).ok for answer in answers) < 130
    assert "COMPLETED" in requests.get(kept).text
    assert "COMPLETED" in submit("127.0.0.3").text


def test_missing_and_withdrawn_chips_give_no_visit(survey, urls):
    chips = "chip,limitFlux,ra1,dec1,ra2,dec2,ra3,dec3,ra4,dec4\n"
    chips += "1,100,359,5,1,5,1,6,359,6\n2,200,359,5,1,5,1,6,359,6\n"
    first = survey.last + 1
    for query in ({}, {"missingChips": "1"}, {}, {}):
        survey.save([], coverage=chips, **query)
    for words in ([f"{first + 2}"], [f"{first + 3}", "--chips=1"]):
        command = [ROOT / "skytile", "withdraw", *words, "--reason=dew", "--dir", survey.folder]
        subprocess.run(command, check=True)
    until = survey.mjd
    survey.save([])
    survey.await_published()
    for url in urls:
        visits = skytile.Client(url).coverage(0, 5.5, until_mjd=until)
        assert visits["exposureId"].tolist() == [first, first + 1, first + 3]
        assert visits["limitFlux"].tolist() == [100, 200, 200]
