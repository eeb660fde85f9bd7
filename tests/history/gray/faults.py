"""The table of gray failures, with what each needs of a job."""

import os
from dataclasses import dataclass
from functools import partial
from typing import Callable

from . import host_faults as host
from . import lasting_faults as lasting
from . import loads
from . import network_faults as net
from .program import can_stall_opens


@dataclass
class Fault:
    name: str
    inject: Callable
    weight: float = 1
    fewest_nodes: int = 2
    needs: Callable = lambda injector: True
    is_last: bool = False  # The job may be over afterwards.
    outlasts_timeout: bool = False  # It is the only fault of a job that has a short --outage-timeout.
    load: Callable = None  # Draws a `Load` for the job, which then has no other kind of fault.

    def is_possible(self, injector):
        return len(set(injector.cluster.live) - injector.unusable) >= self.fewest_nodes and self.needs(injector)


def has_spare(injector):
    return len(injector.with_ranks()) < len(injector.cluster.live)


def has_disks(injector):
    return bool(injector.cluster.file_servers)


def has_served_home(injector):
    return injector.cluster.is_home_served


def has_local_program(injector):
    """Changing a file behind the file server would have no effect, because its clients cache the file."""
    return not injector.cluster.is_home_served


def has_ranks_on_two_nodes(injector):
    return len(injector.with_ranks()) >= 2


def has_own_transport(_):
    """libfabric's TCP provider crashes when one of its own headers is corrupt."""
    return os.environ.get("TOCSIN_TRANSPORT", "tcp") == "tcp"


FAULTS = {fault.name: fault for fault in [
    Fault("port: TCP", partial(net.bad_port, packets=net.tcp), 2),
    Fault("port: UDP", partial(net.bad_port, packets=net.udp, must_evict=False)),
    Fault("port: large packets", partial(net.bad_port, packets=net.large_packets)),
    Fault("port: large packets, one way", partial(net.bad_port, packets=net.large_packets, one_way=True)),
    Fault("port: large packets, lowest node", partial(net.bad_port_of_lowest_node, packets=net.large_packets)),
    Fault("port: large packets, spare", partial(net.bad_port_of_spare, packets=net.large_packets), 2, 3, has_spare),
    Fault("port: heavy loss", partial(net.bad_port, packets=net.heavy_loss), 1.5),
    Fault("port: heavy loss, one way", partial(net.bad_port, packets=net.heavy_loss, one_way=True), 1.5),
    Fault("port: corruption", net.corrupting_port, needs=has_own_transport),
    Fault("port: 10% loss", partial(net.light_loss, is_everywhere=False)),
    Fault("port: bad for a moment", net.briefly_bad_port, 2),
    Fault("port: slow", net.slow_port),
    Fault("port: flapping fast", partial(net.flapping_port, is_harmless=False)),
    Fault("port: flapping slowly", partial(net.flapping_port, is_harmless=True)),
    Fault("port: two at once", net.two_bad_ports, 2, 5),
    Fault("port: during a recovery", net.bad_port_in_recovery, 2, 3),
    Fault("port: holds the last copy", partial(net.bad_ports_with_last_copies, dead=2), 2, 5,
          net.holders_of_some_shard),
    Fault("port: three hold all copies", partial(net.bad_ports_with_last_copies, dead=0), 2, 7,
          net.holders_of_some_shard),
    Fault("pair: TCP", partial(net.bad_pair, packets=net.tcp)),
    Fault("pair: UDP", partial(net.bad_pair, packets=net.udp), 0.5),
    Fault("pair: large packets", partial(net.bad_pair, packets=net.large_packets), 0.5),
    Fault("pair: everything", partial(net.bad_pair, packets=net.everything), 0.5),
    Fault("network: TCP", partial(net.bad_network, packets=net.tcp)),
    Fault("network: UDP", partial(net.bad_network, packets=net.udp), 0.5),
    Fault("network: large packets", partial(net.bad_network, packets=net.large_packets)),
    # Among three nodes, this often breaks all paths of one node, which is the same as a bad port.
    Fault("network: one path in 16", partial(net.bad_network, packets=net.one_path_in_16), 1.5, 4),
    Fault("network: heavy loss", partial(net.bad_network, packets=net.heavy_loss)),
    Fault("network: 10% loss", partial(net.light_loss, is_everywhere=True)),
    Fault("network: occasional corruption", net.occasional_corruption, needs=has_own_transport),
    Fault("network: repeated resets", net.repeated_resets),
    Fault("outage: network", net.lasting_outage, fewest_nodes=3, outlasts_timeout=True),
    Fault("outage: holder of the last copy", net.lasting_outage_of_last_copy, fewest_nodes=5,
          needs=net.holders_of_some_shard, outlasts_timeout=True),
    Fault("lasting: several", lasting.several_at_once, 0.5, 7),
    Fault("lasting: two pairs", partial(lasting.several_at_once, parts=[lasting.PAIR] * 2), 0.2, 5),
    Fault("lasting: rack and port", partial(lasting.several_at_once, parts=[lasting.RACK, lasting.BAD_PORT]), 0.2, 7),
    Fault("load: gather", loads.full_ports, fewest_nodes=4, load=loads.gather),
    Fault("load: all-to-all", loads.full_ports, fewest_nodes=4, load=loads.all_to_all),
    Fault("load: checkpoints", loads.full_ports, fewest_nodes=4, load=loads.checkpoints),
    Fault("full port: heavy loss", loads.full_and_lossy_port, fewest_nodes=4, load=loads.gather),
    Fault("disk: frozen", host.frozen_disks, 2, 1, has_disks),
    Fault("disk: all frozen", partial(host.frozen_disks, are_all=True), 1, 1, has_disks),
    Fault("disk: frozen at the end", partial(host.frozen_disks, ends_job=True), 2, 1, has_disks, is_last=True),
    Fault("disk: slow", host.slow_disk, 1.5, 1, has_disks),
    Fault("home: frozen, and a rank dies", partial(host.frozen_disks, kills_rank=True), 2, 1, has_served_home),
    Fault("home: all frozen, and a rank dies", partial(host.frozen_disks, are_all=True, kills_rank=True), 2, 1,
          has_served_home),
    Fault("program: opens stall", host.stalled_program_file, 1, 1,
          lambda injector: has_local_program(injector) and can_stall_opens()),
    Fault("program: rebuilt", partial(host.changed_program, change="rebuild"), 2, 1, has_local_program,
          is_last=True),
    Fault("program: overwritten", partial(host.changed_program, change="overwrite"), 1, 1, has_local_program,
          is_last=True),
    Fault("program: deleted", partial(host.changed_program, change="delete"), 1, 1, has_local_program,
          is_last=True),
    Fault("ranks: keep dying", partial(host.dying_ranks, in_checkpoint=False), 1, 2, has_ranks_on_two_nodes),
    Fault("ranks: die in each checkpoint", partial(host.dying_ranks, in_checkpoint=True), 1, 2,
          has_ranks_on_two_nodes),
]}
