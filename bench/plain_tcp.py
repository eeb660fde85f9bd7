"""The floor for confirming a checkpoint: every machine sends MEBIBYTES to the next over one plain TCP connection.

    plain_tcp.py MEBIBYTES PORT NEXT_HOST [REPEATS]

Start it on all machines at about the same time. It prints the seconds until it has sent and received all.
"""

import socket
import sys
import threading
import time

mebibytes, port, next_host = int(sys.argv[1]), int(sys.argv[2]), sys.argv[3]
listener = socket.create_server(("", port))
while True:
    try:
        outbound = socket.create_connection((next_host, port))
        break
    except OSError:
        time.sleep(0.1)
inbound, _ = listener.accept()
source, target = bytes(range(256)) * 4096, bytearray(1 << 20)


def send():
    for _ in range(mebibytes):
        outbound.sendall(source)


for _ in range(int(sys.argv[4]) if len(sys.argv) > 4 else 4):  # The first brings the machines into step.
    began = time.monotonic()
    sender = threading.Thread(target=send)
    sender.start()
    for _ in range(mebibytes):
        inbound.recv_into(target, len(target), socket.MSG_WAITALL)
    sender.join()
    print(f"tcp seconds={time.monotonic() - began:.3f}", flush=True)
