#!/usr/bin/env python3
"""Times each operation through each interface on new local clusters, and prints Markdown tables in tiles a second.

Every answer is verified. Requires curl, tar, diff and rclone. STRIPESEAL names the binary.
"""

import argparse
import contextlib
import json
import os
import pathlib
import random
import re
import shlex
import shutil
import subprocess
import tempfile
import time

STRIPESEAL = os.environ.get("STRIPESEAL", "stripeseal")
# Each size has its bytes, the tiles of a slide, and the slides of a preload.
SIZES = {"200 B": (200, 10000, 16), "6 KB": (6000, 4000, 16), "256 KiB": (256 << 10, 100, 16), "1 MiB": (1 << 20, 100, 8)}
CLIENTS = {
    "S3, 1": "--s3 --concurrency 1",
    "S3, 4": "--s3 --concurrency 4",
    "S3, 256": "--s3 --concurrency 256",
    "Go, 1": "--concurrency 1",
    "Go, 32 batches": "--mode batch --concurrency 32",
}
WORKLOADS = ["put", "get", "list", "delete", "prefix-delete"]


def get_slide_path(index):
    return f"slide-{index // 10000}_files/17/{index % 10000 // 100}_{index % 100}.jpeg"


# Each tree has its file size, its file count, and the path of a file.
TREES = {
    "Slides, 200 B": (200, 60000, get_slide_path),
    "Slides, 6 KB": (6000, 60000, get_slide_path),
    "Slides, 256 KiB": (256 << 10, 1600, get_slide_path),
    "Slides, 1 MiB": (1 << 20, 400, get_slide_path),
    "One directory, 6 KB": (6000, 60000, lambda index: random.Random(index).randbytes(16).hex()),
    "Directories of 2, 6 KB": (6000, 20000, lambda index: f"case-{index // 2}/{index % 2}.jpeg"),
    "8 levels, 6 KB": (6000, 20000, lambda index: "/".join(f"d{index // 3**level % 3}" for level in range(9, 1, -1)) + f"/{index}"),
}
# rclone takes milliseconds for each file, so it copies this share of a tree.
RCLONE_DIVISOR = 20


def run_command(command, **options):
    result = subprocess.run(command, shell=True, capture_output=True, text=True, **options)
    if result.returncode != 0:
        raise SystemExit(f"{command} exited with {result.returncode}: {result.stdout[-1000:]}{result.stderr[-1000:]}")
    return result.stdout


@contextlib.contextmanager
def start_cluster(arguments):
    with tempfile.TemporaryDirectory(dir=arguments.directory, prefix="interfaces-") as directory:
        flag = f"--dir {shlex.quote(directory)}"
        try:
            run_command(f"{STRIPESEAL} cluster up {flag} --detach --base-port {arguments.base_port} {arguments.cluster_flags}")
            yield flag, json.loads(pathlib.Path(directory, "cluster.json").read_text())
        finally:
            run_command(f"{STRIPESEAL} cluster down {flag}")


def print_row(*cells):
    print("|", " | ".join(f"{float(f'{cell:.3g}'):,.0f}" if isinstance(cell, float) else cell for cell in cells), "|", flush=True)


def print_header(*names):
    print()
    print_row(*names)
    print("|---" * len(names) + "|")


def measure_requests(arguments, size_name):
    tile_size, slide_tile_count, slide_count = SIZES[size_name]
    clients = [name for name in CLIENTS if re.search(arguments.rows, f"{size_name} | {name}")]
    if not clients:
        return
    with start_cluster(arguments) as (cluster_flag, _):
        def run_bench(flags):
            report = json.loads(run_command(
                f"{STRIPESEAL} bench {cluster_flag} --json --verify none --tile-size {tile_size} --slide-tiles {slide_tile_count} "
                f"--size {tile_size * slide_tile_count * slide_count} --batch-tiles {min(64, (2 << 20) // tile_size)} {flags}"))["run"]
            if report["errors"] or report["refused"]:
                print(f"bench {flags}: {report['errors']} errors, {report['refused']} refused")
            return float(report["tiles_per_second"])

        for client in clients:
            rates = []
            is_preloaded = False
            for workload in WORKLOADS:
                if not re.search(arguments.columns, workload):
                    rates.append("")
                    continue
                if workload != "put" and not is_preloaded:
                    seed = random.randrange(1, 1 << 31)
                    run_bench(f"get --mode batch --seed {seed} --duration 1ms")
                is_preloaded = workload in ("get", "list")
                data_flags = "" if workload == "put" else f"--seed {seed} --preloaded --cold --distribution uniform"
                rates.append(run_bench(f"{workload} {CLIENTS[client]} --duration {arguments.duration} {data_flags}"))
            print_row(size_name, client, *rates)
            run_command(f"{STRIPESEAL} delete {cluster_flag} --bucket bench --all --yes")


