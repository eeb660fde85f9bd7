"""Unusual uses of recovery.h either work or are refused. See tests/programs/checkpoint_usage.c."""

import pytest
from harness import program

USAGE = program("checkpoint_usage")


def restored(job):
    return [record["version"] for record in job.records("restored")]


def test_a_restore_right_after_a_checkpoint_gives_that_checkpoint(run):
    job = run(USAGE, "restores_at_once", "", ranks=4, nodes=2)
    assert job.status == 0 and restored(job) == [1, 2, 3, 4]


def test_a_shard_with_a_long_list_of_blocks_reaches_the_store(run):
    assert run(USAGE, "has_many_blocks", "", ranks=3, nodes=3).status == 0


def test_a_last_checkpoint_that_has_no_room_for_its_copies_is_reported(run):
    job = run(USAGE, "saves_much", "saved", ranks=4, nodes=4,
              flags=["--checkpoint-memory", "5M", "--checkpoint-spill", "none"])
    assert job.status == 0 and "checkpoint 7 did not reach the disk: node" in job.stderr


def test_it_is_reported_after_a_recovery_with_no_restore_too(run):
    job = run(USAGE, "shrinks_at_the_end", "saved", ranks=4, nodes=4,
              flags=["--checkpoint-memory", "5M", "--checkpoint-spill", "none"])
    assert job.status == 0 and job.stderr.count("checkpoint 7 did not reach the disk") == 1


def test_two_restores_in_a_row_give_one_version_or_the_job_recovers(job):
    job.start(USAGE, "shrinks_in_two_steps", "", ranks=4, nodes=4, flags=["--checkpoint-memory", "5M", "--checkpoint-spill", "none"])
    job.wait_for_output("^restored version=7")
    job.kill_nodes(3)
    job.wait_until(lambda: job.events("eviction"), "the eviction")
    (job.folder / "go").touch()
    assert job.wait() == 0 and restored(job) == [-1, 7, -1]


def test_one_part_of_the_job_may_save_and_a_second_is_refused(run, tmp_path):
    refused = run(USAGE, "two_halves", tmp_path / "saved", ranks=4, nodes=2)
    assert refused.status == 3 and "on another communicator" in refused.stderr
    job = run(USAGE, "one_half", tmp_path / "saved", ranks=4, nodes=2)
    assert job.status == 0 and restored(job) == [1]


def test_the_last_checkpoint_on_a_derived_communicator_reaches_the_disk(run, tmp_path):
    assert [restored(run(USAGE, "on_derived", tmp_path / "saved", ranks=4, nodes=2)) for _ in range(2)] == [[-1], [20]]


def test_a_part_may_not_replace_what_the_whole_job_has_saved(run):
    job = run(USAGE, "whole_then_half", "saved", ranks=4, nodes=2)
    assert job.status == 3 and "on another communicator" in job.stderr


@pytest.mark.parametrize("usage", ["asks_again", "shrinks_and_asks_again"])
@pytest.mark.parametrize("victim", [0, 5])
def test_a_part_that_was_refused_does_not_get_the_series_in_a_recovery(run, usage, victim):
    assert run(USAGE, usage, "", victim, ranks=6, nodes=2).status == 0


def test_a_second_part_does_not_get_the_series_by_asking_first_after_a_restart(run):
    job = run(USAGE, "asks_first", "", ranks=4, nodes=2, flags=["--max-restarts", "1"])
    assert job.status == 0 and restored(job) == [1]


def test_a_rank_that_cannot_write_its_shard_is_replaced(run, tmp_path):
    job = run(USAGE, "cannot_write", "", ranks=4, nodes=2, flags=["--checkpoint-memory", "1K", "--checkpoint-spill", tmp_path])
    assert job.status == 0 and "cannot write a checkpoint" in job.stderr


def test_so_are_most_ranks_if_they_are_all_on_one_node(run, tmp_path):
    job = run(USAGE, "only_last_can_write", "", ranks=3, nodes=2, flags=["--checkpoint-memory", "1K", "--checkpoint-spill", tmp_path])
    assert job.status == 0 and "cannot write a checkpoint" in job.stderr


def test_a_spill_folder_that_fails_all_ranks_costs_only_that_checkpoint(run, tmp_path):
    job = run(USAGE, "none_can_write", "", ranks=4, nodes=2, flags=["--checkpoint-memory", "1K", "--checkpoint-spill", tmp_path])
    assert job.status == 0 and len(job.events("start")) == 4


def test_spawned_processes_keep_the_series_or_share_it_but_never_take_it(run):
    refused = run(USAGE, "spawns", "", "parents,children", ranks=2, nodes=2)
    assert refused.status == 3 and "on another communicator" in refused.stderr and restored(refused) == [-1]
    alone = run(USAGE, "spawns", "", "children", ranks=2, nodes=2)
    assert alone.status == 0 and restored(alone) == [-1]
    merged = run(USAGE, "spawns", "", "parents,merged", ranks=2, nodes=2)
    assert merged.status == 0 and sorted(restored(merged)) == [-1, 7]


def test_a_spawned_process_is_not_replaced_by_one_without_parents(run):
    job = run(USAGE, "spawns", "", "a child dies", ranks=2, nodes=2)
    assert job.status != 0 and "a process that MPI_Comm_spawn started has died" in job.stderr


def test_a_spawned_process_is_not_replaced_by_its_parents_either(run):
    job = run(USAGE, "only_child", "", ranks=2, nodes=2)
    assert job.status != 0 and "a process that MPI_Comm_spawn started has died" in job.stderr


def test_the_ranks_of_a_node_must_name_one_folder(run, tmp_path):
    def run_in_own_directories(folder):
        script = f'mkdir -p {tmp_path}/run.$TOCSIN_RANK && cd {tmp_path}/run.$TOCSIN_RANK && exec "$@"'
        return run("sh", "-c", script, "sh", USAGE, "saves_little", folder, ranks=4)

    refused = run_in_own_directories("saved")
    assert refused.status == 3 and "have named different folders" in refused.stderr
    assert [restored(run_in_own_directories("../saved")) for _ in range(2)] == [[-1], [7]]


def test_ranks_that_share_an_id_must_hold_the_same_bytes(run):
    job = run(USAGE, "shares_a_block", "", ranks=5, nodes=2)
    assert job.status == 3 and "ranks 1 and 4 hold different bytes in block -1" in job.stderr
    assert [record["version"] for record in job.records("saved")] == [1, 2]
