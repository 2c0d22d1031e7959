import json
import threading
import time
from collections.abc import Iterator
from pathlib import Path
from unittest import mock

import numpy as np
import pytest
import zarr
from conftest import Cluster, generate_slide

from stripeseal import Change, Client, CursorExpiredError, IncompleteSlideError, RequestError, StorageIndex
from stripeseal._changes import list_slides
from stripeseal._read import read_tiles
from stripeseal._slides import list_key_slides
from stripeseal.zarr import StripesealStore

TIMEOUT = 120


def read_until(feed: Iterator[Change], slide: str, event: str) -> list[Change]:
    changes = []
    for change in feed:
        changes.append(change)
        if (change.slide, change.event) == (slide, event):
            return changes
    raise AssertionError(f"the feed has {changes}, expected the event {event} of {slide}")


def get_events(client: Client, prefix: str = "") -> dict[str, str]:
    return {change.slide: change.event for change in client.list_slides(prefix)}


def test_waiting_reader_gets_each_event(client: Client) -> None:
    client.upload(generate_slide("old", 3), complete="old_files")
    feed = client.follow_changes("é new", cursor="now", idle_timeout=TIMEOUT)
    tiles = generate_slide("é new", 200)
    writer = threading.Thread(target=lambda: client.upload(tiles, complete="é new_files/"))
    writer.start()
    assert {change.slide for change in read_until(feed, "é new_files/", "completed")} == {"é new_files/"}
    assert {tile.key: tile.data for tile in client.scan("é new_files/", require_complete=True)} == tiles
    writer.join()
    client.put("é new_files/17/0_0.jpeg", b"late")
    read_until(feed, "é new_files/", "changed")
    client.delete_batch(client.list_keys("é new_files/"))
    read_until(feed, "é new_files/", "deleted")


def test_cursor_file_repeats_the_change_that_was_not_processed(client: Client, tmp_path: Path) -> None:
    cursor_file = tmp_path / "cursor"
    client.follow_changes(cursor="now", cursor_file=cursor_file)
    client.upload({"a/0": b"0"}, complete="a")
    for _ in range(2):
        feed = client.follow_changes(cursor="now", cursor_file=cursor_file, idle_timeout=TIMEOUT)
        read_until(feed, "a/", "completed")
    client.upload({"b/0": b"0"}, complete="b")
    read_until(feed, "b/", "completed")
    client.upload({"c/0": b"0"}, complete="c")
    read_until(feed, "c/", "completed")
    read_until(client.follow_changes(cursor_file=cursor_file, idle_timeout=TIMEOUT), "c/", "completed")


def test_feed_starts_with_the_present_slides_in_pages(client: Client) -> None:
    slides = {f"slide-{index}/" for index in range(2100)}
    client.upload((slide + "0", b"0") for slide in slides)
    assert sorted(change.slide for change in client.list_slides()) == sorted(slides)
    feed = client.follow_changes(idle_timeout=0)
    seen = {next(feed).slide for _ in range(1500)}
    assert seen | {change.slide for change in client.follow_changes(cursor=feed.cursor, idle_timeout=0)} == slides
    first, second = ({each.slide for each in client.follow_changes(partition=(n, 2), idle_timeout=0)} for n in (1, 2))
    assert first and first == slides - second


def test_bad_requests_name_their_cause(cluster: Cluster, client: Client) -> None:
    with pytest.raises(CursorExpiredError, match="another bucket"):
        cluster.create_bucket().follow_changes(cursor=client.follow_changes().cursor)
    with pytest.raises(RequestError, match="is not one that the change feed has returned"):
        client.follow_changes(cursor="damaged")
    with pytest.raises(RequestError, match="NUMBER from 1 to COUNT"):
        client.follow_changes(partition=(0, 2))
    with pytest.raises(ValueError, match="none of the 1 stored keys"):
        client.upload({"a_files/0": b"0"}, complete="a")
    assert get_events(client) == {"a_files/": "changed"}


def test_gateway_shows_only_the_scope(cluster: Cluster, client: Client) -> None:
    flags = ["--bucket", client.bucket, "--prefix", "site/s1", "--verbs", "list"]
    keys = [line.partition("=")[2] for line in cluster.run_command("credential", "create", *flags).splitlines()]
    scoped = cluster.connect(client.bucket, access_key=keys[0], secret_key=keys[1])
    feed = scoped.follow_changes(cursor="now", idle_timeout=TIMEOUT)
    client.upload({"site/s10.dzi": b"0", "site/s1.dzi": b"0", "site/s10_files/0/0": b"0"}, complete="site/s10_files")
    client.upload({"site/s1_files/0/0": b"0"}, complete="site/s1_files")
    assert "s10" not in repr(read_until(feed, "site/s1_files/", "completed"))
    assert get_events(scoped) == {"site/": "changed", "site/s1_files/": "completed"}


