#!/usr/bin/env python3
"""Measures what one slow node or device costs, against a control cluster that runs at the same time.

Each cluster has ten throttled, RAM-backed nodes in network namespaces of their own, and takes the peak mix through the
gateways of the other nodes. Requires root, iproute2 and nftables. STRIPESEAL names the binary.
"""

import argparse
import contextlib
import json
import os
import pathlib
import random
import re
import shutil
import signal
import statistics
import subprocess
import sys
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any

STRIPESEAL = os.environ.get("STRIPESEAL", "stripeseal")
NODE_COUNT = 10
NODE_PORT, S3_PORT = 7000, 7001
ROUTER_HOST = "10.78.0.1"
# With --repair, the node with KILLED_INDEX dies in both clusters when the fault starts.
KILLED_INDEX = 3
# The fault starts after WARMUP_SECONDS, and latencies count from REACTION_SECONDS later, in windows of WINDOW_SECONDS.
WARMUP_SECONDS, REACTION_SECONDS, WINDOW_SECONDS = 10, 10, 5


def run_shell(script: str) -> None:
    subprocess.run(["sh", "-ec", script], check=True)


def run_stripeseal(*arguments: object) -> str:
    command = [STRIPESEAL, *map(str, arguments)]
    result = subprocess.run(command, capture_output=True, text=True, timeout=600, check=False)
    if result.returncode != 0 and not result.stdout:
        raise RuntimeError(f"stripeseal {arguments[0]} exited with {result.returncode}: {result.stderr[-500:]}")
    return result.stdout


class Cluster:
    """Nodes behind one router, on which the clients run. The node with index i has the ID i + 1."""

    def __init__(self, subnet: int, options: argparse.Namespace) -> None:
        self.options = options
        self.directory = pathlib.Path(f"/run/cluster-{subnet}")
        self.directory.mkdir()
        self.hosts = [f"10.78.{subnet}.{index + 1}" for index in range(NODE_COUNT)]
        self.namespaces = [f"c{subnet}n{index}" for index in range(NODE_COUNT)]
        self.processes = [self.start_node(index) for index in range(NODE_COUNT)]
        self.faulty_process = self.processes[options.faulty_index]
        self.faulty_namespace = self.namespaces[options.faulty_index]
        hosts = [host for index, host in enumerate(self.hosts) if index not in (options.faulty_index, KILLED_INDEX)]
        self.address_flag = "--address=" + ",".join(f"{host}:{NODE_PORT}" for host in hosts)
        self.endpoint_flag = "--endpoint=" + ",".join(f"http://{host}:{S3_PORT}" for host in hosts)
        self.data_flags = [f"--seed={options.seed}", f"--size={options.size}", "--slide-tiles=2000", "--verify=none"]
        time.sleep(1)
        settings = ["--shards=40", "--chunk-size=256KiB", "--repair-delay=" + ("10s" if options.repair else "10m")]
        run_stripeseal("init", "--config", self.directory / "node-0.toml", *settings)
        run_stripeseal("bench", "list", self.address_flag, *self.data_flags, "--duration=10ms", "--concurrency=4")

    def start_node(self, index: int) -> subprocess.Popen[bytes]:
        host, name = self.hosts[index], self.namespaces[index]
        run_shell(f"""
            ip netns add {name}
            ip link add {name} up type veth peer name eth0 netns {name}
            ip route add {host} dev {name}
            ip -n {name} link set lo up
            ip -n {name} link set eth0 up
            ip -n {name} address add {host}/32 dev eth0
            ip -n {name} route add default via {ROUTER_HOST} dev eth0 onlink""")
        disks = "".join(
            f'[[capacity_disk]]\npath = "{self.directory}/capacity-{index}/disk-{number}"\n'
            'size = "2GiB"\nmay_format = true\n'
            for number in range(4)
        )
        config_path = self.directory / f"node-{index}.toml"
        config_path.write_text(f"""
            node_secret = "secret-of-a-measurement"
            seeds = {json.dumps([f"{seed}:{NODE_PORT}" for seed in self.hosts])}
            address = "{host}:{NODE_PORT}"
            s3_address = "{host}:{S3_PORT}"
            directory = "{self.directory}/ssd-{index}"
            journal_size = "128MiB"
            cache_size = "8MiB"
            memtable_size = "8MiB"
            heap_headroom = "64MiB"
            cpu_count = 4
            throttle = true
            insecure_test_network = true
            {disks}""")
        with open(self.directory / f"node-{index}.log", "wb") as log_file:
            command = ["nsenter", f"--net=/run/netns/{name}", STRIPESEAL, "node", f"--config={config_path}"]
            return subprocess.Popen(command, stdout=log_file, stderr=log_file)

    def run_load(self) -> Any:
        """Returns the report of each operation."""
        duration = WARMUP_SECONDS + REACTION_SECONDS + self.options.seconds
        load = [f"--peak-multiple={self.options.multiple}", f"--nodes={NODE_COUNT}", f"--duration={duration}s"]
        flags = [self.endpoint_flag, *self.data_flags, *load, "--preloaded", "--scanners=160", "--ramp=2s", "--json"]
        report = json.loads(run_stripeseal("bench", "peak", *flags))
        if report["wrong_answer_count"]:
            raise RuntimeError(f"wrong answers: {report['wrong_answers']}")
        return report["run"]["operations"]

    def watch_status(self, stopped: threading.Event) -> dict[int, str]:
        """Returns the first verdict on each node, by its ID."""
        verdicts: dict[int, str] = {}
        started_at = time.monotonic()
        while not stopped.wait(1):
            status = json.loads(run_stripeseal("status", "--json", self.address_flag))
            for line in status.get("problems", []) + status.get("warnings", []):
                if match := re.match(r"node (\d+) \S+ (is (slow|flapping|unreachable)|has a slow)", line):
                    verdicts.setdefault(int(match[1]), f"after {time.monotonic() - started_at:.0f} s, {line}")
        return verdicts

    def destroy(self) -> None:
        for process in self.processes:
            process.kill()
            process.wait()
        if self.options.log_directory:
            log_directory = self.options.log_directory / self.directory.name
            log_directory.mkdir(parents=True, exist_ok=True)
            for path in self.directory.glob("*.log"):
                shutil.copy(path, log_directory)
        shutil.rmtree(self.directory)


