"""Checks the records of history-client against docs/promises.md. It reads no clock.

Each check takes a Record, and yields a sentence for each violation. Order between processes comes
only from what they did together: eras, rounds, and the count of calls on a communicator. An era is the
life of one communicator from tocsin_start or tocsin_recover.
"""

from . import checkpoints, collectives, determinism, failures, messages
from .records import Record

CHECKS = {
    "no hang": failures.no_hang,
    "one job": failures.one_job,
    "only the harmed die": failures.only_the_harmed_die,
    "no false death": failures.no_false_death,
    "no untold death": failures.no_untold_death,
    "no false revoke": failures.no_false_revoke,
    "revoked for good": failures.revoked_for_good,
    "no other error": failures.no_other_error,
    "untouched buffers": failures.untouched_buffers,
    "right messages": messages.right_messages,
    "nothing from the dead": messages.nothing_from_the_dead,
    "right collectives": collectives.right_collectives,
    "uniform errors": collectives.uniform_errors,
    "right groups": collectives.right_groups,
    "uniform agreement": collectives.uniform_agreement,
    "honest agreement": collectives.honest_agreement,
    "whole checkpoints": checkpoints.whole_checkpoints,
    "confirmed checkpoints": checkpoints.confirmed_checkpoints,
    "same bits": determinism.same_bits,
    "same program": determinism.same_program,
}


def violations(record):
    """The violations, by the name of each check that found any."""
    found = {name: list(check(record)) for name, check in CHECKS.items()}
    return {name: sentences for name, sentences in found.items() if sentences}


def describe(found, most=4):
    lines = []
    for name, sentences in found.items():
        lines += [f"VIOLATED: {name} ({len(sentences)} times)", *(f"  {s}" for s in sentences[:most])]
    return "\n".join(lines)


__all__ = ["CHECKS", "Record", "describe", "violations"]
