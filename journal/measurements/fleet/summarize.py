#!/usr/bin/env python3
"""Usage: summarize.py DIRECTORY. Prints the tables of a run; DIRECTORY has one output directory for each machine, whose name ends in its index."""

import bisect
import collections
import itertools
import json
import lzma
import re
import sys
from pathlib import Path
from typing import Any

SHARD_REQUEST_SUMS = ("shard_request_seconds_sum", "read_stage_seconds_sum{total}")
root = Path(sys.argv[1])


def load_all(name: str) -> dict[int, dict[str, Any]]:
    paths = {int(re.findall(r"\d+$", path.parent.name)[0]): path for path in root.glob(f"*/{name}.json.xz")}
    return {index: json.loads(lzma.decompress(path.read_bytes())) for index, path in sorted(paths.items())}


def format_spread(values: list[float], digits: int = 0) -> str:
    """The median, the 90th percentile and the maximum."""
    values = sorted(values)
    return (
        " / ".join(f"{values[min(len(values) - 1, int(share * len(values)))]:.{digits}f}" for share in (0.5, 0.9, 1))
        if values
        else "-"
    )


def select_ends(
    samples: list[dict[str, Any]], start: float, end: float
) -> tuple[dict[str, Any], dict[str, Any], float] | None:
    inside = [sample for sample in samples if start <= sample["time"] <= end + 1 and "error" not in sample]
    return (inside[0], inside[-1], inside[-1]["time"] - inside[0]["time"]) if len(inside) > 1 else None


def compute_usage(samples: list[dict[str, Any]], start: float, end: float) -> dict[str, float]:
    if not (ends := select_ends(samples, start, end)):
        return {}
    first, last, seconds = ends
    ticks = [(after - before) / 100 / seconds for before, after in zip(first["ticks"], last["ticks"], strict=False)]
    sent = [
        [after - before for before, after in zip(first["sent"].get(name, [0, 0]), values, strict=False)]
        for name, values in last["sent"].items()
    ]
    usage = {
        "busy cores": sum(ticks[:3]) + sum(ticks[5:7]),
        "withheld cores": ticks[7],
        "MB/s sent": max((value[0] for value in sent), default=0) / 977 / seconds,
        "packets/s sent": max((value[1] for value in sent), default=0) / seconds,
        **{f"TCP {name}/s": (count - first["tcp"][name]) / seconds for name, count in last["tcp"].items()},
        "sampler cores": (last["sampler_ticks"] - first["sampler_ticks"]) / 100 / seconds,
        "real disk busy": (last["disk_ms"] - first["disk_ms"]) / 1000 / seconds,
    }
    if "node" in first and "node" in last:
        usage |= {
            "node user cores": (last["node"][0] - first["node"][0]) / 100 / seconds,
            "node system cores": (last["node"][1] - first["node"][1]) / 100 / seconds,
            "node threads waiting for a core": (last["queue_ms"] - first["queue_ms"]) / 1000 / seconds,
            "node MiB": last["node"][2],
        }
    return usage


def format_histogram(counts: dict[str, int]) -> str:
    """The upper bounds, in ms, of the buckets with the median, the 99th and the 99.9th percentile."""
    if not (bounds := sorted(counts, key=float)):
        return "-"
    sums = list(itertools.accumulate(counts[bound] for bound in bounds))
    return " / ".join(
        f"{1000 * float(bounds[bisect.bisect_left(sums, share * sums[-1])]):.4g}" for share in (0.5, 0.99, 0.999)
    )


def print_histograms(start: float, end: float) -> None:
    totals: dict[str, collections.Counter[str]] = collections.defaultdict(collections.Counter)
    for node in survivors.values():
        for sample in [sample for sample in node["metrics"] if start <= sample["time"] <= end + 1][1:]:
            for name, counts in sample.get("histograms", {}).items():
                totals[name].update(counts)
    print("  ms at 50% / 99% / 99.9%:", *(f"{name} {format_histogram(totals[name])};" for name in sorted(totals)))


def print_network_probes(start: float, end: float) -> None:
    probes = [value for network in networks for moment, value in network["round_trips"] if start <= moment <= end]
    stalls = [[value for moment, value in network["stalls"] if start <= moment <= end] for network in networks]
    print(
        "  without the product: UDP round trip in ms at 50% / 99% / 99.9%",
        format_histogram(collections.Counter(str(value / 1000) for value in probes if value is not None)) + ";",
        f"lost {probes.count(None)} of {len(probes)};",
        f"longest stall of a sleeping process, ms {format_spread([max(values, default=0) for values in stalls])};",
        f"% of the time in stalls {format_spread([sum(values) / 10 / (end - start) for values in stalls], 1)}",
    )


