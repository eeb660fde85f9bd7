"""`tocsin report`, with its page opened in headless Chromium."""

import json
import os
import random
import shutil
import signal
import subprocess

import pytest
from harness import HANG_LIMIT, program, tool
from selenium import webdriver
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.common.by import By
from selenium.webdriver.common.keys import Keys

FLAGS = """--headless --disable-gpu --disable-quic --no-first-run --disable-background-networking
    --disable-component-update --disable-sync --disable-dev-shm-usage --window-size=1120,900""".split()


@pytest.fixture(scope="module")
def browser():
    options = webdriver.ChromeOptions()
    options.binary_location = shutil.which("chromium")
    options.set_capability("goog:loggingPrefs", {"browser": "ALL"})
    for flag in FLAGS + (["--no-sandbox"] if os.geteuid() == 0 else []):
        options.add_argument(flag)
    with webdriver.Chrome(service=Service(shutil.which("chromedriver")), options=options) as driver:
        yield driver


def report(*words):
    return subprocess.run([tool("tocsin"), "report", *words], capture_output=True, text=True,
                          timeout=HANG_LIMIT)


@pytest.fixture
def show(browser, tmp_path):
    """Opens the report of some logs, and returns its text. Any error in the console fails the test."""

    def open_report(*logs):
        assert report(*logs, "-o", tmp_path / "report.html").returncode == 0
        browser.get((tmp_path / "report.html").as_uri())
        assert browser.execute_script("return performance.getEntriesByType('resource').length") == 0
        return browser.find_element(By.TAG_NAME, "main").text

    yield open_report
    assert browser.get_log("browser") == []


def count(browser, selector):
    return browser.execute_script("return document.querySelectorAll(arguments[0]).length", selector)


def line(seconds, node, event, cause="", **details):
    fields = {"time_ns": 1_800_000_000 * 10**9 + round(seconds * 1e9), "node": node, "event": event}
    return json.dumps({**fields, "cause": cause, **details}, separators=(",", ":")) + "\n"


def node_log(node, nodes, name="h{}"):
    """One node's log of ten hours. Node 7 falls silent at 7,200 s, 100 s after a checkpoint."""
    yield line(0, node, "agent_start", name=name.format(node), node_count=nodes, rank_count=4 * nodes)
    if node == 0:
        for version in range(1, 72):
            yield line(100 * version, 0, "checkpoint", version=version, state="in_memory")
        yield line(50, 0, "suspicion", subject=3)
        yield line(51.5, 0, "suspicion_cleared", subject=3)
        yield line(7201, 0, "suspicion", subject=7)
        yield line(7204.5, 0, "repair", policy="repair", ranks=[28], new_nodes=[9], size=4 * nodes)
        yield line(7205, 0, "checkpoint", version=71, state="restored")
    if node != 7:
        delay = random.Random(node).uniform(0, 0.004) if node else 0
        yield line(7204 + delay, node, "eviction", "it fell silent", subject=7, ranks=[28, 29, 30, 31])
        yield line(7204.001 + delay, node, "revoke", group=0, epoch=1)
        yield line(36000, node, "agent_end", status=0)


def write_logs(folder, nodes, **options):
    paths = [folder / f"{node}.jsonl" for node in range(nodes)]
    for node, path in enumerate(paths):
        path.write_text("".join(node_log(node, nodes, **options)))
    return paths


def test_a_real_job_that_loses_a_rank_and_then_a_node(job, show, browser):
    def wait_for(state, times):
        job.wait_until(lambda: [e["state"] for e in job.events("checkpoint")].count(state) >= times, state)

    job.start(tool("flood"), "--grid", "64x64", "--steps", 10**6, "--step-ms", 2, ranks=12, nodes=6)
    wait_for("in_memory", 1)
    job.kill_rank(3)
    wait_for("restored", 1)
    job.wait_until(lambda: 4 in {event["node"] for event in job.events("death_notice")}, "node 4 to log that death")
    job.kill_nodes(4)
    wait_for("restored", 2)
    job.launchers[0].send_signal(signal.SIGINT)
    job.wait()

    text = show(job.folder / "events.jsonl")
    assert count(browser, "details") == 2
    for phrase in ["with status 130", "Rank 3 on", "was killed by SIGKILL", "Ranks 8–9 were lost",
                   "The last survivor is told", "Repaired, with 12 ranks", "Running again"]:
        assert phrase in text
    assert (count(browser, "#incident-1 .reached"), count(browser, "#incident-1 .crashed")) == (6, 1)
    assert (count(browser, "#incident-2 .reached"), count(browser, "#incident-2 .lost")) == (5, 1)


def test_a_real_job_in_which_nothing_fails(run, show):
    job = run(program("hangs"), "allreduce", ranks=4, nodes=2)
    assert "The job finished, and nothing failed" in show(job.folder / "events.jsonl")


def test_a_real_job_that_is_restarted_and_then_fails(run, show, browser):
    job = run("sh", "-c", '[ $TOCSIN_RANK != 3 ] || kill -SEGV $$', ranks=4, nodes=2, flags=["--max-restarts", 1])
    text = show(job.folder / "events.jsonl")
    for phrase in ["The job failed", "All ranks were started again", "The job did not recover"]:
        assert phrase in text
    assert count(browser, "details") == 2


