"""A moved rank's commands give what they give on a copy of its first host's disk, whatever its new host has."""

import re
import sys
import subprocess

import pytest
from harness.users import PLAINLY
from protecting import kill_nodes, kill_rank, needs_images
from test_protect_own_views import lose_node_2
from test_protect_resuming import ON_DEMAND, ON_DISK, go_on, needs_root, save_at, stop_at
from test_protect_resuming import next_run  # noqa: F401
from test_protect_returning_hosts import drain, refusal_after, result_after, shell, start
from test_protect_returning_hosts import disks  # noqa: F401

pytestmark = [needs_images, needs_root]

LARGE = "truncate -s 1M"  # No checkpoint holds such a file's bytes.
TREE = "find . -mindepth 1 \\( -type d -printf '%p\\n' -o -printf '%p %y %s %m %l\\n' \\) | sort"

# What the first host has, what the others have, and a command.
CASES = [
    ("true", "echo old > finished", "test -f fin* || echo done; test -e finished"),
    ("true", "echo old > part.9; mkdir part.8; ln -s part.9 part.7", "echo new > part.1; echo part.*; cat part.9; ls part.8; readlink part.7"),
    ("touch a.todo b.err", "true", "echo *.todo; cat *.err; mv a.todo a.done"),
    ("mkdir in; echo 1 > in/a.cfg", "true", "for f in in/*.cfg; do test -f $f && cat $f; done; rm -rf in"),
    ("echo old > log", "true", "cp log log.old; echo new > log; cat log.old log"),
    ("echo old > log", "true", "test -f log && mv log log.old; echo new > log; cat log.old"),
    ("echo old > log", "true", "echo new >> log; cat log"),
    ("echo old > cache", "true", "test -f cache || echo new > cache; cat cache"),
    ("mkdir work", "true", "test -d work || mkdir work; echo new > work/a"),
    ("mkdir -p work/in", "true", "echo new > work/in/a; mkdir work; mkdir work/in/b; ln -s a work/in/c"),
    ("mkdir d; echo 1 > d/t; ln -s d l; ln -s l/t m; mkfifo p", "true", "cat m; test -p p"),
    (f"{LARGE} big", "true", "test -f big && stat -c %s big; rm -f big; test -e big"),
    (f"{LARGE} big", "true", "chmod 640 big; mkdir big; ln -s x big; cd big; ls big/x; (set -C; : > big)"),
    (f"{LARGE} big; chmod 444 big", "true", "echo new > big"),
    (f"{LARGE} big", "true", "perl -e 'open F, q(+<big) or die; open F, q(>big); print F 1'; cat big"),
    (f"{LARGE} big", "echo other > big", "stat -c %s big; echo new > new; cp new big; cat big"),
    (f"{LARGE} big", "echo other > big", "rm big; ls; echo new >> big; cat big"),
    (f"mkdir -p in/deep; {LARGE} in/deep/big", "true", "rmdir in/deep; mkdir new; mv -T new in; rm -r in"),
    (f"mkdir in; {LARGE} in/big; echo 1 > in/small", "mkdir in; echo old > in/old", "mv in done; mkdir in; cat done/small"),
    ("true", "mkdir work; echo old > work/log", "mkdir new; echo new > new/log; rm -rf work; cp -r new work; cat work/log"),
    ("mkdir work", "mkdir work; echo old > work/log", "rm -f work/*; echo new >> work/log; cat work/log"),
    ("mkdir work", "mkdir work; echo old > work/log", "rmdir work; test -d work"),
    ("true", "echo old | tee a b c d", "mkdir a; ln -s a b; echo new > new; mv new c; rm d; chmod 600 d; touch -c d; cat c"),
    ("echo 1 > one; ln -s one now", "echo 22 > two; ln -s two now", "readlink now; stat -L -c %s now; echo 3 > three; ln -sf three now; cat now"),
]


def stage(disk, column):
    shell(disk, "; ".join(f"mkdir own/{number}; (cd own/{number}; {case[column]})" for number, case in enumerate(CASES)))


def step_for(number, command):
    return f"(cd own/{number}; echo {number}; {command}; echo $?; {TREE}) >> result 2>/dev/null"


COMMANDS = [step_for(number, case[2]) for number, case in enumerate(CASES)]
LOOK = f"(cd own; {TREE}) >> result"