def limit_processor(cluster: Cluster, stopped: threading.Event) -> None:
    """Lets the node run on one core for 10 ms of every 100 ms, as a CPU quota does."""
    process, core = cluster.faulty_process, random.choice(list(os.sched_getaffinity(0)))
    for thread_id in os.listdir(f"/proc/{process.pid}/task"):
        with contextlib.suppress(ProcessLookupError):
            os.sched_setaffinity(int(thread_id), {core})
    while not stopped.wait(0.01):
        process.send_signal(signal.SIGSTOP)
        time.sleep(0.09)
        process.send_signal(signal.SIGCONT)


def drop_packets(cluster: Cluster, percent: int, wait: Callable[[], object]) -> None:
    """Drops on the router until wait returns, because TCP notices a local drop at once."""
    host = cluster.hosts[cluster.options.faulty_index]
    rules = "".join(f"ip {field} {host} numgen random mod 100 <= {percent - 1} drop; " for field in ("saddr", "daddr"))
    table = f"table ip {cluster.faulty_namespace}"
    run_shell(f"nft '{table} {{ chain input {{ type filter hook prerouting priority 0; {rules} }}; }}'")
    wait()
    run_shell(f"nft delete {table}")


def flap_link(cluster: Cluster, stopped: threading.Event) -> None:
    """Cuts the link for 2 s of every 5 s."""
    while not stopped.is_set():
        drop_packets(cluster, 100, lambda: stopped.wait(2))
        stopped.wait(3)


def limit_bandwidth(cluster: Cluster, _: threading.Event) -> None:
    name, queue = cluster.faulty_namespace, "root tbf rate 10mbit burst 16kb latency 100ms"
    run_shell(f"tc qdisc add dev {name} {queue}; tc -n {name} qdisc add dev eth0 {queue}")


FAULTS: dict[str, Callable[[Cluster, threading.Event], None]] = {
    "none": lambda cluster, _: None,
    "dead": lambda cluster, _: cluster.faulty_process.kill(),
    "processor": limit_processor,
    "loss": lambda cluster, stopped: drop_packets(cluster, 5, stopped.wait),
    "flapping": flap_link,
    "bandwidth": limit_bandwidth,
    # A throttled node adds 20 ms to each I/O of its SSD, or 80 ms to each of its first hard disk.
    "ssd": lambda cluster, _: cluster.faulty_process.send_signal(signal.SIGALRM),
    "disk": lambda cluster, _: cluster.faulty_process.send_signal(signal.SIGVTALRM),
}


