"""Usage: python3 scripts/list_slow_tests.py build/reports/build-jobs.xml >tests/slow.txt

Lists the test functions that scripts/check leaves out, from a report of scripts/test.
"""

import sys
from xml.etree import ElementTree

QUICK_SECONDS_MAX = 5

slow = set()
for case in ElementTree.parse(sys.argv[1]).iter("testcase"):
    if float(case.attrib["time"]) > QUICK_SECONDS_MAX:
        module = case.attrib["classname"].rpartition(".")[2]
        slow.add(f"{module}.py::{case.attrib['name'].partition('[')[0]}")
print(*sorted(slow), sep="\n")
