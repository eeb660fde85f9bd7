"""Adds to rig.py: a host file with racks, disks that can be wiped, and hosts that are started through a real sshd."""
from rig import *

SOURCE = pathlib.Path(os.environ.get("TOCSIN_SOURCE", BIN.parent.parent))
DAEMONS = SOURCE / "build/daemons"
SSHD = shutil.which("sshd", path=f"/usr/sbin:{DAEMONS}/usr/sbin")


class Pool(Rig):
    racks, has_sshd = {}, False

    def build(self):
        super().build()
        for h in range(self.count):
            self.shell(h, "ip neigh add 198.18.0.250 lladdr 02:00:00:00:00:01 dev eth0 nud permanent")
        self.shell(-1, "ip -batch -", "".join(f"neigh add {a} lladdr 02:00:00:00:01:{h:02x} dev net nud permanent\n" for h, a in enumerate(self.address)))

    def host_file(self, among):
        path = self.folder / f"hosts.{'-'.join(map(str, among))}"
        if not path.exists():
            path.write_text("".join(self.address[h] + (f" rack={self.racks[h]}" if h in self.racks else "") + "\n" for h in among))
        return path

    def start(self, hosts, *flags, among=None):
        among = list(range(self.listed)) if among is None else among
        for h in hosts:
            place = ["--node-index", among.index(h)] if h in among else ["--rack", self.racks[h]] if h in self.racks else []
            self.launch(h, [*self.as_user(h), BIN / "mpiexec", "--hostfile", self.host_file(among), "--port", PORT, "--bind-to", "none",
                            "--events", self.folder / f"events.{self.run}.{h}", *place, "--key-file", self.folder / "key", *flags, *self.command])

    def wipe(self, hosts):
        for h in hosts:
            self.shell(h, f"find {self.local} -mindepth 1 -delete")

    def prepare_ssh(self):
        self.need(SSHD and shutil.which("ssh"), "no ssh or sshd")
        home = self.folder / "home"
        home.mkdir()
        for key in ("host_key", "user_key"):
            subprocess.run(["ssh-keygen", "-q", "-t", "ed25519", "-N", "", "-f", home / key], check=True)
        (home / "passwd").write_text(f"root:x:0:0::/:/bin/sh\nuser:x:{USER.pw_uid}:{USER.pw_gid}::{home}:/bin/sh\n")
        (home / "sshd_config").write_text(f"Port 2222\nHostKey {home}/host_key\nAuthorizedKeysFile {home}/user_key.pub\nStrictModes no\nUsePAM no\nPidFile none\nMaxStartups 100\nKexAlgorithms curve25519-sha256\n")
        (home / "ssh_config").write_text(f"Port 2222\nIdentityFile {home}/user_key\nStrictHostKeyChecking no\nUserKnownHostsFile /dev/null\nLogLevel ERROR\n")
        subprocess.run(["chown", "-R", f"{USER.pw_uid}:{USER.pw_gid}", home], check=True)
        for h in range(-1, self.count):
            self.shell(h, f"mount --bind {home}/passwd /etc/passwd")
        self.has_sshd, self.daemons = True, {}
        self.boot(range(self.count))

    def boot(self, hosts):
        """Starts sshd on hosts that are off, and plugs them in."""
        for h in hosts:
            command = [*self.as_user(h), f"LD_LIBRARY_PATH={DAEMONS}/usr/lib/x86_64-linux-gnu", SSHD, "-D", "-e", "-f", self.folder / "home/sshd_config"]
            self.daemons[h] = subprocess.Popen([str(w) for w in command], stdin=subprocess.DEVNULL, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE)
        for h in hosts:
            self.need(b"listening" in self.daemons[h].stderr.readline(), "sshd did not start")
            self.daemons[h].stderr.close()
        self.plug(hosts, True)

    def start_by_ssh(self, *flags, among=None):
        """The launcher runs on the switch, as job -1."""
        if not self.has_sshd:
            self.prepare_ssh()
        self.launch(-1, [*self.as_user(-1), BIN / "mpiexec", "--hostfile", self.host_file(among or range(self.listed)), "--port", PORT, "--bind-to", "none",
                         "--ssh", f"ssh -F {self.folder}/home/ssh_config", "--events", self.folder / f"events.{self.run}.all", *flags, *self.command])

    def reach_launcher(self, hosts, can):
        """Cuts or mends the path between these hosts and the launcher, and no other."""
        for h in hosts:
            self.shell(h, f"ip neigh replace 198.18.0.250 lladdr 02:00:00:00:00:{'01' if can else '99'} dev eth0 nud permanent")
            self.shell(-1, f"ip neigh replace {self.address[h]} lladdr 02:00:00:00:{'01' if can else '99'}:{h:02x} dev net nud permanent")

    def missing_lines(self):
        seen = set(re.findall(r"line (\d+) (\d+)\n", self.output().replace("    ", "")))
        return [(rank, step) for rank in range(self.ranks) for step in range(self.last()[1] + 1) if (str(rank), str(step)) not in seen]

    def messages(self):
        return "\n".join(line for line in self.output().splitlines() if not re.fullmatch(r"(line \d+ \d+)?", line.strip()))

    def need(self, condition, what):
        if not condition:
            finish(2, f"{self.messages()[-3000:]}\ncannot set up: {what}")

    def proxies(self, hosts):
        found = [pid for pid in self.pids(hosts) if "\0proxy\0" in text(f"/proc/{pid}/cmdline")]
        def parent(pid):
            return int((text(f"/proc/{pid}/stat").rpartition(")")[2].split() or [0, 0])[1])

        return [pid for pid in found if parent(pid) not in found]

    def notice(self, hosts):
        send(self.proxies(hosts), signal.SIGTERM) if self.has_sshd else super().notice(hosts)

    def agents(self, hosts):
        return [pid for pid in self.pids(hosts) if text(f"/proc/{pid}/comm").strip() == "tocsin-agent"]

    def tool(self, host, *words):
        if not self.has_sshd:
            return super().tool(host, *words)
        return subprocess.Popen([str(w) for w in [*self.as_user(host), BIN / "tocsin", *words]], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)

    def ask(self, host, *words, seconds=60):
        command = self.tool(host, *words)
        try:
            return command.communicate(timeout=seconds)[0], command.returncode
        except subprocess.TimeoutExpired:
            command.kill()
            return command.communicate()[0], None

    def status(self, host):
        with contextlib.suppress(ValueError):
            return json.loads(self.ask(host, "status", "--json", seconds=10)[0])
