"""Emulated machines with Debian's kernel, for what this machine's may lack: soft-RoCE, NFS and cgroup v2.

They are named g0, g1 and so on, and reach only each other. Each has one slow core, 2 GiB of memory and
a disk of its own at /disk. Its root is this machine's, read-only and cached, with an empty /tmp. `folder` is at the
same path in all of them, writable and not cached, so a Job in there works as it does on a Network:

    guests = new_guests(3).start_rdma()
    job.start_nodes(program("ring"), ranks=3, nodes=3, network=guests)

The pids in the job's events are the guests' own, so inject faults through this class, and not through Job.
Count, and never time. The scripts that run inside are in guest/.
"""

import functools
import os
import platform
import shutil
import signal
import subprocess
import tempfile
import time
import uuid
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Self

from . import processes
from .job import BUILD, HANG_LIMIT, ROOT
from .network import execute
from .users import HAS_ROOT

SYSTEM = ROOT / "build" / "guest"
SCRIPTS = Path(__file__).with_name("guest")
QEMU = "qemu-system-x86_64"


class Guests:
    @staticmethod
    @functools.cache
    def unavailable() -> str | None:
        """Why there can be no guests here, or None."""
        if not HAS_ROOT or platform.machine() != "x86_64":
            return "guests need root, on x86-64"
        if not shutil.which(QEMU) or not (SYSTEM / "packages.txt").exists():
            return "QEMU or the guests' kernel is missing: install qemu-system-x86, and run scripts/unpack-guest"
        try:
            execute("unshare", "--net", "ip", "tuntap", "add", "tap0", "mode", "tap")
            execute("unshare", "--net", "ip", "link", "add", "name", "wire", "type", "bridge")
        except (OSError, AssertionError) as error:
            return f"the guests' network cannot be made here: {error}"
        return None

    def __init__(self, folder: Path, size: int, memory: str = "2G", numa_nodes: Sequence[str] = (),
                 processor: str = "Westmere") -> None:
        """`numa_nodes` are sizes that add up to `memory`. The core is on the first."""
        self._numa_nodes = numa_nodes
        self._memory = memory
        self._processor = processor
        self.folder = folder
        self.nodes = range(size)
        self.addresses = [f"198.18.0.{node + 1}" for node in self.nodes]
        self._machines: dict[int, subprocess.Popen[bytes]] = {}

    def __enter__(self) -> Self:
        # The network namespace lasts until this process's standard input is closed.
        script = "ip link add name wire type bridge; ip link set wire up\n" + "".join(
            f"ip tuntap add tap{node} mode tap; ip link set tap{node} master wire up\n" for node in self.nodes)
        self._switch = subprocess.Popen(["unshare", "--net", "sh", "-ec", script + "echo; exec cat"],
                                        stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        try:
            assert self._switch.stdout and self._switch.stdout.readline(), "the guests' network could not be made"
            for node in self.nodes:
                self._folder_of(node).mkdir(parents=True)
                execute("mke2fs", "-q", "-t", "ext4", "-E", "lazy_itable_init=0", str(self._folder_of(node) / "disk"), "2G")
            self.boot(*self.nodes)
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_: object) -> None:
        self.power_off(*self._machines)
        self._switch.communicate()
        for node in self.nodes:
            (self._folder_of(node) / "disk").unlink(missing_ok=True)

    def add_native_hosts(self, count: int) -> Self:
        """Hosts on the guests' network that run on this machine's kernel, for jobs of more nodes than can be emulated."""
        for host in range(len(self.addresses), len(self.addresses) + count):
            self.addresses.append(f"198.18.0.{host + 1}")
            execute(*self._enter_network(), "ip", "address", "add", f"{self.addresses[host]}/24", "dev", "wire")
            self._folder_of(host).mkdir()
            (self._folder_of(host) / "boot_id").write_text(f"{uuid.uuid4()}\n")
        execute(*self._enter_network(), "ip", "link", "set", "lo", "up")
        return self

    def _enter_network(self) -> list[str]:
        return ["nsenter", f"--net=/proc/{self._switch.pid}/ns/net"]

    # Commands

    def enter(self, node: int) -> list[str]:
        """What to put before a command to run it on a guest. Its output must go to files in `folder`."""
        if node not in self.nodes:  # With a boot id of its own, a native host counts as a machine.
            return [*self._enter_network(), "unshare", "--mount", "sh", "-c",
                    'mount --bind "$0" /proc/sys/kernel/random/boot_id && exec "$@"', str(self._folder_of(node) / "boot_id")]
        return [str(SCRIPTS / "enter"), str(self._folder_of(node))]

    def run(self, node: int, script: str) -> str:
        """Runs a shell script that must succeed, and returns its output and errors."""
        with tempfile.NamedTemporaryFile("r", dir=self._folder_of(node)) as output:
            done = subprocess.run([*self.enter(node), "bash", "-ec", script], cwd=self.folder, stdout=output,
                                  stderr=output, env={"PATH": "/usr/sbin:/usr/bin:/sbin:/bin"}, timeout=HANG_LIMIT)
            text = output.read()
        assert done.returncode == 0, f"g{node}: {script}\n{text}\n{self.console(node)}"
        return text

    def run_on_each(self, nodes: Sequence[int], script: str) -> list[str]:
        with ThreadPoolExecutor() as pool:
            return list(pool.map(lambda node: self.run(node, script), nodes))

    def console(self, node: int) -> str:
        return str(processes.text_of(self._folder_of(node) / "console"))[-4000:]

    # Services. A guest that has been booted again needs them started again.

    def start_rdma(self, *nodes: int) -> Self:
        """Gives these guests, or all, the soft-RoCE device rxe0."""
        self.run_on_each(nodes or self.nodes,
                         "modprobe -a crc32_generic rdma_rxe rdma_ucm; rdma link add rxe0 type rxe netdev eth0")
        return self

    def count_rdma_messages(self, *nodes: int) -> list[int]:
        """What each guest's device says that it has received. A job that falls back to TCP does not add to it."""
        return [int(text) for text in self.run_on_each(nodes, "cat /sys/class/infiniband/rxe0/ports/1/hw_counters/rdma_recvs")]

    def start_nfs(self, *nodes: int) -> Self:
        """On these guests, or all. g0 serves its /disk/export, and the others mount that at /nfs3 and /nfs4."""
        wanted = nodes or self.nodes
        if 0 in wanted:
            self.run(0, str(SCRIPTS / "nfs"))
        self.run_on_each([node for node in wanted if node != 0], str(SCRIPTS / "nfs"))
        return self

    # Faults

    def power_off(self, *nodes: int) -> None:
        """A guest loses its caches, but nothing that its disk has been given."""
        for node in nodes:
            self._machines[node].kill()
        for node in nodes:
            self._machines.pop(node).wait()

    def freeze(self, node: int) -> None:
        """Stops the whole guest, and so its network card too."""
        processes.strike(self._machines[node].pid, signal.SIGSTOP)

    def thaw(self, node: int) -> None:
        self._machines[node].send_signal(signal.SIGCONT)

    def boot(self, *nodes: int) -> None:
        for node in nodes:
            self._start_machine(node)
        deadline = time.monotonic() + HANG_LIMIT
        for node in nodes:
            while not (self._folder_of(node) / "is-up").exists():
                is_booting = self._machines[node].poll() is None and time.monotonic() < deadline
                assert is_booting, f"g{node} did not boot\n{self.console(node)}"
                time.sleep(0.05)

    def _start_machine(self, node: int) -> None:
        own = self._folder_of(node)
        for name in ("is-up", "orders.in", "orders.out"):
            (own / name).unlink(missing_ok=True)
        for name in ("orders.in", "orders.out"):
            os.mkfifo(own / name)
        # Without no_timer_check, the kernel panics at boot if a busy host holds its first ticks up.
        kernel_flags = "console=ttyS0 quiet panic=-1 no_timer_check tsc=reliable mitigations=off init_on_alloc=0"
        options = [
            ("-accel", "tcg,tb-size=256"), ("-cpu", self._processor), ("-m", self._memory), ("-display", "none"),
            ("-kernel", SYSTEM / "vmlinuz"), ("-initrd", SYSTEM / "initrd.img"), ("-serial", f"file:{own}/console"),
            ("-append", f'{kernel_flags} guest={node} scripts="{SCRIPTS}" tree="{ROOT}" build="{BUILD}" shared="{self.folder}"'),
            ("-virtfs", "local,path=/,mount_tag=host,security_model=none,readonly=on,multidevs=remap"),
            ("-virtfs", f"local,path={SYSTEM}/root,mount_tag=packages,security_model=none,readonly=on"),
            ("-virtfs", f"local,path={ROOT},mount_tag=tree,security_model=none,readonly=on,multidevs=remap"),
            ("-virtfs", f"local,path={BUILD},mount_tag=build,security_model=none,readonly=on,multidevs=remap"),
            ("-virtfs", f"local,path={self.folder},mount_tag=shared,security_model=none"),
            ("-drive", f"file={own}/disk,format=raw,if=virtio,cache=unsafe"), ("-device", "virtio-rng-pci"),
            ("-netdev", f"tap,id=link,ifname=tap{node},script=no,downscript=no"),
            ("-device", f"virtio-net-pci,netdev=link,romfile=,mac=52:54:00:00:00:{node:02x}"),
            *(("-object", f"memory-backend-ram,id=ram{index},size={size}") for index, size in enumerate(self._numa_nodes)),
            *(("-numa", f"node,memdev=ram{index}") for index in range(len(self._numa_nodes))),
            ("-chardev", f"pipe,id=orders,path={own}/orders"), ("-device", "virtio-serial-pci"),
            ("-device", "virtserialport,chardev=orders,nr=1")]
        self._machines[node] = subprocess.Popen(
            [*self._enter_network(), "setpriv", "--pdeathsig", "KILL",
             QEMU, "-nodefaults", "-no-reboot", *(str(word) for option in options for word in option)],
            stdin=subprocess.DEVNULL, start_new_session=True)  # The scheduler shares the cores out by session.
        (own / "pid").write_text(str(self._machines[node].pid))

    def _folder_of(self, node: int) -> Path:
        return self.folder / "guests" / f"g{node}"
