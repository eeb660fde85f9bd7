"""A saved run goes on with the code that it had mapped, whatever has been updated since (promises 17 and 23)."""

import os
import shutil
import subprocess
from pathlib import Path

import pytest
from harness import tool
from protecting import kill_rank, needs_images, tocsin

pytestmark = needs_images
needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="it mounts, or makes files of another user's")

FLAGS = ["--protect", "--checkpoint-every", "1h", "--checkpoint-dir", "saved"]
# Each argument is a gate. Behind it every rank prints what its program, its library and its plugin return.
MODEL = r"""
#include <dlfcn.h>
#include <locale.h>
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>
#include <wctype.h>
int library(void);
int main(int count, char** gates) {
  MPI_Init(&count, &gates);
  int rank, (*plugin)(void) = dlsym(dlopen("system/plugin.so", RTLD_NOW), "plugin");
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  setlocale(LC_CTYPE, "");
  while (*++gates) {
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 0) dprintf(1, "at %s\n", *gates);
    while (access(*gates, F_OK) != 0) usleep(5000);
    dprintf(1, "%s program=%d library=%d plugin=%d upper=%d\n", *gates, EDITION, library(), plugin(), towupper(0xe9));
  }
  return MPI_Finalize();
}
"""


class Site:
    """The folder `system` stands for one that an administrator updates."""

    def __init__(self, job):
        self.job, self.system, self.copies = job, job.folder / "system", job.folder / "saved/.tocsin-code"
        self.system.mkdir()
        self.env = {"TOCSIN_KEEP_RUNTIME": "1", "LD_LIBRARY_PATH": str(self.system), "LC_ALL": "C.utf8"}
        self.update_libraries(1)
        self.build(1)

    def compile(self, target, source, *flags):
        subprocess.run([tool("mpicc"), "-x", "c", "-", "-o", "new", *flags], input=source, text=True, cwd=self.job.folder, check=True)
        shutil.chown(self.job.folder / "new", self.job.folder.stat().st_uid)
        (self.job.folder / "new").replace(self.job.folder / target)

    def update_libraries(self, edition):
        for file, name in ("liblibrary.so", "library"), ("plugin.so", "plugin"):
            self.compile(f"system/{file}", f"int {name}(void) {{ return {edition}; }}", "-shared", "-fPIC")

    def build(self, edition, *flags):
        self.compile("model", MODEL, f"-DEDITION={edition}", "-Lsystem", "-llibrary", "-ldl", *flags)

    def start(self, *flags, wrapper=(), under=()):
        (self.job.folder / "events.jsonl").unlink(missing_ok=True)
        return self.job.start(*wrapper, "./model", "a", "b", "c", ranks=4, nodes=2, flags=[*FLAGS, *flags], under=under, env=self.env).launchers[-1]

    def stop_at(self, gate, *flags, **options):
        launcher = self.start(*flags, **options)
        self.job.wait_for_output(f"^at {gate}")
        launcher.terminate()
        assert self.job.wait_for_exit(launcher) == 85
        (self.job.folder / gate).touch()

    def finish(self, launcher):
        for gate in "abc":
            (self.job.folder / gate).touch()
        assert self.job.wait_for_exit(launcher) == 0
        assert self.job.records("c") == [{"program": 1, "library": 1, "plugin": 1, "upper": 0xC9}] * 4
        assert self.job.stdout.count("at a") == 1 and not self.copies.exists()

    def copies_of(self, name):
        original = (self.job.folder / name).read_bytes()
        return [path for path in self.copies.glob(f"*-{len(original)}") if path.read_bytes() == original]

    def copy_of(self, name):
        (copy,) = self.copies_of(name)
        return copy

    def told(self):
        return sorted(Path(line.split()[1]).name for line in self.job.stderr.splitlines() if "goes on with the old one" in line)


@pytest.fixture
def site(job):
    yield Site(job)
    shutil.rmtree(job.folder / "saved", ignore_errors=True)


@pytest.mark.parametrize("old, new", [("liblibrary.so.1.0", "liblibrary.so.1.1"), ("1/liblibrary.so", "2/liblibrary.so"),
                                      ("liblibrary-r1.so", "liblibrary-r2.so")])
def test_a_librarys_link_may_be_moved_to_a_new_edition(job, site, old, new):
    def install(name, edition):
        (site.system / name).parent.mkdir(exist_ok=True)
        site.compile(f"system/{name}", f"int library(void) {{ return {edition}; }}", "-shared", "-fPIC", "-Wl,-soname,liblibrary.so")
        (site.system / "liblibrary.so").unlink()
        (site.system / "liblibrary.so").symlink_to(name)

    install(old, 1)
    site.stop_at("a")
    install(new, 2)
    site.stop_at("b")
    assert "other editions of their libraries" in job.stderr
    site.finish(site.start())


@pytest.mark.parametrize("change", ["replaced", "overwritten", "removed"])
def test_a_run_goes_on_with_its_old_libraries_and_says_so_once(job, site, change):
    site.stop_at("a")
    assert site.copy_of("system/liblibrary.so")
    if change == "replaced":
        site.update_libraries(2)
    for path in site.system.iterdir():
        if change == "overwritten":
            path.write_bytes(Path("/bin/true").read_bytes())
        if change == "removed":
            path.unlink()
    site.stop_at("b")
    launcher = site.start()
    job.wait_for_output("^at c")
    kill_rank(job, 3)
    site.finish(launcher)
    assert site.told() == ["liblibrary.so", "plugin.so"]


