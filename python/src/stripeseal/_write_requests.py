"""Divides puts and deletes into the S3 requests that carry them."""

from collections.abc import Iterable, Iterator, Mapping, Sequence
from functools import partial
from xml.etree import ElementTree
from xml.sax.saxutils import escape

from urllib3 import BaseHTTPResponse

from stripeseal._archive import END_MARKER, encode_member, is_member_name
from stripeseal._content_types import get_content_type
from stripeseal._errors import RefusedError, RequestError, RetryableError, StripesealError
from stripeseal._transport import Request, parse_xml
from stripeseal._write import Failures, Mutation, Write

_MAX_DELETE_KEY_COUNT = 1000
# The gateway's 2 MiB for the document of a DeleteObjects, without the 64 KiB that cover its tags.
_MAX_DELETE_KEYS_SIZE = (2 << 20) - (64 << 10)
# The gateway verifies an archive of up to this size before it stores any tile.
_MAX_ARCHIVE_SIZE = 32 << 20
_MAX_MEMBER_SIZE = 4 << 20
_TRANSIENT_ERROR_TYPES: dict[str, type[StripesealError]] = {
    "InternalError": RetryableError,
    "ServiceUnavailable": RefusedError,
    "SlowDown": RefusedError,
}


def check_key(key: str) -> None:
    if not key.encode():  # A lone surrogate raises UnicodeEncodeError.
        raise ValueError("key is empty")


def get_tile_path(bucket: str, key: str) -> str:
    check_key(key)
    return f"/{bucket}/{key}"


def plan_put(bucket: str, mutation: Mutation, headers: Mapping[str, str], if_absent: bool = False) -> Write:
    all_headers = {**headers, **({"If-None-Match": "*"} if if_absent else {})}
    path, accepted_statuses = get_tile_path(bucket, mutation.key), [412] if if_absent else []
    request = Request("PUT", path, headers=all_headers, body=mutation.data, accepted_statuses=accepted_statuses)
    return Write(bucket, [mutation], lambda _: request)


def plan_upload(bucket: str, mutations: Iterable[Mutation]) -> Iterator[Write]:
    group: list[Mutation] = []
    members: dict[str, bytes] = {}
    archive_size = len(END_MARKER)
    for mutation in mutations:
        if len(mutation.data) > _MAX_MEMBER_SIZE or not is_member_name(mutation.key):
            yield plan_put(bucket, mutation, _infer_headers(mutation.key))
            continue
        member = encode_member(mutation.key, mutation.data)
        if archive_size + len(member) > _MAX_ARCHIVE_SIZE:
            yield Write(bucket, group, partial(_build_archive, bucket, members), _parse_member_failures)
            group, members, archive_size = [], {}, len(END_MARKER)
        group.append(Mutation(mutation.key, b"", mutation.cancellation))  # The member has a copy of the data.
        members[mutation.key] = member
        archive_size += len(member)
    if group:
        yield Write(bucket, group, partial(_build_archive, bucket, members), _parse_member_failures)


def plan_deletes(bucket: str, mutations: Iterable[Mutation]) -> Iterator[Write]:
    group: dict[str, Mutation] = {}
    keys_size = 0
    for mutation in mutations:
        if not mutation.key.isprintable():  # XML cannot hold most control characters.
            yield Write(bucket, [mutation], lambda sent: Request("DELETE", get_tile_path(bucket, sent[0].key)))
            continue
        key_size = len(escape(mutation.key).encode())
        if group and (len(group) == _MAX_DELETE_KEY_COUNT or keys_size + key_size > _MAX_DELETE_KEYS_SIZE):
            yield Write(bucket, list(group.values()), partial(_build_deletes, bucket), _parse_delete_failures)
            group, keys_size = {}, 0
        group[mutation.key] = mutation
        keys_size += key_size
    if group:
        yield Write(bucket, list(group.values()), partial(_build_deletes, bucket), _parse_delete_failures)


def _infer_headers(key: str) -> dict[str, str]:
    """Return the Content-Type of the last extension, which the gateway sets only for the members of an archive."""
    content_type = get_content_type(key)
    return {"Content-Type": content_type} if content_type else {}


def _build_archive(bucket: str, members: Mapping[str, bytes], mutations: Sequence[Mutation]) -> Request:
    body = b"".join([*(members[each.key] for each in mutations), END_MARKER])
    return Request("PUT", f"/{bucket}", {"extract": "tar"}, body=body)


def _build_deletes(bucket: str, mutations: Sequence[Mutation]) -> Request:
    objects = "".join(f"<Object><Key>{escape(each.key)}</Key></Object>" for each in mutations)
    return Request("POST", f"/{bucket}", {"delete": ""}, body=f"<Delete><Quiet>true</Quiet>{objects}</Delete>".encode())


def _parse_member_failures(mutations: Sequence[Mutation], response: BaseHTTPResponse) -> Failures:
    elements = parse_xml(response).findall("Error")
    return dict(_convert_failure(mutations[int(each.findtext("Index", ""))].key, each) for each in elements)


def _parse_delete_failures(_: Sequence[Mutation], response: BaseHTTPResponse) -> Failures:
    return dict(_convert_failure(each.findtext("{*}Key", ""), each) for each in parse_xml(response).findall("{*}Error"))


def _convert_failure(key: str, element: ElementTree.Element) -> tuple[str, StripesealError]:
    status, code = element.findtext("{*}Status", "200"), element.findtext("{*}Code", "")
    error_type = _TRANSIENT_ERROR_TYPES.get(code, RequestError)
    return key, error_type(f"{status} {code}: key {key!r}: {element.findtext('{*}Message')}")
