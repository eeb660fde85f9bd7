"""Usage: delay_line.py MILLISECONDS JITTER

Makes the device `delay`, which hands each packet back late. Not every kernel has netem.
"""

import contextlib
import fcntl
import heapq
import os
import random
import select
import struct
import sys
import time

TUNSETIFF, IFF_TUN, IFF_NO_PI = 0x400454CA, 0x0001, 0x1000


def main(delay, jitter):
    with contextlib.suppress(PermissionError):
        os.nice(-20)  # It stands for the network, which does not slow down when the hosts are busy.
    device = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH", b"delay", IFF_TUN | IFF_NO_PI))
    print("ready", flush=True)
    held = []
    while True:
        select.select([device], [], [], max(0, held[0][0] - time.monotonic()) if held else None)
        with contextlib.suppress(BlockingIOError):
            for _ in range(64):
                packet = os.read(device, 65536)
                heapq.heappush(held, (time.monotonic() + delay + random.uniform(0, jitter), packet))
        while held and held[0][0] <= time.monotonic():
            os.write(device, heapq.heappop(held)[1])


if __name__ == "__main__":
    main(float(sys.argv[1]) / 1000, float(sys.argv[2]) / 1000)
