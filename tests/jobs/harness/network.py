"""Hosts in network namespaces, joined by a router whose firewall is the source of faults.

Packets are dropped on the way and not at either end, so a sender sees what it would on a real
network: nothing. No namespace has a link to the outside.
"""

import ctypes
import functools
import itertools
import json
import os
import socket
import subprocess
import sys
import uuid
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from .users import HAS_ROOT

LIBC = ctypes.CDLL(None)
ROUTER_ADDRESS = "198.19.0.1"
RULES = """
table ip faults {
  set cut { type ipv4_addr . ipv4_addr; flags timeout; }
  set reset_pairs { type ipv4_addr . ipv4_addr; flags timeout; }
  set holes { type ipv4_addr . inet_service . ipv4_addr . inet_service; }
  counter harmed {}
  chain losses {}
  chain forward {
    type filter hook forward priority 0;
    oifname "delay" accept
    ip saddr . ip daddr @cut counter name harmed drop
    ip saddr . tcp sport . ip daddr . tcp dport @holes counter name harmed drop
    ip saddr . ip daddr @reset_pairs ip protocol tcp counter name harmed reject with tcp reset
    jump losses
  }
}
"""


def execute(*command, script=None):
    done = subprocess.run(command, input=script, capture_output=True, text=True, timeout=120)
    assert done.returncode == 0, f"{' '.join(command)}: {done.stderr}"
    return done.stdout


