"""Checks the default writes of pyarrow and ome-zarr against the gateway at AWS_ENDPOINT_URL."""

import os

import numpy  # type: ignore[import-not-found, unused-ignore]
import ome_zarr.writer  # type: ignore[import-not-found, import-untyped, unused-ignore]
import pyarrow.fs  # type: ignore[import-not-found, import-untyped, unused-ignore]
import s3fs  # type: ignore[import-not-found, import-untyped, unused-ignore]
import zarr  # type: ignore[import-not-found, unused-ignore]

BUCKET = "formats"


def check_pyarrow(endpoint: str) -> None:
    """pyarrow writes a file of any size by multipart upload."""
    filesystem = pyarrow.fs.S3FileSystem(
        endpoint_override=endpoint, region="us-east-1", tls_ca_file_path=os.environ.get("AWS_CA_BUNDLE")
    )
    for size in (0, 2000, 25_000_000):
        content = os.urandom(size)
        with filesystem.open_output_stream(f"{BUCKET}/{size}") as stream:
            stream.write(content)
        with filesystem.open_input_file(f"{BUCKET}/{size}") as file:
            assert file.read() == content, size


def check_ome_zarr(storage_options: dict[str, str]) -> None:
    """The default chunks of a large image exceed a tile."""
    image = numpy.random.default_rng(1).integers(0, 256, (3, 5000, 5000), dtype="uint8")
    group = zarr.open_group(f"s3://{BUCKET}/image.zarr", mode="w", storage_options=storage_options)
    ome_zarr.writer.write_image(image, group, axes="cyx")
    assert any(level.shape == image.shape and numpy.array_equal(level[:], image) for _, level in group.arrays())


def main() -> None:
    endpoint = os.environ["AWS_ENDPOINT_URL"]
    filesystem = s3fs.S3FileSystem(endpoint_url=endpoint)
    filesystem.mkdir(BUCKET)
    check_pyarrow(endpoint)
    check_ome_zarr({"endpoint_url": endpoint})
    filesystem.rm(BUCKET, recursive=True)


if __name__ == "__main__":
    main()
