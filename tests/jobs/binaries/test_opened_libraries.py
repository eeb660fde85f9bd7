"""A library that is opened with dlopen runs on our MPI, wherever its DT_RPATH leads."""

import shutil
import subprocess
import sysconfig

import pytest
from harness import SANITIZED, tool

SYSTEM = f"/usr/lib/{sysconfig.get_config_var('MULTIARCH')}"
IN_C = """#include <mpi.h>
int size(void) { int size; MPI_Init(0, 0), MPI_Comm_size(MPI_COMM_WORLD, &size), MPI_Finalize(); return size; }"""
IN_FORTRAN = """integer function world_size() bind(c, name="size")
include 'mpif.h'
call MPI_Init(ierror)
world_size = 1
call MPI_Allreduce(MPI_IN_PLACE, world_size, 1, MPI_INTEGER, MPI_SUM, MPI_COMM_WORLD, ierror)
call MPI_Finalize(ierror)
end"""
OPENS = """#include <dlfcn.h>
#include <stdio.h>
int main(int count, char** words) {
  void* library = dlopen(words[1], RTLD_NOW);
  if (!library) return puts(dlerror()), 0;
  return printf("%d\\n", ((int (*)(void))dlsym(library, "size"))()), 0;
}"""
PYTHON = ["/usr/bin/python3", "-c", "import ctypes, sys; print(ctypes.CDLL(sys.argv[1]).size())"]

pytestmark = pytest.mark.skipif(SANITIZED or not shutil.which("mpicc.openmpi") or not shutil.which("mpicc.mpich"),
                                reason="needs MPICH and Open MPI, and no sanitizer")


def rpath(folders):
    return f"-Wl,--disable-new-dtags,-rpath,{folders}"


def build(output, text, *flags, compiler="cc"):
    output.parent.mkdir(exist_ok=True)
    source = output.with_suffix(".f90" if "fort" in compiler else ".c")
    source.write_text(text)
    shared = ["-shared", "-fPIC"] if output.suffix == ".so" else []
    subprocess.run([compiler, source, *shared, "-o", output, *flags], check=True)
    return output


@pytest.mark.parametrize("flags", [[], ["--protect"]], ids=["plain", "protected"])
@pytest.mark.parametrize("compiler", ["mpicc.mpich", "mpicc.openmpi", "mpifort.mpich", "mpifort.openmpi"])
def test_an_extension_may_have_another_mpi_in_its_rpath(run, tmp_path, compiler, flags):
    extension = build(tmp_path / "model.so", IN_FORTRAN if "fort" in compiler else IN_C, rpath(SYSTEM), compiler=compiler)
    job = run(*PYTHON, extension, ranks=2, flags=flags)
    assert (job.status, job.stdout) == (0, "2\n2\n")


@pytest.mark.parametrize("owner", ["program", "extension", "library"])
def test_the_rpath_may_be_that_of_any_object_on_the_way(run, tmp_path, owner):
    """The program finds the extension by its own search path, and that finds a library, which uses MPI."""
    def search(name, folder):
        return rpath(f"$ORIGIN/{folder}:${{ORIGIN}}/../mpi") if name == owner else rpath(f"$ORIGIN/{folder}")

    (tmp_path / "mpi").mkdir()
    (tmp_path / "mpi/libmpich.so.12").symlink_to(f"{SYSTEM}/libmpich.so.12")
    build(tmp_path / "lib/libsolver.so", IN_C, search("library", "."), compiler="mpicc.mpich")
    build(tmp_path / "modules/model.so", "", f"-L{tmp_path}/lib", "-Wl,--no-as-needed", "-lsolver", search("extension", "../lib"))
    job = run(build(tmp_path / "bin/opens", OPENS, "-ldl", search("program", "../modules")), "model.so", ranks=2)
    assert (job.status, job.stdout) == (0, "2\n2\n")


