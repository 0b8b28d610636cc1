#!/usr/bin/env python3
"""Runs the compiled test classes of all modules side by side, the longest first.

Tests differ too much for a fixed number of JVMs: a fault test mostly waits, and a random query
test keeps five cores busy. So a job starts when the cores that it used in test-times.tsv are free.
`bin/test` compiles the classes and writes the class paths that this program reads.
"""

import argparse
import ctypes
import os
import re
import resource
import shutil
import signal
import subprocess
import sys
import time
from dataclasses import dataclass, field
from multiprocessing import Process
from multiprocessing.connection import wait
from pathlib import Path
from xml.etree import ElementTree

ROOT = Path(__file__).resolve().parent.parent
TIMES_FILE = ROOT / "test-support/test-times.tsv"
OUTPUT_DIRECTORY = ROOT / "target/test-output"
LATENCY_TAG = '@Tag("latency")'

# The remaining share of the cores absorbs bursts, such as the start of a cluster.
CORE_SHARE = 0.6
MIN_JOB_CORE_COUNT = 0.8
JOB_MEMORY_BYTES = 4 << 30
# Tests of latency run one at a time, on cores that nothing else uses.
LATENCY_CORE_COUNT = 6
# Shorter classes share a JVM, and with it their compiled code and TestCluster.getShared().
MAX_BATCHED_CLASS_SECONDS = 30
MAX_BATCH_SECONDS = 150
JOB_TIMEOUT_SECONDS = 2400
PR_SET_CHILD_SUBREAPER = 36


@dataclass(frozen=True)
class Times:
    wall_seconds: float
    cpu_seconds: float


UNKNOWN_CLASS_TIMES = Times(wall_seconds=60, cpu_seconds=120)


@dataclass
class Job:
    """The test classes that one JVM runs, with their expected times."""

    module: str
    class_names: list[str]
    times: Times
    judges_latency: bool

    def get_directory(self) -> Path:
        return OUTPUT_DIRECTORY / self.class_names[0]

    def estimate_core_count(self) -> float:
        return max(MIN_JOB_CORE_COUNT, self.times.cpu_seconds / self.times.wall_seconds)


@dataclass
class Totals:
    passed_count: int = 0
    skipped_count: int = 0
    failures: list[str] = field(default_factory=list)


def read_times() -> dict[str, Times]:
    rows = [line.split("\t") for line in TIMES_FILE.read_text().splitlines()[1:]]
    return {name: Times(float(wall), float(cpu)) for name, wall, cpu in rows}


def write_times(times: dict[str, Times]) -> None:
    rows = [
        f"{name}\t{max(1, round(value.wall_seconds))}\t{round(value.cpu_seconds)}\n"
        for name, value in sorted(times.items())
    ]
    TIMES_FILE.write_text("class\twall_seconds\tcpu_seconds\n" + "".join(rows))


def list_classes(times: dict[str, Times]) -> list[Job]:
    jobs = []
    for source in sorted(ROOT.glob("*/src/test/java/**/*Test.java")):
        module, _, _, _, *name_parts = source.relative_to(ROOT).with_suffix("").parts
        name = ".".join(name_parts)
        judges_latency = LATENCY_TAG in source.read_text()
        jobs.append(Job(module, [name], times.get(name, UNKNOWN_CLASS_TIMES), judges_latency))
    return jobs


def batch_short_classes(jobs: list[Job]) -> list[Job]:
    batched_jobs: list[Job] = []
    open_batches: dict[str, Job] = {}
    for job in jobs:
        batch = open_batches.get(job.module)
        if job.judges_latency or job.times.wall_seconds > MAX_BATCHED_CLASS_SECONDS:
            batched_jobs.append(job)
        elif batch is None or batch.times.wall_seconds + job.times.wall_seconds > MAX_BATCH_SECONDS:
            open_batches[job.module] = job
            batched_jobs.append(job)
        else:
            batch.class_names += job.class_names
            batch.times = Times(
                batch.times.wall_seconds + job.times.wall_seconds,
                batch.times.cpu_seconds + job.times.cpu_seconds,
            )
    return batched_jobs


def kill_children(*_: object) -> None:
    for status_file in Path("/proc").glob("[0-9]*/status"):
        try:
            if f"\nPPid:\t{os.getpid()}\n" in status_file.read_text():
                os.kill(int(status_file.parent.name), signal.SIGKILL)
        except OSError:
            continue  # The process has exited.


def execute_job(job: Job, cores: set[int]) -> None:
    """Runs in a process of its own, which adopts the detached nodes to count their CPU time."""
    ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0)
    os.sched_setaffinity(0, cores)
    for signal_number in (signal.SIGALRM, signal.SIGINT, signal.SIGTERM):
        signal.signal(signal_number, kill_children)
    signal.alarm(JOB_TIMEOUT_SECONDS)

    target = ROOT / job.module / "target"
    class_path = f"{target}/test-classes:{target}/classes:{(target / 'test.classpath').read_text()}"
    command = [f"{os.environ['JAVA_HOME']}/bin/java", f"@{ROOT}/.mvn/test-jvm.options", "-ea"]
    command += ["-cp", class_path, "org.junit.platform.console.ConsoleLauncher", "execute"]
    command += ["--disable-banner", "--disable-ansi-colors", "--fail-if-no-tests"]
    command += [f"--reports-dir={job.get_directory()}"]
    command += [f"--select-class={name}" for name in job.class_names]
    with (job.get_directory() / "output.log").open("w") as log:
        jvm = subprocess.Popen(command, cwd=target.parent, stdin=subprocess.DEVNULL, stdout=log, stderr=log)
    jvm_status = None
    try:
        while True:
            process_id, status = os.wait()
            if process_id == jvm.pid:
                jvm_status = status
            if jvm_status is not None:
                kill_children()
    except ChildProcessError:
        usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    (job.get_directory() / "cpu_seconds").write_text(str(usage.ru_utime + usage.ru_stime))
    sys.exit(0 if jvm_status == 0 else 1)