def compare_operation(faulty: Any, control: Any, measured_seconds: int) -> str:
    """Returns the table cells of the median and the worst p99 of the windows."""
    start = WARMUP_SECONDS + REACTION_SECONDS
    faulty_windows, control_windows = (
        [
            second["window_p99_ms"]
            for second in report["timeline"][start + WINDOW_SECONDS - 1 : start + measured_seconds]
        ]
        for report in (faulty, control)
    )
    medians = statistics.median(faulty_windows), statistics.median(control_windows)
    pairs = medians, (max(faulty_windows), max(control_windows))
    return " | ".join(f"{first:.0f} / {second:.0f} = {first / second:.1f}x" for first, second in pairs)


def count_failures(operations: Any) -> int:
    return sum(report["refused"] + report["errors"] + report["dropped"] for report in operations.values())


def print_comparison(name: str, faulty: Any, control: Any, measured_seconds: int) -> None:
    cells = [compare_operation(faulty[kind], control[kind], measured_seconds) for kind in ("put", "viewport")]
    longest_seconds = max(report["longest_stall_ms"] for report in faulty.values()) / 1000
    cells += [f"{count_failures(faulty)} / {count_failures(control)}", f"{longest_seconds:.1f}"]
    print(f"| {name} | {' | '.join(cells)} |", flush=True)


def measure_faults(names: list[str], first_subnet: int, options: argparse.Namespace) -> None:
    """Runs a cluster for each fault in names, and one control, at the same time."""
    stopped, cluster_count = threading.Event(), len(names) + 1
    with ThreadPoolExecutor(3 * cluster_count) as executor:
        subnets = range(first_subnet, first_subnet + cluster_count)
        clusters = list(executor.map(Cluster, subnets, [options] * cluster_count))
        loads = [executor.submit(cluster.run_load) for cluster in clusters]
        time.sleep(WARMUP_SECONDS)
        for cluster in clusters if options.repair else []:
            cluster.processes[KILLED_INDEX].kill()
        injections = [executor.submit(FAULTS[name], clusters[index], stopped) for index, name in enumerate(names)]
        watchers = [executor.submit(cluster.watch_status, stopped) for cluster in clusters]
        try:
            reports = [load.result() for load in loads]
        finally:
            stopped.set()
        for injection in injections:
            injection.result()
    for index, name in enumerate(names):
        print_comparison(name, reports[index], reports[-1], options.seconds)
    for label, watcher, operations in zip([*names, "control"], watchers, reports, strict=True):
        details = list(watcher.result().values())
        details += [report["first_error"] for report in operations.values() if "first_error" in report]
        for kind in ("put", "viewport") if options.timeline else ():
            details.append(f"{kind} p99 {[round(second['p99_ms']) for second in operations[kind]['timeline']]}")
        for detail in details:
            print(f"  {label}: {detail}", file=sys.stderr)
    for cluster in clusters:
        cluster.destroy()


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--faults", nargs="+", choices=FAULTS, default=list(FAULTS))
    parser.add_argument("--repair", action="store_true", help="also kill another node, which is rebuilt meanwhile")
    parser.add_argument("--parallel", type=int, default=1, help="faults that run at a time, and share a control")
    parser.add_argument("--multiple", type=float, default=1, help="load, as a multiple of the peak share")
    parser.add_argument("--seconds", type=int, default=20, help="duration of the measured period")
    parser.add_argument("--size", default="1GiB", help="preloaded data")
    parser.add_argument("--seed", type=int, default=random.randrange(1, 1 << 31))
    parser.add_argument("--faulty-index", type=int, default=6, help="0 selects the leader of the control group")
    parser.add_argument("--timeline", action="store_true", help="print the p99 of each second")
    parser.add_argument("--log-directory", type=pathlib.Path, help="keep the logs of the nodes")
    return parser.parse_args()


def main() -> None:
    options = parse_options()
    if os.getpid() != 1:
        # All nodes, links and files end with these namespaces.
        namespaces = ["--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"]
        os.execvp("unshare", ["unshare", *namespaces, sys.executable, *sys.argv])
    run_shell(f"""
        mount -t tmpfs none /run
        ip link set lo up
        ip address add {ROUTER_HOST}/32 dev lo
        echo 1 > /proc/sys/net/ipv4/ip_forward""")
    os.environ.update(STRIPESEAL_ACCESS_KEY="MEASUREMENT", STRIPESEAL_SECRET_KEY="secret-key-of-a-measurement")
    print("| Fault | Put p99 / control, ms | Worst 5 s | Viewport p99 / control | Worst 5 s | Failed | Longest, s |")
    print("|---|---|---|---|---|---|---|", flush=True)
    for start in range(0, len(options.faults), options.parallel):
        measure_faults(options.faults[start : start + options.parallel], 2 * start + 1, options)


if __name__ == "__main__":
    main()
