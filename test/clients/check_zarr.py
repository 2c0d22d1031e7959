"""Checks zarr and s3fs against the gateway at AWS_ENDPOINT_URL."""

import os
from typing import Any

import numpy  # type: ignore[import-not-found, unused-ignore]
import s3fs  # type: ignore[import-not-found, import-untyped, unused-ignore]
import zarr  # type: ignore[import-not-found, unused-ignore]

BUCKET = "zarr"


def check_array(name: str, storage_options: dict[str, str], **layout: Any) -> None:
    url = f"s3://{BUCKET}/{name}.zarr"
    expected = numpy.random.default_rng(1).integers(1, 256, (3, 1536, 1536), dtype="uint8")
    array = zarr.create_array(
        url, shape=expected.shape, dtype="uint8", chunks=(3, 128, 128), storage_options=storage_options, **layout
    )
    array[:] = expected
    # zarr deletes the chunks that have only the fill value, and reads a 404 as that value.
    expected[:, :512] = 0
    array[:, :512] = 0
    reopened = zarr.open_array(url, mode="r", storage_options=storage_options)
    assert numpy.array_equal(reopened[:], expected), name
    # A part of a shard is read with byte ranges.
    assert numpy.array_equal(reopened[:, 600:700, :100], expected[:, 600:700, :100]), name


def main() -> None:
    storage_options = {"endpoint_url": os.environ["AWS_ENDPOINT_URL"]}
    filesystem = s3fs.S3FileSystem(**storage_options)
    filesystem.mkdir(BUCKET)
    check_array("version2", storage_options, zarr_format=2)
    check_array("version3", storage_options, zarr_format=3)
    check_array("sharded", storage_options, shards=(3, 512, 512))
    check_array("large-shards", storage_options, shards=(3, 1536, 1536))
    filesystem.rm(BUCKET, recursive=True)


if __name__ == "__main__":
    main()
