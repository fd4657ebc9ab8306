import json
import re


class SkytileError(Exception):
    """The base of this package's errors."""


class Refused(SkytileError):
    """The request is mistaken, and no node would take it. The message is the cluster's own."""


class NotFound(Refused):
    """There is no such alert or object."""


class Unavailable(SkytileError):
    """No node has answered in time. The same request may succeed later."""


class SurveyBehind(Unavailable):
    """The survey has yet to reach a stream's position, as after a restore."""


class OtherHistory(Refused):
    """A position is from another survey, or from history that this one has given up."""


_PROXY_REMEDIES = {
    404: ": check the URL's path",
    413: ": raise its limit on bodies (client_max_body_size in nginx)",
    502: ": it cannot reach a node",
    504: ": it cannot reach a node",
}


# A mirror of release 5.0 refuses a sound digest that names catalogues, and others take it.
_TOO_OLD_FOR_ITS_DIGEST = re.compile(r"digest '\d+-[0-9a-f]{32}\.[0-9a-f]{16}' is not one ")


def _may_pass(status: int) -> bool:
    return status >= 500 or status in (408, 429)


def of_answer(status: int, content_type: str | None, body: bytes) -> SkytileError:
    """The error that an answer other than 200 stands for."""
    if content_type != "application/json":
        remedy = _PROXY_REMEDIES.get(status, "")
        message = f"a proxy or another server answered {status}, not skytile{remedy}"
        return Unavailable(message) if _may_pass(status) else Refused(message)
    message = json.loads(body).get("error")
    if _may_pass(status) or _TOO_OLD_FOR_ITS_DIGEST.match(str(message)):
        return Unavailable(message)
    return {404: NotFound, 409: OtherHistory}.get(status, Refused)(message)
