"""The pages of ListObjectsV2."""

from collections.abc import Iterator
from xml.etree.ElementTree import Element

from stripeseal._transport import Request, Transport, parse_xml


def list_pages(transport: Transport, bucket: str, prefix: str, delimiter: str) -> Iterator[Element]:
    """Yield each page, whose keys and common prefixes are URL-encoded."""
    query = {"list-type": "2", "encoding-type": "url", "prefix": prefix, "delimiter": delimiter}
    while True:
        page = transport.send_request(Request("GET", f"/{bucket}", query), parse_xml)
        yield page
        token = page.findtext("{*}NextContinuationToken")
        if not token:
            return
        query["continuation-token"] = token
