"""A network whose router drops only some kinds of packet, on only some paths."""

import itertools
import json
import re

from harness import Network
from harness.network import ROUTER_ADDRESS, execute

TCP, UDP, EVERYTHING = "ip protocol tcp", "ip protocol udp", ""


def longer_than(length):
    return f"meta length > {length}"


def at_random(percent):
    return f"numgen random mod 100 < {percent}"


def overwriting(offset):
    """An action for `add_filter`: changes two bytes of a payload, and TCP's checksum does not notice."""
    return f"@ih,{8 * offset},16 set 0xdead"


def hashed_by_ports(one_in, seed):
    """Simulates one dead link in an ECMP or LAG bundle. The two directions hash independently."""
    return ("ip protocol { tcp, udp } jhash ip saddr . ip daddr . th sport . th dport "
            f"mod {one_in} seed {seed} == 0")


class GrayNetwork(Network):
    def __init__(self, size):
        super().__init__(size)
        self._filter_numbers = itertools.count()
        self._throttled = []

    def set_mtu(self, mtu):
        self._ip(self._router, *(f"link set port{node} mtu {mtu}" for node in self.nodes))
        for host in self._hosts:
            self._ip(host, f"link set eth0 mtu {mtu}")

    def sent_by(self, node):
        return f"ip saddr {self.addresses[node]}"

    def sent_to(self, node):
        return f"ip daddr {self.addresses[node]}"

    def between(self, one, other):
        return [f"{self.sent_by(a)} {self.sent_to(b)}" for a, b in ((one, other), (other, one))]

    def add_filter(self, paths, packets, action="drop", seconds=None):
        """Applies `action` to these packets on these paths, until `heal`, or until the kernel has counted
        `seconds`. Returns a name for `dropped_by`.
        """
        name, timer = f"filter{next(self._filter_numbers)}", []
        if seconds:
            senders = ", ".join(f"{address} timeout {round(seconds * 1000)}ms" for address in self.addresses)
            timer = [f"add set ip faults {name} {{ type ipv4_addr; flags timeout; }}",
                     f"add element ip faults {name} {{ {senders} }}"]
            packets = f"ip saddr @{name} {packets}"
        self._nft(f"add counter ip faults {name}", *timer,
                  *(f"add rule ip faults losses {path} {packets} counter name {name} {action}" for path in paths))
        return name

    def dropped_by(self, name):
        listing = execute(*self._inside(self._router), "nft", f"list counter ip faults {name}")
        return int(re.search(r"packets (\d+)", listing)[1])

    def throttle(self, node, kilobits):
        """Limits a port's rate both ways, behind a queue of 200 ms, until `heal`."""
        for namespace, device in ((self._router, f"port{node}"), (self._hosts[node], "eth0")):
            self._tc(namespace, f"qdisc add dev {device} root tbf rate {kilobits}kbit burst 12k latency 200ms")
            self._throttled.append((namespace, device))

    def use_congestion_control(self, name):
        """Call it before the job starts. It also ends segmentation offload, so that queues count real packets."""
        for host in self._hosts:
            self._ip(host, f"route change 198.18.0.0/16 via {ROUTER_ADDRESS} congctl {name}",
                     "link set eth0 gso_max_segs 1")

    def shorten_queue(self, node, megabits, packets):
        """Gives the switch port that feeds a node a rate and a drop-tail queue, until `heal`."""
        device = f"port{node}"
        self._tc(self._router, f"qdisc add dev {device} root handle 1: tbf rate {megabits}mbit burst 32k latency 1s")
        self._tc(self._router, f"qdisc add dev {device} parent 1:1 pfifo limit {packets}")
        self._throttled.append((self._router, device))

    def overflow_percent(self, node):
        """The share of the packets for a node that its queue has dropped."""
        queue = json.loads(self._tc(self._router, f"-json -stats qdisc show dev port{node}"))[-1]
        return 100 * queue["drops"] / max(1, queue["drops"] + queue["packets"])

    def packets_throttled(self):
        return sum(json.loads(self._tc(namespace, f"-json -stats qdisc show dev {device}"))[0]["overlimits"]
                   for namespace, device in self._throttled)

    def heal(self):
        super().heal()
        while self._throttled:
            namespace, device = self._throttled.pop()
            self._tc(namespace, f"qdisc delete dev {device} root")

    def _tc(self, namespace, command):
        return execute(*self._inside(namespace), "tc", *command.split())
