"""Prints the CPU use of this Linux machine, and of one node by thread name, over a period. All figures are in cores."""

import argparse
import os
import re
import time
from collections import Counter
from pathlib import Path

THREAD_GROUP_COUNT = 7


def read_task_ticks(stat_file: Path) -> tuple[str, int]:
    name, _, fields = stat_file.read_text().partition("(")[2].rpartition(")")
    return re.sub(r"[-#\d ]+", "", name), sum(map(int, fields.split()[11:13]))


def read_ticks(pid: int) -> tuple[Counter[str], Counter[tuple[str, str]]]:
    """Returns the clock ticks of the machine and the process, and those of each thread by name and id."""
    user, nice, system, _, _, interrupt, soft_interrupt, steal = map(int, Path("/proc/stat").read_text().split()[1:9])
    totals = Counter(
        machine=user + nice + system + interrupt + soft_interrupt,
        steal=steal,
        node=read_task_ticks(Path(f"/proc/{pid}/stat"))[1],
    )
    threads = Counter()
    for task in Path(f"/proc/{pid}/task").iterdir():
        try:
            name, ticks = read_task_ticks(task / "stat")
        except (FileNotFoundError, ProcessLookupError):
            continue
        threads[name, task.name] = ticks
    return totals, threads


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--pid", type=int, required=True, help="the process id of the node")
    parser.add_argument("--duration", type=float, default=30, help="the period, in seconds")
    arguments = parser.parse_args()
    start_totals, start_threads = read_ticks(arguments.pid)
    time.sleep(arguments.duration)
    totals, threads = read_ticks(arguments.pid)
    totals.subtract(start_totals)
    groups = Counter()
    for (name, _), ticks in (threads - start_threads).items():
        groups[name] += ticks
    ticks_per_core = os.sysconf("SC_CLK_TCK") * arguments.duration
    columns = [*totals.items(), *groups.most_common(THREAD_GROUP_COUNT)]
    print(" ".join(f"{name}={ticks / ticks_per_core:.2f}" for name, ticks in columns))


if __name__ == "__main__":
    main()
