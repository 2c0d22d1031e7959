"""The gateway on the node that leads each slide. A request to it saves the cluster a hop."""

import re
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from urllib.parse import quote

LOCATE_HEADER = "x-stripeseal-locate"
_LEADER_HEADER = "X-Stripeseal-Leader"
# At this number of slides, all leaders are forgotten.
_MAX_SLIDE_COUNT = 65536
_COORDINATES_AND_NAME = re.compile(r"(/([0-9]{1,4}|c))*/[^/]*$")


def _get_slide(key: str) -> str:
    return _COORDINATES_AND_NAME.sub("", key) if "/" in key else ""


def find_common_key(keys: Sequence[str]) -> str | None:
    """Return the first key, unless the last is of another slide."""
    return keys[0] if keys and _get_slide(keys[0]) == _get_slide(keys[-1]) else None


def encode_key(key: str) -> str:
    """Return the value of LOCATE_HEADER."""
    return quote(key, errors="replace")


@dataclass
class Leaders:
    """Of one bucket. Threads may share it: a lost update costs only a hop."""

    _endpoints: dict[str, str] = field(default_factory=dict)

    def find_endpoint(self, key: str | None) -> str | None:
        """Return what a gateway has named, which the caller must find among its own endpoints."""
        return None if key is None else self._endpoints.get(_get_slide(key))

    def record_response(self, key: str, headers: Mapping[str, str]) -> None:
        if len(self._endpoints) >= _MAX_SLIDE_COUNT:
            self._endpoints.clear()
        self._endpoints[_get_slide(key)] = headers.get(_LEADER_HEADER, "").partition(", ")[2]
