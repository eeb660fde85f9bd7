"""One-sided communication on each kind of window, and promises 2, 3 and 18 for it."""

import subprocess

import pytest
from harness import program
from protecting import PROTECT, await_checkpoint, finish, kill_after_checkpoints, kill_nodes, needs_images

CREATED, ALLOCATED, DYNAMIC = range(3)

# Only a window that is allocated within one node is mapped by its members. The others use messages.
mapped_and_not = pytest.mark.parametrize("flavor, nodes", [(ALLOCATED, 1), (CREATED, 2)])
every_kind = pytest.mark.parametrize("flavor, nodes", [
    (ALLOCATED, 1), (CREATED, 1), (ALLOCATED, 2), (DYNAMIC, 2)])


@every_kind
def test_fences_and_groups_complete_accesses_of_every_size(run_scenario, flavor, nodes):
    run_scenario("one_sided", "active_target", flavor, ranks=4, nodes=nodes)


@pytest.mark.parametrize("scenario", ["active_target", "target_computes"])
def test_long_puts_go_straight_into_the_window_without_checksums(run_scenario, scenario):
    run_scenario("one_sided", scenario, CREATED, ranks=4, nodes=2, flags=["--checksums", "off"])


@every_kind
def test_a_target_outside_mpi_holds_up_no_passive_epoch(run_scenario, flavor, nodes):
    run_scenario("one_sided", "target_computes", flavor, ranks=4, nodes=nodes)


@mapped_and_not
def test_post_and_complete_do_not_wait_behind_unreceived_sends(run_scenario, flavor, nodes):
    run_scenario("one_sided", "epoch_behind_pending_sends", flavor, ranks=2, nodes=nodes)


@mapped_and_not
@pytest.mark.parametrize("are_readers, setter", [(1, 1), (1, 0), (0, 1), (0, 0)])
def test_ranks_that_keep_locking_starve_no_other(run_scenario, flavor, nodes, are_readers, setter):
    run_scenario("one_sided", "pollers_let_the_setter_in", flavor, are_readers, setter, ranks=6, nodes=nodes)


@mapped_and_not
def test_a_waiting_writer_does_not_deadlock_readers_that_wait_for_each_other(run_scenario, flavor, nodes):
    run_scenario("one_sided", "readers_pass_a_writer_that_must_wait", flavor, ranks=4, nodes=nodes)


@mapped_and_not
def test_threads_share_an_epoch(run_scenario, flavor, nodes):
    run_scenario("one_sided", "threads_share_an_epoch", flavor, ranks=4, nodes=nodes)


def test_the_progress_thread_shares_the_library_with_a_program_of_one(run_scenario):
    """Its name makes it run under ThreadSanitizer."""
    run_scenario("one_sided", "target_computes", CREATED, ranks=3, nodes=2)


def test_ranks_in_user_namespaces_of_their_own_share_a_window(run):
    contained = ["unshare", "--user", "--map-root-user"]
    if subprocess.run([*contained, "true"]).returncode != 0:
        pytest.skip("needs user namespaces")
    job = run(*contained, program("one_sided"), "active_target", ALLOCATED, ranks=3, nodes=1)
    assert job.status == 0 and len(job.records("passed")) == 3


def test_a_mapped_window_starts_nothing(run_scenario):
    run_scenario("one_sided", "mapped_window_starts_nothing", ALLOCATED, ranks=2, nodes=1)


@mapped_and_not
@pytest.mark.parametrize("microseconds", [300, 30_000])
def test_no_epoch_succeeds_on_what_a_dead_writer_left_half_done(run_scenario, flavor, nodes, microseconds):
    run_scenario("one_sided", "writer_dies", flavor, microseconds, ranks=4, nodes=nodes, deaths=1)


@mapped_and_not
def test_a_failed_request_leaves_its_buffer_alone(run_scenario, flavor, nodes):
    run_scenario("one_sided", "failed_requests_leave_their_buffers", flavor, 20_000, ranks=4, nodes=nodes,
                 deaths=1)


@mapped_and_not
def test_a_revoke_ends_every_wait_on_its_window_alone(run_scenario, flavor, nodes):
    run_scenario("one_sided", "revoke_ends_every_wait", flavor, ranks=6, nodes=nodes)


@needs_images
@pytest.mark.parametrize("flavor, nodes", [(ALLOCATED, 1), (CREATED, 3)])
def test_windows_go_back_with_a_protected_job(job, flavor, nodes):
    job.start(program("one_sided"), "counts_steps", flavor, ranks=6, nodes=nodes, flags=PROTECT)
    job.wait_for_output("^running", count=6)
    kill_after_checkpoints(job, [0, 5, 2])
    if nodes > 1:
        await_checkpoint(job)
        kill_nodes(job, 1)
    await_checkpoint(job)
    finish(job, ranks=6)
