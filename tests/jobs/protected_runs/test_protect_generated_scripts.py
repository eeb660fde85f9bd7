"""Generated scripts of steps, which meet faults and are run again, against the same scripts of plain commands.

Each step prints, comes to gate `a`, changes a file, prints again, and comes to gate `b`. A fault strikes at a gate, so
a seed gives the same history each time.
"""

import dataclasses
import json
import random
import shlex
import shutil
import signal
import subprocess

import pytest
from harness import HANG_LIMIT, processes, program, tool
from protecting import needs_images

pytestmark = needs_images

SAVED = 85
FORMS = [
    "{}", "{} >{out}", "{} >{out}", "{} >>{out}", "{} >>{out}", "{} >{out} 2>&1", "{} >>{out} 2>&1", "{} 2>{out}", "{} 3>{out}",
    "{} | cat >{out}", "{{ {}; echo tail; }} >{out}"]
# These use a file of their own, since a plain command must not change what a step has made.
FORMS_WITH_PLAIN_COMMANDS = ["echo head >{out}; {} >>{out}", 'x=$({}); echo "$x" >{out}', "{{ echo head; {}; }} >{out}"]
CHANGES = {
    "none": "true", "make": "echo {name} >{path}", "add": "echo {name} >>{path}", "remove": "rm -f {path}",
    "edit": "[ ! -e {path} ] || sed -i s/^/{name}:/ {path}", "copy": "[ ! -e {other} ] || cp {other} {path}"}


@dataclasses.dataclass
class Step:
    name: str
    form: str
    out: str
    change: str
    path: str
    other: str
    fails: bool  # Its fallback follows, and the script goes on.
    layout: str

    def line(self, is_plain):
        gate = f"0:touch ../gates/at.{self.name}"
        stream = ">&3" if "3>" in self.form else ""
        # Two pipes have no order, so where they are merged, a line is printed only once the last has been taken out.
        taken = "; bash -c 'while read -t 0 </dev/fd/1 || read -t 0 </dev/fd/2; do sleep 0.01; done'" if "2>&1" in self.form else ""
        words = [
            f"0:echo {self.name} one {stream}{taken}; echo {self.name} note >&2{taken}", f"{gate}a", f"@../gates/{self.name}a",
            "1:" + CHANGES[self.change].format(**vars(self)), f"0:echo {self.name} two {stream}", f"{gate}b", f"@../gates/{self.name}b",
            f"0:printf {self.name}-end {stream}"]
        command = f"{self.mpiexec(self.name, is_plain)} -n 2 {self.layout} {program('file_steps')} {shlex.join(words)}"
        line = self.form.format(command, out=self.out)
        if self.fails:
            failure = f"{self.mpiexec(self.name + '-try', is_plain)} sh -c 'rm -f {self.name}.kept; echo tried; exit 2' >{self.name}.try"
            line += f"\n{failure} || {self.mpiexec(self.name + '-again', is_plain)} sh -c 'echo kept >{self.name}.kept'"
        return f"[ ! -e ../gates/stop.{self.name} ] || exit {SAVED}\n{line}\n"

    @staticmethod
    def mpiexec(name, is_plain):
        flags = f"--step ../saved/{name} --events ../events.{name} --checkpoint-every 1h --checkpoint-memory 100M --protect-ignore ../gates"
        return f"{tool('mpiexec')} {'' if is_plain else flags}"


def draw_script(rng):
    steps = []
    for number in range(rng.randint(2, 4)):
        out, other = rng.sample(["f", "g", "h"], 2)
        # A step does not itself use the file that it prints to.
        path = rng.choice([name for name in ("f", "g", "h", "$TMPDIR/t", "$TMPDIR/t") if name not in (out, other)])
        form = rng.choice(FORMS + FORMS_WITH_PLAIN_COMMANDS)
        steps.append(Step(f"s{number}", form, out if form in FORMS else f"own{number}", rng.choice(list(CHANGES)), path,
                          rng.choice([other, "$TMPDIR/u"] if "TMPDIR" in path else [other, "$TMPDIR/t"]), rng.random() < 0.15,
                          rng.choice(["", "--local-nodes 2"]) if "TMPDIR" not in path else ""))
    return steps


