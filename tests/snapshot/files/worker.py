"""A process that runs the Python statements that it is sent, and answers with `result` or an errno."""

import ctypes
import fcntl
import json
import mmap
import os
import socket
import sys


def serve(address):
    libc = ctypes.CDLL(None, use_errno=True)
    names = {"os": os, "mmap": mmap, "fcntl": fcntl, "ctypes": ctypes, "libc": libc, "held": {}}
    connection = socket.socket(socket.AF_UNIX)
    connection.connect("\0" + address)
    for line in connection.makefile():
        names["result"] = None
        try:
            exec(json.loads(line), names)
        except OSError as error:
            names["result"] = f"errno {error.errno}"
        connection.sendall(json.dumps(names["result"]).encode() + b"\n")


if __name__ == "__main__":
    serve(sys.argv[1])