def test_a_library_that_opens_another_keeps_its_own_search_path(run, tmp_path):
    build(tmp_path / "private/model.so", IN_C, rpath(SYSTEM), compiler="mpicc.mpich")
    driver = build(tmp_path / "driver.so", """#include <dlfcn.h>
        int size(void) { return ((int (*)(void))dlsym(dlopen("model.so", RTLD_NOW), "size"))(); }""",
                   "-ldl", "-Wl,--enable-new-dtags,-rpath,$ORIGIN/private")
    job = run(*PYTHON, driver, ranks=2)
    assert (job.status, job.stdout) == (0, "2\n2\n")


SUMS = """#include <mpi.h>
int size(void) {
  int size = 1, is_running;
  if (MPI_Initialized(&is_running), !is_running) MPI_Init(0, 0);
  return MPI_Allreduce(MPI_IN_PLACE, &size, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD), size;
}"""
AFTER_GLOBAL = ["/usr/bin/python3", "-c", """import ctypes, sys
mpi = ctypes.CDLL(sys.argv[1], ctypes.RTLD_GLOBAL)
print(sum(ctypes.CDLL(path).size() for path in sys.argv[2:]))
mpi.MPI_Finalize()"""]


@pytest.mark.parametrize("flags", [[], ["--protect"]], ids=["plain", "protected"])
@pytest.mark.parametrize("opened", ["libmpi.so", "libmpi.so.40", "libmpi_abi.so.1"])
def test_an_extension_keeps_its_interface_whichever_is_global(run, tmp_path, opened, flags):
    compilers = ["mpicc.openmpi", "mpicc.mpich", str(tool("mpicc_abi")), "mpicc.openmpi"]
    extensions = [build(tmp_path / f"model{index}.so", SUMS, "-Wl,-z,now" if index else "-Wl,-z,lazy", compiler=compiler)
                  for index, compiler in enumerate(compilers)]
    build(tmp_path / "libsolver.so", SUMS, compiler="mpicc.openmpi")
    indirect = build(tmp_path / "indirect.so", "", f"-L{tmp_path}", "-Wl,--no-as-needed", "-lsolver", rpath("$ORIGIN"))
    job = run(*AFTER_GLOBAL, opened, *extensions, indirect, ranks=2, flags=flags)
    assert (job.status, job.stdout) == (0, "10\n10\n")


@pytest.mark.parametrize("binding", ["include 'mpif.h'", "use mpi", "use mpi_f08"])
@pytest.mark.parametrize("opened, compiler", [("libmpi.so", "mpifort.openmpi"), ("libmpifort.so.12", "mpifort.openmpi"),
                                              ("libmpi.so.40", "mpifort.mpich"), ("libmpi_abi.so.1", "mpifort.mpich")])
def test_an_extension_in_fortran_keeps_its_interface(run, tmp_path, opened, compiler, binding):
    source = IN_FORTRAN.replace("call MPI_Finalize(ierror)", "").replace("include 'mpif.h'", binding)
    job = run(*AFTER_GLOBAL, opened, build(tmp_path / "model.so", source, compiler=compiler), ranks=2)
    assert (job.status, job.stdout) == (0, "2\n2\n")


@pytest.mark.parametrize("opened, compiler", [("libmpi.so", "mpicc.openmpi"), ("libmpi.so.12", "mpicc.openmpi"),
                                              ("libmpi.so.40", "mpicc.mpich"), ("libmpi.so.40", "mpicc.openmpi")])
def test_a_lazy_extension_keeps_its_interface_when_one_becomes_global_later(run, tmp_path, opened, compiler):
    program = build(tmp_path / "opens", OPENS.replace("RTLD_NOW);", "RTLD_LAZY);\n  dlopen(words[2], RTLD_NOW | RTLD_GLOBAL);"), "-ldl")
    job = run(program, build(tmp_path / "model.so", IN_C, "-Wl,-z,lazy", compiler=compiler), opened, ranks=2)
    assert (job.status, job.stdout) == (0, "2\n2\n")


