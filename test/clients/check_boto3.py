"""Checks boto3 against the gateway at AWS_ENDPOINT_URL. The arguments are a directory of tiles and one of large files."""

import hashlib
import io
import os
import ssl
import sys
import urllib.request
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import boto3  # type: ignore[import-not-found, import-untyped, unused-ignore]

BUCKET = "boto3"


def check_error(client: Any, expected_code: str, operation: Callable[..., object], **parameters: object) -> None:
    try:
        operation(Bucket=BUCKET, **parameters)
    except client.exceptions.ClientError as error:
        assert error.response["Error"]["Code"] == expected_code, error.response
    else:
        raise AssertionError(f"the request succeeded, expected {expected_code}")


def list_etags(client: Any) -> dict[str, str]:
    pages = client.get_paginator("list_objects_v2").paginate(Bucket=BUCKET, PaginationConfig={"PageSize": 50})
    return {entry["Key"]: entry["ETag"] for page in pages for entry in page.get("Contents", [])}


def check_upload(client: Any, source_directory: Path) -> None:
    paths = {str(path.relative_to(source_directory)): path for path in source_directory.rglob("*") if path.is_file()}

    def upload_and_download(key: str) -> None:
        client.upload_file(paths[key], BUCKET, key)
        response = client.get_object(Bucket=BUCKET, Key=key)
        assert "ChecksumCRC32" in response, response
        assert response["Body"].read() == paths[key].read_bytes(), key

    with ThreadPoolExecutor(8) as executor:
        list(executor.map(upload_and_download, paths))
    expected_etags = [(key, f'"{hashlib.md5(paths[key].read_bytes()).hexdigest()}"') for key in sorted(paths)]
    assert list(list_etags(client).items()) == expected_etags


def check_large_files(client: Any, large_directory: Path) -> None:
    for path in large_directory.iterdir():
        content = path.read_bytes()
        client.upload_file(path, BUCKET, "large")
        client.copy({"Bucket": BUCKET, "Key": "large"}, BUCKET, "copy")
        download = io.BytesIO()
        client.download_fileobj(BUCKET, "copy", download)
        assert download.getvalue() == content, path
        client.put_object(Bucket=BUCKET, Key="single", Body=content)
        for key in ("large", "single"):
            assert client.get_object(Bucket=BUCKET, Key=key)["Body"].read() == content, (path, key)


def check_conditions(client: Any) -> None:
    etag = client.put_object(Bucket=BUCKET, Key="lock", Body=b"0123", IfNoneMatch="*", Metadata={"site": "a"})["ETag"]
    check_error(client, "PreconditionFailed", client.put_object, Key="lock", IfNoneMatch="*")
    response = client.get_object(Bucket=BUCKET, Key="lock", Range="bytes=-2", IfMatch=etag)
    assert (response["Body"].read(), response["Metadata"]) == (b"23", {"site": "a"})
    check_error(client, "304", client.get_object, Key="lock", IfNoneMatch=etag)
    check_error(client, "BadDigest", client.put_object, Key="absent", Body=b"a", ChecksumCRC32="AAAAAA==")
    check_error(client, "NotImplemented", client.put_object, Key="absent", ServerSideEncryption="AES256")
    check_error(client, "NoSuchKey", client.get_object, Key="absent")


def check_presigned_url_and_cors(client: Any) -> None:
    origin = "https://viewer.example.com"
    rules = [{"AllowedOrigins": [origin], "AllowedMethods": ["GET"]}]
    client.put_bucket_cors(Bucket=BUCKET, CORSConfiguration={"CORSRules": rules})
    assert client.get_bucket_cors(Bucket=BUCKET)["CORSRules"] == rules
    url = client.generate_presigned_url("get_object", {"Bucket": BUCKET, "Key": "a b&c+d%20é.txt"})
    context = ssl.create_default_context(cafile=os.environ.get("AWS_CA_BUNDLE"))
    with urllib.request.urlopen(urllib.request.Request(url, headers={"Origin": origin}), context=context) as response:
        assert (response.read(), response.headers["Access-Control-Allow-Origin"]) == (b"text\n", origin)


def check_lifecycle(client: Any) -> None:
    rules = [{"ID": "old", "Status": "Enabled", "Filter": {"Prefix": "old/"}, "Expiration": {"Days": 30}}]
    client.put_bucket_lifecycle_configuration(Bucket=BUCKET, LifecycleConfiguration={"Rules": rules})
    assert client.get_bucket_lifecycle_configuration(Bucket=BUCKET)["Rules"] == rules


def main() -> None:
    client = boto3.client("s3", endpoint_url=os.environ["AWS_ENDPOINT_URL"])
    client.create_bucket(Bucket=BUCKET)
    check_upload(client, Path(sys.argv[1]))
    check_large_files(client, Path(sys.argv[2]))
    check_conditions(client)
    check_presigned_url_and_cors(client)
    check_lifecycle(client)
    response = client.delete_objects(Bucket=BUCKET, Delete={"Objects": [{"Key": key} for key in list_etags(client)]})
    assert "Errors" not in response, response
    client.delete_bucket(Bucket=BUCKET)


if __name__ == "__main__":
    main()
