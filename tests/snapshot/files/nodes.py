"""Nodes that watch files, with the test in the place of the agents and their barriers."""

import itertools
import json
import os
import queue
import re
import signal
import socket
import stat
import subprocess
import sys
import threading
import time
import uuid
from pathlib import Path

from harness import BUILD, HANG_LIMIT, processes

JOURNAL = ".tocsin-undo-test"


class Refused(Exception):
    """What would end the job."""


def wait_until(condition):
    deadline = time.monotonic() + HANG_LIMIT
    while not (result := condition()):
        assert time.monotonic() < deadline, "waited too long"
        time.sleep(0.005)
    return result


def preloading(source, library):
    """Compiles `source`, and returns the `enter` of a node whose tracer calls those functions in place of the C library's."""
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", library], input=source, text=True, check=True)
    return ["env", f"ASAN_OPTIONS={os.environ.get('ASAN_OPTIONS', '')}:verify_asan_link_order=0", f"LD_PRELOAD={library}"]


def hidden_folders(folder):
    """The paths of those that a rollback has left in place, as the nodes have them."""
    notes = [os.readlink(link).split(" ", 4) for link in Path(folder).glob(f"{JOURNAL}/left/*") if "." not in link.name]
    return [note[4] for note in notes if note[1] != "visible"]


def tree(folder, times=False, mounted_at=None):
    """All that a rollback must restore, by relative path. Hard links are given by the file's first name.

    It leaves out the folders that are hidden from the job, whose nodes may have `folder` mounted at another path."""
    found, first_names = {}, {}
    own_path = mounted_at or re.sub(r"^/proc/\d+/root", "", str(folder))
    hidden = [Path(folder) / os.path.relpath(path, own_path) for path in hidden_folders(folder)]
    for path in sorted(Path(folder).rglob("*")):
        name = str(path.relative_to(folder))
        if name.startswith(JOURNAL) or path.name.startswith(".fuse_hidden"):
            continue
        if any(path.is_relative_to(each) for each in hidden):
            continue
        status = path.lstat()
        found[name] = {"mode": oct(status.st_mode), "group": status.st_gid}
        if times and not stat.S_ISREG(status.st_mode):
            found[name]["modified"] = status.st_mtime_ns
        if stat.S_ISLNK(status.st_mode):
            found[name]["target"] = os.readlink(path)
        elif stat.S_ISREG(status.st_mode):
            found[name] |= {"size": status.st_size, "hash": hash(path.read_bytes()),
                            "same as": first_names.setdefault(status.st_ino, name),
                            "modified": times and status.st_mtime_ns}
    return found


class Worker:
    """See worker.py. `start` runs a command and returns its pid."""

    def __init__(self, start):
        address = uuid.uuid4().hex
        with socket.socket(socket.AF_UNIX) as listener:
            listener.bind("\0" + address)
            listener.listen()
            listener.settimeout(HANG_LIMIT)
            self.pid = start(sys.executable, "-ISB", str(Path(__file__).with_name("worker.py")), address)
            self._connection = listener.accept()[0]
        self._connection.settimeout(HANG_LIMIT)
        self._answers = self._connection.makefile()

    def send(self, statements):
        self._connection.sendall(json.dumps(statements).encode() + b"\n")

    def receive(self):
        return json.loads(self._answers.readline())

    def __call__(self, statements):
        self.send(statements)
        return self.receive()

    def close(self):
        self._answers.close()
        self._connection.close()


