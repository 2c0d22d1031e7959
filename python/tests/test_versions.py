"""An unsupported version of a library raises where the package would use its internals, and nowhere else."""

import asyncio
import runpy
import tomllib
from importlib import import_module
from pathlib import Path

import pytest
from zarr.core.buffer.cpu import Buffer

import stripeseal.zarr
from stripeseal import Client, StorageIndex
from stripeseal._versions import VERSION_BOUNDS, format_requirement, is_version_supported
from stripeseal.torch import ShuffledTiles


def test_extras_have_the_checked_bounds() -> None:
    project = tomllib.loads((Path(__file__).parents[1] / "pyproject.toml").read_text())["project"]
    requirements = {requirement for extra in project["optional-dependencies"].values() for requirement in extra}
    assert requirements >= set(map(format_requirement, VERSION_BOUNDS))


@pytest.mark.parametrize(
    ("version", "expected"),
    [("3.1.2", False), ("3.1.3", True), ("3.4.10+cpu", True), ("3.5.0rc1", False), ("3.10.0", False)],
)
def test_versions_are_compared_by_number(monkeypatch: pytest.MonkeyPatch, version: str, expected: bool) -> None:
    monkeypatch.setitem(VERSION_BOUNDS, "zarr", ("3.1.3", "3.5"))
    monkeypatch.setattr("zarr.__version__", version)
    assert is_version_supported("zarr") == expected


def test_unsupported_zarr_is_refused_at_import(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("zarr.__version__", "4.0.0")
    with pytest.raises(RuntimeError, match=r"zarr 4\.0\.0; run: pip install 'zarr>="):
        runpy.run_path(stripeseal.zarr.__file__)


def test_unsupported_torch_is_refused_by_dataset(
    client: Client, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    client.put("slide/0", b"1")
    monkeypatch.setattr("torch.__version__", "3.0.0")
    with pytest.raises(RuntimeError, match="pip install 'torch>="):
        ShuffledTiles(client, StorageIndex.build(client, "slide/", tmp_path / "index"), batch_size=1)


@pytest.mark.parametrize("module_name", ["dask.array", "distributed"])
def test_unsupported_dask_is_refused_by_writes(
    client: Client, monkeypatch: pytest.MonkeyPatch, module_name: str
) -> None:
    package_name = import_module(module_name).__name__.partition(".")[0]
    monkeypatch.setattr(f"{package_name}.__version__", "2099.1.0")
    store = stripeseal.zarr.StripesealStore(client)
    with pytest.raises(RuntimeError, match=f"pip install '{package_name}>="):
        asyncio.run(store.set("c/0", Buffer.from_bytes(b"1")))
    assert not asyncio.run(store.exists("c/0"))
