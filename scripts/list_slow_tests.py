"""Usage: python3 scripts/list_slow_tests.py build/reports/tests.xml >tests/slow.txt

Lists the slow tests in a report of scripts/test, with their seconds. They run first, and scripts/check leaves them out.
"""

import sys
from xml.etree import ElementTree

QUICK_SECONDS_MAX = 5
# Each case of these is another program.
LISTED_BY_CASE = ("test_units", "test_known_bugs")

slow: dict[str, int] = {}
for case in ElementTree.parse(sys.argv[1]).iter("testcase"):
    if (seconds := round(float(case.attrib["time"]))) > QUICK_SECONDS_MAX:
        module, test = case.attrib["classname"].rpartition(".")[2], case.attrib["name"]
        name = f"{module}.py::{test if module in LISTED_BY_CASE else test.partition('[')[0]}"
        slow[name] = max(seconds, slow.get(name, 0))
for name in sorted(slow):
    print(slow[name], name)
