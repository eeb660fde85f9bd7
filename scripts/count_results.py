"""Sums up the reports that scripts/test or scripts/campaign has left in a folder, and fails if anything did."""

import os
import sys
from collections import Counter
from pathlib import Path
from xml.etree import ElementTree

# How many tests may be skipped in every stage, on a machine where the tests run as root. Without this
# limit, a missing daemon or a broken fixture would skip hundreds of them, and the run would pass.
# Tests that run only with --full are left out on every machine, on purpose, and so do not count.
NEVER_RUN_MAX = 20


def outcome(case: ElementTree.Element) -> str:
    if case.find("failure") is not None or case.find("error") is not None:
        return "failed"
    if (skipped := case.find("skipped")) is None:
        return "passed"
    return "known" if skipped.get("type") == "pytest.xfail" else "skipped"


def reason(case: ElementTree.Element) -> str:
    return next((part.get("message") or "" for part in case), "").partition("\n")[0][:150]


def main(folder: Path) -> int:
    counts: Counter[str] = Counter()
    skip_reasons: dict[str, str] = {}
    has_run: set[str] = set()
    needs_full: set[str] = set()
    failures: list[str] = []
    for report in sorted(folder.glob("*.xml")):
        for case in ElementTree.parse(report).iter("testcase"):
            name = f"{case.get('classname')}.{case.get('name')}"
            result = outcome(case)
            counts[result] += 1
            if result == "skipped":
                skip_reasons[name] = reason(case)
                if "--full" in skip_reasons[name]:
                    needs_full.add(name)
            else:
                has_run.add(name)
            if result == "failed":
                failures.append(f"failed in {report.stem}: {name}  {reason(case)}")
                failures += [f"  {clue.get('name')}: {clue.get('value')}" for clue in case.iter("property")]

    print(f"{len(needs_full - has_run)} long tests are left to scripts/campaign")
    never_run = sorted(skip_reasons.keys() - has_run - needs_full)
    for name in never_run:
        print(f"skipped in every stage: {name}  {skip_reasons[name]}")
    has_skipped_too_many = os.geteuid() == 0 and len(never_run) > NEVER_RUN_MAX
    if has_skipped_too_many:
        print(f"{len(never_run)} tests never ran, and at most {NEVER_RUN_MAX} may be left out")

    for line in failures:
        print(line)
    # A stage, such as the build, can fail without any failed test.
    broken = [path for path in folder.glob("*.status") if int(path.read_text()) != 0]
    failed = max(counts["failed"], len(broken), has_skipped_too_many)
    print(f"{counts['known']} tests of known issues failed, as expected")
    print(f"{counts['passed']} passed, {failed:d} failed, {counts['skipped']} skipped")
    return 1 if failed else 0


sys.exit(main(Path(sys.argv[1])))
