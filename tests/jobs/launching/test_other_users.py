"""Promise 13, against another user of the same machine."""

import base64
import os
import subprocess
import sys
import tempfile
from pathlib import Path

import pytest
from harness import HANG_LIMIT, HAS_ROOT, processes, tool
from recovering import checkpoints, finish, wait_for_checkpoint

NOBODY = 65534
needs_root = pytest.mark.skipif(not HAS_ROOT, reason="acting as another user needs root")

# Each of these scripts prints whatever it managed to access.
OPEN_EACH = """
for path in sys.argv[1:]:
    with contextlib.suppress(OSError):
        os.close(os.open(path, os.O_RDONLY | os.O_NONBLOCK))
        print(path)
"""
BIND_THE_PORT = """
for kind in socket.SOCK_DGRAM, socket.SOCK_STREAM:
    for address in sys.argv[1], "0.0.0.0":
        with contextlib.suppress(OSError), socket.socket(type=kind) as thief:
            for option in socket.SO_REUSEADDR, socket.SO_REUSEPORT:
                thief.setsockopt(socket.SOL_SOCKET, option, 1)
            thief.bind((address, 7470))
            print(kind, address)
"""
ASK_FOR_THE_CHANNEL = """
broker = socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET)
broker.connect("\\0" + sys.argv[1].split()[-1])
print(*socket.recv_fds(broker, 64, 4)[1])
"""
TAKE_NAMES = """
taken = [socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET) for _ in range(4)]
for index in range(3):  # One that does not listen, one that does, and one whose queue is full.
    taken[index].bind("\\0" + sys.argv[1].format(index))
taken[1].listen(), taken[2].listen(0), taken[3].connect(taken[2].getsockname())
print("taken", flush=True)
sys.stdin.read()
"""


def python(script):
    return ["setpriv", "--inh-caps=-all", sys.executable, "-c", "import contextlib, os, socket, sys\n" + script]


def run_as_user(script, *arguments, user=NOBODY):
    return subprocess.run([*python(script), *arguments], user=user, group=user, extra_groups=[], cwd="/",
                          stdout=subprocess.PIPE, text=True, check=True, timeout=HANG_LIMIT).stdout.strip()


@pytest.fixture
def public_folder():
    with tempfile.TemporaryDirectory(dir="/tmp") as folder:
        os.chmod(folder, 0o755)
        yield Path(folder)


def test_the_key_shows_nowhere_and_no_rank_holds_it(job):
    job.start_nodes(*checkpoints(folder="disk", steps=10**9), ranks=4, nodes=2)
    wait_for_checkpoint(job, "on_disk")
    key = job.folder / "key"
    places = [Path(f"/proc/{pid}/{name}") for pid in job.pids() for name in ("cmdline", "environ")]
    contents = [place.read_bytes() for place in places]
    for pid in job.pids():
        assert str(key) not in processes.open_files(pid).values()
    finish(job, 4)

    contents += [file.read_bytes() for file in job.folder.rglob("*") if file.is_file() and file != key]
    piece = key.read_bytes()[:9]
    for form in piece, piece.hex().encode(), piece.hex().upper().encode(), base64.b64encode(piece):
        assert not any(form in content for content in contents)


@needs_root
def test_another_user_reaches_no_board_channel_port_or_checkpoint(job, public_folder):
    job.plan(*checkpoints(folder=public_folder / "disk", steps=10**9), ranks=4, nodes=2)
    for node in range(2):
        job.start_node(node, umask=0)
    wait_for_checkpoint(job, "on_disk")

    paths = [f"/proc/{pid}/{name}" for pid in job.pids() for name in ("mem", "environ")]
    paths += [f"/proc/{pid}/{folder}/{entry}" for pid in job.pids() for folder in ("fd", "map_files")
              for entry in os.listdir(f"/proc/{pid}/{folder}")]
    assert run_as_user(OPEN_EACH, "/proc/self/stat", *paths) == "/proc/self/stat"
    assert run_as_user(BIND_THE_PORT, job.hosts[0]) == ""
    finish(job, 4)

    written = [public_folder / "disk", *(public_folder / "disk").rglob("*")]
    assert any(path.name.startswith("part-") for path in written)
    assert run_as_user(OPEN_EACH, public_folder, *written) == str(public_folder)
    assert not (job.folder / "events.jsonl").stat().st_mode & 0o002


def test_a_link_planted_among_checkpoints_deletes_nothing(run, tmp_path):
    precious = tmp_path / "precious"
    precious.mkdir()
    (precious / "thesis").touch()
    (tmp_path / "disk").mkdir()
    (tmp_path / "disk" / "version-0.ranks-2.1.1.1").symlink_to(precious)

    job = run(*checkpoints(folder=tmp_path / "disk", steps=40, wait=2), ranks=2, nodes=2)
    assert job.status == 0
    assert (precious / "thesis").exists()