@pytest.mark.parametrize("slide", ["study/a_files/", "slides/0017/"])
def test_readers_require_complete_slides(client: Client, tmp_path: Path, slide: str) -> None:
    def build_index() -> StorageIndex:
        return StorageIndex.build(client, slide, tmp_path / "index", require_complete=True)

    def scan_keys(prefix: str = slide) -> list[str]:
        return sorted(tile.key for tile in client.scan(prefix, require_complete=True))

    with pytest.raises(IncompleteSlideError):
        scan_keys()
    keys = [f"{slide}3/{index}" for index in range(5)]
    client.upload(dict.fromkeys(keys, b"0"))
    for read in (scan_keys, build_index, client.require_complete(slide).__enter__):
        with pytest.raises(IncompleteSlideError, match="is not complete"):
            read()
    client.complete_slide(slide)
    assert scan_keys() == scan_keys(slide + "3/") == keys
    assert len(build_index()) == len(keys)
    with pytest.raises(IncompleteSlideError, match="changed during the read"), client.require_complete(slide):
        client.upload({keys[0]: b"1"}, complete=slide)
    tiles = client.scan(slide, require_complete=True)
    next(tiles)
    client.delete_batch(keys[:1])
    with pytest.raises(IncompleteSlideError, match="changed during the read"):
        list(tiles)


def test_descriptor_belongs_to_its_slide(client: Client) -> None:
    client.upload({"study/a.dzi": b"0", "study/a_files/0/0": b"0"}, complete="study/a_files")
    assert len(list(client.scan("study/", require_complete=True))) == 2
    client.put("study/b.dzi", b"0")
    with pytest.raises(IncompleteSlideError, match=r"b\.dzi"):
        list(client.scan("study/", require_complete=True))


@pytest.mark.filterwarnings("error")
def test_zarr_store_requires_every_slide_inside_it(client: Client) -> None:
    group = zarr.open_group(StripesealStore(client, "a.zarr"))
    for name in ("0", "labels/cells"):
        group.create_array(name, data=np.arange(64), chunks=(8,))
    for slide in ("a.zarr", "a.zarr/labels", "a.zarr/labels/cells"):
        with pytest.raises(IncompleteSlideError, match=f"'{slide}/'"):
            StripesealStore(client, "a.zarr", require_complete=True)
        client.put(slide + "/_SUCCESS", b"")
    complete = zarr.open_group(StripesealStore(client, "a.zarr", read_only=True, require_complete=True), mode="r")
    assert sorted(complete.keys()) == ["0", "labels"]


def test_slides_of_a_key_are_those_of_the_go_tools() -> None:
    vectors = json.loads((Path(__file__).parents[2] / "internal/base/tile/testdata/slides.json").read_text())
    assert vectors and {key: list_key_slides(key) for key in vectors} == vectors


def test_job_that_ends_in_its_first_page_learns_of_a_delete(client: Client, tmp_path: Path) -> None:
    client.upload({"a/0": b"0", "b/0": b"0"})
    assert next(client.follow_changes(cursor_file=tmp_path / "cursor")).slide == "a/"
    client.delete_batch(["a/0"])
    assert (tmp_path / "cursor").exists()
    read_until(client.follow_changes(cursor_file=tmp_path / "cursor", idle_timeout=TIMEOUT), "a/", "deleted")


@pytest.mark.parametrize("prefix", ["study/", "study/a", "study/a.dzi", "study/a_files/"])
def test_changed_descriptor_makes_its_slide_incomplete(client: Client, prefix: str) -> None:
    client.upload({"study/a.dzi": b"0", "study/a_files/0/0": b"0"}, complete="study/a_files")
    assert list(client.scan(prefix, require_complete=True))
    tiles = client.scan(prefix, require_complete=True)
    next(tiles)
    client.put("study/a.dzi", b"1")
    with pytest.raises(IncompleteSlideError, match="changed during the read"):
        list(tiles)
    time.sleep(1.5)  # The next put is then dated after the marker by any node.
    client.put("study/a.dzi", b"2")
    with pytest.raises(IncompleteSlideError, match=r"was put after|its last change is not"):
        list(client.scan(prefix, require_complete=True))


def test_descriptor_is_checked_while_the_feed_reports_a_completion(
    client: Client, monkeypatch: pytest.MonkeyPatch
) -> None:
    """Below feature level 4, the put of a descriptor does not change the state of its slide."""
    client.upload({"study/a.dzi": b"0", "study/a_files/0/0": b"0"}, complete="study/a_files")
    states = list(list_slides(client._transport, client.bucket, "study/"))
    monkeypatch.setattr("stripeseal._completion.list_slides", lambda *_: states)
    tiles = client.scan("study/a_files/", require_complete=True)
    next(tiles)
    time.sleep(1.5)  # The next put is then dated after the marker by any node.
    client.put("study/a.dzi", b"1")
    with pytest.raises(IncompleteSlideError, match="changed during the read"):
        list(tiles)
    with pytest.raises(IncompleteSlideError, match="was put after"):
        list(client.scan("study/a_files/", require_complete=True))


