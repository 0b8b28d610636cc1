#!/usr/bin/env python3
"""Saturates a small and a large local cluster with each kind of load, and prints their rates as a Markdown table.

Each node has cores of its own and four shards. The driver uses the remaining cores. Both clusters get the same data.
The variables of start-cluster.sh apply, such as SERVER for another build.
"""

import argparse
import os
import re
import subprocess
import sys
from dataclasses import dataclass
from pathlib import Path

SHARDS_PER_NODE = 4


@dataclass(frozen=True)
class Load:
    title: str
    options: str
    connections_option: str
    connections_per_core: int
    rate_pattern: str


LOADS = {
    "portal": Load("Portal queries a second", "--saturate portal --rate 0", "--portal-connections", 8, r"(\d+) portal"),
    "templates": Load(
        "Templates a minute, cache off",
        "--saturate templates --cache off --write-rate 0",
        "--connections",
        3,
        r"(\d+) templates",
    ),
    "changes": Load(
        "Changed rows a second", "--saturate changes --rate 0", "--change-connections", 5, r"(\d+) changed rows"
    ),
    "transactions": Load(
        "Five-row transactions a second",
        "--saturate changes --rate 0 --change-form transactions",
        "--change-connections",
        10,
        r"(\d+) transactions",
    ),
}


def measure_cluster(node_count: int, arguments: argparse.Namespace) -> dict[str, float]:
    """Returns the rate of each load by its title. The driver's output goes to standard error."""
    loads = [LOADS[name] for name in arguments.loads]
    command = [str(Path(__file__).with_name("measure-live.sh"))]
    for load in loads:
        connection_count = min(256, load.connections_per_core * node_count * arguments.node_cores)
        command += [*load.options.split(), f"{load.connections_option}={connection_count}"]
        command += [f"--warm-up={arguments.warm_up}", f"--duration={arguments.duration}", "--sample=1", "--older=0"]
        # The last check covers the changes of all runs.
        command += [] if load is loads[-1] else ["--unchecked", "--"]
    settings = {
        "NODES": node_count,
        "NODE_CORES": arguments.node_cores,
        "SHARDS": SHARDS_PER_NODE * node_count,
        "MEMORY": arguments.memory,
        "DELAY_MS": arguments.delay_ms,
        "SHIPMENTS_PER_DAY": arguments.shipments_per_day,
    }
    environment = os.environ | {name: str(value) for name, value in settings.items()}
    lines = []
    with subprocess.Popen(command, env=environment, stdout=subprocess.PIPE, text=True) as driver:
        for line in driver.stdout:
            print(f"{node_count} nodes: {line}", end="", file=sys.stderr)
            lines.append(line)
    completed = [line for line in lines if line.startswith("completed:")]
    if len(completed) != len(loads) or any("the check failed" in line for line in lines):
        sys.exit(f"convoy: on {node_count} nodes, a run has not ended or has given a wrong result")
    rates = {load.title: float(re.search(load.rate_pattern, line)[1]) for load, line in zip(loads, completed)}
    return rates | {"`COPY`, MB of CSV a second": float(re.search(r"(\d+) MB/s", "".join(lines))[1])}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--nodes", type=int, nargs=2, default=[3, 12], help="the two node counts")
    parser.add_argument("--node-cores", type=int, default=2, help="the cores of a node")
    parser.add_argument("--memory", default="6g", help="the memory of a node")
    parser.add_argument("--delay-ms", type=int, default=1, help="the delay between nodes, each way")
    parser.add_argument("--shipments-per-day", type=int, default=400_000, help="the size of the 45 days")
    parser.add_argument("--loads", nargs="+", choices=LOADS, default=list(LOADS), help="the loads to saturate")
    parser.add_argument("--warm-up", type=int, default=30, help="the unmeasured seconds of each load")
    parser.add_argument("--duration", type=int, default=20, help="the measured seconds of each load")
    arguments = parser.parse_args()
    small, large = (measure_cluster(node_count, arguments) for node_count in arguments.nodes)
    print("| Saturated rate | {} nodes | {} nodes | Factor |\n|---|--:|--:|--:|".format(*arguments.nodes))
    for title, rate in small.items():
        print(f"| {title} | {rate:,.0f} | {large[title]:,.0f} | {large[title] / max(rate, 1):.1f} |")


if __name__ == "__main__":
    main()