def print_slowest_nodes(start: float, end: float) -> None:
    """Prints the five nodes whose shard requests waited longest in total."""
    rows = []
    for index, node in survivors.items():
        if (ends := select_ends(node["metrics"], start, end)) and (usage := compute_usage(node["samples"], start, end)):
            rates = {
                key: (value - ends[0].get(key, 0)) / ends[2] for key, value in ends[1].items() if "_seconds_" in key
            }
            waiting_count = sum(value for key, value in rates.items() if key.startswith(SHARD_REQUEST_SUMS))
            stages = sorted(((value, key) for key, value in rates.items() if "_sum" in key), reverse=True)[:12]
            rows.append((waiting_count, index, usage, stages, rates))
    for waiting_count, index, usage, stages, rates in sorted(rows, reverse=True)[:5]:
        print(
            f"    node {index}: {waiting_count:.1f} shard requests in progress; busy {usage['busy cores']:.2f};",
            f"withheld {usage['withheld cores']:.2f}; packets/s {usage['packets/s sent']:.0f};",
            *(
                f"{key.replace('_seconds_sum', '')} {count:.0f}/s of {1000 * value / count:.0f} ms;"
                for value, key in stages
                if (count := rates[key.replace("_sum", "_count")])
            ),
        )


networks = list(load_all("network").values())
schedule, nodes, clients = next(iter(load_all("schedule").values())), load_all("node"), load_all("client")
origin, loss_time = schedule["start"], schedule["loss"]
survivors = {index: node for index, node in nodes.items() if not loss_time or index < schedule["nodes"] - 2}
ingests = {
    index: [result for name, result in client["results"].items() if name.startswith("ingest") and result["report"]]
    for index, client in clients.items()
}
ingest_seconds = {
    index: sum(result["report"]["preload"]["seconds"] for result in results) for index, results in ingests.items()
}
ingest_bytes = sum(
    result["report"]["preload"]["operations"]["put"]["bytes"] for results in ingests.values() for result in results
)
print("Spreads are median / 90% / last machine.")
print(f"ingest: {ingest_bytes / 1e9:.0f} GB, seconds {format_spread(list(ingest_seconds.values()), 1)}")