@pytest.fixture
def expected(tmp_path):
    """What COMMANDS and LOOK print without a job."""
    plain = tmp_path / "plain"
    (plain / "own").mkdir(parents=True)
    stage(["env", "-C", plain], 0)
    for command in [*COMMANDS, LOOK]:
        subprocess.run([*PLAINLY, "sh", "-c", command], cwd=plain, check=True)
    return (plain / "result").read_text()


@pytest.mark.parametrize("has_checkpoint", [True, False], ids=["from a checkpoint", "from the start"])
@pytest.mark.parametrize("spares", [1, 0], ids=["on a spare", "beside another node"])
def test_a_moved_rank_gets_its_first_hosts_answers(next_run, disks, expected, spares, has_checkpoint):
    hosts = disks[:3 + spares]
    for index, disk in enumerate(hosts):
        stage(disk, 0 if index == 2 else 1)
    job = start(next_run(), hosts, "@a", *(f"2:{command}" for command in COMMANDS), "@b", "@c", f"2:{LOOK}", spares=spares)
    lose_node_2(job, has_checkpoint)
    go_on(job, "a", to="b")
    kill_rank(job, 0)
    job.wait_for_output("^at b", 2)
    go_on(job, "b", to="c")
    save_at(job, "c")
    kill_rank(job, 0)
    result_after(job, "c")
    assert (job.folder / "result").read_text() == expected


def test_a_resume_on_the_first_host_has_what_the_rank_has_done_elsewhere(next_run, disks):
    def run():
        return start(next_run(), disks, "@a", "2:ls own/t; echo new > own/log", "@b", "2:rm -r own/log own/in", "@c",
                     "2:echo x >> own/log; (cat own/log; find own -mindepth 1 | sort) > result", flags=ON_DISK, spares=1)

    shell(disks[2], f"cd own; mkdir -p in/deep t; echo old | tee log in/small; {LARGE} in/deep/big t/table")
    job = run()
    lose_node_2(job)
    go_on(job, "a", to="b")
    save_at(job, "b")
    kill_rank(job, 0)
    go_on(job, "b", to="c")
    stop_at(job, "c")
    assert result_after(run()) == ["x", "own/log", "own/t", "own/t/table"]
    assert shell(disks[2], "ls own").split() == ["log", "t"]


def test_the_first_host_keeps_the_bytes_of_a_file_that_was_renamed_without_them(next_run, disks):
    def run():
        return start(next_run(), disks, "@a", "2:mv own/in own/done", "@b", "2:touch own/new; ls own > result", flags=ON_DISK, spares=1)

    shell(disks[2], f"mkdir own/in; echo precious > own/in/big; {LARGE} own/in/big")
    job = run()
    lose_node_2(job)
    go_on(job, "a", to="b")
    stop_at(job, "b")
    job = run()
    assert result_after(job) == ["done", "new"] and "own/in/big was in the way" in job.stderr
    assert shell(disks[2], "grep -rl precious own")


def test_a_leftover_whose_name_the_rank_takes_is_kept(next_run, disks):
    shell(disks[3], "echo precious > own/log")
    job = start(next_run(), disks, "@a", "2:echo new >> own/log; cp own/log result", spares=1)
    lose_node_2(job)
    assert result_after(job, "a") == ["new"]
    [kept] = job.events("kept")
    assert shell(disks[3], f"cat {kept['place']}") == "precious\n"


def test_a_checkpoint_knows_what_has_come_and_gone_since_the_start(next_run, disks):
    for disk in disks:
        shell(disk, "echo 1 | tee own/taken own/withdrawn")
    job = start(next_run(), disks, "2:rm own/taken", "@a", "2:grep -r . own > result", spares=1)
    job.wait_for_output("^at a")
    shell(disks[2], "rm own/withdrawn; echo 2 > own/late")
    shell(disks[3], "echo 3 > own/stray")
    lose_node_2(job)
    assert result_after(job, "a") == ["own/late:2"]


def test_a_moved_rank_sees_what_comes_and_goes_on_its_new_host(next_run, disks):
    for disk in disks:
        shell(disk, "touch own/lock")
    job = start(next_run(), disks, "@a", "@b", "2:ls own > result", spares=1)
    lose_node_2(job)
    go_on(job, "a", to="b")
    shell(disks[3], "rm own/lock; touch own/stop")
    assert result_after(job, "b") == ["stop"]


