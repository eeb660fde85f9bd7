"""What a user and the world do to a protected job. An action that does not fit the job returns False."""

import signal
import time
from collections import Counter

from harness import FENCED_STATUS, processes

SAVED_STATUS = 85
WEIGHTS = {"kill_ranks": 10, "kill_wrapper": 3, "pause": 1, "kill_nodes": 3, "cut_off_node": 1, "kill_three_nodes": 3,
           "checkpoint": 1, "drain": 4, "terminate_nodes": 2, "stop": 4, "interrupt": 1, "cut_power": 4, "join": 12}


class Actions:
    def __init__(self, job, rng, has_wrapper, has_folder):
        self.job, self.rng, self.counts, self.last = job, rng, Counter(), "the start"
        self._has_wrapper, self._has_folder = has_wrapper, has_folder

    def take_one(self):
        time.sleep(self.rng.uniform(0, 0.3))
        while True:
            (name,) = self.rng.choices(list(WEIGHTS), list(WEIGHTS.values()))
            self.last = name
            if getattr(self, name)() is not False:
                break
        self.job.wait_until_safe("saved")

    def _record(self, *details):
        self.counts[self.last.replace("_", " ")] += 1
        with (self.job.folder / "faults").open("a") as file:
            print(time.time_ns(), self.last, *details, file=file)

    def _take_out(self, most, fewest=1):
        """Draws nodes that are about to leave the job."""
        victims = self.rng.sample(self.job.live, self.rng.randint(fewest, most)) if most >= fewest else []
        if victims:
            self._record(*victims)
            self.job.live = [node for node in self.job.live if node not in victims]
        return victims

    def _minority(self):
        return (len(self.job.live) - 1) // 2

    def _wait_for_evictions(self, nodes):
        self.job.wait_while_alive(lambda: all(self.job.logged("eviction", subject=node) for node in nodes), "evictions")

    def _expect_no_work_lost(self, repeated_before):
        self.job.wait_until_safe("saved")
        assert self.job.steps_repeated() == repeated_before, "steps were taken again"

    def kill_ranks(self):
        for _ in range(self.rng.randint(1, 3)):
            if pids := self.job.rank_pids():
                self._record(pid := self.rng.choice(pids))
                processes.send([pid], signal.SIGKILL)
            time.sleep(self.rng.choice([0.01, 0.1, 0.5]) * self.rng.random())

    def kill_wrapper(self):
        if not self._has_wrapper:
            return False
        rank = self.rng.choice(self.job.rank_pids())
        self._record(parent := int(processes.read(rank, "stat").rpartition(")")[2].split()[1]))
        processes.send([parent], signal.SIGKILL)

    def pause(self):
        self._record(*(nodes := self.rng.sample(self.job.live, self.rng.randint(1, len(self.job.live)))))
        processes.send(pids := self.job.pids_of(nodes), signal.SIGSTOP)
        time.sleep(2)
        processes.send(pids, signal.SIGCONT)

    def kill_nodes(self):
        if not (victims := self._take_out(min(2, self._minority()))):
            return False
        self.job.kill(victims)
        self._wait_for_evictions(victims)

    def cut_off_node(self):
        if not self.job.network or not (victims := self._take_out(min(1, self._minority()))):
            return False
        self.job.network.isolate(self.job.host_of[victims[0]])
        self._wait_for_evictions(victims)
        self.job.wait_until_safe("saved")
        self.job.network.heal()
        assert self.job.wait_for_exit(self.job.mpiexecs[victims[0]]) == FENCED_STATUS, "the node was not fenced"

    def kill_three_nodes(self):
        """More than a checkpoint in memory survives."""
        if not self._has_folder or self.job.has_own_disks or self._minority() < 3:
            return False
        self.job.wait_until_safe("on_disk")
        self.job.kill(victims := self._take_out(3, fewest=3))
        self._wait_for_evictions(victims)

    def checkpoint(self):
        self._record()
        assert self.job.wait_for_exit(self.job.command("checkpoint")) == 0, "the command failed"

    def drain(self):
        """Any number of nodes at once, as long as two stay."""
        repeated = self.job.steps_repeated()
        if not (victims := self._take_out(len(self.job.live) - 2)):
            return False
        for command in [self.job.command("drain", node) for node in victims]:
            assert self.job.wait_for_exit(command) == 0, "the command failed"
        self._wait_for_evictions(victims)
        self._expect_no_work_lost(repeated)

    def terminate_nodes(self):
        repeated = self.job.steps_repeated()
        if not self.job.network or not (victims := self._take_out(self._minority())):
            return False
        processes.send([self.job.mpiexecs[node].pid for node in victims], signal.SIGTERM)
        self._wait_for_evictions(victims)
        self._expect_no_work_lost(repeated)

    def join(self):
        if not self.job.network or not (absent := self.job.absent_hosts()):
            return False
        repeated = self.job.steps_repeated()
        self._record(*(hosts := self.rng.sample(absent, self.rng.randint(1, len(absent)))))
        for host in hosts:
            self.job.join(host)
        self._expect_no_work_lost(repeated)

    def stop(self):
        if not self._has_folder:
            return False
        repeated = self.job.steps_repeated()
        self._record(is_asked := self.rng.random() < 0.5)
        if is_asked:
            assert self.job.wait_for_exit(self.job.command("checkpoint", "--stop")) == 0, "the command failed"
        else:
            processes.send({self.job.mpiexecs[node].pid for node in self.job.live}, signal.SIGTERM)
        assert (statuses := self.job.end_run()) == {SAVED_STATUS}, f"the nodes exited with {statuses}"
        self.job.start_run()
        self._expect_no_work_lost(repeated)

    def interrupt(self):
        if not self._has_folder:
            return False
        self._record(node := self.rng.choice(self.job.live))
        self.job.mpiexecs[node].send_signal(signal.SIGINT)
        assert (statuses := self.job.end_run()) == {128 + signal.SIGINT}, f"the nodes exited with {statuses}"
        self.job.start_run()

    def cut_power(self):
        """Up to two hosts come back with empty disks, but only a minority: a resume needs more than half of the disks."""
        if not self._has_folder:
            return False
        self.job.wait_until_safe("on_disk")
        time.sleep(self.rng.uniform(0, 0.3))
        live = self.job.live
        emptied = self.rng.sample(live, self.rng.randint(0, min(2, (len(live) - 1) // 2))) if self.job.has_own_disks else []
        self._record(*emptied)
        self.job.kill(live)
        self.job.end_run()
        for node in emptied:
            self.job.empty_disk(node)
        self.job.start_run()
