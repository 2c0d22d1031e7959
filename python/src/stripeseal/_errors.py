class StripesealError(Exception):
    """The base of the errors that a request raises."""


class RequestError(StripesealError):
    """The gateway rejected the request. The message starts with the HTTP status and the S3 error code."""


class NotFoundError(RequestError):
    """The tile does not exist. An outage never raises this, nor a bucket whose deletion the nodes know of."""


class CursorExpiredError(RequestError):
    """The change feed cannot continue from a cursor. Start again without one."""


class IncompleteSlideError(StripesealError):
    """A read that requires complete slides has found another one, or one has changed during the read."""


class UnavailableError(StripesealError):
    """No gateway served the request within `retry_timeout`. That request had no effect."""


class UnknownOutcomeError(StripesealError):
    """A write may have been applied, at most once."""


class RetryableError(StripesealError):
    """A response is truncated, fails a checksum or reports a transient failure. The transport retries it."""


class RefusedError(RetryableError):
    """A transient failure of a request that has had no effect."""


class CancelledWriteError(RefusedError):
    """A request was not sent, because the caller of one of its mutations has given up."""
