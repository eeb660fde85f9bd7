"""The harness tells libfabric's own leaks from ours. Each row was measured on libfabric 1.17's TCP provider."""

import pytest
from harness import leaks


def report(blocks, size):
    return f"Suppressions used:\n  count      bytes template\n{blocks:7} {size:10} libfabric.so\n"


@pytest.mark.parametrize("blocks, size", [(2, 376), (7, 1464), (24, 1352), (456, 25688)],
                         ids=["silent", "four silent, three handles", "two queued", "38 queued"])
def test_a_connection_that_was_being_accepted_may_leak(blocks, size):
    leaks.check(report(blocks, size))


@pytest.mark.parametrize("blocks, size", [(7, 49656), (7, 49880), (4, 712), (6, 584), (10, 628), (80, 5024)],
                         ids=["endpoint", "queue", "address table", "hints", "provider", "offers"])
@pytest.mark.parametrize("beside", [(0, 0), (2, 376), (24, 1352)], ids=["alone", "beside silent", "beside queued"])
def test_no_object_of_ours_may_leak(blocks, size, beside):
    for count in range(1, 21):  # As if one leaked at each death.
        with pytest.raises(AssertionError):
            leaks.check(report(count * blocks + beside[0], count * size + beside[1]))
