"""The Python client of Stripeseal. `stripeseal.zarr` and `stripeseal.torch` need the extras of the same names."""

from stripeseal._archive import Tile
from stripeseal._changes import Change, ChangeFeed
from stripeseal._client import Client
from stripeseal._errors import (
    CursorExpiredError,
    IncompleteSlideError,
    NotFoundError,
    RequestError,
    StripesealError,
    UnavailableError,
    UnknownOutcomeError,
)
from stripeseal._index import StorageIndex
from stripeseal._token import sign_token

__all__ = [
    "Change",
    "ChangeFeed",
    "Client",
    "CursorExpiredError",
    "IncompleteSlideError",
    "NotFoundError",
    "RequestError",
    "StorageIndex",
    "StripesealError",
    "Tile",
    "UnavailableError",
    "UnknownOutcomeError",
    "sign_token",
]
