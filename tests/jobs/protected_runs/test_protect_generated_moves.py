"""Drawn runs write, stop or crash, and have their folders moved or their links repointed before they resume.

A run that succeeds has the files of one that nothing has disturbed. One whose folders were only moved, with a link in their place,
must succeed without a word about anybody else.
"""

import random
import re
import subprocess

import pytest
from protecting import needs_images
from test_protect_resuming import ON_DEMAND, SAVED, STEPS, go_on, kill_all, next_run, save_at  # noqa: F401

pytestmark = needs_images

SET_UP = "mkdir -p site/case/plain site/disk gates; ln -s ../disk site/case/linked; echo input > site/case/input"
WORK = [
    "echo {n} >> {place}/table", "echo {n} > {place}/restart", "cat input {place}/restart >> {place}/log",
    "[ -d {place}/dir{n} ] || {{ mkdir {place}/dir{n}; echo {n} > {place}/dir{n}/result; }}",
    "echo {n} > {place}/draft; mv {place}/draft {place}/latest", "echo $(ls {place}/) >> counts", "rm -f {place}/restart",
    "mkdir -p step{n}; ln -sfn step{n} current; echo {n} >> current/rows",
    "[ -L own ] || {{ mkdir -p own; echo {n} >> own/rows; mv own own{n}; ln -s own{n} own; }}; echo {n} >> own/rows",
]
# Each leaves a link under the old name of what it moves.
MOVES = [
    "old=$(realpath site/case); mv $old $old.{n}; ln -s $old.{n} $old",
    "old=$(realpath site); mv $old $old.{n}; ln -s $old.{n} $old",
    "old=$(realpath site/case/plain); mv $old plain{n}; ln -s $PWD/plain{n} $old",
    "old=$(realpath site/case/linked); mv $old disk{n}; ln -s $PWD/disk{n} $old",
]
REPOINTINGS = [
    "cp -a site/case/linked/. copy{n}; ln -sfn $PWD/copy{n} site/case/linked",
    "mv $(realpath site/case/linked) copy{n}; ln -sfn $PWD/copy{n} site/case/linked",
    "cp -a site/case/linked/. copy{n}; rm site/case/linked; mv copy{n} site/case/linked",
]


def shell(folder, script):
    subprocess.run(["sh", "-ec", script], cwd=folder, check=True)


def results(top):
    listed = subprocess.run("find -L . -name '.tocsin*' -prune -o -type f -print | sort | xargs grep -H ''", shell=True, text=True,
                            cwd=top / "site/case", stdout=subprocess.PIPE)
    return listed.stdout.splitlines()


def check(next_run, seed):
    dice, top = random.Random(seed), next_run().folder
    nodes, steps, commands = dice.choice([1, 2]), [], []
    for gate in range(5):
        for _ in range(3):
            commands.append(dice.choice(WORK).format(n=len(commands), place=dice.choice([".", "plain", "linked"])) + "; true")
            steps.append(f"{dice.randrange(2)}:{commands[-1]}")
        steps.append(f"@{top}/gates/{gate}")
    (top / "expected").mkdir()
    shell(top / "expected", f"{SET_UP}; cd site/case; set +e; exec 2>/dev/null; {'; '.join(commands)}")
    shell(top, f"{SET_UP}; touch gates/4")

    def start():
        flags = [*ON_DEMAND, "--checkpoint-dir", "saved", "--wdir", (top / "site/case").resolve()]
        return next_run().start(STEPS, *steps, ranks=2, nodes=nodes, flags=flags)

    job, story, is_repointed = start(), [], False
    for gate in (0, 2):
        if not is_repointed:
            if dice.random() < 0.5:
                save_at(job, f"{top}/gates/{gate}", "--stop")
                assert job.wait() == SAVED
            else:
                save_at(job, f"{top}/gates/{gate}")
                go_on(job, f"gates/{gate}", to=f"{top}/gates/{gate + 1}")
                kill_all(job)
            assert not re.search("somebody else|outputs of this run", job.stderr), str(story)
            is_repointed = dice.random() < 0.25
            story.append(dice.choice(REPOINTINGS if is_repointed else MOVES).format(n=gate))
            shell(top, f"{story[-1]}; touch gates/{gate} gates/{gate + 1}" + "; touch gates/2 gates/3" * is_repointed)
            job = start()
    if job.wait() != 0:
        assert is_repointed and "when the job wrote there" in job.stderr, str(story)
        old, now = re.search(r"led to (\S+) when the job wrote there, and now leads to (\S+)", job.stderr).groups()
        shell(top, f"rm -r {old}; ln -s {now} {old}")
        assert (job := start()).wait() == 0, str(story)
    assert results(top) == results(top / "expected"), str(story)
    assert is_repointed or not re.search("somebody else|outputs of this run", job.stderr), str(story)


@pytest.mark.parametrize("seed", range(30))
def test_a_moved_run_ends_with_the_files_of_an_undisturbed_one(next_run, seed):
    check(next_run, seed)


@pytest.mark.search
@pytest.mark.parametrize("seed", range(30, 400))
def test_so_do_many_more(next_run, seed):
    check(next_run, seed)