def test_a_resume_elsewhere_shows_only_the_new_files_that_all_hosts_were_given(next_run, disks):
    def run(hosts):
        return start(next_run(), hosts, "@a", "2:ls own > result", flags=ON_DISK)

    stop_at(run(disks[:3]), "a")
    for disk in disks:
        shell(disk, "echo 1 > own/given")
    shell(disks[3], "echo 1 > own/stray")
    assert result_after(run([*disks[:2], disks[3]])) == ["given"]


@pytest.mark.parametrize("step", ["perl -e 'open F, q(+<own/big); <F>; open F, q(>own/big)'", "perl -e 'open F, q(+<own/big)'", "wc -c < own/big; rm own/big"],
                         ids=["read and replaced", "kept open", "read and removed"])
def test_nothing_makes_up_for_bytes_that_were_missed(next_run, disks, step):
    shell(disks[2], f"{LARGE} own/big")
    job = start(next_run(), disks, "@a", f"2:{step}; true", spares=1)
    lose_node_2(job)
    assert "own/big here is not as it was" in refusal_after(job, "a")


CROWD = "seq -f own/part.%g 20000 | xargs touch"


@pytest.mark.parametrize("on_spare, step, answer", [
    (f"{CROWD}; touch own/stray", "ls own | wc -l", "20000"),
    (f"{CROWD}; rm own/part.777", "ls own | wc -l", None),
    ("touch own/stray", "test -e own/stray || test -e own/mine || echo none", "none"),
    ("true", "test -e own/part.777; echo $?", None),
], ids=["all there", "one short", "other names", "one of its names"])
def test_a_folder_beyond_the_surveys_limit_gives_the_right_answer_or_none(next_run, disks, on_spare, step, answer):
    shell(disks[2], CROWD)
    shell(disks[3], on_spare)
    job = start(next_run(), disks, "@a", f"2:({step}) > result", spares=1)
    lose_node_2(job)
    assert result_after(job, "a") == [answer] if answer else "here may not be as it was" in refusal_after(job, "a")


def test_a_job_of_one_host_does_not_miss_what_was_staged_in_its_cleaned_tmpdir(next_run, disks):
    def run():
        job = next_run()
        return start(job, [[*disks[0], "env", f"TMPDIR={job.folder}/own/job"]], "@a",
                     "0:cd $TMPDIR; (ls; test -f input && cat input) > $OLDPWD/result", flags=ON_DISK)

    shell(disks[0], "mkdir own/job; echo 42 > own/job/input")
    stop_at(run(), "a")
    shell(disks[0], "rm -r own/job; mkdir own/job")
    assert result_after(run()) == ["input", "42"]


@pytest.mark.parametrize("staging, edit, answer", [
    ("mkdir q; echo 1 > q/a", "mv q/a q/b; echo 2 > q/c", ["./q/b:1", "./q/c:2"]),
    ("echo 1 > a", "mv a b", ["./b:1"]),
    ("echo 1 | tee input hold.pid", "rm hold.pid", ["./input:1"]),
    ("echo 1 > hold.pid", "rm hold.pid", []),
    (f"echo 1 > input; mkdir old; {LARGE} old/log", "rm -r old", ["./input:1"]),
    ("echo 1 | tee a b", "rm a b", ["./a:1", "./b:1"]),
], ids=["renamed and added", "the only one renamed", "removed", "the only one removed", "a large one removed", "emptied"])
def test_what_the_user_does_to_a_tmpdir_that_was_not_cleaned_stands(next_run, disks, staging, edit, answer):
    def run():
        job = next_run()
        return start(job, [[*disks[0], "env", f"TMPDIR={job.folder}/own/job"]], "@a",
                     "0:cd $TMPDIR; grep -rH . ./* | sort > $OLDPWD/result", flags=ON_DISK)

    shell(disks[0], f"mkdir own/job; cd own/job; {staging}")
    stop_at(run(), "a")
    shell(disks[0], f"cd own/job; {edit}")
    assert result_after(run()) == answer


@pytest.mark.parametrize("size", ["true", f"{LARGE} own/f; chmod 600 own/f"], ids=["small", "large"])
@pytest.mark.parametrize("step", ["rm own/f; test -e own/f || echo new > own/f", "echo new > own/f", "echo new > own/g; mv own/g own/f"],
                         ids=["removed", "replaced", "renamed over"])
