#!/usr/bin/env python3
"""Runs one step of the main job on one machine of a private test network. README.md has the method."""

import argparse
import base64
import collections
import json
import lzma
import os
import re
import resource
import shutil
import signal
import ssl
import subprocess
import threading
import time
import urllib.request
from collections.abc import Callable
from pathlib import Path
from typing import Any

ACCESS_KEY, SECRET_KEY = "FLEETTESTACCESSKEY00", "fleet-test-secret-key-0123456789abcdefghi"
PEAK_SHARE = 1009  # Operations a second for each node.
LOST_NODE_COUNT = 2
TCP_COUNTER_NAMES = {
    "OutSegs",
    "TCPOrigDataSent",
    "DelayedACKs",
    "TCPKeepAlive",
    "RetransSegs",
    "TCPTimeouts",
    "TCPLossProbes",
    "ActiveOpens",
    "PassiveOpens",
}

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("step", choices=["prepare", "measure", "stop"])
parser.add_argument("--index", type=int, required=True, help="machines from --nodes on are clients")
parser.add_argument("--nodes", type=int, required=True)
parser.add_argument("--clients", type=int, required=True)
parser.add_argument("--host-prefix", help="a machine's name is this and its index; without it, all run on loopback")
parser.add_argument("--base-port", type=int, default=7400)
parser.add_argument("--build", type=Path, required=True, help="has stripeseal, and tls/ from make_certificates.sh")
parser.add_argument("--data", type=Path, required=True)
parser.add_argument("--output", type=Path, required=True)
parser.add_argument("--start-time", type=int, help="Unix time at which measure starts on all machines")
parser.add_argument("--size-mib", type=int, default=2048, help="each client's data for each loaded phase")
parser.add_argument("--ingest-seconds", type=int, default=125)
parser.add_argument(
    "--phases",
    default="low:0.05:25:5,half:0.5:115:15,whole:1:45:40,after:0.05:30:0",
    help="NAME:MULTIPLE_OF_THE_PEAK:SECONDS:GAP_SECONDS[:FURTHER BENCH ARGUMENTS],...",
)
parser.add_argument("--loss", default="half:45", help="PHASE:SECOND at which the last two nodes stop")
parser.add_argument("--node-setting", default="", help="a further line of node.toml")
options = parser.parse_args()

binary, data_directory, output_directory = (
    options.build.resolve() / "stripeseal",
    options.data / str(options.index),
    options.output,
)
tls_directory, client_index = options.build.resolve() / "tls", options.index - options.nodes
os.environ.update(
    STRIPESEAL_ACCESS_KEY=ACCESS_KEY, STRIPESEAL_SECRET_KEY=SECRET_KEY, STRIPESEAL_CA_FILE=str(tls_directory / "ca.crt")
)
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
output_directory.mkdir(parents=True, exist_ok=True)
bucket_counts: dict[str, float] = collections.defaultdict(float)
tls_context = ssl.create_default_context(cafile=tls_directory / "ca.crt")


def get_address(index: int, port_offset: int = 0, host: str | None = None) -> str:
    """Port offset 0 is RPC, 1 is S3 and 2 is pprof."""
    if options.host_prefix:
        return f"{host or options.host_prefix + str(index)}:{options.base_port + port_offset}"
    return f"127.0.0.1:{options.base_port + 3 * index + port_offset}"


def sleep_until(moment: float) -> None:
    time.sleep(max(0, moment - time.time()))


def save_json(name: str, value: object) -> None:
    (output_directory / f"{name}.json.xz").write_bytes(lzma.compress(json.dumps(value, separators=(",", ":")).encode()))


def run_product(*arguments: object, timeout: float) -> tuple[int, str, str]:
    try:
        result = subprocess.run(
            [binary, *map(str, arguments)], capture_output=True, text=True, timeout=timeout, check=False
        )
        return result.returncode, result.stdout, result.stderr[-1500:]
    except subprocess.TimeoutExpired:
        return 124, "", f"no result after {timeout} s"


def get_status() -> dict[str, Any]:
    status: dict[str, Any] = json.loads(
        run_product("status", "--json", "--address", f"{get_address(0)},{get_address(3)}", timeout=25)[1] or "{}"
    )
    return status


def build_schedule() -> dict[str, Any]:
    phases, moment = [], options.start_time + options.ingest_seconds
    for text in options.phases.split(","):
        name, multiple, seconds, gap_seconds, *arguments = text.replace(":", " ").split()
        phases.append({"name": name, "multiple": float(multiple), "start": moment, "end": moment + int(seconds)})
        phases[-1]["arguments"] = arguments
        moment += int(seconds) + int(gap_seconds)
    loss_phase, loss_second = options.loss.split(":")
    loss_time = next((phase["start"] + int(loss_second) for phase in phases if phase["name"] == loss_phase), None)
    return {
        "start": options.start_time,
        "phases": phases,
        "loss": loss_time,
        "end": moment + 8,
        "nodes": options.nodes,
        "clients": options.clients,
    }