def test_an_extension_that_names_no_mpi_keeps_the_global_one(run, tmp_path):
    """Even though a library that it needs names another."""
    build(tmp_path / "libsolver.so", IN_C.replace("int size(", "int unused("), compiler="mpicc.mpich")
    headers = subprocess.check_output(["mpicc.openmpi", "--showme:compile"], text=True).split()
    extension = build(tmp_path / "model.so", SUMS, *headers, f"-L{tmp_path}", "-Wl,--no-as-needed", "-lsolver", rpath("$ORIGIN"))
    job = run(*AFTER_GLOBAL, "libmpi.so.40", extension, ranks=2)
    assert (job.status, job.stdout) == (0, "2\n2\n")


def test_an_extension_that_needs_no_mpi_gets_none(run, tmp_path):
    extension = build(tmp_path / "plain.so", "", rpath(SYSTEM))
    job = run("/usr/bin/python3", "-c", "import ctypes, sys; ctypes.CDLL(sys.argv[1]); print(open('/proc/self/maps').read())", extension, ranks=2)
    assert job.status == 0 and "plain.so" in job.stdout and "/libmpi" not in job.stdout


@pytest.mark.parametrize("size", [0, 20, 100])
def test_a_damaged_library_gets_the_linkers_own_error(run, tmp_path, size):
    damaged = build(tmp_path / "damaged.so", "")
    damaged.write_bytes(damaged.read_bytes()[:size])
    command = [build(tmp_path / "opens", OPENS, "-ldl"), damaged]
    job = run(*command, ranks=2)
    assert (job.status, job.stdout) == (0, subprocess.check_output(command, text=True) * 2)


def build_tool_for_dlsym(tmp_path):
    """For it, the next definition of any name is ours."""
    return build(tmp_path / "tool.so", """#define _GNU_SOURCE
        #include <dlfcn.h>
        void* dlsym(void* library, const char* name) {
          void* (*real)(void*, const char*) = dlvsym(RTLD_NEXT, "dlsym", "GLIBC_2.2.5");
          void* volatile found = real(library, name);
          return found;
        }""", "-ldl")


def test_a_preloaded_tool_may_stand_in_for_dlsym(run, tmp_path):
    tool = build_tool_for_dlsym(tmp_path)
    extension = build(tmp_path / "model.so", IN_C, rpath(SYSTEM), compiler="mpicc.mpich")
    job = run("sh", "-c", f'LD_PRELOAD={tool}:$LD_PRELOAD exec "$@"', "sh", *PYTHON, extension, ranks=2)
    assert (job.status, job.stdout) == (0, "2\n2\n")


def test_commands_start_behind_a_tool_that_stands_in_for_dlsym(run, tmp_path):
    """Only the old posix_spawn gives a file without a #! line to a shell."""
    (tmp_path / "text").write_text("true\n")
    (tmp_path / "text").chmod(0o755)
    script = f"""if True:
        import ctypes, errno, os
        os.system("echo system")
        os.waitpid(os.posix_spawnp("echo", ["echo", "spawn"], os.environ), 0)
        try:
            os.posix_spawn("{tmp_path}/text", ["text"], os.environ)
        except OSError as error:
            print(errno.errorcode[error.errno], flush=True)
        ctypes.CDLL(None).execlp(b"env", b"env", b"echo", b"exec", None)"""
    job = run("sh", "-c", f'LD_PRELOAD={build_tool_for_dlsym(tmp_path)}:$LD_PRELOAD exec "$@"', "sh", PYTHON[0], "-c", script, ranks=1)
    assert (job.status, job.stdout.split()) == (0, ["system", "spawn", "ENOEXEC", "exec"])