def test_a_thousand_nodes(show, browser, tmp_path):
    text = show(*write_logs(tmp_path, 1000))
    for phrase in ["survived 1 failure", "h7 fell silent", "1 min 45 s lost", "detecting 4.00 s",
                   "work done again 1 min 40 s", "h3 went quiet once, for 2.50 s"]:
        assert phrase in text
    assert (count(browser, ".map div"), count(browser, ".reached")) == (1000, 999)
    browser.find_element(By.TAG_NAME, "input").send_keys(Keys.HOME)
    assert 0 < count(browser, ".reached") < 10


def test_a_real_job_that_moves_its_ranks_off_a_node(run, show):
    job = run(program("checkpoints"), "steps=50", "sick=step:5:1", ranks=4, nodes=2)
    text = show(job.folder / "events.jsonl")
    assert "Nodes that were given no more ranks" in text and "one was killed by SIGILL" in text


def test_long_waits_for_one_thing_are_listed_together(show, tmp_path):
    lines = [line(0, 0, "agent_start", name="h0", node_count=300), line(90, 0, "agent_end", status=0)]
    lines += [line(20, node, "wait", "./model to start", **{"for": "program"}) for node in range(300)]
    lines += [line(40 + node, 0, "wait", f"a link to node {node}", **{"for": "link"}) for node in range(25)]
    (tmp_path / "waits").write_text("".join(lines))
    text = show(tmp_path / "waits")
    for phrase in ["finished, after a long wait", "and 297 more waited for ./model to start",
                   "h0 waited for a link to node 18,", "And 6 more waits"]:
        assert phrase in text


def test_logs_that_are_missing_or_cut_short(show, tmp_path):
    paths = write_logs(tmp_path, 12)
    for path in paths:
        path.write_text(path.read_text()[:-20] + "\0" * 100)
    text = show(*paths[:-2])
    for phrase in ["The logs end before the job does", "node 7 fell silent", "10 lines could not be read",
                   "no log from node 7, node 10 and node 11"]:
        assert phrase in text


def test_a_log_may_begin_and_end_anywhere(show, tmp_path):
    lines = sorted(text for node in range(9) for text in node_log(node, 9))[-35:]
    for cut in range(1, len(lines), 2):
        for part in (lines[:cut], lines[cut:]):
            (tmp_path / "part").write_text("".join(part))
            assert "About the logs" in show(tmp_path / "part")


def test_clocks_that_disagree_are_set_by_the_shrink(show, tmp_path):
    lines = [line(10, 0, "death", "was killed by SIGKILL", rank=0, process="0.0.0")]
    for node, error in enumerate([0, 0.3, -0.2]):
        lines += [line(10.001 + node / 1000 + error, node, "death_notice", rank=0, process="0.0.0"),
                  line(10.005 + error, node, "revoke", group=0, epoch=1),
                  line(10.008 + error, node, "agreement", "shrink", group=0, epoch=1, sequence=0)]
    (tmp_path / "skewed").write_text("".join(lines))
    text = show(tmp_path / "skewed")
    assert "clocks disagreed" in text and "8.0 ms lost" in text


def test_only_the_last_of_the_runs_in_a_file_is_shown(show, tmp_path):
    again = [line(40000, 0, "agent_start", name="h0", node_count=1), line(40001, 0, "agent_end", status=0)]
    (tmp_path / "both").write_text("".join([*node_log(0, 12), *again]))
    text = show(tmp_path / "both")
    assert "nothing failed" in text and "earlier runs" in text


def test_all_jobs_of_a_run_are_shown(show, tmp_path):
    def later_job(start, *lines):
        return [line(start, 0, "agent_start", name="h0", node_count=8), *lines]

    first = [text for text in node_log(0, 12) if "agent_end" not in text]
    refused = later_job(9000, line(9001, 0, "agent_end", status=1))
    last = later_job(90000, line(90002, 0, "checkpoint", version=71, state="restored"),
                     line(90100, 0, "eviction", "it fell silent", subject=7, ranks=[28]),
                     line(90101, 0, "checkpoint", version=71, state="restored"),
                     line(93600, 0, "accounts", "the run has taken 3h00m"), line(93600, 0, "agent_end", status=0))
    (tmp_path / "all").write_text("".join([*first, *refused, *last]))
    text = show(tmp_path / "all")
    assert "survived 2 failures" in text and "earlier runs" not in text and "between jobs" in text
    assert text.count("Resumed at") == 2 and "The run has taken 3h00m" in text and "RAN FOR\n3 h" in text


def test_text_in_a_log_is_never_markup(show, browser, tmp_path):
    text = show(*write_logs(tmp_path, 10, name="</script><img src=x><!--{}"))
    assert "</script><img src=x><!--7 fell silent" in text and count(browser, "img") == 0


def test_a_file_without_events_is_refused_and_a_log_is_never_overwritten(tmp_path):
    (tmp_path / "other").write_text('[1]\n{"time_ns":"x"}\nhello\n')
    assert "--events" in report(tmp_path / "other", "-o", tmp_path / "page").stderr
    assert "would overwrite" in report(tmp_path / "other", "-o", tmp_path / "other").stderr


def test_the_node_that_the_others_waited_for_is_named(job, show):
    job.start(program("stops_progressing"), "lags", ranks=3, nodes=3)
    job.wait_until(lambda: len({event["node"] for event in job.events("busy")}) == 3, "each node's first period")
    (job.folder / "stop").touch()
    assert job.wait() == 0
    name = next(event["name"] for event in job.events("agent_start") if event["node"] == 1).lower()
    text = show(job.folder / "events.jsonl").lower()
    assert f"nodes that the others waited for\n{name}, for 10" in text and text.count("it is slow") == 1
