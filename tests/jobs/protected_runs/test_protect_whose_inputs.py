"""Only writing makes a file the job's own. All else that it has read, missed or listed must hold at a resume."""

import pytest
from protecting import kill_rank, needs_images
from test_protect_refusals import shell
from test_protect_resuming import ON_DISK, STEPS, go_on, kill_all, save_at, stop_at
from test_protect_resuming import next_run  # noqa: F401

pytestmark = needs_images

CASE = "mkdir v1 v2; echo old | tee input v1/a.txt >part1.nc; echo new >v2/a.txt; ln -s v1 current; echo g=1 >physics.py"
PYTHON = "/usr/bin/python3 -c"
MAPS = "import mmap, os; file = open('input', 'r+'); bytes = mmap.mmap(file.fileno(), 0)"


def start(next_run, steps, *flags):
    return next_run().start(STEPS, *steps, ranks=2, nodes=2, flags=[*ON_DISK, *flags])


def resume_after(next_run, steps, change):
    shell(next_run(), CASE + "; mkdir -p case/part1 case/system; echo 1 >case/part1/mesh")
    stop_at(job := start(next_run, steps), "a")
    shell(job, change)
    return start(next_run, steps)


REFUSED = {
    "hard link": (["0:ln input fort.10; cat fort.10"], "echo new >input", "fort.10"),
    "hard link, removed": (["0:ln input fort.10; cat fort.10; rm fort.10"], "sed -i s/old/new/ input", "input"),
    "hard link, renamed": (["0:cp -al v1 new; mv new run; cat run/a.txt"], "sed -i s/old/new/ v1/a.txt", "v1/a.txt"),
    "link of a link": (["0:ln input staged; ln staged fort.10; cat fort.10"], "sed -i s/old/new/ input", "input"),
    "another host's link": (["1:ln input fort.10", "0:cat fort.10"], "echo new >input", "fort.10"),
    "renamed folder": (["1:mv v1 run", "0:cat run/a.txt"], "echo new >run/a.txt", "run/a.txt"),
    "renamed afterwards": (["0:cat v1/a.txt; mv v1 run"], "echo new >run/a.txt", "run/a.txt"),
    "mapped": ([f'0:{PYTHON} "{MAPS}"'], "echo new >input", "input"),
    "allocated": (["0:fallocate -l 4 input; cat input"], "echo new >input", "input"),
    "touched": (["0:touch input; truncate -s 4 input; cat input"], "echo new >input", "input"),
    "behind a link": (["0:ln -s current/a.txt fort.10; cat fort.10"], "ln -sfn v2 current", "current/a.txt"),
    "missed behind a link": (["1:ln -s v1 data", "0:! cat data/b"], "echo 1 >v1/b", "v1/b"),
    "listed": (["0:cat v1/*.txt"], "echo 1 >v1/b.txt", "v1/b.txt"),
    "listed, yet to be read": (["0:echo v1/*.txt"], "echo 1 >v1/b.txt", "v1/b.txt"),
    "listed and cleared": (["0:cat v1/*.txt; rm -f v1/*.bak"], "echo 1 >v1/b.txt", "v1/b.txt"),
    "listed here": (["0:cat *.nc"], "echo 1 >part2.nc", "part2.nc"),
    "listed by Python": ([f"0:{PYTHON} \"import physics, glob; list(map(open, glob.glob('*.nc')))\""], "echo 1 >part2.nc", "part2.nc"),
    "listed by pathlib": ([f"0:{PYTHON} \"import physics, pathlib; list(map(open, pathlib.Path.cwd().glob('*.nc')))\""],
                          "echo 1 >part2.nc", "part2.nc"),
    "three patterns": (["0:echo v1/*.nc v1/*.dat; cat v1/*.txt"], "echo 1 >v1/b.txt", "v1/b.txt"),
    "numbered folder": (["0:cat case/part*/mesh"], "mkdir case/part2", "case/part2"),
    "folder like the others": (["0:cat case/*/mesh"], "cp -r case/part1 case/north", "case/north"),
    "opened switch": (["0:! true <TIDES"], "touch TIDES", "TIDES"),
    "switch": (["0:test ! -e TIDES"], "touch TIDES", "TIDES"),
    "folder": (["0:test ! -d nest"], "mkdir nest", "nest"),
    "hook": (["0:test ! -x hook"], "cp /bin/true hook", "hook"),
}
ACCEPTED = {
    "logs": (["0:ls -lR; cat *.nc input"], "mkdir plots; echo 1 | tee slurm-2.out job.o2 notes.txt mean.nc v1/b.txt >v1/plot.png"),
    "other kinds": (["0:cat v1/*.txt"], "echo 1 | tee v1/run.log v1/.a.txt >v1/plot.png"),
    "imports": ([f"0:{PYTHON} 'import physics'; cat part1.nc"], "echo 1 | tee plot.py >part2.nc"),
    "viewer's folder": (["0:cat case/part*/mesh"], "mkdir case/VTK; echo 1 | tee case/VTK/mesh.vtk >case/README"),
    "folder twice on the path": ([f"0:{PYTHON} 'import os, sys; sys.path.insert(0, os.getcwd()); import json'; cat part1.nc"], "echo 1 >part2.nc"),
    "cleared folder": (["0:rm -f v1/case2_*.txt"], "echo 1 >v1/case1_final.txt"),
    "emptied folder": (["0:rm v1/*.txt"], "echo 1 >v1/case1_final.txt"),
    "polled folder": (["0:ls v1; ls v1; ls v1"], "echo 1 >v1/b.txt"),
    "made by another host": (["0:ls v1; test ! -d out; test ! -e mark", "1:mkdir out v1/b; touch mark v1/c.txt"], "true"),
    "output": (["1:echo 1 >result", "0:cat result", "1:cat result"], "echo 2 >result"),
    "written by mapping": ([f'0:{PYTHON} "{MAPS}; bytes[0] = 0"'], "echo new >input"),
    "written by link": (["0:ln input fort.10; cat fort.10", "1:echo more >>fort.10"], "true"),
    "replaced by the job": (["0:cat input", "1:mv v2/a.txt input"], "true"),
    "copied": (["0:ln input fort.10; cat fort.10 v1/*"], "cp input copy; mv copy input; cp -r v1 copy; rm -r v1; mv copy v1"),
}