def stop_node() -> None:
    if (data_directory / "pid").exists():
        subprocess.run(["kill", "-KILL", (data_directory / "pid").read_text()], capture_output=True, check=False)
        time.sleep(1)
    shutil.rmtree(data_directory, ignore_errors=True)


def start_node() -> None:
    stop_node()
    (data_directory / "ssd").mkdir(parents=True)
    disks = "".join(
        f'[[capacity_disk]]\npath = "{data_directory}/disk-{disk}"\nsize = "4GiB"\nmay_format = true\n'
        for disk in range(4)
    )
    (data_directory / "node.toml").write_text(f"""node_secret = "private-test-network-only-0123456789"
seeds = {json.dumps([get_address(index) for index in range(5)])}
address = "{get_address(options.index)}"
listen_address = "{get_address(options.index, 0, "0.0.0.0")}"
s3_address = "{get_address(options.index, 1, "0.0.0.0")}"
pprof_address = "{get_address(options.index, 2, "127.0.0.1")}"
rack = "rack-{options.index % 15}"
directory = "{data_directory}/ssd"
cache_size = "16MiB"
throttle = true
{options.node_setting}
[tls]
certificate_file = "{tls_directory}/{options.index}.crt"
key_file = "{tls_directory}/{options.index}.key"
ca_file = "{tls_directory}/ca.crt"
{disks}""")
    with (data_directory / "node.log").open("w") as log_file:
        process = subprocess.Popen(
            [binary, "node", "--config", data_directory / "node.toml"],
            stdin=subprocess.DEVNULL,
            stdout=log_file,
            stderr=log_file,
            start_new_session=True,
        )
    (data_directory / "pid").write_text(str(process.pid))
    if options.index != 0:
        return
    started_at = time.time()
    while time.time() < started_at + 150:
        time.sleep(3)
        result = run_product(
            "init",
            "--config",
            data_directory / "node.toml",
            "--repair-delay",
            "15s",
            "--nodes",
            ",".join(map(get_address, range(options.nodes))),
            timeout=90,
        )
        if result[0] == 0:
            break
    print(f"init exited with {result[0]} after {time.time() - started_at:.0f} s: {result[2][-200:]}")
    while (health := get_status().get("health")) != "ok" and time.time() < started_at + 200:
        time.sleep(2)
    print(f"health is {health} after {time.time() - started_at:.0f} s; the time is {time.time():.0f}")


def read_tcp_counters() -> dict[str, int]:
    lines = (Path("/proc/net/snmp").read_text() + Path("/proc/net/netstat").read_text()).splitlines()
    return {
        name: int(value)
        for names, values in zip(lines[::2], lines[1::2], strict=True)
        for name, value in zip(names.split(), values.split(), strict=True)
        if name in TCP_COUNTER_NAMES
    }


def read_machine_sample(process_id: int | None) -> dict[str, Any]:
    sample = {
        "time": round(time.time(), 1),
        "ticks": [int(field) for field in Path("/proc/stat").read_text().split()[1:9]],
    }
    interfaces = {
        line.split(":")[0].strip(): line.split(":")[1].split()
        for line in Path("/proc/net/dev").read_text().splitlines()[2:]
    }
    sample["sent"] = {
        name: [int(fields[8]) >> 10, int(fields[9])]
        for name, fields in interfaces.items()
        if name != "lo" and int(fields[9])
    }
    sample["disk_ms"] = max(int(line.split()[12]) for line in Path("/proc/diskstats").read_text().splitlines())
    sample["tcp"] = read_tcp_counters()
    sample["sampler_ticks"] = round(100 * sum(os.times()[:2]))
    try:
        fields = Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2].split()
        sample["node"] = [int(fields[11]), int(fields[12]), int(fields[21]) >> 8]  # User ticks, system ticks, MiB.
        sample["queue_ms"] = (
            sum(int(path.read_text().split()[1]) for path in Path(f"/proc/{process_id}/task").glob("*/schedstat"))
            // 10**6
        )
    except OSError:
        pass
    return sample


def read_metrics() -> dict[str, Any]:
    request = urllib.request.Request(
        f"https://{get_address(options.index, 1)}/_stripeseal/metrics",
        headers={"Authorization": "Basic " + base64.b64encode(f"{ACCESS_KEY}:{SECRET_KEY}".encode()).decode()},
    )
    totals: dict[str, float] = collections.defaultdict(float)
    try:
        text = urllib.request.urlopen(request, timeout=4, context=tls_context).read().decode()
    except OSError as error:
        return {"time": round(time.time(), 1), "error": str(error)[:60]}
    for line in text.splitlines():
        if line.startswith(("stripeseal_", "go_goroutines", "process_open_fds")) and not line.endswith(" 0"):
            name, value = line.rsplit(" ", 1)
            totals[re.sub(r'stripeseal_|\w+="|"|-\d+', "", name)] += float(value)
    return {"time": round(time.time(), 1), **compute_histogram_increments(totals)}