@needs_root
def test_so_it_does_with_its_loader_its_c_library_its_locale_and_its_wrapper(job, site):
    loader, libc = (Path(subprocess.check_output(["cc", f"-print-file-name={name}"], text=True).strip()) for name in ("ld-linux-x86-64.so.2", "libc.so.6"))
    shutil.copytree("/usr/lib/locale/C.utf8", site.system / "lib/locale/C.utf8")
    site.env["LOCPATH"] = str(site.system / "lib/locale")
    updated = [Path(shutil.copy(path, site.system)) for path in (loader, libc, "/bin/sh")] + [site.system / "lib/locale/C.utf8/LC_CTYPE"]
    site.build(1, f"-Wl,--dynamic-linker={updated[0]}")
    wrapper = ["system/sh", "-c", '"$@"; exit', "sh"]
    for path in (site.system / "lib/locale").rglob("*"):
        os.chown(path, 0, 0)
    site.stop_at("a", wrapper=wrapper)
    for path in updated:
        path.with_name("new").write_bytes(path.read_bytes() + bytes(4096))
        path.with_name("new").chmod(0o755)
        os.chown(path.with_name("new"), 0, 0)
        path.with_name("new").replace(path)
    site.finish(site.start(wrapper=wrapper))
    assert site.told() == sorted(path.name for path in updated)


def test_a_plugin_that_is_replaced_while_the_job_runs_does_not_end_it_at_the_next_fault(job, site):
    launcher = site.start()
    job.wait_for_output("^at a")
    assert tocsin(job, "checkpoint").returncode == 0
    job.wait_until(lambda: site.copies_of("system/plugin.so"), "the copy")
    site.update_libraries(2)
    kill_rank(job, 0)
    site.finish(launcher)


def test_a_program_that_its_user_has_rebuilt_is_refused_until_the_old_one_is_asked_for(job, site):
    site.stop_at("a")
    site.build(2)
    assert job.wait_for_exit(site.start()) != 0 and f"add `--same-files {job.folder}/model`" in job.stderr and not site.told()
    site.stop_at("b", "--same-files", "model")
    site.finish(site.start())
    assert site.told() == ["model"]


@needs_root
def test_a_program_of_the_sites_is_not_refused(job, site):
    site.stop_at("a")
    site.build(2)
    os.chown(job.folder / "model", 65534, 65534)
    site.finish(site.start())
    assert site.told() == ["model"]


@pytest.mark.parametrize("flaw", ["is damaged", "is missing", "writable by nobody else"])
def test_an_unsound_copy_is_never_mapped(job, site, flaw):
    site.stop_at("a")
    copy = site.copy_of("system/plugin.so")
    sound = copy.read_bytes()
    site.update_libraries(2)
    if flaw == "is damaged":
        copy.write_bytes(sound.replace(b"plugin", b"plugon"))
    elif flaw == "is missing":
        copy.rename(job.folder / "aside")
    else:
        copy.chmod(0o770)
    assert job.wait_for_exit(site.start()) != 0 and flaw in job.stderr and copy.name in job.stderr and not job.records("a")
    if flaw == "is missing":
        (job.folder / "aside").rename(copy)
    copy.write_bytes(sound)
    copy.chmod(0o700)
    site.finish(site.start())


def test_a_damaged_or_purged_copy_is_made_again_while_the_original_is_there(job, site):
    site.stop_at("a")
    site.copy_of("system/liblibrary.so").unlink()
    copy = site.copy_of("system/plugin.so")
    copy.write_bytes(copy.read_bytes().replace(b"plugin", b"plugon"))
    site.stop_at("b")
    site.update_libraries(2)
    site.finish(site.start())


@needs_root
def test_a_folder_on_a_mount_that_forbids_running_code_will_do(job, site):
    site.stop_at("a")
    site.update_libraries(2)
    mount = ["unshare", "--mount", "sh", "-ec", 'mount --bind saved saved; mount -o remount,bind,noexec saved; exec "$@"', "sh"]
    site.stop_at("b", under=mount)
    site.finish(site.start(under=mount))


def test_with_a_folder_on_each_host_the_job_goes_round_one_that_has_lost_its_own(job, site):
    def start_hosts():
        flags = ["-n", 4, "--hosts", ",".join(job.hosts), "--key-file", job.folder / "key", "--wdir", job.folder, *FLAGS]
        return [job.launch("env", "-C", f"host{host}", tool("mpiexec"), *flags, "--node-index", host, job.folder / "model", "a", "b", "c",
                           env=site.env) for host in range(4)]

    job.plan(ranks=4, nodes=4)
    for host in range(4):
        (job.folder / f"host{host}").mkdir()
    launchers = start_hosts()
    job.wait_for_output("^at a")
    stop = job.launch(tool("tocsin"), "checkpoint", "--stop", "--key-file", "key", "--hosts", job.hosts[0], "--timeout", "1m")
    assert [job.wait_for_exit(launcher) for launcher in [stop, *launchers]] == [0, 85, 85, 85, 85]
    site.update_libraries(2)
    shutil.rmtree(job.folder / "host2/saved")
    launchers = start_hosts()
    for gate in "abc":
        (job.folder / gate).touch()
    assert [job.wait_for_exit(launcher) for launcher in launchers] == [0] * 4
    site.finish(launchers[0])
    assert "is missing on this host" in job.stderr and not list(job.folder.glob("host*/saved/.tocsin-code"))
