"""On NFS, an open file that has lost its name counts as many links as it does unprotected, and leaves once it is closed."""

from harness import tool
from protecting import needs_images

pytestmark = needs_images

# A command removes or replaces each file, which is too large to be copied, while it is open here.
PROGRAM = """
import os, subprocess
for name, command in ("removed", "rm removed"), ("replaced", "echo new >draft; mv draft replaced"), ("new", "rm new"):
    file = os.open(name, os.O_RDWR | os.O_CREAT)
    subprocess.run(command, shell=True, check=True)
    before = os.fstat(file).st_nlink
    os.write(file, b"more"), os.fsync(file)
    print(name, before, os.fstat(file).st_nlink)
    os.close(file)
os.system("for try in $(seq 200); do ls -A | grep -q '^.nfs' || break; sleep 0.1; done; ls -A")
"""


def test_an_open_file_counts_no_link_of_the_journals(new_guests, tmp_path):
    (tmp_path / "count.py").write_text(PROGRAM)
    guests = new_guests(2).start_nfs()
    for version in 3, 4:
        plain, protected = (guests.run(1, f"""mkdir /nfs{version}/{version}{len(prefix)}; cd $_; truncate -s 1M removed replaced
                                              {prefix} /usr/bin/python3 -uS {tmp_path}/count.py 2>{tmp_path}/errors""")
                            for prefix in ["", f"{tool('mpiexec')} -n 1 --protect --checkpoint-every 1h"])
        assert protected == plain and plain.endswith("\nreplaced\n") and ".nfs" not in plain