def test_the_new_hosts_other_file_of_the_same_size_is_kept(next_run, disks, step, size):
    shell(disks[2], f"echo 12345678 > own/f; {size}")
    shell(disks[3], f"echo precious > own/f; {size}")
    job = start(next_run(), disks, "@a", f"2:{step}; cat own/f > result", spares=1)
    lose_node_2(job)
    assert result_after(job, "a") == ["new"]
    [kept] = job.events("kept")
    assert shell(disks[3], f"head -n1 {kept['place']}") == "precious\n"


TWINS = ("echo 1 > f; chmod 755 f; touch -d @1000 f", "echo 1 > f; touch -d @2000 f")
FILLED = "yes | head -c 99999 > f"
SHOW = "stat -c %a,%Y"


def python(code):
    return f'/usr/bin/python3 -Bc "import ctypes, mmap, os, sys, threading; {code}"'


def probe(reading):
    """Opens `f` for update, prints the byte that `reading` gets from `file`, and replaces `f`."""
    return python(f"file = os.open('f', os.O_RDWR); {reading}; sys.stdout.flush(); os.open('f', os.O_RDWR | os.O_TRUNC)")


def program(word, build_id="01"):
    """Makes a program `t` that prints a word of four letters, as a copy of `uname` with that build ID."""
    return python("import re; code = open('/bin/uname', 'rb').read().replace(b'GNU/Linux', b'" + word + "' + bytes(5)); "
                  "at = code.index(bytes([3, 0, 0, 0]) + b'GNU') + 8; "
                  f"open('t', 'wb').write(code[:at] + bytes.fromhex('{build_id}') + code[at + 1:]); os.chmod('t', 0o755)")


def packages(version, crowd=0):
    """A package whose module lies beyond what a survey reads, if there is a crowd."""
    return (f"mkdir -p lib/python3/a lib/python3/p lib/python3/p-{version}.dist-info; seq -f lib/python3/a/%g {crowd} | xargs -r touch; "
            f"echo 'v = {version}' > lib/python3/p/m.py")


IMPORT = "PYTHONPATH=lib/python3 " + python("import p.m; print(p.m.v)")
COMPILE = f"{sys.executable} -m compileall -q lib"
HUGE = "truncate -s 65M t"  # Too large for the first survey's checksums.


