"""Errors, sorted by what the caller should do next."""

from shardroot._requests import Commit, Identity


class Error(Exception):
    """Anything that a request can fail with. Raised as itself when a node fails, as on damage."""

    def __str__(self) -> str:
        # Further arguments are there only so that the error can be pickled.
        return str(self.args[0]) if self.args else ""


class Invalid(Error):
    """The request breaks a limit, or is meant for another store. Correct it."""


class Denied(Error):
    """The client's certificate does not allow the request."""


class TooOld(Error):
    """The history asked for is gone. Start again from a dump."""


class Unavailable(Error):
    """No node answered a read in time. Try again."""


class Overloaded(Unavailable):
    """A read was turned away, since the client or its node has too many. Slow down."""


class Conflict(Error):
    """A condition or an `add` failed on `key`, and nothing was applied."""

    def __init__(
        self,
        message: str,
        shard: int | None = None,
        lane: bytes | None = None,
        key: bytes | None = None,
    ) -> None:
        super().__init__(message, shard, lane, key)
        self.shard, self.lane, self.key = shard, lane, key


class Refused(Error):
    """The commit is not applied and never will be. A new one may succeed."""

    def __init__(self, message: str, cause: str) -> None:
        super().__init__(message, cause)
        self.cause = cause
        """Such as `disk_full` or `overloaded`."""


class Unknown(Error):
    """The commit may or may not be applied. Send it again under `identity` to find out."""

    commit: Commit
    """Only from `transact`: the commit to send, which has its reads' conditions."""

    def __init__(self, message: str, identity: Identity) -> None:
        super().__init__(message, identity)
        self.identity = identity
