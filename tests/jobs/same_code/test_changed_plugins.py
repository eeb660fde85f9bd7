"""However a plugin is found, opened or stamped, a restarted job does not finish on another build."""

import os
import signal
import subprocess
import time

import pytest
from harness import tool
from rebuilding import RANKS, SOURCES, Model


@pytest.fixture
def model(job):
    model = Model(job)
    subprocess.run([tool("mpicc"), SOURCES / "plugin_user.c", "-ldl", "-o", "plugin_user"], cwd=job.folder, check=True)
    return model


def start(model, *arguments, **options):
    return model.start("./plugin_user", *arguments, flags=["--max-restarts", 1], **options)


def assert_a_restart_ends_naming(model, ranks, name):
    os.kill(ranks[1]["pid"], signal.SIGKILL)
    model.job.wait_until(lambda: not model.job.running() or len(model.job.records("running")) == 2 * RANKS,
                         "the job to end, or to run again")
    assert model.finish() == 127
    assert name in model.job.stderr


@pytest.mark.parametrize("mode", ["keep", "close"])
def test_a_plugin_may_be_stamped_by_a_clock_that_is_ahead(model, mode):
    os.utime(model.plugin, (time.time() + 3600,) * 2)
    ranks = start(model, "./plugin.so", mode)
    model.build_library(2, model.plugin)
    os.utime(model.plugin, (time.time() + 3600,) * 2)
    assert_a_restart_ends_naming(model, ranks, "plugin.so")


@pytest.mark.parametrize("mode", ["close", "early_close"])
def test_a_plugin_may_be_closed_before_the_next_mpi_call(model, mode):
    ranks = start(model, "./plugin.so", mode)
    model.build_library(2, model.plugin)
    assert_a_restart_ends_naming(model, ranks, "plugin.so")


@pytest.mark.parametrize("mode", ["keep", "close"])
def test_another_plugin_may_appear_earlier_in_the_search_path(model, mode):
    folder = model.job.folder
    (folder / "first").mkdir()
    ranks = start(model, "plugin.so", mode, env={"LD_LIBRARY_PATH": f"{folder}/first:{folder}"})
    model.build_library(2, folder / "first" / "plugin.so")
    assert_a_restart_ends_naming(model, ranks, "first/plugin.so")


@pytest.mark.parametrize("pattern", ["libwind.so.1.{}", "libwind-1.{}.so"])
def test_an_install_may_move_a_link_to_another_version(model, pattern):
    link = model.job.folder / "libwind.so"
    for version in (0, 1):
        model.build_library(version, link.with_name(pattern.format(version)))
    link.symlink_to(pattern.format(0))
    ranks = start(model, "./libwind.so", "early")
    link.unlink()
    link.symlink_to(pattern.format(1))
    assert_a_restart_ends_naming(model, ranks, pattern.format(1))


@pytest.mark.parametrize("mode", ["keep", "close", "early", "early_close"])
def test_an_unchanged_plugin_does_not_end_the_job(model, mode):
    os.kill(start(model, "./plugin.so", mode)[1]["pid"], signal.SIGKILL)
    model.wait_until_running()
    assert model.finish() == 0


def test_a_spawned_child_may_have_a_plugin_with_the_name_of_its_parents(model):
    model.build_library(2, model.job.folder / "package" / "plugin.so")
    subprocess.run([tool("mpicc"), SOURCES / "plugin_parent.c", "-ldl", "-o", "parent"], cwd=model.job.folder, check=True)
    model.job.start("./parent", ranks=1)
    assert model.job.wait() == 0