@pytest.mark.parametrize("first, spare, step, answer, may_end", [
    pytest.param("echo 1 > f; ln f g", "true", "echo 2 >> f; cat g", ["1", "2"], True, id="hard links"),
    pytest.param("touch f; ln f g", "true", "echo 2 >> f; cat g", ["2"], True, id="empty hard links"),
    pytest.param(*TWINS, f"test -x f && {SHOW} f; cp f g; cat g", ["755,1000", "1"], False, id="mode and time"),
    pytest.param(*TWINS, f"{SHOW} - < f; cp -p f g; {SHOW} g", ["755,1000"] * 2, False, id="mode and time of an open file"),
    pytest.param(*TWINS, python("status = (ctypes.c_long * 18)(); ctypes.CDLL(None).syscall(5, os.open('f', 0), status); print(status[11])"),
                 ["1000"], False, id="time by the old fstat"),
    pytest.param(*TWINS, "echo 2 >> f; stat -c %a f", ["755"], False, id="mode after a write"),
    pytest.param(*TWINS, "echo 2 > f; stat -c %a f", ["755"], False, id="mode after a rewrite"),
    pytest.param(*TWINS, f"mv f g; {SHOW} g", ["755,1000"], False, id="mode and time after a rename"),
    pytest.param(*TWINS, f"chmod 700 f; {SHOW} f", ["700,1000"], False, id="time after chmod"),
    pytest.param(*TWINS, f"(rm f; {SHOW} -) < f", ["755,1000"], False, id="mode and time after a removal"),
    pytest.param("echo 1 > f; chmod 444 f", "echo 1 > f", "echo 2 >> f; cat f", ["1"], False, id="read-only there"),
    pytest.param("echo 1 > f", "echo 1 > f; chmod 444 f", "echo 2 >> f; cat f", ["1", "2"], False, id="read-only here"),
    pytest.param("cp /bin/echo t; chmod -x t", "cp /bin/echo t", "./t a; echo $?", ["126"], False, id="not executable there"),
    pytest.param(FILLED, "true", "exec 3>>f; head -c1 /dev/fd/3", ["y"], True, id="hole by descriptor"),
    pytest.param(FILLED, "true", probe("print(mmap.mmap(file, 0, access=mmap.ACCESS_COPY)[0])"), ["121"], True, id="hole by mapping"),
    pytest.param(FILLED, "true", probe("reader = threading.Thread(target=lambda: print(os.read(file, 1)[0])); reader.start(); reader.join()"),
                 ["121"], True, id="hole by another thread"),
    pytest.param(FILLED, "true", probe("os.fork() or (print(os.read(file, 1)[0], flush=True), os._exit(0)); os.wait()"),
                 ["121"], True, id="hole by a child"),
    pytest.param(FILLED, "true", probe("print(os.fstat(file).st_size)") + "; wc -c < f", ["99999", "0"], False, id="hole that is not read"),
    pytest.param("mkdir -p d/e; echo 1 | tee d/a d/e/b", "true", "tar cf - d > t; echo $?", ["0"], False, id="tar"),
    pytest.param("mkdir d; echo 1 | tee d/a d/b; touch -d @1000 d/a", "mkdir d; echo 1 > d/a", "tar cf - d > t; echo $?", ["0"], False,
                 id="tar of a part"),
    pytest.param("cp /bin/echo t", "cp /bin/basename t", "./t a/b", ["a/b"], True, id="another program"),
    pytest.param(program("left"), program("west"), "./t -o", ["left"], True, id="another program of that size"),
    pytest.param(f"{program('left')}; {HUGE}", f"{program('west', '02')}; {HUGE}", "./t -o", ["left"], True, id="another huge program"),
    pytest.param(f"{program('left')}; {HUGE}", f"{program('left')}; {HUGE}", "./t -o", ["left"], False, id="the same huge program"),
    pytest.param(program("left"), program("west"), "/lib64/ld-linux-x86-64.so.2 ./t -o", ["left"], True, id="other code that is loaded"),
    pytest.param(f"{program('left')}; mv t u; {program('west')}; ln -s u l", f"{program('left')}; mv t u; {program('west')}; ln -s t l",
                 "/lib64/ld-linux-x86-64.so.2 ./l -o", ["left"], True, id="link to other code"),
    pytest.param('cp /bin/echo t; echo "#!$PWD/t" > s; chmod +x s', 'cp /bin/basename t; echo "#!$PWD/t" > s; chmod +x s', "./s", ["./s"], True,
                 id="another interpreter"),
    pytest.param("mkdir -p lib/python3; echo 1 > lib/python3/m.py", "true", "test -e lib/python3/m.py; echo $?", ["0"], False, id="python's folder"),
    pytest.param("mkdir -p lib/python3", packages(1), "ls lib/python3; echo $?", ["0"], False, id="python's folder here"),
    pytest.param(packages(1), packages(2), IMPORT, ["1"], True, id="another module"),
    pytest.param(f"{packages(1)}; {COMPILE}", f"{packages(2)}; {COMPILE}", IMPORT, ["1"], True, id="another compiled module"),
    pytest.param(f"{packages(1)}; {COMPILE}", f"{packages(1)}; {COMPILE}", IMPORT, ["1"], False, id="the same compiled module"),
    pytest.param("mkdir .cache; cp /bin/echo .cache/t", "mkdir .cache; cp /bin/basename .cache/t", ".cache/t a/b", ["a/b"], True,
                 id="another program in a cache"),
    pytest.param("mkdir .cache; cp /bin/echo .cache/t", "mkdir .cache; cp /bin/echo .cache/t", ".cache/t a/b", ["a/b"], False,
                 id="the same program in a cache"),
    pytest.param("mkdir .cache; cp /bin/echo .cache/t", "true", "test -e .cache/t || (mkdir .cache; cp /bin/basename .cache/t); .cache/t a/b", ["b"], False,
                 id="a cache that is filled again"),
    pytest.param(f"mkdir .cache; cd .cache; {packages(1)}", f"mkdir .cache; cd .cache; {packages(2)}", f"cd .cache; {IMPORT}", ["1"], True,
                 id="another module in a cache"),
    pytest.param(packages(1, 2045), packages(2, 2045), IMPORT, ["1"], True, id="another module in a large installation"),
    pytest.param(packages(1, 2045), f"{packages(1, 2045)}; mkdir lib/python3/__pycache__", IMPORT, ["1"], False, id="the same large installation"),
])
def test_a_moved_rank_is_not_misled_by_what_stands_in_for_a_file(next_run, disks, first, spare, step, answer, may_end):
    shell(disks[2], f"cd own; {first}")
    shell(disks[3], f"cd own; {spare}")
    job = start(next_run(), disks, "@a", f"2:(cd own; {step}) > result; true", spares=1)
    lose_node_2(job)
    (job.folder / "a").touch()
    if job.wait() == 0:
        assert (job.folder / "result").read_text().split() == answer
    else:
        assert may_end and re.search("here (is not|may not be) as it was", job.stderr)