class Script:
    def __init__(self, job, name, steps, is_plain):
        self.job, self.top = job, job.folder / name
        self.work, self.gates, self.temporary = (self.top / name for name in ("work", "gates", "tmp"))
        for folder in self.work, self.gates, self.temporary:
            folder.mkdir(parents=True)
        (self.top / "script").write_text("set -e -o pipefail\n" + "".join(step.line(is_plain) for step in steps))
        self.shell = None

    def start(self):
        for mark in self.gates.glob("at.*"):
            mark.unlink()
        self.shell = self.job.launch("env", "-C", self.work, f"TMPDIR={self.temporary}", "bash", "../script")

    def clean_temporary_folder(self):
        shutil.rmtree(self.temporary)
        self.temporary.mkdir()

    def await_end(self):
        status = self.job.wait_for_exit(self.shell)
        self.job.wait()
        return status

    def advance_until(self, condition):
        """A rollback that has spoilt a pipe stops the script, which then runs again."""
        for _ in range(5):
            self.job.wait_until(lambda: condition() or self.shell.poll() is not None, "the script")
            if condition():
                return
            assert self.await_end() == SAVED and "in its pipe" in self.job.stderr + self.texts_in_work(), self.job.stderr
            self.start()
        pytest.fail("the script does not get on")

    def await_gate(self, gate):
        self.advance_until((self.gates / f"at.{gate}").exists)

    def texts_in_work(self):
        return "".join(map(processes.text_of, self.work.iterdir()))

    def events(self, step, kind):
        lines = processes.text_of(self.top / f"events.{step.name}").split("\n")[:-1]
        return [event for event in map(json.loads, lines) if event["event"] == kind]

    def checkpoint(self, step, *flags):
        identity = self.events(step, "agent_start")[-1]["job"]
        subprocess.run([tool("tocsin"), "checkpoint", *flags, "--job", identity, "--timeout", f"{HANG_LIMIT}s"], check=True, capture_output=True)

    def strike(self, step, fault, rng):
        if fault == "rollback":
            count = len(self.events(step, "rollback"))
            self.job.kill_rank(0)
            self.job.wait_until(lambda: len(self.events(step, "rollback")) > count, "the rollback")
            return
        if fault == "stop":
            self.checkpoint(step, "--stop")
        else:
            pids = self.job.pids()
            processes.send(pids, signal.SIGSTOP)
            processes.send(pids, signal.SIGKILL)
        assert self.await_end() == (SAVED if fault == "stop" else -signal.SIGKILL), self.job.stderr
        if rng.random() < 0.5:
            self.clean_temporary_folder()
        self.start()

    def files(self):
        return {str(path.relative_to(self.top)): path.read_bytes()
                for folder in (self.work, self.temporary) for path in folder.iterdir() if not path.name.startswith(".tocsin")}


def faults_for(step, gate, earlier):
    """A crash leaves no copy of a file that the step has changed and the script empties. It is then refused by name."""
    is_undone = step.path in {each.out for each in earlier} or (step.change == "remove" and "TMPDIR" in step.path)
    is_reset = "3>" in step.form or (gate == "b" and step.change != "none" and is_undone)
    return ["stop", "rollback"] + ["crash"] * (not is_reset)


def check_script(job, seed):
    rng = random.Random(seed)
    steps = draw_script(rng)
    plain, script = Script(job, "plain", steps, is_plain=True), Script(job, "steps", steps, is_plain=False)
    for gate in [step.name + letter for step in steps for letter in "ab"]:
        (plain.gates / gate).touch()
    plain.start()
    assert plain.await_end() == 0, job.stderr

    for step in steps:
        if rng.random() < 0.3:
            (script.gates / f"stop.{step.name}").touch()
    script.start()
    for index, step in enumerate(steps):
        if (stop := script.gates / f"stop.{step.name}").exists():
            assert script.await_end() == SAVED, job.stderr
            stop.unlink()
            script.start()
        for gate in "ab":
            script.await_gate(step.name + gate)
            if rng.random() < 0.4:
                script.checkpoint(step)
            if rng.random() < 0.45:
                fault = rng.choice(faults_for(step, gate, steps[:index]))
                print(step.name + gate, fault)
                script.strike(step, fault, rng)
            (script.gates / (step.name + gate)).touch()
    for _ in "to its end", "again":
        script.advance_until(lambda: script.shell.poll() == 0)
        assert script.files() == plain.files(), (script.top / "script").read_text()
        script.clean_temporary_folder()
        script.start()
    assert script.await_end() == 0


