"""Makes up a rank's calls in the unprotected run. It looks at the real files, so that most calls succeed.

Results must not depend on how the ranks interleave. So each name starts with its owner: a rank's number, or `c` for
the common files, which ranks use in turns.
"""

import ctypes
import os
import random
import stat

import calls
from calls import real

STEPS_PER_GATE = 3  # All ranks work at once, and then two take a turn each.
TABLE = 0  # Each rank holds work/table under this number, and writes a stripe of it.
STRIPE = 8192  # NFS clients that share a page overwrite each other.
BALLAST_BYTES = 300_000  # More than a small disk holds.
SIZES = [0, 1, 30, 700, 4096, 9000, 9000, 20_000, 70_000]


def _memory_map():
    with open("/proc/self/maps") as maps:
        return maps.read().splitlines()


def _is_mapped(path, status):
    root = real(path.partition("/")[0])
    return any(int(line.split()[4]) == status.st_ino and root in line for line in _memory_map())


class Author:
    def __init__(self, rank, settings):
        self._rank, self._seed, self._ranks = rank, settings["seed"], settings["ranks"]
        self._features = settings["features"]
        self._random = random.Random(f"{self._seed} {rank}")
        self._temporary = []  # The numbers of the files that were opened with O_TMPFILE.

    def calls_of(self, step):
        """Each call must be performed before the next is asked for."""
        gate, turn = divmod(step, STEPS_PER_GATE)
        if turn == 0:
            self._owner, self._places = str(self._rank), ["work", *sorted({"local", "scratch"} & set(self._features))]
            yield from self._routine(gate)
            kinds = ["contents", "names", "looks", *(kind for kind in self._features if hasattr(self, "_" + kind))]
        elif self._rank == random.Random(f"{self._seed} {step}").randrange(self._ranks):
            self._owner, self._places = "c", ["work"]
            yield "write", "work/log", "WRONLY APPEND", 0, *self._data()
            kinds = ["contents", "names", "looks", "attributes"] if "common names" in self._features else []
        else:
            return
        for _ in range(self._random.choice([2, 8, 20]) if kinds else 0):
            self._entries = {path: status for place in self._places for path, status in self._walk(place)}
            yield from getattr(self, "_" + self._random.choice(kinds))()
            yield from self._let_go()

    def _routine(self, gate):
        if gate == 0:
            yield "hold", TABLE, "work/table", "RDWR"
            if "local" in self._features:
                yield "write", f"local/ballast{self._rank}", "WRONLY CREAT", 0, 0, BALLAST_BYTES
        yield "read", f"work/input{gate}"
        yield "pread", TABLE, STRIPE * (self._rank + 1), STRIPE
        yield "pwrite", TABLE, STRIPE * (self._rank + 1) + self._random.randrange(STRIPE - 900), self._number(), 900
        if self._rank == gate % self._ranks:
            yield "mkdir", f"work/results{gate}"
            yield "write", f"work/results{gate}/out", "WRONLY CREAT EXCL", 0, *self._data()

    def _let_go(self):
        """A rank cannot be saved in a removed folder, or with a removed file that it has mapped and closed."""
        if calls.perform("getcwd") == "ENOENT":
            yield "chdir", "work"
        removed = [int(line.partition("-")[0], 16) for line in _memory_map() if line.endswith("(deleted)")]
        for number in sorted(set(calls.mappings) - set(calls.descriptors)):
            if ctypes.addressof(calls.mappings[number]) in removed:
                yield "unmap", number

    # Operands

    def _walk(self, folder):
        for name in sorted(os.listdir(real(folder))):
            if name.startswith(self._owner):
                status = os.lstat(real(path := f"{folder}/{name}"))
                yield path, status
                if stat.S_ISDIR(status.st_mode):
                    yield from self._walk(path)

    def _one_of(self, *choices):
        return self._random.choice(choices)

    def _number(self):
        return self._random.randrange(1, 10**6)

    def _data(self):
        return self._number(), self._one_of(*SIZES)

    def _name(self):
        return self._owner + self._one_of(*"abcdef")

    def _any(self, place=""):
        """A path that may or may not exist."""
        folders = [path for path, status in self._entries.items() if stat.S_ISDIR(status.st_mode) and path.count("/") < 3]
        return self._one_of(*(path for path in self._places + folders if path.startswith(place))) + "/" + self._name()

    def _old(self, is_kind=bool, place=""):
        paths = [path for path, status in self._entries.items() if is_kind(status.st_mode) and path.startswith(place)]
        return self._one_of(*paths) if paths else self._any(place)

    def _pair(self):
        old = self._old()
        return old, self._any(old.partition("/")[0])

    def _file(self):
        nearby = self._any() if self._owner == "c" else "./" + self._name()
        return self._one_of(self._old(stat.S_ISREG), self._old(stat.S_ISREG), self._any(), nearby)

    # Kinds of call. Those that are features have the feature's name.

    def _contents(self):
        flags = self._one_of("WRONLY CREAT TRUNC", "WRONLY CREAT APPEND", "WRONLY CREAT EXCL", "WRONLY CREAT", "RDWR")
        write = "write", self._file(), flags, self._one_of(0, 0, 10, 4090, 30_000), *self._data()
        yield self._one_of(write, write, write, ("truncate", self._file(), self._one_of(*SIZES)))

    def _names(self):
        yield self._one_of(("mkdir", self._any()), ("mkdir", self._any()), ("rename", *self._pair()), ("rename", *self._pair()),
                           ("unlink", self._old()), ("rmdir", self._old(stat.S_ISDIR)))

    def _looks(self):
        yield self._one_of(("look", self._old()), ("look", self._any()), ("read", self._file()),
                           ("tree", self._one_of(*self._places), self._owner))

    def _attributes(self):
        path, kind = self._old(), self._one_of("chmod", "utime", "setxattr")
        if kind == "chmod":
            yield kind, path, self._one_of("755", "700", "750", "555")
        elif kind == "setxattr":
            yield kind, path, self._number()
        elif (status := self._entries.get(path)) and not _is_mapped(path, status):  # A store may or may not set a time.
            yield kind, path, self._random.choice(calls.CHOSEN_TIMES)

    def _symlinks(self):
        yield "symlink", self._one_of(self._name(), self._old()), self._any()

    def _links(self):
        place = self._one_of(*(place for place in self._places if place != "local"))  # A file with links is not carried.
        yield "link", self._old(stat.S_ISREG, place), self._any(place)

    def _rarities(self):
        old = self._old()
        yield self._one_of(("exchange", old, self._old(place=old.partition("/")[0])), ("mkfifo", self._any()))

    def _commands(self):
        old, new = self._old(), self._any()
        if new not in self._entries and not new.startswith(old + "/"):  # Otherwise cp's result may depend on inode numbers.
            yield "command", "cp", "-Rp", old, new
        elif os.path.isfile(real(old)):
            yield "command", "sed", "-i", "s/a/bb/", old
        else:
            yield "command", "rm", "-rf", old

    def _folders(self):
        yield self._one_of(("chdir", self._old(stat.S_ISDIR)), ("chdir", self._one_of(*self._places)), ("getcwd",))

    def _descriptors(self):
        held = sorted(set(calls.descriptors) - {TABLE})
        if len(held) < self._random.randint(1, 4):
            flags = self._one_of("RDWR CREAT", "RDWR CREAT", "RDWR CREAT TRUNC", "WRONLY CREAT APPEND", "RDONLY")
            path = self._file()
            if self._random.random() < 0.15:
                self._temporary.append(self._number())
                yield "hold", self._temporary[-1], self._one_of(*self._places), "RDWR TMPFILE"
            elif os.path.isfile(real(path)) or not os.path.exists(real(path)):
                yield "hold", self._number(), path, flags
            return
        for number in self._random.choices(held, k=3):
            yield self._one_of(
                ("write_on", number, *self._data()), ("pwrite", number, self._one_of(*SIZES), *self._data()),
                ("write_often", number, self._number(), self._one_of(50, 4096)), ("ftruncate", number, self._one_of(*SIZES)),
                ("read_on", number, 3000), ("pread", number, 0, 10**6), ("close", number),
                ("flock", number, self._one_of("EX", "SH", "UN")), ("fstat", number))
        if number in self._temporary and self._random.random() < 0.4:
            yield "give_name", number, self._any("work")

    def _mappings(self):
        if len(calls.mappings) < self._random.randint(1, 2):
            number = self._one_of(self._number(), *sorted(set(calls.descriptors) - set(calls.mappings) - {TABLE}))
            if number not in calls.descriptors and os.path.isfile(real(path := self._file())):
                yield "hold", number, path, "RDWR"
            yield "ftruncate", number, 2 * calls.MAPPED_BYTES
            yield "map_shared", number
            yield self._one_of("close", "fstat"), number
            return
        number = self._one_of(*calls.mappings)
        yield "store", number, self._random.randrange(calls.MAPPED_BYTES - 100), self._number(), 100
        yield "unmap" if self._random.random() < 0.25 else "load", number

    def _ignored(self):
        """Nothing in an ignored folder goes back, so each name there is used once, in a way that bears repeating."""
        fresh, inbox = f"work/ignored/{self._owner}-{self._number()}", f"work/ignored/inbox{self._owner}"
        way = self._one_of("publish", "take", "discard")
        if way == "publish":
            yield "write", fresh, "WRONLY CREAT TRUNC", 0, *self._data()
            yield "rename", fresh, self._any("work")
        elif way == "take":
            yield "rename", f"{inbox}/{self._name()}", self._any("work")
        elif not self._has_other_ways_in(old := self._old(place="work")):
            yield "rename", old, fresh

    def _has_other_ways_in(self, top):
        """Whether the rank could still change something at or under `top` without using that path."""
        held = [os.stat(each) for each in [".", *calls.descriptors.values()]]
        return any(_is_mapped(path, status) or any(os.path.samestat(status, each) for each in held)
                   or status.st_nlink > 1 and not stat.S_ISDIR(status.st_mode)
                   for path, status in self._entries.items() if f"{path}/".startswith(f"{top}/"))