def test_a_preloaded_tool_may_open_a_library_amid_its_first_call(run, tmp_path):
    """As a tracer of I/O does, which is not ready for another call until then."""
    tool = build(tmp_path / "tool.so", """#define _GNU_SOURCE
        #include <dlfcn.h>
        extern void _exit(int);
        static int is_starting;
        static void* real(const char* name) {
          if (is_starting++) _exit(9);
          if (!dlopen("backend.so", RTLD_NOW)) _exit(8);
          return is_starting = 0, dlsym(RTLD_NEXT, name);
        }
        #define WRAP(name) long name(long a, long b, long c, long d, long e, long f) { \\
          return ((long (*)(long, long, long, long, long, long))real(#name))(a, b, c, d, e, f); }
        WRAP(open) WRAP(close) WRAP(stat) WRAP(fstat) WRAP(access) WRAP(mmap) WRAP(munmap) WRAP(realpath) WRAP(readlink)""",
                 "-ldl", rpath("$ORIGIN"))
    build(tmp_path / "backend.so", "")
    reader = build(tmp_path / "reader", '#include <fcntl.h>\nint main(void) { return open("/dev/null", O_RDONLY) < 0; }')
    assert run("sh", "-c", f'LD_PRELOAD=$LD_PRELOAD:{tool} exec "$0"', reader, ranks=2).status == 0


def test_another_thread_may_open_libraries_meanwhile(run, tmp_path):
    """The program slows each walk over the loaded objects, so that the other thread's dlopen begins within one."""
    program = build(tmp_path / "program", """#define _GNU_SOURCE
        #include <dlfcn.h>
        #include <link.h>
        #include <pthread.h>
        #include <unistd.h>
        typedef int Visit(struct dl_phdr_info*, size_t, void*);
        static __thread Visit* visit;
        static __thread int is_slow;
        static _Atomic int is_done;
        static int slowly(struct dl_phdr_info* object, size_t size, void* data) { return usleep(2000), visit(object, size, data); }
        int dl_iterate_phdr(Visit* given, void* data) {
          visit = given;
          return ((int (*)(Visit*, void*))dlsym(RTLD_NEXT, "dl_iterate_phdr"))(is_slow ? slowly : given, data);
        }
        static void* churn(void* path) {
          while (!is_done) dlclose(dlmopen(LM_ID_BASE, path, RTLD_NOW)), usleep(100);
          return 0;
        }
        int main(int count, char** words) {
          pthread_t other;
          if (!dlopen("libmpi.so.12", RTLD_NOW) || pthread_create(&other, 0, churn, words[1])) return 2;
          is_slow = 1;
          void* extension = dlopen(words[2], RTLD_NOW);
          is_done = 1;
          return pthread_join(other, 0) || !extension;
        }""", "-ldl", "-pthread", "-rdynamic")
    extension = build(tmp_path / "model.so", IN_FORTRAN, rpath(SYSTEM), compiler="mpifort.mpich")
    assert run(program, build(tmp_path / "plain.so", ""), extension, ranks=2).status == 0


def test_the_only_rank_of_a_job_runs_on_our_mpi_too(run, tmp_path):
    prints_its_library = """#include <mpi.h>
        #include <stdio.h>
        int size(void) {
          char text[MPI_MAX_LIBRARY_VERSION_STRING];
          int length;
          return MPI_Init(0, 0), MPI_Get_library_version(text, &length), puts(text), MPI_Finalize();
        }"""
    job = run(*PYTHON, build(tmp_path / "model.so", prints_its_library, rpath(SYSTEM), compiler="mpicc.mpich"), ranks=1)
    assert job.status == 0 and "Tocsin" in job.stdout


def test_the_only_rank_of_a_job_fails_if_its_extension_needs_another_mpi(run, tmp_path):
    with_a_call_that_we_lack = IN_C + "\nvoid MPIR_Err_create_code(void); void* address = MPIR_Err_create_code;"
    job = run(*PYTHON, build(tmp_path / "model.so", with_a_call_that_we_lack, rpath(SYSTEM), compiler="mpicc.mpich"), ranks=1)
    assert (job.status, job.stdout) == (1, "") and "MPIR_Err_create_code" in job.stderr