def compute_histogram_increments(totals: dict[str, float]) -> dict[str, Any]:
    """Replaces the cumulative histogram buckets by "histograms": each bucket's new samples since the previous call."""
    result: dict[str, Any] = {"histograms": collections.defaultdict(dict)}
    lower_counts: dict[str, float] = collections.defaultdict(float)
    for name, value in totals.items():
        if not (match := re.fullmatch(r"(.*)_seconds_bucket\{(?:(.*),)?(.*)\}", name)):
            result[name] = round(value, 2)
            continue
        histogram = f"{match[1]}{{{match[2] or ''}}}"
        count, lower_counts[histogram] = value - lower_counts[histogram], value
        if increment := int(count - bucket_counts[name]):
            result["histograms"][histogram][match[3]] = increment
        bucket_counts[name] = count
    return result


def repeat_until(end_time: float, period: float, function: Callable[[], Any], results: list[Any]) -> threading.Thread:
    def repeat() -> None:
        while time.time() < end_time:
            time.sleep(period - time.time() % period)
            results.append(function())

    thread = threading.Thread(target=repeat, daemon=True)
    thread.start()
    return thread


def save_profile(name: str, resource_name: str) -> None:
    url = f"http://{get_address(options.index, 2, '127.0.0.1')}/debug/pprof/{resource_name}"
    subprocess.run(["curl", "-s", "-m", "40", "-o", output_directory / name, url], check=False)


def save_first_large_heap(samples: list[Any]) -> None:
    if samples and samples[-1].get("node", [0])[-1] > 1800 and not (output_directory / "heap.prof").exists():
        save_profile("heap.prof", "heap")


def measure_node(schedule: dict[str, Any]) -> None:
    process_id = int((data_directory / "pid").read_text())
    samples: list[Any] = []
    metrics: list[Any] = []
    threads = [
        repeat_until(schedule["end"], 2, lambda: read_machine_sample(process_id), samples),
        repeat_until(schedule["end"], 5, read_metrics, metrics),
        repeat_until(schedule["end"], 2, lambda: save_first_large_heap(samples), []),
    ]
    addresses = [get_address(options.index, 0, "0.0.0.0"), *map(get_address, range(options.nodes))]
    del addresses[1 + options.index]
    network_probe = subprocess.Popen(
        [Path(__file__).with_name("probe_network.py"), str(schedule["end"]), *addresses], stdout=subprocess.PIPE
    )
    if schedule["loss"] and options.index >= options.nodes - LOST_NODE_COUNT:
        sleep_until(schedule["loss"])
        os.kill(process_id, signal.SIGSTOP)
    elif options.index % 100 == 7 or options.index < 2:
        sleep_until(schedule["phases"][min(1, len(schedule["phases"]) - 1)]["start"] + 20)
        save_profile("cpu.prof", "profile?seconds=15")
    save_json("network", json.loads(network_probe.communicate()[0]))
    for thread in threads:
        thread.join()
    lines = (data_directory / "node.log").read_text(errors="replace").splitlines()
    messages = collections.defaultdict(list)
    for line in lines:
        messages[re.sub(r"\d+", "N", re.sub(r" \w+=.*", "", re.sub(r"^time=\S+ level=|msg=", "", line)))[:90]].append(
            line[:400]
        )
    log = {
        message: [len(found), found[0], found[-1]]
        for message, found in sorted(messages.items(), key=lambda item: -len(item[1]))[:40]
    }
    save_json(
        "node", {"samples": samples, "metrics": metrics, "log": log, "log_tail": [line[:300] for line in lines[-5:]]}
    )


def summarize_status() -> dict[str, Any]:
    started_at, status = time.time(), get_status()
    demotions = {node["id"]: node["demotion"] for node in status.get("nodes", []) if node.get("demotion")}
    return {
        "time": round(started_at),
        "seconds": round(time.time() - started_at, 1),
        "demotions": demotions,
        "problems": [text[:300] for text in status.get("problems", [])[:4]],
        "warnings": [text[:300] for text in status.get("warnings", [])[:4]],
        "leader_counts": [node.get("leader_count", 0) for node in status.get("nodes", [])],
        **{name: value for name, value in status.items() if not isinstance(value, list)},
    }