def add_results(job: Job, exit_code: int | None, totals: Totals) -> bool:
    """Adds the job's report to totals, and returns whether the job has passed."""
    failures = []
    for report in job.get_directory().glob("TEST-*.xml"):
        for case in ElementTree.parse(report).iter("testcase"):
            problems = [*case.iter("failure"), *case.iter("error")]
            if problems:
                lines = (problems[0].text or "").splitlines()
                trace = [line for line in lines if not re.match(r"\s+at (org\.junit|java\.base)", line)]
                failures.append("\n".join([f"{case.get('classname')}.{case.get('name')}", *trace[:120]]))
            elif case.find("skipped") is not None:
                totals.skipped_count += 1
            else:
                totals.passed_count += 1
    if exit_code != 0 and not failures:
        lines = (job.get_directory() / "output.log").read_text(errors="replace").splitlines()
        reason = f"the JVM of {job.class_names} failed, or exceeded {JOB_TIMEOUT_SECONDS} s"
        failures.append("\n".join([reason, *lines[-60:]]))
    totals.failures += failures
    return not failures


def run_jobs(jobs: list[Job], totals: Totals) -> dict[str, Times]:
    """Returns the measured times of the classes that have passed in a JVM of their own."""
    all_cores = sorted(os.sched_getaffinity(0))
    max_job_count = max(1, os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE") // JOB_MEMORY_BYTES)
    can_reserve_cores = len(all_cores) >= 3 * LATENCY_CORE_COUNT
    pending = sorted(jobs, key=lambda job: -job.times.wall_seconds)
    running: dict[int, tuple[Process, Job, float]] = {}
    measured_times = {}

    def find_free_cores(job: Job) -> set[int] | None:
        running_jobs = [other for _, other, _ in running.values()]
        is_latency_job_running = any(other.judges_latency for other in running_jobs)
        cores = all_cores
        if not can_reserve_cores:
            if is_latency_job_running or (job.judges_latency and running_jobs):
                return None
        elif job.judges_latency:
            return None if is_latency_job_running else set(all_cores[-LATENCY_CORE_COUNT:])
        elif is_latency_job_running or any(other.judges_latency for other in pending):
            cores = all_cores[:-LATENCY_CORE_COUNT]
        load = sum(other.estimate_core_count() for other in running_jobs if not other.judges_latency)
        fits = load + job.estimate_core_count() <= CORE_SHARE * len(cores) and len(running) < max_job_count
        return set(cores) if fits or load == 0 else None

    start_time = time.monotonic()
    while pending or running:
        # A job that does not fit holds back the shorter ones of its kind, which would starve it.
        blocked_kinds = set()
        for job in list(pending):
            cores = None if job.judges_latency in blocked_kinds else find_free_cores(job)
            if cores is None:
                blocked_kinds.add(job.judges_latency)
                continue
            pending.remove(job)
            job.get_directory().mkdir(parents=True)
            process = Process(target=execute_job, args=(job, cores))
            process.start()
            running[process.sentinel] = (process, job, time.monotonic())
        for sentinel in wait(list(running)):
            process, job, job_start_time = running.pop(sentinel)
            process.join()
            cpu_seconds = float((job.get_directory() / "cpu_seconds").read_text())
            times = Times(time.monotonic() - job_start_time, cpu_seconds)
            has_passed = add_results(job, process.exitcode, totals)
            if has_passed and len(job.class_names) == 1:
                measured_times[job.class_names[0]] = times
            print(
                f"[{time.monotonic() - start_time:4.0f} s] {'ok' if has_passed else 'FAILED'}",
                f"in {times.wall_seconds:.0f} s, {times.cpu_seconds:.0f} s of CPU:",
                *(name.rpartition(".")[2] for name in job.class_names),
                flush=True,
            )
    return measured_times


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--classes", metavar="REGEX", default="", help="run only the classes whose name matches")
    parser.add_argument("--record", action="store_true", help=f"run each class alone, and update {TIMES_FILE.name}")
    arguments = parser.parse_args()

    times = read_times()
    all_jobs = list_classes(times)
    class_names = {job.class_names[0] for job in all_jobs}
    jobs = [job for job in all_jobs if re.search(arguments.classes, job.class_names[0])]
    if not jobs:
        parser.error(f"--classes {arguments.classes}: no test class matches")
    shutil.rmtree(OUTPUT_DIRECTORY, ignore_errors=True)
    totals = Totals()
    measured_times = run_jobs(jobs if arguments.record else batch_short_classes(jobs), totals)
    if arguments.record:
        write_times({name: value for name, value in (times | measured_times).items() if name in class_names})

    for failure in totals.failures:
        print(f"\nFAILED: {failure}")
    print(f"\nThe output of each job is in {OUTPUT_DIRECTORY}")
    print(f"{totals.passed_count} passed, {len(totals.failures)} failed, {totals.skipped_count} skipped")
    return 1 if totals.failures else 0


if __name__ == "__main__":
    sys.exit(main())
