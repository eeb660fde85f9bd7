"""Sums up the reports that scripts/test has left in a folder, and fails if anything did."""

import sys
from collections import Counter
from pathlib import Path
from xml.etree import ElementTree


def outcome(case):
    if case.find("failure") is not None or case.find("error") is not None:
        return "failed"
    if (skipped := case.find("skipped")) is None:
        return "passed"
    return "known" if skipped.get("type") == "pytest.xfail" else "skipped"


def main(folder):
    counts = Counter()
    for report in sorted(folder.glob("*.xml")):
        for case in ElementTree.parse(report).iter("testcase"):
            result = outcome(case)
            counts[result] += 1
            if result in ("failed", "skipped"):
                reason = next((part.get("message") or "" for part in case), "").partition("\n")[0]
                print(f"{result} in {report.stem}: {case.get('name')}  {reason[:150]}")

    # A stage, such as the build, can fail without any failed test.
    broken = [path for path in folder.glob("*.status") if int(path.read_text()) != 0]
    failed = max(counts["failed"], len(broken))
    print(f"{counts['known']} tests of known issues failed, as expected")
    print(f"{counts['passed']} passed, {failed} failed, {counts['skipped']} skipped")
    return 1 if failed else 0


sys.exit(main(Path(sys.argv[1])))
