"""A rollback leaves no host believing in the absence of what the job then makes again on another."""

import contextlib

import pytest
from harness.shared_folder import Mount
from protecting import kill_rank, needs_images
from protected_runs.test_protect_resuming import ON_DEMAND, STEPS, go_on, save_at

pytestmark = needs_images


@pytest.mark.parametrize("maker", [0, 1])
@pytest.mark.parametrize("making, using, result", [
    ("mkdir results", "echo made >results/part", "results/part"),
    ("mkdir results results/one", "echo made >results/one/part", "results/one/part"),
    ("echo made >data/mesh", "read line <data/mesh && echo $line >copy", "copy"),
    ("mkdir results", "cd results && echo made >part", "results/part"),
    ("echo made >data/mesh", "test -r data/mesh && echo made >copy", "copy"),
    ("echo 'echo made' >data/tool; chmod +x data/tool", "data/tool >copy", "copy"),
], ids=["folder", "nested", "file", "chdir", "access", "execve"])
def test_one_rank_makes_it_and_another_uses_it(job, maker, making, using, result):
    server, folder, a, b = (job.folder / name for name in ("server", "mounted", "a", "b"))
    (server / "data").mkdir(parents=True)
    folder.mkdir()
    with contextlib.ExitStack() as stack:
        mounts = [stack.enter_context(Mount(server, folder)) for _ in range(2)]
        stack.callback(job.close)
        job.plan(STEPS, f"@{a}", f"{maker}:{making}", f"{1 - maker}:{using}", f"@{b}",
                 ranks=2, nodes=2, flags=[*ON_DEMAND, "--wdir", folder])
        for node, mount in enumerate(mounts):
            job.start_node(node, prefix=mount.enter(job.folder))
        save_at(job, a)
        go_on(job, a, to=b)
        kill_rank(job, 0)
        b.touch()
        assert job.wait() == 0
    assert (server / result).read_text() == "made\n"
