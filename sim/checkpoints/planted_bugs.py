"""Shows that `tocsin-sim sweep checkpoints`, `notices` and `rounds` can fail: plants one bug at a time in a scratch copy of the protocol.

    planted_bugs.py [SEEDS [WORD]]     With WORD, only the bugs whose description has it.
"""

import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]

# A file in src/protocol/checkpoints, some text in it, and what replaces that.
BUGS = {
    "A version is confirmed before every node knows of its commit": (
        "memory_coordinator.cpp", "= step.job.committed;", "= step.watermarks.committed.id;"),
    "A layout is committed before its parity is complete": (
        "memory_coordinator.cpp", "step.job.encoded == layout.id", "true"),
    "A node's only copy is overwritten while the next version is being encoded": (
        "watermarks.cpp", "return version == in_memory.version;", "return version == encoding.version();"),
    "A rollback abandons nothing": ("watermarks.cpp", "return version > committed.version() &&", "return false &&"),
    "A rollback abandons the committed version too": (
        "watermarks.cpp", "return version > committed.version() &&", "return version >= committed.version() &&"),
    "A version is kept with too few nodes that have room": (
        "memory_coordinator.cpp", "refusing != nullptr && !has_enough", "false && !has_enough"),
    "The root decides before every node has reported": (
        "commit.cpp", "progress.node_count == view_.live().size()", "true"),
    "Reports from an earlier view count": ("commit.cpp", " && found->second.view == view_.number()", ""),
    "A small version has one copy besides its owner's": (
        "layout.cpp", "std::min(parity_count_max, others)", "std::min<std::size_t>(1, others)"),
    "Committed parity is dropped when the next encoding begins": (
        "watermarks.cpp", "layout > committed.id &&", "layout >= committed.id &&"),
    "A flush is confirmed before its files are written": (
        "flush_coordinator.cpp", "if (job.stage == FlushStage::begun || !is_covered) return false;",
        "step.watermarks.on_disk = job.flush;"),
    "A search does not wait for every disk's listing": (
        "search_coordinator.cpp", "if (!disk.is_stalled || (needs_all && disk.failure.empty())) return std::nullopt;",
        "continue;"),
    "A version that the job has gone back past is resumed": (
        "history.cpp", "if (version.stamp > branch.restored) return true;", ""),
    "A flush gets its commit record before every node knows that it is written": (
        "flush_coordinator.cpp", "= step.job.written}", "= step.watermarks.written}"),
    "Images are removed once a newer version is confirmed in memory": (
        "watermarks.cpp", "std::max(history.source, flush_to_supersede()).version", "in_memory.version"),
    "A version is resumed from a minority of its disks": (
        "search_coordinator.cpp", "!found.suffices_to_resume()", "false"),
    "A version is confirmed on a minority of the last one's disks": (
        "watermarks.cpp", "return older == confirmed ||", "return false &&"),
    "A version is confirmed on a minority of an interrupted flush's disks": (
        "watermarks.cpp", "older < flushing.flush", "false"),
    "A search does not use the parity on disk": (
        "search_coordinator.cpp", "order(step, flush, true, std::move(seats));", "return Outcome::failed;"),
    "A leaver is released before the others have taken over": (
        "hand_over.cpp", "!depends_on_leaver(step, committed)", "true"),
    "A leaver that holds only parity is released at once": (
        "hand_over.cpp", "(!std::ranges::binary_search(layout.without_parity, leaver.node) ||", "(false ||"),
    "A leaver is released before the flush": ("hand_over.cpp", "!disk_depends_on_leaver(step) ||", "true ||"),
    "A leaver's disk counts in the majority": ("flush_coordinator.cpp", "count_parts(job, leavers)", "count_parts(job, {})"),
    "A round goes on without the vote of a dead host's ranks": ("round.cpp", "if (agreed.lacks_ranks)", "if (false)"),
    "A round parks though a host has no room": ("round.cpp", "!holds(agreed, has_room) ||", ""),
    "A round saves though a host has not parked": ("round.cpp", "!holds(agreed, has_parked)", "false"),
    "A round publishes though a host has not saved": ("round.cpp", "!agreed.have_all_saved()", "false"),
    "A round that fails leaves the ranks parked": ("round.cpp", "postpone(stay_ != Stay::none)", "postpone(stay_ == Stay::halt)"),
    "A round ignores another host's loan": ("round.cpp", "holds(agreed, has_copied) ?", "true ?"),
    "A round ends a loan once this host has copied": ("round.cpp", "return vote(Step::agreeing_copied, 0);", "return confirm(true);"),
    "A round retries when a lent version loses a shard": ("round.cpp", "return fail(Task::roll_back);", "return postpone(true);"),
    "A round's hold outlasts the confirmation": ("round.cpp", "confirm(stay_ == Stay::hold)", "confirm(false)"),
    "A round halts and lets the ranks run": ("round.cpp", "is_parked && step_ == Step::resting", "is_parked"),
    "A round halts for a departure that came after the cut": ("round.cpp", "(halt_.precedes_departure || demanded.is_stopping)", "true"),
    "A round lets the job stop at a halt for a departure": ("round.cpp", "halt_.cause != Cause::departure ||", "true ||"),
    "A round's halt for a departure outlasts a stop": ("round.cpp", "step_ == Step::halted && demanded.is_stopping", "false"),
    "A round's halt outlasts the refusal of its stop": ("round.cpp", "demanded.stop_refusals != halt_.stop_refusals", "false"),
    "A round's halt outlasts that of another host": ("round.cpp", "demanded.ended_halt == stamp_", "false"),
    "A round does not hurry for a demand": ("round.cpp", "|| demanded.stamp > confirmed_", ""),
}