class Node:
    """A files-node. `enter` starts its command, as in another namespace or as another user."""

    def __init__(self, folder, host, job=1, durable=False, ignored=(), enter=(), journal=JOURNAL):
        self.host = host
        self.refusals = []
        self.room_events = []
        self.kept = []
        self._statuses = {}
        self._answers = queue.Queue()
        self._children = []
        self._workers = []
        command = [*enter, BUILD / "tests" / "files-node", job, host, Path(folder) / journal,
                   "durable" if durable else "volatile", *ignored]
        self._process = subprocess.Popen(list(map(str, command)), cwd=folder, text=True,
                                         stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        self.tracer = json.loads(self._process.stdout.readline())["tracer"]
        self._reader = threading.Thread(target=self._read, daemon=True)
        self._reader.start()
        self.request("sync")  # The journal exists once this is answered.

    def _read(self):
        for event in map(json.loads, self._process.stdout):
            if "answer" in event:
                self._answers.put(event["answer"])
            elif "room" in event:
                self.room_events.append(["wait_began", "wait_ended", "lost_writes", "gave_up"][event["room"]])
            elif "exit" in event:
                self._statuses[event["exit"]] = event["status"]
            elif "kept" in event:
                self.kept.append(event["kept"])
            else:
                self.refusals.append(event["refusal"])

    def send(self, verb, **fields):
        print(json.dumps({"verb": verb, **fields}), file=self._process.stdin, flush=True)

    def has_answer(self):
        return not self._answers.empty()

    def receive(self):
        answer = self._answers.get(timeout=HANG_LIMIT)
        if isinstance(answer, dict) and answer["error"]:
            raise Refused(answer["error"])
        return answer

    def request(self, verb, **fields):
        self.send(verb, **fields)
        return self.receive()

    def meet_other_hosts(self):
        """As at a job's start. Without this it takes itself for the only one."""
        self.request("meet")
        self.request("refresh")

    def start(self, *command):
        for ended in list(self._statuses):  # Its pid may be used again.
            self._children.remove(ended)
            del self._statuses[ended]
        pid = self.request("start", command=list(map(str, command)))
        assert pid > 0, os.strerror(-pid)
        self._children.append(pid)
        return pid

    def wait(self, pid):
        wait_until(lambda: pid in self._statuses or self.refusals)
        if self.refusals:
            raise Refused(self.refusals[0])
        return self._statuses[pid]

    def shell(self, script):
        assert self.wait(self.start("/bin/sh", "-ec", script)) == 0

    def worker(self):
        self._workers.append(Worker(self.start))
        return self._workers[-1]

    def kill_children(self):
        living = [pid for pid in self._children if pid not in self._statuses]
        family = [member for pid in living for member in processes.family(pid)]
        processes.send([-pid for pid in living], signal.SIGKILL)
        wait_until(lambda: all(pid in self._statuses for pid in living) and all(map(processes.is_gone, family)))

    def pids(self):
        return processes.family(self._process.pid)

    def signal(self, number):
        processes.send(self.pids(), number)

    def kill(self):
        family = processes.family(self._process.pid) if self._process.poll() is None else []
        processes.send([self.tracer, *family] if family else [], signal.SIGKILL)
        self._process.wait()
        wait_until(lambda: all(map(processes.is_gone, family)))

    def close(self):
        """Lets it exit by itself where it can, so that a sanitizer has its say."""
        if self._process.poll() is None:
            self.signal(signal.SIGCONT)
            self.kill_children()
            self._process.stdin.close()
            assert self._process.wait(HANG_LIMIT) == 0
        self._reader.join()
        for worker in self._workers:
            worker.close()


class Cluster:
    """If it `shares`, its rollbacks begin with the steps of undo/sharing.hpp."""

    def __init__(self, nodes, shares=False):
        self.nodes = list(nodes)
        self.shares = shares
        self.lost = []
        self._rounds = itertools.count()

    def __getitem__(self, index):
        return self.nodes[index]

    def all(self, verb, **fields):
        for node in self.nodes:
            node.send(verb, **fields)
        answers, errors = [], []
        for node in self.nodes:
            try:
                answers.append(node.receive())
            except Refused as error:
                errors.append(error)
        if errors:
            raise errors[0]
        return answers

    def cut(self, version):
        manifests = [answer["manifest"] for answer in self.all("cut", version=version)]
        self.all("sync")
        return manifests

    def evict(self, node, may_wake):
        self.nodes.remove(node)
        self.lost.append([node.host, may_wake])

    def lose_in_a_write(self, node, folder):
        """As if it had fallen silent before its last write returned, so that this may yet land."""
        node.kill()
        for hashes in folder.glob(f"{JOURNAL}/*/writes.*-{node.host}.*"):
            os.truncate(hashes, hashes.stat().st_size - 1)
        self.evict(node, may_wake=True)

    def quiesce(self, version):
        for node in self.nodes:
            node.kill_children()
        answers = self.all("quiesce", version=version)
        return [warning for answer in answers for warning in answer["warnings"]]

    def undo_request(self, version, manifests=()):
        return {"version": version, "round": next(self._rounds), "lost": self.lost, "manifests": list(manifests)}

    def plan_shares(self, undo):
        """Takes all steps of a shared undo but the last. Returns the request for that, or None if a node has objected."""
        request = undo | {"hosts": [node.host for node in self.nodes], "adopted": [], "letters": []}
        letters = []
        for step in range(4):
            for index, node in enumerate(self.nodes):
                node.send("share", step=step, **request | {
                    "adopted": self.lost[index::len(self.nodes)],
                    "letters": [[sender, text] for sender, receiver, text in letters if receiver == node.host]})
            answers = {node.host: node.receive() for node in self.nodes}
            if any(answer["objects"] for answer in answers.values()):
                return None
            letters = [[sender, *letter] for sender, answer in answers.items() for letter in answer["letters"]]
        return request | {"step": 4}

    def roll_back(self, version, manifests=()):
        """Returns the warnings."""
        warnings = self.quiesce(version)
        request = self.undo_request(version, manifests)
        if self.shares and (last_step := self.plan_shares(request)):
            self.all("share", **last_step)
        self.all("undo", **request)
        self.all("refresh")
        return warnings

    def end_run(self, is_final=True):
        """Returns what rollbacks have kept for the user: the contents of each entry, by the path of its file."""
        for node in self.nodes:
            node.kill_children()
        self.all("list_kept", is_final=is_final)
        if is_final:
            self.all("finish")
        kept = {}
        for entry in [entry for node in self.nodes for entry in node.kept]:
            place = Path(f"/proc/{self[0].tracer}/root{entry['place']}")
            kept[Path(entry["path"])] = kept.get(Path(entry["path"]), b"") + place.read_bytes()
        return kept