class Network:
    @staticmethod
    @functools.cache
    def unavailable():
        """Why there can be no such network here, or None."""
        if not HAS_ROOT:
            return "network namespaces need root"
        try:
            execute("unshare", "--net", "nft", "-f", "-", script=RULES)
        except (OSError, AssertionError) as error:
            return f"network namespaces with nftables do not work here: {error}"
        return None

    def __init__(self, size):
        self.nodes = range(size)
        self.addresses = [f"198.18.{node // 250}.{node % 250 + 1}" for node in self.nodes]
        self._router = f"tocsin-{uuid.uuid4().hex[:8]}"
        self._hosts = [f"{self._router}-{node}" for node in self.nodes]
        self._delay_line = None

    def __enter__(self):
        try:
            self._build()
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        lost = 0
        if self._delay_line:
            shown = execute("ip", "-netns", self._router, "-json", "-stats", "link", "show", "delay")
            lost = json.loads(shown)[0]["stats64"]["tx"]["dropped"]
            self._delay_line.kill()
            self._delay_line.wait()
        script = "".join(f"netns delete {name}\n" for name in [self._router, *self._hosts])
        subprocess.run(["ip", "-force", "-batch", "-"], input=script, text=True, capture_output=True)
        assert lost == 0, f"the delay line fell behind and lost {lost} packets, which the test did not ask for"

    def _build(self):
        self._ip(None, *(f"netns add {name}" for name in [self._router, *self._hosts]))
        execute(*self._inside(self._router), "sh", "-c",
                "cd /proc/sys/net/ipv4; echo 1 >ip_forward; "
                "echo 0 >conf/all/rp_filter; echo 0 >conf/default/rp_filter")
        # A namespace inherits this from the machine. If it is set, ARP gets no answer on a point-to-point link.
        for name in [self._router, *self._hosts]:
            execute(*self._inside(name), "sh", "-c",
                    "cd /proc/sys/net/ipv4/conf; echo 0 >all/arp_ignore; echo 0 >default/arp_ignore")
        for node, (host, address) in enumerate(zip(self._hosts, self.addresses)):
            self._ip(self._router, f"link add port{node} type veth peer name eth0 netns {host}",
                     f"address add {ROUTER_ADDRESS} peer {address} dev port{node}",
                     f"link set port{node} up")
            self._ip(host, f"address add {address} peer {ROUTER_ADDRESS} dev eth0", "link set lo up",
                     "link set eth0 up", f"route add 198.18.0.0/16 via {ROUTER_ADDRESS}")
        self._nft(RULES)

    def enter(self, node):
        """What to put before a command to run it on a host."""
        return self._inside(self._hosts[node])

    def enter_router(self):
        return self._inside(self._router)

    def namespace(self, node):
        return os.stat(f"/run/netns/{self._hosts[node]}").st_ino

    def sockets(self, node, *selection):
        """What `ss` says of a host's TCP sockets."""
        return execute(*self.enter(node), "ss", "-Htni", *selection)

    def add_second_network(self):
        """Gives each host an `eth1`, on a switch that no fault reaches."""
        self._ip(self._router, "link add switch type bridge", "link set switch up")
        for node, host in enumerate(self._hosts):
            self._ip(self._router, f"link add second{node} type veth peer name eth1 netns {host}",
                     f"link set second{node} master switch up")
            self._ip(host, f"address add 198.19.1.{node + 1}/24 dev eth1", "link set eth1 up")

    def put_behind_nat(self):
        """From now on `addresses` are ones that a NAT maps to the hosts. No host can reach its own."""
        for node, inner in enumerate(self.addresses):
            outer = self.addresses[node] = f"198.18.200.{node + 1}"
            self._ip(self._router, f"route add {outer} via {inner}")
            self._nft(f"add rule ip faults forward ip saddr {inner} ip daddr {outer} drop")
            execute(*self.enter(node), "nft", "add table ip nat; "
                    "add chain ip nat in { type nat hook prerouting priority -100; }; "
                    f"add rule ip nat in ip daddr {outer} dnat to {inner}")

    def filter_input(self, node, *rules):
        """Replaces the rules of a host's own firewall, which sees its loopback traffic too."""
        execute(*self.enter(node), "nft", "-f", "-", script="\n".join([
            "add table ip own", "add chain ip own in { type filter hook input priority 0; }", "flush chain ip own in",
            *(f"add rule ip own in {rule}" for rule in rules), ""]))

    def socket(self, node, *arguments):
        """A socket on a host, for the test's own use. A helper thread enters the namespace to create it."""
        def make():
            with open(f"/run/netns/{self._hosts[node]}") as namespace:
                assert LIBC.setns(namespace.fileno(), 0) == 0
            return socket.socket(*arguments)

        with ThreadPoolExecutor(1) as thread:
            return thread.submit(make).result()

    # Faults. Those with `seconds` are ended by the kernel, so they last just that long.

    def drop(self, senders, receivers, seconds=None):
        """Loses everything in this one direction."""
        self._add("cut", self._pairs(senders, receivers), seconds)

    def partition(self, *sides, seconds=None):
        pairs = [p for a, b in itertools.permutations(sides, 2) for p in self._pairs(a, b)]
        self._add("cut", pairs, seconds)

    def isolate(self, *nodes, seconds=None):
        """Cuts each of these off from all others."""
        self._add("cut", self._pairs(nodes, self.nodes) + self._pairs(self.nodes, nodes), seconds)

    def block(self, node, protocol, port):
        """Drops what is sent to one port of a host, as a firewall does."""
        self._nft(f"add rule ip faults losses ip daddr {self.addresses[node]} {protocol} dport {port} "
                  "counter name harmed drop")

    def reject(self, node, resets=False):
        """Answers all packets to and from a host with "port unreachable", as `iptables -j REJECT` does.

        With `resets` it answers TCP with a reset, just as the host would with no program running."""
        verdicts = ["ip protocol tcp counter name harmed reject with tcp reset"] if resets else []
        self._nft(*(f"add rule ip faults losses ip {end} {self.addresses[node]} {verdict}"
                    for verdict in [*verdicts, "counter name harmed reject"] for end in ("saddr", "daddr")))

    def reject_datagrams(self, node, after=0):
        """Answers the datagrams for a host with "port unreachable", once that many more have passed."""
        self._nft(f"add rule ip faults losses ip daddr {self.addresses[node]} ip protocol udp "
                  f"numgen inc mod 1000000 >= {after} counter name harmed reject")

    def unplug(self, node):
        """Takes the link down, which the host notices, and the router reports to the others."""
        self._ip(self._router, f"link set port{node} down")

    def plug_in(self, node):
        self._ip(self._router, f"link set port{node} up")

    def drop_matching(self, match, node=None):
        """Drops the packets that match an nftables expression: all, or those to and from one node."""
        ends = [""] if node is None else [f"ip {e} {self.addresses[node]}" for e in ("saddr", "daddr")]
        self._nft(*(f"add rule ip faults losses {end} {match} counter name harmed drop" for end in ends))

    def lose(self, percent, node=None):
        self.drop_matching(f"numgen random mod 100 < {percent}", node)

    def corrupt(self, match="", node=None, offset=500):
        """Overwrites two bytes of the payload of the TCP packets that match, so that TCP does not notice."""
        ends = [""] if node is None else [f"ip {e} {self.addresses[node]}" for e in ("saddr", "daddr")]
        self._nft(*(f"add rule ip faults losses {end} ip protocol tcp {match} @ih,{8 * offset},16 set 0xdead "
                    "counter name harmed" for end in ends))

    def duplicate(self, percent):
        """Sends this share of all packets twice."""
        self._nft(*(f"add rule ip faults losses ip daddr {address} numgen random mod 100 < {percent} "
                    f"counter name harmed dup to {address}" for address in self.addresses))

    def end_losses(self):
        """Ends `lose`, `corrupt`, `duplicate`, `reject` and `black_hole_tcp`, and nothing else."""
        self._nft("flush chain ip faults losses")

    def delay(self, milliseconds, jitter=0, only=""):
        """Holds back every packet from now on, and each by up to `jitter` more, out of order. `only` selects as in `ip rule`."""
        script = Path(__file__).with_name("delay_line.py")
        self._delay_line = subprocess.Popen(
            [*self._inside(self._router), sys.executable, script, str(milliseconds), str(jitter)],
            stdout=subprocess.PIPE)
        assert self._delay_line.stdout.readline(), "the delay line did not start"
        self._ip(self._router, "link set delay up txqueuelen 32000",
                 "route add 198.18.0.0/16 dev delay table 100", f"rule add priority 11 {only} lookup 100",
                 "rule add priority 10 iif delay lookup main")

    def reset_connections(self, senders, receivers, seconds):
        """Answers each TCP packet in this direction with a reset."""
        self._add("reset_pairs", self._pairs(senders, receivers), seconds)

    def discard_connections(self, *nodes):
        """Makes hosts that are cut off forget their connections, as a reboot does."""
        for node in nodes:
            execute(*self.enter(node), "ss", "-K", "-t", "state", "connected")

    def black_hole_connections(self, node):
        """Silences the node's present TCP connections for good, and returns how many."""
        listing = execute(*self.enter(node), "ss", "-Htn", "state", "established")
        ends = [[end.replace(":", " . ") for end in line.split()[2:4]] for line in listing.splitlines()]
        self._add("holes", [f"{a} . {b}" for pair in ends for a, b in (pair, pair[::-1])])
        return len(ends)

    def black_hole_tcp(self, one, other, longer_than=0):
        """Drops TCP between two nodes, or its long packets, as a switch with too small an MTU does."""
        self._nft(*(f"add rule ip faults losses ip saddr {self.addresses[a]} ip daddr "
                    f"{self.addresses[b]} ip protocol tcp meta length > {longer_than} "
                    "counter name harmed drop"
                    for a, b in ((one, other), (other, one))))

    def heal(self):
        """Ends all faults but delay and unplugged links."""
        self._nft("flush chain ip faults losses",
                  *(f"flush set ip faults {name}" for name in ("cut", "reset_pairs", "holes")))

    def packets_harmed(self):
        """How many packets the faults have affected, to prove that a fault took effect."""
        words = execute(*self._inside(self._router), "nft", "list counter ip faults harmed").split()
        return int(words[words.index("packets") + 1])

    def _pairs(self, senders, receivers):
        return [f"{self.addresses[a]} . {self.addresses[b]}" for a in senders for b in receivers if a != b]

    def _add(self, name, elements, seconds=None):
        timeout = f" timeout {round(seconds * 1000)}ms" if seconds else ""
        listed = ", ".join(element + timeout for element in dict.fromkeys(elements))
        # The kernel may refuse, and add nothing, while it resizes a large set whose elements expire.
        for tries_left in reversed(range(5)):
            try:
                return self._nft(f"add element ip faults {name} {{ {listed} }}")
            except AssertionError as error:
                if not tries_left or "Device or resource busy" not in str(error):
                    raise

    def _nft(self, *lines):
        execute(*self._inside(self._router), "nft", "-f", "-", script="\n".join(lines) + "\n")

    @staticmethod
    def _ip(namespace, *lines):
        where = ["-netns", namespace] if namespace else []
        execute("ip", *where, "-batch", "-", script="\n".join(lines) + "\n")

    @staticmethod
    def _inside(namespace):
        return ["nsenter", f"--net=/run/netns/{namespace}"]