@pytest.mark.parametrize("steps, change, named", REFUSED.values(), ids=REFUSED)
def test_a_resume_is_refused(next_run, steps, change, named):
    refused = resume_after(next_run, [*steps, "@a"], change)
    assert refused.wait() != 0 and f"{refused.folder}/{named}" in refused.stderr
    assert start(next_run, [*steps, "@a"], "--same-files", named, "--same-files", "input").wait() == 0


@pytest.mark.parametrize("steps, change", ACCEPTED.values(), ids=ACCEPTED)
def test_a_resume_goes_on(next_run, steps, change):
    assert resume_after(next_run, [*steps, "@a"], change).wait() == 0


@pytest.mark.parametrize("before, change, after, status", [
    ("test ! -e STOP", "touch STOP", "0:test -e STOP", 0),
    ("ls v1; ls v1; cat v1/*", "echo 1 >v1/b.txt", "0:ls v1", 0),
    ("echo v1/case2_*", "echo 1 >v1/case1.txt", "1:echo 2 >v1/case2.txt; cat v1/case2.txt", 0),
    ("echo v1/*.txt", "echo 1 >v1/b.txt", "1:cp v1/a.txt v1/a.result", 1),
    ("echo v1/*.txt", "echo 1 >v1/b.txt", "0:mv v1/a.txt done", 1),
    ("echo v1/*.txt", "echo 1 >v1/b.txt", "0:cat v1/a.txt; ls v1", 1),
    ("echo v1/*.txt", "echo 1 >v1/b.txt", "0:cat v1/*.txt", 0),
    ("echo v1/case2_*", "echo 1 >v1/case1.txt", "0:echo 2 >v1/case2.txt", 0),
    ("echo v1/*.txt", "echo 1 >v1/b.txt", "0:cp v1/a.txt v1/a.result", 1),
], ids=["stop file", "polled folder", "shared results", "read by another node", "filed away", "only counted", "taken up",
        "own shared results", "inputs beside results"])
def test_the_rest_of_the_run_tells_whether_an_addition_was_missed(next_run, before, change, after, status):
    assert resume_after(next_run, [f"0:{before}", "@a", after], change).wait() == status


def test_an_input_that_stays_mapped_through_a_checkpoint_is_compared_once_it_is_closed(next_run):
    steps = [f'0:{PYTHON} "{MAPS}; print(\'at a\', flush=True); os.system(\'until test -e a; do sleep 0.1; done\')"', "@b"]
    shell(next_run(), CASE)
    save_at(job := start(next_run, steps), "a")
    go_on(job, "a", "b")
    stop_at(job, "b")
    shell(job, "echo new >input")
    refused = start(next_run, steps)
    assert refused.wait() != 0 and f"{job.folder}/input" in refused.stderr


def test_what_the_job_has_done_since_the_checkpoint_is_nobody_elses_doing(next_run):
    steps = ["0:ln input fort.10; mv v2 run; cat fort.10 v1/* run/*; test ! -d out; test ! -e mark", "@a",
             "1:echo more >>fort.10; mv run v2; mkdir out; touch mark out/1 v1/b.txt", "@b"]
    shell(next_run(), CASE)
    save_at(job := start(next_run, steps), "a")
    go_on(job, "a", "b")
    kill_all(job)
    (job.folder / "b").touch()
    assert start(next_run, steps).wait() == 0


def test_a_folder_that_the_job_makes_again_after_a_rollback_is_its_own(next_run):
    steps = ["0:ls v1; test ! -d out", "@a", "0:mkdir out v1/step1.txt", "@b", "@c"]
    shell(next_run(), CASE)
    save_at(job := start(next_run, steps), "a")
    go_on(job, "a", "b")
    kill_rank(job, 0)
    go_on(job, "b", "c")
    stop_at(job, "c")
    assert start(next_run, steps).wait() == 0


def test_an_output_stays_the_jobs_own_when_a_link_takes_its_name_after_the_checkpoint(next_run):
    steps = ["1:test ! -e restart", "0:echo 1 >restart", "@a", "0:mv restart restart.1; ln -s restart.1 restart", "@b"]
    save_at(job := start(next_run, steps), "a")
    go_on(job, "a", "b")
    kill_all(job)
    (job.folder / "b").touch()
    assert start(next_run, steps).wait() == 0