def probe_change_feed(schedule: dict[str, Any], endpoint: str) -> None:
    """Completes one slide a second, and records when the feed delivers each."""
    sleep_until(schedule["phases"][0]["start"] - 8)
    reader = subprocess.Popen(
        [
            binary,
            "changes",
            "--address",
            get_address(client_index),
            "--bucket",
            "bench",
            "--follow",
            "--from-now",
            "--json",
            "--event",
            "completed",
            "--prefix",
            f"probe-{client_index}/",
        ],
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
    )
    events: list[Any] = []
    markers: list[Any] = []
    threading.Thread(
        target=lambda: events.extend([round(time.time(), 3), line[:200]] for line in reader.stdout or ()), daemon=True
    ).start()

    def put_marker() -> list[Any]:
        started_at = time.time()
        slide = f"probe-{client_index}/s{started_at:.0f}x_files/"
        code = subprocess.run(
            [
                "curl",
                "-s",
                "-m",
                "20",
                "-o",
                os.devnull,
                "-w",
                "%{http_code}",
                "--cacert",
                tls_directory / "ca.crt",
                "-X",
                "PUT",
                "-d",
                "",
                "--aws-sigv4",
                "aws:amz:us-east-1:s3",
                "-u",
                f"{ACCESS_KEY}:{SECRET_KEY}",
                "-H",
                "x-amz-content-sha256: UNSIGNED-PAYLOAD",
                f"{endpoint}/bench/{slide}_SUCCESS",
            ],
            capture_output=True,
            text=True,
            check=False,
        ).stdout
        return [slide, code, round(started_at, 3), round(time.time(), 3)]

    sleep_until(schedule["phases"][0]["start"])
    repeat_until(schedule["end"] - 15, 1, put_marker, markers).join()
    sleep_until(schedule["end"])
    save_json("feed", {"markers": markers, "events": events, "reader_exit": reader.poll()})
    reader.kill()


def measure_client(schedule: dict[str, Any]) -> None:
    gateway_count = options.nodes - LOST_NODE_COUNT
    own_count = -(-options.nodes // options.clients)
    endpoints = [
        f"https://{get_address((client_index * own_count + offset) % gateway_count, 1)}" for offset in range(own_count)
    ]
    samples: list[Any] = []
    statuses: list[Any] = []
    results = {}
    threads = [repeat_until(schedule["end"], 2, lambda: read_machine_sample(None), samples)]
    if client_index == 0:
        save_json("schedule", schedule)
        threads.append(repeat_until(schedule["end"], 5, summarize_status, statuses))
    if client_index % 6 == 0:
        threads.append(threading.Thread(target=probe_change_feed, args=(schedule, endpoints[0])))
        threads[-1].start()

    def run_bench(name: str, phase_index: int, *arguments: object, timeout: float) -> None:
        size_mib = options.size_mib if schedule["phases"][phase_index]["multiple"] > 0.1 else options.size_mib // 6
        started_at = time.time()
        code, output, errors = run_product(
            "bench",
            *arguments,
            "--json",
            "--size",
            f"{size_mib}MiB",
            "--seed",
            options.start_time % 100000 * 10000 + client_index * 10 + phase_index,
            timeout=timeout,
        )
        results[name] = {
            "start": started_at,
            "end": time.time(),
            "exit": code,
            "stderr": errors if code else "",
            "report": json.loads(output or "null"),
        }

    sleep_until(schedule["start"])
    for phase_index, phase in enumerate(schedule["phases"]):
        run_bench(
            f"ingest-{phase['name']}",
            phase_index,
            "get",
            "--address",
            get_address(client_index % gateway_count),
            "--concurrency",
            2,
            "--cold",
            "--duration",
            "10ms",
            "--verify",
            "none",
            timeout=120,
        )
    for phase_index, phase in enumerate(schedule["phases"]):
        sleep_until(phase["start"])
        seconds = int(phase["end"] - time.time() + 0.5)
        if seconds >= 10:
            run_bench(
                phase["name"],
                phase_index,
                "peak",
                "--endpoint",
                ",".join(endpoints),
                "--preloaded",
                "--scanners",
                2 * own_count,
                "--rate",
                phase["multiple"] * PEAK_SHARE * options.nodes / options.clients,
                "--duration",
                f"{seconds}s",
                "--ramp",
                "10s" if phase["multiple"] > 0.1 else "2s",
                "--verify",
                "sample" if phase["multiple"] > 0.1 else "none",
                *phase["arguments"],
                *(["--cpu-profile", output_directory / "generator.prof"] if client_index == 1 else []),
                timeout=seconds + 70,
            )
    for thread in threads:
        thread.join(max(1, schedule["end"] + 25 - time.time()))
    save_json("client", {"samples": samples, "statuses": statuses, "results": results})
    if failures := {name: result["stderr"][-150:] for name, result in results.items() if result["exit"]}:
        print(failures)


if options.step == "stop":
    stop_node()
elif options.step == "prepare" and client_index < 0:
    start_node()
elif options.step == "measure":
    (measure_node if client_index < 0 else measure_client)(build_schedule())