@pytest.mark.parametrize("seed", range(24))
def test_a_script_of_steps_leaves_what_the_plain_script_does(job, seed):
    check_script(job, seed)


# Each has what the script does first, a step's redirection, and the ways in which that step may write.
BY_NAME = ["echo {n} >>table", "sort -ro table table", "sed -i s/^/{n}:/ table", ": >table"]
HOLDINGS = {
    "a lock": ("exec 200>>table; flock 200", "", BY_NAME),
    "a lock on an emptied file": (": >table; exec 9>>table; flock 9", "", BY_NAME),
    "a lock of its own": ("touch table", "200>../lock.$$", BY_NAME),
    "an output": ("exec 3>table; echo head >&3", "", ["echo {n} >&3", "echo {n} >&3; sort -ro table table", "sed -i s/^/{n}:/ table"]),
    "an output to append to": ("exec 3>>table", "", ["echo {n} >&3", "echo {n} >&3; sort -ro table table", "sed -i s/^/{n}:/ table"]),
    "an output to update": ("exec 3<>table", "", ["echo {n} >&3"]),
    "an input": ("seq 9 >list; exec 3<list", "", ["read line <&3; echo {n} $line >>table"]),
    "a header": ("echo head >table", "3>>table", ["echo {n} >&3", "echo {n} >&3; sed -i s/^/{n}:/ table"]),
    "a first step's output": ("step first 'echo raw >&3' 3>table", "", BY_NAME),
    "a first step's log": ("step first 'echo raw' >table 2>&1", "", BY_NAME),
    "an edited output": ("", ">table", ["echo {n}; until grep -q {n} table; do sleep 0.02; done; sed -i s/^/x/ table"]),
}


def draw_holding_script(rng, kind):
    opening, redirection, actions = HOLDINGS[kind]
    lines = [opening]
    for number in range(3):
        action = rng.choice(actions if number else actions[:1])
        line = f"step s{number} {shlex.quote(action.format(n=number))} {redirection}"
        lines += [rng.choice([line, f"( {line} )"]), f'[ "$1" != {number} ] || exit {SAVED}']
        if "sed" in action and opening.startswith("exec 3"):
            break  # The descriptor leads to a removed file from now on.
    return "\n".join(lines)


def check_holding_script(job, kind, seed):
    """The script is stopped between its steps, and is never refused."""
    rng = random.Random(f"{kind} {seed}")
    script = draw_holding_script(rng, kind)
    print(script)

    def run(name, function, stop=""):
        (job.folder / name).mkdir(exist_ok=True)
        shell = job.launch("env", "-C", name, "bash", "-ec", f"step() {{ {function}; }}\n{script}\nexit", "bash", stop)
        assert job.wait_for_exit(shell) in (0, SAVED), job.stderr
        return (job.folder / name / "table").read_text()

    wanted = run("plain", 'sh -c "$2"')
    as_step = f'{tool("mpiexec")} --step "../saved/$1" -n 1 sh -c "$2"'
    run("steps", as_step, rng.choice("012"))
    assert [run("steps", as_step) for _ in range(2)] == [wanted] * 2


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("kind", HOLDINGS)
def test_so_does_one_that_holds_a_file_open(job, kind, seed):
    check_holding_script(job, kind, seed)


@pytest.mark.search
@pytest.mark.parametrize("number", range(12))
@pytest.mark.parametrize("kind", HOLDINGS)
def test_and_others_of_that_kind(job, kind, number):
    check_holding_script(job, kind, random.SystemRandom().randrange(1 << 32))


@pytest.mark.search
@pytest.mark.parametrize("number", range(100))
def test_so_do_other_scripts(job, number):
    seed = random.SystemRandom().randrange(1 << 32)
    print("seed", seed)
    check_script(job, seed)
