"""Mounts an ext4 image, and drops its unsynced writes on request. Run it under `unshare --mount`.

Arguments: the image, the mount point, and the number of earlier mounts. It prints "mounted", and
then reads one line. After "cut", it shuts the file system down without flushing anything.
"""

import fcntl
import os
import struct
import subprocess
import sys
from pathlib import Path

EXT4_IOC_SHUTDOWN = 0x8004587D
EXT4_GOING_FLAGS_NOLOGFLUSH = 2


def require_own_loop_device(descriptor, image):
    """After a failed mount, the ioctl would shut down the parent file system."""
    device = os.fstat(descriptor).st_dev
    backing_file = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/loop/backing_file")
    if not backing_file.exists() or not image.samefile(backing_file.read_text().rstrip("\n")):
        sys.exit(f"device {device} is not the loop device of {image}")


def read_control(path):
    return path.read_text() if path.exists() else ""


def main():
    image, mount_point, mount_count = Path(sys.argv[1]), Path(sys.argv[2]), int(sys.argv[3])
    synced_file, unsynced_file = mount_point / "synced-control", mount_point / "unsynced-control"
    subprocess.run(["mount", "-o", "loop,commit=300", image, mount_point], check=True)
    # A power loss also clears the shared memory.
    subprocess.run(["mount", "-t", "tmpfs", "tmpfs", "/dev/shm"], check=True)
    descriptor = os.open(mount_point, os.O_RDONLY | os.O_DIRECTORY)
    require_own_loop_device(descriptor, image)
    if mount_count > 0:
        if read_control(synced_file) != str(mount_count - 1):
            sys.exit("the synced control file did not survive")
        if read_control(unsynced_file) == str(mount_count - 1):
            sys.exit("the unsynced control file survived")
    with open(synced_file, "wb", buffering=0) as control:
        control.write(str(mount_count).encode())
        os.fsync(control.fileno())
    os.fsync(descriptor)
    print("mounted", flush=True)

    if sys.stdin.readline() == "cut\n":
        unsynced_file.write_text(str(mount_count))
        require_own_loop_device(descriptor, image)
        fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
    os.close(descriptor)
    subprocess.run(["umount", mount_point], check=True)


main()
