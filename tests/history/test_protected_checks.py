"""The checks of a protected job notice what they are meant to, in records that are made up."""

from protected import checks
from protected.records import Step


def step(number, began_ns, messages=7):
    return Step(0, number, began_ns, messages, 0, 0, 0, 1)


def saved(version, time_ns):
    return {"event": "checkpoint", "state": "saved", "version": version, "time_ns": time_ns}


def rollback(version, time_ns):
    return {"event": "rollback", "version": version, "time_ns": time_ns}


def test_a_wrong_step_counts_though_it_is_rolled_back():
    assert list(checks.same_steps([step(0, 1, messages=8), step(0, 2)], [step(0, 0)], "messages"))


def test_a_rollback_may_not_pass_a_confirmed_version():
    assert not list(checks.newest_version([[saved(1, 10), rollback(2, 20)]]))
    assert list(checks.newest_version([[saved(1, 10), saved(2, 20), rollback(1, 30)]]))


def test_only_steps_that_no_confirmed_version_holds_may_be_taken_again():
    events = [{"event": "agent_start", "time_ns": 0}, saved(1, 35), saved(2, 55), rollback(2, 70)]
    steps = [step(number, 10 * number + 1) for number in range(7)]
    assert not list(checks.confirmed_steps_stay([*steps, step(2, 80)], [events]))
    assert list(checks.confirmed_steps_stay([*steps, step(1, 80)], [events]))


def test_the_loss_of_a_node_explains_no_earlier_death_on_it():
    runs = [[{"event": "death", "node": 1, "pid": 9, "time_ns": 20}]]
    assert not list(checks.only_the_harmed_die(runs, set(), {(0, 1): 10}))
    assert list(checks.only_the_harmed_die(runs, set(), {(0, 1): 30}))
