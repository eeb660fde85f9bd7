"""On the kernel's NFS, a rollback spares what another host does with the job's files."""

import types

from harness import HANG_LIMIT, program, tool
from protecting import await_rollback, needs_images, pid_of

pytestmark = needs_images

FLAGS = ["--protect", "--checkpoint-every", "1h", "--pause-tolerance", "25s", "--stall-timeout", "2m"]


def start_on_clients(job, guests, *steps):
    """Rank 0 runs on g1, and rank 1 on g2."""
    clients = types.SimpleNamespace(addresses=guests.addresses[1:], enter=lambda node: guests.enter(node + 1))
    job.start_nodes(program("file_steps"), *steps, ranks=2, nodes=2, network=clients, flags=FLAGS)


def save_at(job, guests, gate):
    job.wait_for_output(f"^at {gate}")
    guests.run(1, f"{tool('tocsin')} checkpoint --timeout {HANG_LIMIT}s")
    (job.folder / gate).touch()


def test_a_follower_a_late_writer_and_an_edit_come_through_a_rollback(job, new_guests):
    """The server is the other host. Each version of NFS has a folder, and a follower on a client too.
    Since guests take long to boot, the job first checks that one host runs the program that the other has just replaced."""
    guests = new_guests(3).start_nfs()
    guests.run(0, "cd /disk/export; for v in 3 4; do mkdir $v; echo dt=1 >$v/table; echo old >$v/log; touch -d 2020-06-01 $v/table $v/log; done")
    guests.run(0, "cd /disk/export; for v in 3 4; do cp /bin/false $v/program; truncate -s 1M $v/program; cp /bin/true $v/next; done")
    each = "for v in 3 4; do cd /nfs$v/$v; {}; done".format
    # The journal keeps a large file that the job replaces, so a client's cached name for it does not go stale by itself.
    replaces_program = ["1:" + each("! env ./program"), "0:" + each("mv next program"), "1:" + each("env ./program || exit")]
    start_on_clients(job, guests, *replaces_program, "@a", "0:" + each("date +%N >>log; date +%N >new"),
                     f"1:until [ -e {job.folder}/enough ]; do {each('echo more >>table')}; done; {each('echo last >>table')}", "@b")
    save_at(job, guests, "a")
    guests.run(0, "cd /disk/export; until grep -q more 4/table; do sleep 0.1; done; for v in 3 4; do echo dt=2 1<>$v/table; done")
    (job.folder / "enough").touch()
    job.wait_for_output("^at b")
    holds = f"touch {job.folder}/held.$HOSTNAME; until [ -e {job.folder}/ended ]; do sleep 0.1; done"
    guests.run(0, f"cd /disk/export; (exec 3>>3/new 4>>4/new; {holds}; echo late >&3; echo late >&4; touch {job.folder}/written) &>/dev/null &")
    guests.run(1, f"(exec 3</nfs3/3/log 4</nfs4/4/log; {holds}; cat /dev/fd/{{3,4}} >{job.folder}/followed; touch {job.folder}/read) &>/dev/null &")
    job.wait_until(lambda: len(list(job.folder.glob("held.*"))) == 2, "the other programs to open the files")

    (job.folder / "a").unlink()
    await_rollback(job, lambda: guests.run(2, f"kill -9 {pid_of(job, 1)}"))
    job.wait_until(lambda: any(event["state"] == "restored" for event in job.events("checkpoint")), "the restore")
    assert guests.run(0, "cd /disk/export; cat ?/table ?/log; find ? -newermt 2021-01-01 -type f ! -name program | sort") == "dt=2\n" * 2 + "old\n" * 2 + "3/table\n4/table\n"
    for gate in "ab":
        (job.folder / gate).touch()
    assert job.wait() == 0 and "kept" not in job.stderr
    guests.run(0, f"cd {job.folder}; touch ended; until [ -e written -a -e read ]; do sleep 0.1; done")
    assert (job.folder / "followed").read_text() == guests.run(0, "cat /disk/export/?/log")
    assert guests.run(0, "cd /disk/export; tail -qn1 ?/new; find . -name '.?*' -o -name 'tocsin*'") == "late\n" * 2


def test_an_edit_is_kept_though_the_job_has_rewritten_it_with_no_pause(job, new_guests):
    guests = new_guests(2).start_nfs()
    client = types.SimpleNamespace(addresses=guests.addresses[1:2], enter=lambda _: guests.enter(1))
    job.start_nodes(program("rewritten_blocks"), "/nfs4/state", 1 << 16, ranks=1, nodes=1, network=client, flags=FLAGS)
    job.wait_for_output("^wrote a")
    guests.run(0, "printf dt=25 | dd of=/disk/export/state bs=5 seek=100000 conv=notrunc")
    (job.folder / "edited").touch()
    job.wait_for_output("^wrote b")
    await_rollback(job, lambda: guests.run(1, f"kill -9 {pid_of(job, 0)}"))
    (job.folder / "stop").touch()
    assert job.wait() == 0
    assert guests.run(0, f"grep -raho dt=25 $(find /disk/export {job.folder} -name 'tocsin-kept-*') /dev/null") == "dt=25\n"