def test_a_restored_process_keeps_the_inode_and_time_of_a_copy_that_it_has_open(next_run, disks):
    for disk, staging in zip(disks[2:], TWINS):
        shell(disk, f"cd own; {staging}")
    shell(disks[3], "cd own; cp -p f g; mv g f")
    look = "(os.fstat(file).st_ino, os.stat('own/f').st_ino, os.fstat(file).st_mtime)"
    watcher = python(f"import time; file = os.open('own/f', 0); old = {look}; open('open', 'w'); "
                     "[time.sleep(0.05) for _ in iter(lambda: os.path.exists('moved'), True)]; "
                     f"print(old == {look}, old[2], file=open('seen', 'w'), flush=True); os.rename('seen', 'result')")
    job = start(next_run(), disks, f"2:{watcher} & until test -e open; do sleep 0.05; done", "@a",
                "2:touch moved; until test -e result; do sleep 0.05; done", spares=1)
    lose_node_2(job)
    assert result_after(job, "a") == ["True", "1000.0"]


@pytest.mark.parametrize("build_id", ["01", "02"], ids=["the same", "another"])
@pytest.mark.parametrize("command", ["own/t", "/lib64/ld-linux-x86-64.so.2 own/t.so"], ids=["program", "library"])
def test_code_that_a_rank_has_run_is_compared_outside_the_surveyed_places(next_run, disks, command, build_id):
    """A survey leaves out $HOME."""
    for disk in disks:
        shell(disk, "mkdir own/tmp")
    shell(disks[2], f"cd own; {program('left')}; cp t t.so")
    shell(disks[3], f"cd own; {program('left' if build_id == '01' else 'west', build_id)}; cp t t.so")
    job = next_run()
    hosts = [[*disk, "env", f"HOME={job.folder}/own", f"TMPDIR={job.folder}/own/tmp"] for disk in disks]
    start(job, hosts, f"2:{command} -o > result", "@a", f"2:{command} -o >> result", spares=1)
    lose_node_2(job)
    assert result_after(job, "a") == ["left"] * 2 if build_id == "01" else "here is not as it was" in refusal_after(job, "a")


def hosts_with_homes(job, disks):
    """A survey leaves out $HOME, but for the software in its `.cache`."""
    for disk in disks:
        shell(disk, "mkdir own/tmp own/.local own/.cache")
    return [[*disk, "env", f"HOME={job.folder}/own", f"TMPDIR={job.folder}/own/tmp"] for disk in disks]


BOTH = f"{program('left')}; mv t left; {program('west')}; mv t west"


@pytest.mark.parametrize("differs", [True, False], ids=["another", "the same"])
@pytest.mark.parametrize("has_checkpoint", [True, False], ids=["from a checkpoint", "from the start"])
@pytest.mark.parametrize("install, command", [
    pytest.param(program, "./t -o", id="program"),
    pytest.param(lambda word: f"{program(word)}; mv t t.so.1; chmod -x t.so.1", "/lib64/ld-linux-x86-64.so.2 ./t.so.1 -o", id="library"),
    pytest.param(lambda word: f"{BOTH}; ln -s {word} t", "./t -o", id="link to a program"),
    pytest.param(lambda word: f"{BOTH}; ln -s {word} t; echo \"#!$PWD/t -o\" > s; chmod +x s", "./s 2>/dev/null; echo left", id="link to an interpreter"),
    pytest.param(lambda word: f"echo 'echo {word}' > t.sh", ". ./t.sh", id="script"),
    pytest.param(lambda word: packages(f'"{word}"').replace(f'p-"{word}"', "p-1") + f"; {COMPILE}", IMPORT, id="compiled module"),
])
def test_what_a_rank_has_run_is_the_same_on_its_new_host(next_run, disks, install, command, has_checkpoint, differs):
    hosts = hosts_with_homes(job := next_run(), disks)
    shell(disks[2], f"cd own/.local; {install('left')}")
    shell(disks[3], f"cd own/.local; {install('west' if differs else 'left')}")
    step = f"2:(cd own/.local; {command}) >> result"
    start(job, hosts, step, "@a", step, spares=1)
    lose_node_2(job, has_checkpoint)
    assert "here is not as it was" in refusal_after(job, "a") if differs else result_after(job, "a") == ["left"] * 2


