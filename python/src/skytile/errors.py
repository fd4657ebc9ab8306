class SkytileError(Exception):
    """The base of this package's errors."""


class Refused(SkytileError):
    """The request is mistaken, and no node would take it. The message is the cluster's own."""


class NotFound(Refused):
    """There is no such alert or object."""


class Unavailable(SkytileError):
    """No node has answered in time. The same request may succeed later."""