windows = [("ingest", origin + 2, origin + sorted(ingest_seconds.values())[len(clients) // 2])]
for phase in schedule["phases"]:
    reports = [
        client["results"][phase["name"]]["report"]
        for client in clients.values()
        if client["results"].get(phase["name"], {}).get("report")
    ]
    runs = [report["run"] for report in reports]
    offered = sum(run[name] for run in runs for name in ("tiles", "refused", "errors", "dropped"))
    print(
        f"\n== {phase['name']}: {len(runs)} clients, {offered} operations,",
        {name: f"{sum(run[name] for run in runs) / offered:.4%}" for name in ("refused", "errors", "dropped")},
        "wrong",
        sum(report["wrong_answer_count"] for report in reports),
        "seconds",
        format_spread([run["seconds"] for run in runs], 1),
    )
    for operation in ("put", "delete", "viewport", "scan"):
        results = [run["operations"][operation] for run in runs if operation in run["operations"]]
        print(
            f"  {operation}:",
            *(
                f"{name} {format_spread([result[name] for result in results])};"
                for name in ("p50_ms", "p99_ms", "longest_stall_ms", "start_delay_p99_ms")
            ),
            "failed",
            sum(result["refused"] + result["errors"] for result in results),
        )
        for text, count in collections.Counter(
            re.sub(
                r"\d+",
                "N",
                result["first_error"].split("Message>")[-2]
                if "Message>" in result["first_error"]
                else result["first_error"],
            )[-150:]
            for result in results
            if result.get("first_error")
        ).most_common(3):
            print(f"      {count} clients: {text}")
    ramp_end = phase["start"] + (12 if phase["multiple"] > 0.1 else 4)
    if loss_time and phase["start"] < loss_time < phase["end"]:
        windows += [
            (phase["name"], ramp_end, loss_time - 1),
            (phase["name"] + " after the loss", loss_time, phase["end"]),
        ]
    else:
        windows.append((phase["name"], ramp_end, phase["end"]))
    timelines = [run["operations"]["put"]["timeline"] for run in runs]
    print(
        "  put p99 of the median client, and failed operations, in each 5 s:",
        *(
            f"{sorted(timeline[second]['window_p99_ms'] for timeline in timelines if len(timeline) > second)[len(timelines) // 2 - 1]:.0f}"
            f"({sum(entry['failures'] for run in runs for result in run['operations'].values() for entry in result['timeline'][second - 4 : second + 1])})"
            for second in range(4, sorted(map(len, timelines))[len(timelines) // 4], 5)
        ),
    )

for name, start, end in windows:
    print(f"\n== machines in {name}")
    for role, machines in (("nodes", survivors), ("clients", clients)):
        usages = [compute_usage(machine["samples"], start, end) for machine in machines.values()]
        print(
            f"  {role}:",
            *(
                f"{key} {format_spread([usage[key] for usage in usages if key in usage], 2)};"
                for key in max(usages, key=len)
            ),
        )
    rates = collections.defaultdict(list)
    for node in survivors.values():
        if ends := select_ends(node["metrics"], start, end):
            for key in ends[1]:
                if "_total" in key or "_seconds_sum" in key or "_seconds_count" in key:
                    rates[key].append((ends[1][key] - ends[0].get(key, 0)) / ends[2])
    means = {key: sum(values) / len(survivors) for key, values in rates.items()}
    print(
        "  mean ms:",
        *(
            f"{key.replace('_seconds_sum', '')} {1000 * value / means[key.replace('_sum', '_count')]:.1f};"
            for key, value in means.items()
            if "_sum" in key and value
        ),
    )
    print(
        "  MB/s of a node:",
        *(
            f"{key.replace('_bytes_total', '')} {value / 1e6:.2f};"
            for key, value in means.items()
            if "bytes" in key and value > 2e4
        ),
    )
    print(
        "  a second, mean (busiest node):",
        *(
            f"{key.replace('_total', '')} {value:.2f} ({max(rates[key]):.0f});"
            for key, value in means.items()
            if "_total" in key and "bytes" not in key and value > (1 if key.startswith("rpc_s") else 0.005)
        ),
    )
    print_histograms(start, end)
    print_network_probes(start, end)
    print_slowest_nodes(start, end)

print("\n== status")
for status in clients[schedule["nodes"]]["statuses"]:
    print(
        f"  {status['time'] - origin:4} s, took {status['seconds']}: {status.get('health')}, map {status.get('map_version')}, {len(status['demotions'])} demoted, most leaderships "
        f"{max(status['leader_counts'], default=0)}, serving {status.get('serving_shard_count')} of {status.get('shard_count')}, degraded segments {status.get('degraded_segment_count')}"
    )
print("capacity amplification", status.get("capacity_amplification"), status.get("capacity_bytes_written"))

repair_ends = []
for node in survivors.values():
    written = [
        (sample["time"], sample.get("device_written_bytes_total{repair,capacity}", 0))
        for sample in node["metrics"]
        if "error" not in sample
    ]
    repair_ends += (
        [next(moment for moment, value in written if value == written[-1][1]) - loss_time] if written[-1][1] else []
    )
print(f"repair: {len(repair_ends)} nodes wrote; their last write came {format_spread(repair_ends)} s after the loss")

print("\n== change feed, seconds from the acknowledgement of a marker to its event")
delays = collections.defaultdict(list)
for feed in load_all("feed").values():
    for slide, code, started_at, ended_at in feed["markers"]:
        phase_name = [phase["name"] for phase in schedule["phases"] if phase["start"] <= started_at][-1]
        if code == "200":
            delays[phase_name].append(
                next((max(0, moment - ended_at) for moment, line in feed["events"] if slide in line), float("inf"))
            )
for phase_name, values in delays.items():
    print(f"  {phase_name}: {len(values)} markers, {format_spread(values, 2)}")

print("\n== log messages: lines, nodes")
totals: dict[str, list[Any]] = collections.defaultdict(lambda: [0, 0, ""])
for node in nodes.values():
    for message, (count, _, last_line) in node["log"].items():
        totals[message] = [totals[message][0] + count, totals[message][1] + 1, last_line]
for line_count, node_count, last_line in sorted(totals.values(), reverse=True)[:25]:
    print(f"  {line_count}, {node_count}: {last_line[16:330]}")