@pytest.mark.parametrize("has_checkpoint", [True, False], ids=["from a checkpoint", "from the start"])
def test_a_program_in_the_users_cache_is_compared_before_any_rank_has_run_it(next_run, disks, has_checkpoint):
    hosts = hosts_with_homes(job := next_run(), disks)
    shell(disks[2], f"cd own/.cache; {program('left')}")
    shell(disks[3], f"cd own/.cache; {program('west')}")
    start(job, hosts, "@a", "2:own/.cache/t -o > result", spares=1)
    lose_node_2(job, has_checkpoint)
    assert "own/.cache/t here is not as it was" in refusal_after(job, "a")


@pytest.mark.parametrize("has_checkpoint", [True, False], ids=["from a checkpoint", "from the start"])
def test_a_cache_that_the_job_fills_may_differ_between_hosts(next_run, disks, has_checkpoint):
    hosts = hosts_with_homes(job := next_run(), disks)
    steps = [f"{rank}:cd own/.cache; test -e t || {{ {program('left', f'0{rank}')}; }}; ./t -o >> ../../result" for rank in range(3)]
    start(job, hosts, *steps, "@a", *steps, spares=1)
    lose_node_2(job, has_checkpoint)
    assert result_after(job, "a") == ["left"] * 6


def test_same_files_lets_a_moved_rank_run_its_new_hosts_program(next_run, disks):
    shell(disks[2], f"cd own; {program('left')}")
    shell(disks[3], f"cd own; {program('west')}")
    job = next_run()
    start(job, disks, "@a", "2:own/t -o > result", flags=[*ON_DEMAND, "--same-files", job.folder / "own/t"], spares=1)
    lose_node_2(job)
    assert result_after(job, "a") == ["west"]


@pytest.mark.parametrize("on_spare", ["dt=1", "dt=2"], ids=["a copy", "other bytes"])
@pytest.mark.parametrize("move", [lose_node_2, lambda job: (job.wait_for_output("^at a"), drain(job, 2))], ids=["lost", "drained"])
def test_a_checkpoint_proves_a_large_input_that_every_host_was_given(next_run, disks, move, on_spare):
    for disk, line in zip(disks, ["dt=1"] * 3 + [on_spare]):
        shell(disk, f"truncate -s 65M own/input; echo {line} >> own/input")
    job = start(next_run(), disks, "@a", "2:tail -c 5 own/input > result", spares=1)
    move(job)
    assert result_after(job, "a") == ["dt=1"] if on_spare == "dt=1" else "own/input here is on another disk" in refusal_after(job, "a")


@pytest.mark.parametrize("part, extra", [("echo same", "true"), ("echo same", "echo $$ > own/log.$$"), ("echo $$", "true")],
                         ids=["equal disks", "equal inputs", "other inputs"])
def test_hosts_with_working_folders_of_their_own_compare_them_for_a_rollback_to_the_start(next_run, disks, part, extra):
    for disk in disks[:3]:
        shell(disk, f"{part} > own/part; {extra}")
    job = next_run()
    start(job, disks[:3], f"@{job.folder}/a", "2:test -e out || echo read $(cat part)", flags=[*ON_DEMAND, "--wdir", job.folder / "own"])
    job.wait_for_output("^at ")
    kill_nodes(job, 2)
    (job.folder / "a").touch()
    if part == "echo same":
        assert job.wait() == 0 and "read same" in job.stdout
    else:
        assert job.wait() == 1 and "own/part here is on another disk" in job.stderr
