"""The libraries that are compared: how each builds a program, and how it lays out a job."""

import os
import subprocess
from pathlib import Path

HERE = Path(__file__).resolve().parent
BENCH = HERE.parent


def hosts(ranks, nodes):
    return ",".join(f"node{index}:{ranks // nodes}" for index in range(nodes))


class Side:
    """A subclass gives `compiler(name)`, and `launcher(ranks, nodes, faults)`."""

    survives_faults = True

    def __init__(self, name, folder):
        self.name = name
        self.programs = folder / name.replace(" ", "-")

    def build(self):
        self.programs.mkdir(parents=True, exist_ok=True)
        self.compile("mpicc", "fault_free", [BENCH / "fault_free.c"])
        if self.survives_faults:
            self.compile("mpicxx", "faults", ["-std=c++20", *BENCH.glob("faults/*.cpp")])

    def compile(self, wrapper, program, arguments):
        command = [self.compiler(wrapper), "-O2", *arguments, "-o", self.programs / program]
        subprocess.run(command, check=True)

    def command(self, case, arguments):
        launcher = self.launcher(case.ranks, case.nodes, case.program == "faults")
        words = [HERE / "isolated", *launcher, self.programs / case.program, *arguments]
        return [str(word) for word in words]


class Tocsin(Side):
    def __init__(self, name, folder, build):
        super().__init__(name, folder)
        self.bin = build.resolve() / "bin"

    def compiler(self, name):
        return self.bin / name

    def launcher(self, ranks, nodes, faults):
        # The peers check nothing, and nor does a build that lacks the flag. bench/checksums.py measures the cost.
        usage = subprocess.run([self.bin / "mpiexec", "--help"], capture_output=True, text=True).stdout
        unchecked = ["--checksums", "off"] if "--checksums" in usage else []
        return [self.bin / "mpiexec", "-n", ranks, "--local-nodes", nodes, *unchecked]


class OpenMpi(Side):
    """Each node has its own daemon and host name: shared memory within it, and TCP between."""

    def __init__(self, folder, prefix):
        super().__init__("Open MPI", folder)
        self.bin = prefix.resolve() / "bin"

    def compiler(self, name):
        return self.bin / name

    def launcher(self, ranks, nodes, faults):
        words = [self.bin / "mpiexec", "--allow-run-as-root", "-n", ranks]
        settings = {}
        if faults:
            words += ["--with-ft", "ulfm"]
            settings |= {"mpi_event_tick_rate": 100, "mpi_ft_propagator_with_rbcast": 1}
        if ranks > len(os.sched_getaffinity(0)):
            words += ["--oversubscribe"]
            settings["mpi_yield_when_idle"] = 1
        words += ["--bind-to", "none" if "--oversubscribe" in words else "core"]
        if nodes == ranks:
            # Daemons would each bind their rank to the same core, and TCP alone needs none.
            settings |= {"pml": "ob1", "btl": "tcp,self", "btl_tcp_if_include": "lo"}
        elif nodes > 1:
            words += ["--host", hosts(ranks, nodes)]
            words += ["--prtemca", "plm_ssh_agent", HERE / "local-shell"]
            words += ["--prtemca", "plm_ssh_no_tree_spawn", 1]
            settings["coll"] = "^han"  # With it, an allreduce that lost a member can succeed.
        for name, value in settings.items():
            words += ["--mca", name, value]
        return words


class Mpich(Side):
    """Debian's, which survives no crash. Its nodes have one rank each, joined by UCX's TCP."""

    survives_faults = False

    def __init__(self, folder):
        super().__init__("MPICH", folder)

    def compiler(self, name):
        return f"{name}.mpich"

    def launcher(self, ranks, nodes, faults):
        words = ["mpiexec.mpich", "-n", ranks]
        if ranks <= len(os.sched_getaffinity(0)):
            words += ["-bind-to", "core"]
        if nodes > 1:
            assert ranks == nodes
            words += ["-genv", "MPIR_CVAR_NOLOCAL", 1, "-genv", "UCX_TLS", "tcp,self"]
        return words