@needs_root
def test_only_a_ranks_own_descendants_are_given_its_channel(job):
    ask = 'exec "$@" "$TOCSIN_CHANNEL"'
    as_nobody = f"setpriv --reuid {NOBODY} --regid {NOBODY} --clear-groups"
    job.start("sh", "-c", f'''echo own "$({ask})"; echo other "$(set -- {as_nobody} "$@"; {ask})"
                              until test -e go; do sleep 0.05; done''',
              "wrapper", *python(ASK_FOR_THE_CHANNEL))
    assert job.wait_for_output(r"^other (.*)\n") == [""]
    assert job.wait_for_output(r"^own \d+$")

    locator = processes.variable(job.rank_pid(0), "TOCSIN_CHANNEL")
    assert run_as_user(ASK_FOR_THE_CHANNEL, locator) == ""
    assert run_as_user(ASK_FOR_THE_CHANNEL, locator, user=0) == ""
    (job.folder / "go").touch()
    assert job.wait() == 0


@needs_root
@pytest.mark.parametrize("link", ["to the file", "to its folder", "hard"])
def test_a_link_that_another_user_has_planted_gets_no_output(job, link):
    precious, logs = job.folder / "home/node-0.out", job.folder / "logs"
    precious.parent.mkdir()
    precious.write_text("precious")
    if link == "to its folder":
        logs.symlink_to(precious.parent)
    else:
        logs.mkdir()
        (os.link if link == "hard" else os.symlink)(precious, logs / "node-0.out")
    os.lchown(logs / "node-0.out" if link == "to the file" else logs, NOBODY, NOBODY)
    job.start("echo", "output", flags=["--output-dir", "logs"])
    assert job.wait() == 1 and precious.read_text() == "precious"


@needs_root
def test_a_link_that_another_user_has_planted_gets_no_events(job):
    precious = job.folder / "precious"
    precious.write_text("precious")
    (job.folder / "planted").symlink_to(precious)
    os.lchown(job.folder / "planted", NOBODY, NOBODY)
    job.start("true", flags=["--events", "planted"])
    assert job.wait() == 1 and precious.read_text() == "precious" and "another user's link" in job.stderr


@needs_root
def test_the_users_own_link_does_not_lead_through_a_planted_one(job):
    precious = job.folder / "precious"
    precious.write_text("precious")
    (job.folder / "planted").symlink_to(precious)
    os.lchown(job.folder / "planted", NOBODY, NOBODY)
    (job.folder / "own").symlink_to("planted")
    job.start("true", flags=["--events", "own"])
    assert job.wait() == 1 and precious.read_text() == "precious"


@pytest.mark.usefixtures("as_root")
def test_events_go_through_the_users_own_links_to_another_processs_pipe(job):
    reading, writing = os.pipe()
    with open(reading) as events:
        (job.folder / "second").symlink_to(f"/proc/{os.getpid()}/fd/{writing}")
        (job.folder / "first").symlink_to("second")
        status = job.start("true", flags=["--events", "first"]).wait()
        direct_status = job.start("true", flags=["--events", f"/proc/{os.getpid()}/fd/{writing}"]).launchers[1].wait()
        os.close(writing)
        assert (status, direct_status) == (0, 0) and events.read().count('"agent_start"') == 2


@needs_root
def test_no_output_folder_is_made_through_another_users_link(job):
    (job.folder / "private").mkdir()
    (job.folder / "planted").symlink_to("private")
    os.lchown(job.folder / "planted", NOBODY, NOBODY)
    assert job.start("true", flags=["--output-dir", "planted/logs"]).wait() == 1
    assert "another user's link" in job.stderr and not os.listdir(job.folder / "private")


@needs_root
def test_the_note_of_a_runs_end_goes_through_no_link_that_another_user_has_planted(job):
    """In another user's sticky folder no attribute can be set, so the note would go to `.tocsin-undo-ends`."""
    ends = job.folder / "shared/.tocsin-undo-ends"
    ends.mkdir(parents=True)
    mark = ends / f"user.tocsin.finished.{os.geteuid()}"
    mark.symlink_to(job.folder / "made")
    for path in mark, ends, ends.parent:
        os.lchown(path, NOBODY, NOBODY)
    ends.parent.chmod(0o1777)
    assert job.start("true", flags=["--protect", "--wdir", "shared"]).wait() == 0
    assert not (job.folder / "made").exists()


@needs_root
def test_another_users_sockets_do_not_hide_a_job_from_its_owner(job):
    job.start("sh", "-c", "echo ready; until [ -e stop ]; do sleep 0.02; done").wait_for_output("ready")
    name = job.wait_until(lambda: job.events("agent_start"), "the job's id")[0]["job"]
    with subprocess.Popen([*python(TAKE_NAMES), f"tocsin.{os.geteuid()}.0.{{}}_slurm{name}"], user=NOBODY, cwd="/",
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE) as other:
        assert other.stdout.readline() == b"taken\n"
        assert job.wait_for_exit(job.launch(tool("tocsin"), "status", "--timeout", "20s", "--job", name)) == 0
    (job.folder / "stop").touch()
    assert job.wait() == 0


@needs_root
@pytest.mark.parametrize("page", ["planted/precious", "own"])
def test_a_link_that_another_user_has_planted_gets_no_report(job, page):
    assert job.start("true").wait() == 0
    (precious := job.folder / "home/precious").parent.mkdir()
    precious.write_text("precious")
    (job.folder / "planted").symlink_to(precious.parent)
    os.lchown(job.folder / "planted", NOBODY, NOBODY)
    (job.folder / "own").symlink_to("planted/precious")
    assert job.wait_for_exit(job.launch(tool("tocsin"), "report", "events.jsonl", "-o", page)) == 1
    assert precious.read_text() == "precious" and "another user's link" in job.stderr
