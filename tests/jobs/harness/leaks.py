"""The one leak that is libfabric's own, and that a sanitized job may therefore have.

A thread of the TCP provider (1.17) makes two records for each connection that it accepts, and nothing
in memory points to them until the peer speaks. Its stack has no names, so LeakSanitizer can only be
told to count all of libfabric's blocks apart. Any other block among those fails the test.
"""

import re
from pathlib import Path

BYTES_OF_A_SILENT_CONNECTION = 336 + 40


def options(environment):
    """What to add to the environment of a job."""
    if environment.get("TOCSIN_TRANSPORT") != "libfabric":
        return {}
    return {"LSAN_OPTIONS": f"suppressions={Path(__file__).with_suffix('.supp')}:print_suppressions=1"}


def check(errors):
    for blocks, size in re.findall(r"(\d+) +(\d+) libfabric\.so$", errors, re.MULTILINE):
        assert 2 * int(size) == int(blocks) * BYTES_OF_A_SILENT_CONNECTION, "an object of libfabric's was leaked"
