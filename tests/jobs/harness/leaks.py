"""The leaks that are libfabric's own, and that a sanitized job may therefore have.

The TCP provider (1.17) leaks each connection that it is still accepting when its endpoint closes:

| The peer                                  | What is left                                              |
|-------------------------------------------|-----------------------------------------------------------|
| has not spoken                            | A record of 336 bytes, which points to a handle of 40     |
| has sent a request, which is still queued | An `fi_info` of eleven blocks, which points to the handle |

One handle is sometimes not reported, and two are allowed for. An `fi_info` that the provider has given to us has ten blocks at most.

The provider's own thread makes them, and its stack has no names. So LeakSanitizer can only be told to
count all of libfabric's blocks apart. Any other block among those fails the test.
"""

import re
from pathlib import Path

RECORD_BYTES, HANDLE_BYTES = 336, 40
UNREPORTED_HANDLES = range(3)
INFO_BLOCKS, INFO_BYTES_WITHOUT_NAMES = 11, 616
# An fi_info has three names, each with a NUL: the provider's, the interface's and its network's.
BYTES_OF_NAMES = range(len("tcp lo 127.0.0.1/32 "), len("tcp eth0 198.18.200.250/32 ") + 1)


def options(environment):
    """What to add to the environment of a job."""
    if environment.get("TOCSIN_TRANSPORT") != "libfabric":
        return {}
    return {"LSAN_OPTIONS": f"suppressions={Path(__file__).with_suffix('.supp')}:print_suppressions=1"}


def are_unfinished_connections(blocks, size):
    for infos in range(blocks // INFO_BLOCKS + 1):
        other_blocks = blocks - infos * INFO_BLOCKS
        for records in range(other_blocks + 1):
            handles = other_blocks - records
            names = size - records * RECORD_BYTES - handles * HANDLE_BYTES - infos * INFO_BYTES_WITHOUT_NAMES
            if records + infos - handles in UNREPORTED_HANDLES and any(names == infos * each for each in BYTES_OF_NAMES):
                return True
    return False


def check(errors):
    for blocks, size in re.findall(r"(\d+) +(\d+) libfabric\.so$", errors, re.MULTILINE):
        assert are_unfinished_connections(int(blocks), int(size)), "an object of libfabric's was leaked"
