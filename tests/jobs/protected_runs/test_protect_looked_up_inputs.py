"""What a job has learned by a look-up must hold when it goes on: that a file is missing, and where a link leads."""

import pytest
from protecting import needs_images
from test_protect_refusals import shell
from test_protect_resuming import ON_DEMAND, ON_DISK, STEPS, go_on, kill_all, save_at, stop_at
from test_protect_resuming import next_run  # noqa: F401

pytestmark = needs_images

TWO_YEARS = "mkdir old new; echo 1901 >old/year; echo 2001 >new/year; ln -s old data"


@pytest.mark.parametrize("looking", ["cat case/override", "test -f case/override || test -r case/override"], ids=["open", "stat and access"])
def test_a_resume_is_refused_for_an_input_that_was_missing(next_run, looking):
    def start(*flags):
        return next_run().start(STEPS, f"0:{looking}; true", "@a", flags=[*ON_DISK, *flags])

    stop_at(job := start(), "a")
    shell(job, "mkdir case; echo 2001 >case/override")
    refused = start()
    assert refused.wait() != 0 and f"has added {job.folder}/case/override" in refused.stderr
    assert start("--same-files", "case/override").wait() == 0


def test_signals_programs_caches_and_outputs_may_appear(next_run):
    def start():
        return next_run().start(STEPS, f"0:{looking}; true", "1:echo 1 >early", "@a", "1:echo 1 >late", "@b", ranks=2, nodes=2, flags=ON_DISK)

    looking = ("cat early late flag; rm -f status; for step in 1 2; do cat STOP polled; done; (PATH=$PWD/bin:$PATH; date; uname); "
               "/usr/bin/python3 -B -c 'import physics'")
    shell(next_run(), "mkdir bin; echo g=1 >physics.py")
    save_at(job := start(), "a")
    go_on(job, "a", "b")
    kill_all(job)
    shell(job, "echo now | tee status >STOP; touch flag polled b; cp /bin/date bin; echo '#!/bin/sh' >bin/uname; chmod +x bin/uname; "
               "/usr/bin/python3 -m compileall -q physics.py")
    assert start().wait() == 0


def test_an_output_that_the_undo_brings_back_is_no_added_input(next_run):
    def start():
        return next_run().start(STEPS, "1:! cat result", "0:echo 1 >result", "@a", "0:rm result", "@b", ranks=2, nodes=2, flags=ON_DISK)

    save_at(job := start(), "a")
    go_on(job, "a", "b")
    kill_all(job)
    (job.folder / "b").touch()
    assert start().wait() == 0


def test_a_file_that_is_looked_for_once_between_checkpoints_is_polled(next_run):
    def start():
        return next_run().start(STEPS, "0:! cat STOP", "@a", "0:! cat STOP", "@b", flags=ON_DISK)

    save_at(job := start(), "a")
    go_on(job, "a", "b")
    stop_at(job, "b")
    shell(job, "echo now >STOP")
    assert start().wait() == 0


@pytest.mark.parametrize("passing", ["cd data && cat year", "cd data", "cat $(realpath data)/year", "grep -r 1 data/"],
                         ids=["cd and read", "cd", "realpath", "open folder"])
def test_a_resume_is_refused_if_a_link_now_leads_to_another_folder(next_run, passing):
    def start(*flags):
        return next_run().start(STEPS, f"0:({passing})", "@a", flags=[*ON_DISK, *flags])

    shell(next_run(), TWO_YEARS)
    stop_at(job := start(), "a")
    shell(job, "ln -sfn new data")
    refused = start()
    assert refused.wait() != 0 and f"now leads to {job.folder}/new" in refused.stderr
    assert start("--same-files", "data").wait() == 0


def test_a_link_that_was_only_listed_may_change(next_run):
    def start():
        return next_run().start(STEPS, "0:ls -l; cat old/year $PWD/year", "@a", flags=ON_DISK)

    shell(next_run(), TWO_YEARS + "; echo 1 >year; ln -s . latest")
    stop_at(job := start(), "a")
    shell(job, "ln -sfn new data; ln -sfn new latest")
    assert start().wait() == 0


def test_a_link_may_lead_to_a_copy_of_its_folder(next_run):
    def start():
        return next_run().start(STEPS, "0:(cd data && cat year)", "@a", flags=ON_DISK)

    shell(next_run(), TWO_YEARS)
    stop_at(job := start(), "a")
    shell(job, "cp -r old staged; ln -sfn staged data")
    assert start().wait() == 0


@pytest.mark.parametrize("edit, changed", [("echo 2001 >old/year", "old/year"), ("ln -sfn new data", "data/year"), ("touch old/year", None)],
                         ids=["edited", "relinked", "touched"])
def test_a_rollback_compares_what_only_a_lost_node_had_read(job, edit, changed):
    shell(job, TWO_YEARS + "; echo 1 >own")
    save_at(job.start(STEPS, "@a", "2:cat own; echo 2 >own; cd data && cat year", "@b", ranks=3, nodes=3, flags=ON_DEMAND), "a")
    go_on(job, "a", "b")
    shell(job, edit)
    job.kill_nodes(2)
    (job.folder / "b").touch()
    if changed:
        assert job.wait() == 1 and f"has changed {job.folder}/{changed} since the job read it" in job.stderr
    else:
        assert job.wait() == 0