@pytest.mark.parametrize("slide", ["a.zarr/", "image/"])
def test_completion_of_a_zarr_image_includes_its_named_levels(client: Client, slide: str) -> None:
    group = zarr.open_group(StripesealStore(client, slide))
    for name in ("s0", "labels/cells"):
        group.create_array(name, data=np.arange(64), chunks=(8,))
    client.complete_slide(slide)
    with client.require_complete(slide):
        assert set(get_events(client).values()) == {"completed"}


def delete_level_of_complete_image(client: Client, slide: str) -> None:
    attributes = {"multiscales": [{"datasets": [{"path": "s0"}, {"path": "s1"}]}]}
    tiles = {f"{slide}.zattrs": json.dumps(attributes).encode(), f"{slide}s0/0": b"0", f"{slide}s1/0": b"0"}
    tiles[f"{slide}.zgroup"] = b"{}"
    client.upload(tiles)
    client.complete_slide(slide)
    assert len(list(client.scan(slide, require_complete=True))) == len(tiles)
    client.delete_batch(client.list_keys(f"{slide}s1/"))


@pytest.mark.parametrize("slide", ["a.zarr/", "image/"])
def test_zarr_image_without_one_of_its_levels_is_incomplete(client: Client, slide: str) -> None:
    delete_level_of_complete_image(client, slide)
    with pytest.raises(IncompleteSlideError, match=r"level 's1'|its last change is not"):
        list(client.scan(slide, require_complete=True))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="known bug")
def test_feed_ends_the_completion_of_a_store_without_a_suffix(client: Client) -> None:
    delete_level_of_complete_image(client, "image/")
    time.sleep(5)  # The change of a named level reaches its image within 4 s.
    assert get_events(client)["image/"] == "changed"


def test_scan_looks_for_the_metadata_of_many_slides_in_one_request(client: Client) -> None:
    slides = [f"study/series-{index}/" for index in range(300)]
    client.upload({f"{slide}1.dcm": b"1" for slide in slides})
    client.upload({f"{slide}_SUCCESS": b"" for slide in slides})
    with mock.patch("stripeseal._completion.read_tiles", wraps=read_tiles) as read_metadata:
        assert len(list(client.scan("study/", require_complete=True))) == len(slides)
    assert read_metadata.call_count == 2
    delete_level_of_complete_image(client, "study/store/")
    with pytest.raises(IncompleteSlideError, match="level 's1'"):
        list(client.scan("study/", require_complete=True))


def test_level_with_a_dot_in_its_path_is_found(client: Client) -> None:
    attributes = {"multiscales": [{"datasets": [{"path": "./s0"}]}]}
    client.upload({"a.zarr/.zattrs": json.dumps(attributes).encode(), "a.zarr/s0/0": b"0"}, complete="a.zarr")
    assert len(list(client.scan("a.zarr/", require_complete=True))) == 2


def test_slide_with_the_longest_name_has_no_metadata(client: Client) -> None:
    slide = "x" * (1024 - len("/_SUCCESS")) + "/"
    client.upload({f"{slide}a": b"0"}, complete=slide)
    assert len(list(client.scan(slide, require_complete=True))) == 1


def test_label_image_without_one_of_its_levels_is_incomplete(client: Client) -> None:
    documents = {"": {}, "labels/": {"labels": ["a"]}, "labels/a/": {"multiscales": [{"datasets": [{"path": "s0"}]}]}}
    tiles = {f"a.zarr/{name}.zattrs": json.dumps(document).encode() for name, document in documents.items()}
    client.upload(tiles | {"a.zarr/labels/a/s0/0": b"0"}, complete="a.zarr")
    assert len(list(client.scan("a.zarr/", require_complete=True))) == len(tiles) + 1
    for directory, level in [("a.zarr/labels/a/s0/", "s0"), ("a.zarr/labels/a/", "a")]:
        client.delete_batch(client.list_keys(directory))
        with pytest.raises(IncompleteSlideError, match=f"level '{level}'"):
            list(client.scan("a.zarr/", require_complete=True))


def test_series_without_one_of_its_levels_is_incomplete(client: Client) -> None:
    documents = {"": {"bioformats2raw.layout": 3}, "0/": {"multiscales": [{"datasets": [{"path": "s0"}]}]}}
    tiles = {f"a.zarr/{name}.zattrs": json.dumps(document).encode() for name, document in documents.items()}
    client.upload(tiles, complete="a.zarr")
    with pytest.raises(IncompleteSlideError, match="level 's0'"):
        list(client.scan("a.zarr/", require_complete=True))
    client.upload({"a.zarr/0/s0/0": b"0"}, complete="a.zarr")
    assert len(list(client.scan("a.zarr/", require_complete=True))) == len(tiles) + 1