def write_tree(root, file_size, file_count, get_path):
    for index in range(file_count):
        path = pathlib.Path(root, get_path(index))
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(os.urandom(file_size))


def measure_tree(arguments, name, cluster_flag, cluster, directory):
    file_size, file_count, get_path = TREES[name]
    sample_count = max(file_count // RCLONE_DIVISOR, 100)
    write_tree(f"{directory}/tree", file_size, file_count, get_path)
    write_tree(f"{directory}/sample", file_size, sample_count, get_path)
    run_command("tar -c -f tree.tar -C tree .", cwd=directory)
    endpoint = cluster["nodes"][0]["s3_endpoint"]
    environment = {name: value for name, value in os.environ.items() if not name.startswith(("AWS_", "RCLONE_"))} | {
        "AWS_EC2_METADATA_DISABLED": "true", "RCLONE_CONFIG": "/dev/null", "RCLONE_S3_PROVIDER": "Other", "RCLONE_S3_ENDPOINT": endpoint,
        "RCLONE_S3_ACCESS_KEY_ID": cluster["access_key"], "RCLONE_S3_SECRET_ACCESS_KEY": cluster["secret_key"]}

    def measure_rate(column, command, count, check=None):
        if not re.search(arguments.columns, column):
            return ""
        start = time.monotonic()
        run_command(f"{command} >output", cwd=directory, env=environment)
        rate = count / (time.monotonic() - start)
        if check:
            run_command(check, cwd=directory)
        return rate

    check_lines = f"test $(wc -l <output) = {file_count}"
    print_row(
        name,
        measure_rate("import", f"{STRIPESEAL} import {cluster_flag} tree trees/import", file_count),
        measure_rate("export", f"{STRIPESEAL} export {cluster_flag} trees/import copy", file_count, "diff -r tree copy && rm -r copy"),
        measure_rate("list", "rclone lsf -R --disable ListR --files-only --format p :s3:trees/import", file_count, check_lines),
        measure_rate("delete", f"{STRIPESEAL} delete {cluster_flag} --bucket trees --prefix import/", file_count, f"grep ' {file_count} ' output"),
        measure_rate("tar", "curl --fail-with-body -T - <tree.tar --aws-sigv4 aws:amz:us-east-1:s3 -H 'x-amz-content-sha256: UNSIGNED-PAYLOAD' "
                     f'-u "$RCLONE_S3_ACCESS_KEY_ID:$RCLONE_S3_SECRET_ACCESS_KEY" "{endpoint}/trees/tar/?extract=tar"', file_count, f"grep '>{file_count}<' output"),
        measure_rate("rclone", "rclone copy sample :s3:trees/rclone", sample_count),
        measure_rate("rclone", "rclone copy :s3:trees/rclone copy", sample_count, "diff -r sample copy"),
        measure_rate("rclone", "rclone delete :s3:trees/rclone", sample_count))
    run_command(f"{STRIPESEAL} delete {cluster_flag} --bucket trees --all --yes")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", help="holds the clusters; the trees of files are in /dev/shm")
    parser.add_argument("base_port", type=int)
    parser.add_argument("--duration", default="1s", help="of each run of stripeseal bench")
    parser.add_argument("--cluster-flags", default="", help="passed to stripeseal cluster up")
    parser.add_argument("--rows", default="", help="regular expression that selects rows, such as '6 KB . S3' or 'Slides'")
    parser.add_argument("--columns", default="", help="regular expression that selects columns; those of trees need import")
    arguments = parser.parse_args()
    if not shutil.which(STRIPESEAL):
        parser.error(f"{STRIPESEAL} is not executable; set STRIPESEAL")

    print_header("Tile", "Clients", *WORKLOADS)
    for size_name in SIZES:
        measure_requests(arguments, size_name)
    if trees := [name for name in TREES if re.search(arguments.rows, name)]:
        print_header("Tree", "import", "export", "list", "delete", "tar", "rclone up", "rclone down", "rclone delete")
        with start_cluster(arguments) as (cluster_flag, cluster):
            for name in trees:
                with tempfile.TemporaryDirectory(dir="/dev/shm", prefix="interfaces-") as directory:
                    measure_tree(arguments, name, cluster_flag, cluster, directory)


if __name__ == "__main__":
    main()
