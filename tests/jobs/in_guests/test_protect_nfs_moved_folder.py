"""A client's cache does not hide that another machine has taken the checkpoint folder away."""

from harness import HANG_LIMIT, program, tool
from protecting import needs_images

pytestmark = needs_images


def test_a_run_does_not_begin_afresh_once_the_server_has_moved_its_folder_to_another_disk(job, new_guests):
    def start():
        return job.launch(*guests.enter(1), tool("mpiexec"), "--protect", "--checkpoint-every", "1h", "--pause-tolerance", "25s",
                          "--checkpoint-dir", "/nfs3/saved", "--wdir", "/nfs3", "--run-id", "one", program("file_steps"), "@a")

    guests = new_guests(2).start_nfs()
    guests.run(1, "umount /nfs3; mount -t nfs -o vers=3,actimeo=3600 g0:/disk/export /nfs3")
    first = start()
    job.wait_for_output("^at a")
    guests.run(1, f"{tool('tocsin')} checkpoint --timeout {HANG_LIMIT}s")
    guests.run(0, "cd /disk/export; cp -a saved ../copy; rm -r saved; until [ -e .tocsin-undo-*/renamed ]; do sleep 0.1; done")
    guests.run(1, "pids=$(grep -lE '^(mpiexec|tocsin)' /proc/[0-9]*/comm | cut -d/ -f3); kill -STOP $pids; kill -KILL $pids; touch /nfs3/a")
    job.wait_for_exit(first)
    assert job.wait_for_exit(start()) == 1 and "add --adopt-files" in job.stderr