MAIN = """
#include <cstdio>
#include <cstdlib>
#include <exception>
#include "sim/checkpoints/rounds.hpp"
#include "sim/checkpoints/scenario.hpp"
int main(int, char** argv) {
  try {
    for (int more = 0; more < 100; ++more) tocsin::sim::run_rounds(100 * std::atoi(argv[1]) + more);
    tocsin::sim::run_checkpoints(std::atoi(argv[1]));
    tocsin::sim::run_notices(std::atoi(argv[1]));
  } catch (const std::exception& e) { std::puts(e.what()); return 1; }
}
"""


def compile_all(scratch, sources):
    for source in sources:
        subprocess.run(["c++", "-std=c++20", "-O1", "-DFMT_HEADER_ONLY", "-I", scratch, "-I", ROOT, "-I", ROOT / "src",
                        "-c", source], cwd=scratch, check=True)


def first_failure(scratch, seeds):
    subprocess.run(["c++", *scratch.glob("*.o"), "-o", "sweep"], cwd=scratch, check=True)
    for seed in range(1, seeds + 1):
        run = subprocess.run([scratch / "sweep", str(seed)], capture_output=True, text=True)
        if run.returncode != 0:
            return f"seed {seed}: {(run.stdout + run.stderr).strip()}"
    return f"passes {seeds} seeds"


def main():
    seeds = int(sys.argv[1]) if len(sys.argv) > 1 else 300
    with tempfile.TemporaryDirectory() as folder:
        scratch = Path(folder)
        protocol = shutil.copytree(ROOT / "src/protocol/checkpoints", scratch / "protocol/checkpoints")
        (scratch / "main.cpp").write_text(MAIN)
        compile_all(scratch, [*protocol.glob("*.cpp"), *(ROOT / "sim/checkpoints").glob("*.cpp"),
                              ROOT / "sim/scheduler.cpp", ROOT / "src/base/error.cpp", "main.cpp"])
        for description, (name, old, new) in BUGS.items():
            if sys.argv[2:] and sys.argv[2] not in description:
                continue
            source, built = protocol / name, (scratch / name).with_suffix(".o")
            text, original = source.read_text(), built.read_bytes()
            assert old in text, f"{name} no longer has {old!r}"
            source.write_text(text.replace(old, new))
            compile_all(scratch, [source])
            print(f"{description}: {first_failure(scratch, seeds)}", flush=True)
            source.write_text(text)
            built.write_bytes(original)


main()
