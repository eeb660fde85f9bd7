"""A rank and up to five relatives make seeded calls, one at a time, and note every result.

Usage: generated_family.py LIBMPI SEED. The rank waits at a gate between rounds, and writes `transcript.RANK` at its end.
Processes appear there by their places in the family, so all runs of a seed must write the same lines.
"""

import ctypes
import errno
import fcntl
import itertools
import json
import mmap
import os
import random
import resource
import select
import signal
import socket
import struct
import sys
import termios
import time
import zlib

ROUNDS, STEPS, PLACES = 5, 70, 6
# Descriptors have fixed numbers, above those of the MPI library.
ORDERS, ORDERS_WRITER, REPORTS, REPORTS_WRITER, OUTBOX, INBOX = 200, 210, 220, 221, 222, 223
NUMBERS, LOCKS = range(300, 324), 400
SIGNALS = [signal.SIGUSR1, signal.SIGUSR2, signal.SIGIO, signal.SIGRTMIN + 1]
FILES, FILE_SIZE, PAGE = ("named", "removed", "memfd"), 16384, 4096
READ_WRITE, DONT_DUMP, DO_DUMP, PEEK_OFFSET = 3, 16, 17, 42
SOCKET_OPTIONS = [socket.SO_RCVBUF, socket.SO_SNDBUF, socket.SO_RCVLOWAT, socket.SO_KEEPALIVE, PEEK_OFFSET]
# The getter and setter of prctl: timer slack, huge pages and kept capabilities.
CONTROLS = [(30, 29), (42, 41), (7, 8)]

libc = ctypes.CDLL(None, use_errno=True)
libc.mmap.restype = libc.mremap.restype = ctypes.c_long


def call(function, *arguments):
    result = function(*(ctypes.c_long(each) if isinstance(each, int) else each for each in arguments))
    if result == -1:
        raise OSError(ctypes.get_errno(), function.__name__)
    return result


def outcome(action, *arguments):
    try:
        return action(*arguments)
    except OSError as error:
        return errno.errorcode[error.errno]


def move(descriptor, number):
    os.dup2(descriptor, number)
    os.close(descriptor)


def send(pipe, value):
    text = json.dumps(value).encode()
    os.write(pipe, struct.pack("i", len(text)) + text)


def receive(pipe):
    size, text = struct.unpack("i", os.read(pipe, 4))[0], b""
    while len(text) < size:
        text += os.read(pipe, size - len(text))
    return json.loads(text)


def as_socket(number):
    return socket.socket(fileno=os.dup(number))


class Member:
    """One process. Each `do_` method is a step, which raises IndexError if it finds nothing to work on."""

    def __init__(self, place, kinds=()):
        self.place = place
        self.kinds = dict(kinds)  # Of each descriptor.
        self.mappings = []
        self.times = [0, 0]

    def obey(self, name, seed, pids, now, *arguments):
        self.random, self.pids = random.Random(seed), pids
        times = [time.monotonic(), time.process_time()]
        if times[0] < now or times[0] > now + 3600 or times[1] < self.times[1]:
            return f"the clocks went from {self.times} to {times}, and the rank's showed {now}"
        self.times = times
        try:
            return outcome(getattr(self, name), *arguments)
        except IndexError:
            return "nothing to do"

    def serve(self):
        send(REPORTS_WRITER, os.getpid())
        while True:
            send(REPORTS_WRITER, self.obey(*receive(ORDERS + self.place)))

    def name_of(self, pid):
        return self.pids.index(pid) if pid in self.pids else "nobody" if pid <= 0 else "a stranger"

    def pick(self, *kinds):
        return self.random.choice([number for number, kind in sorted(self.kinds.items()) if not kinds or kind in kinds])

    def free_number(self):
        """Like dup2, this may close another file. A file stays open while it is mapped: a removed one would be refused, and a lock could be any of its mappings'."""
        return self.random.choice([number for number in NUMBERS if all(number != each["pin"] for each in self.mappings)])

    def adopt(self, descriptor, kind):
        number = self.free_number()
        move(descriptor, number)
        self.kinds[number] = kind
        return number

    # Processes

    def fork(self, place):
        pid = os.fork()
        if pid == 0:
            self.place, self.times = place, [0, 0]
            receive(ORDERS + place)
            self.serve()
        return pid

    def execute(self):
        os.execv(sys.executable, [sys.executable, "-BS", __file__, json.dumps([self.place, list(self.kinds.items())])])

    def exit(self):
        send(REPORTS_WRITER, None)
        os._exit(self.random.randrange(100))

    def wait(self, place, flags):
        ending = os.waitid(os.P_PID, self.pids[place], os.WEXITED | flags)
        return self.name_of(ending.si_pid), ending.si_status

    def obstruct(self):
        """Each try at a checkpoint fails meanwhile, once it has got as far as this socket."""
        move(socket.socket().detach(), NUMBERS.stop)
        time.sleep(0.2)
        os.close(NUMBERS.stop)

    def do_signal(self):
        os.kill(self.random.choice([pid for pid in self.pids if pid]), self.random.choice(SIGNALS))

    def do_take_signal(self):
        taken = signal.sigtimedwait(SIGNALS, 0)
        return taken and (taken.si_signo, taken.si_code, taken.si_code == 0 and self.name_of(taken.si_pid))

    def do_change_setting(self):
        value = self.random.randrange(1, 20)
        self.random.choice([
            lambda: os.umask(value), lambda: os.nice(1), lambda: call(libc.prctl, 15, b"name %d" % value),
            lambda: call(libc.prctl, self.random.choice(CONTROLS)[1], 1, 0, 0, 0),
            lambda: os.sched_setscheduler(0, os.SCHED_BATCH, os.sched_param(0)),
            lambda: resource.setrlimit(resource.RLIMIT_MSGQUEUE, (value, 20))])()

    # Descriptors

    def do_open_file(self):
        kind, name = self.random.choice(FILES), f"file{self.random.randrange(3)}"
        if kind == "memfd":
            descriptor = os.memfd_create(name, os.MFD_ALLOW_SEALING)
        else:
            descriptor = os.open(kind + name, os.O_RDWR | os.O_CREAT, 0o600)
        if kind == "removed":
            os.unlink(kind + name)
        os.pwrite(descriptor, self.random.randbytes(FILE_SIZE), 0)
        return self.adopt(descriptor, kind)

    def do_open_stream(self):
        if self.random.random() < 0.5:
            return [self.adopt(end, "pipe") for end in os.pipe2(os.O_NONBLOCK)]
        return [self.adopt(end.detach(), "socket") for end in socket.socketpair(type=socket.SOCK_STREAM | socket.SOCK_NONBLOCK)]

    def do_open_object(self):
        if self.random.random() < 0.5:
            return self.adopt(call(libc.epoll_create1, 0), "epoll")
        return self.adopt(os.eventfd(2, os.EFD_NONBLOCK | self.random.choice([0, os.EFD_SEMAPHORE])), "event")

    def do_open_again(self):
        number, access = self.pick(*FILES), self.random.choice([os.O_RDONLY, os.O_WRONLY, os.O_RDWR])
        return self.adopt(os.open(f"/proc/self/fd/{number}", access), self.kinds[number])

    def do_duplicate(self):
        number = self.pick()
        return self.adopt(os.dup(number), self.kinds[number])

    def do_close(self):
        number = self.free_number()
        os.close(number)
        return number, self.kinds.pop(number)

    def send_descriptor(self):
        number = self.pick()
        socket.send_fds(as_socket(OUTBOX), [self.kinds[number].encode()], [number])

    def receive_descriptor(self):
        kind, descriptors, *_ = socket.recv_fds(as_socket(INBOX), 99, 1)
        return self.adopt(descriptors[0], kind.decode())

    def do_write(self):
        number = self.pick(*FILES, "pipe", "socket", "event")
        return number, os.write(number, struct.pack("q", self.random.randrange(1 << 30)))

    def do_read(self):
        number = self.pick(*FILES, "pipe", "socket", "event")
        return number, os.read(number, 11).hex()

    def do_lock(self):
        number = self.pick(*FILES)
        how = fcntl.LOCK_NB | self.random.choice([fcntl.LOCK_SH, fcntl.LOCK_EX])
        return fcntl.flock(number, how) if self.random.random() < 0.5 else fcntl.lockf(number, how, 2, self.random.randrange(4))

    def do_seal(self):
        seal = self.random.choice([fcntl.F_SEAL_SEAL, fcntl.F_SEAL_GROW, fcntl.F_SEAL_SHRINK, fcntl.F_SEAL_WRITE])
        return fcntl.fcntl(self.pick("memfd"), fcntl.F_ADD_SEALS, seal)

    def do_ask_for_signals(self):
        number = self.pick("pipe", "socket")
        fcntl.fcntl(number, fcntl.F_SETOWN, self.random.choice(self.pids[:2]))
        fcntl.fcntl(number, fcntl.F_SETSIG, self.random.choice([0, signal.SIGUSR2]))
        fcntl.fcntl(number, fcntl.F_SETFL, os.O_NONBLOCK | os.O_ASYNC)

    def do_change_socket(self):
        end = as_socket(self.pick("socket"))
        if self.random.random() < 0.3:
            return end.shutdown(self.random.choice([socket.SHUT_RD, socket.SHUT_WR]))
        return end.setsockopt(socket.SOL_SOCKET, self.random.choice(SOCKET_OPTIONS), self.random.randrange(30000, 40000))

    def do_watch(self):
        member = self.pick("pipe", "socket", "event")
        return call(libc.epoll_ctl, self.pick("epoll"), 1, member, struct.pack("=Iq", select.EPOLLIN, self.random.randrange(999)))

    # Memory

    def do_map(self):
        sharing = self.random.choice([mmap.MAP_SHARED, mmap.MAP_PRIVATE])
        number = self.pick(*FILES) if self.random.random() < 0.5 else -1
        size = FILE_SIZE if number >= 0 else self.random.choice([4, 200, 1200]) * PAGE
        if number >= 0:
            address = call(libc.mmap, 0, size, READ_WRITE, sharing, number, 0)
        else:
            address = call(libc.mmap, 0, size, READ_WRITE, sharing | mmap.MAP_ANONYMOUS, -1, 0)
            ctypes.memset(address, 1, self.random.choice([1, size]))
        self.mappings.append({"address": address, "rights": [READ_WRITE] * (size // PAGE),
                              "grower": self.pids[self.place] if (number, sharing) == (-1, mmap.MAP_PRIVATE) else None,
                              "pin": number, "lock": self.map_locked_file()})

    def map_locked_file(self):
        """The lock comes before or after one or two mappings. The descriptor is closed by a later step, if at all."""
        name, number = f"lock{self.random.getrandbits(64)}", next(n for n in itertools.count(LOCKS) if outcome(os.fstat, n) == "EBADF")
        move(os.open(name, os.O_RDWR | os.O_CREAT), number)
        os.set_inheritable(number, False)  # Before Linux 5.6, a save cannot borrow it from a command.
        views, sharing = [], self.random.choice([mmap.MAP_SHARED, mmap.MAP_PRIVATE])
        locks_first, how = self.random.random() < 0.5, self.random.choice([fcntl.LOCK_SH, fcntl.LOCK_EX])
        if locks_first:
            fcntl.flock(number, how)
        for _ in range(self.random.choice([1, 2])):
            views.append(call(libc.mmap, 0, PAGE, 0, sharing, number, 0))
        fcntl.flock(number, how)
        return {"name": name, "views": views, "number": number}

    def do_close_locked_file(self):
        lock = self.random.choice(self.mappings)["lock"]
        number, lock["number"] = lock["number"], -1
        os.close(number)

    def pick_pages(self):
        mapping = self.random.choice(self.mappings)
        first, end = sorted(self.random.sample(range(len(mapping["rights"]) + 1), 2))
        return mapping, slice(first, end), mapping["address"] + first * PAGE, (end - first) * PAGE

    def do_store(self):
        mapping, pages, address, _ = self.pick_pages()
        if mapping["rights"][pages.start] == READ_WRITE:
            ctypes.memset(address, self.random.randrange(256), 99)

    def do_protect(self):
        (mapping, pages, address, size), rights = self.pick_pages(), self.random.choice([0, mmap.PROT_READ, READ_WRITE])
        call(libc.mprotect, address, size, rights)
        mapping["rights"][pages] = [rights] * (size // PAGE)

    def do_advise(self):
        return call(libc.madvise, *self.pick_pages()[2:], self.random.choice([mmap.MADV_DONTNEED, DONT_DUMP]))

    def do_grow(self):
        """Only in the mapping's maker: the kernel never joins the parts that a child has inherited."""
        mapping = self.random.choice([each for each in self.mappings if each["grower"] == self.pids[self.place]])
        size = len(mapping["rights"]) * PAGE
        call(libc.mprotect, mapping["address"], size, READ_WRITE)
        call(libc.madvise, mapping["address"], size, DO_DUMP)
        mapping["rights"] = [READ_WRITE] * (size // PAGE)
        mapping["address"] = call(libc.mremap, mapping["address"], size, size + 8 * PAGE, 1)
        mapping["rights"] += [READ_WRITE] * 8

    def do_unmap(self):
        mapping = self.random.choice(self.mappings[3:])
        self.mappings.remove(mapping)
        call(libc.munmap, mapping["address"], len(mapping["rights"]) * PAGE)
        for view in mapping["lock"]["views"]:
            call(libc.munmap, view, PAGE)
        os.close(mapping["lock"]["number"])

    # Looking, which changes nothing

    def describe_descriptor(self, number, kind):
        with open(f"/proc/self/fdinfo/{number}") as lines:
            locks = sorted(line.split()[2:5] + line.split()[7:] for line in lines if line.startswith("lock:"))
        poll = select.poll()
        poll.register(number, select.POLLIN | select.POLLRDHUP)
        # The kernel adds O_LARGEFILE to a pipe that is opened by a path, where it means nothing.
        state = [number, kind, fcntl.fcntl(number, fcntl.F_GETFL) & ~0o100000, locks, poll.poll(0),
                 self.name_of(fcntl.fcntl(number, fcntl.F_GETOWN)), fcntl.fcntl(number, fcntl.F_GETSIG)]
        if kind in FILES:
            status = os.fstat(number)
            state += [os.lseek(number, 0, os.SEEK_CUR), status.st_size, status.st_mode,
                      outcome(lambda: zlib.crc32(os.pread(number, 2 * FILE_SIZE, 0)))]
        if kind == "memfd":
            state += [fcntl.fcntl(number, fcntl.F_GET_SEALS), os.readlink(f"/proc/self/fd/{number}")]
        if kind in ("pipe", "socket") and state[2] & os.O_ACCMODE != os.O_WRONLY:
            state += struct.unpack("i", fcntl.ioctl(number, termios.FIONREAD, bytes(4)))
        if kind == "socket":
            state += [as_socket(number).getsockopt(socket.SOL_SOCKET, name) for name in SOCKET_OPTIONS]
        if kind == "epoll":
            events = ctypes.create_string_buffer(12 * 64)
            count = call(libc.epoll_wait, number, events, 64, 0)
            state += sorted(struct.iter_unpack("=Iq", events.raw[:12 * count]))
        return state

    def describe_mapping(self, mapping, areas):
        total = 0
        for index, rights in enumerate(mapping["rights"]):
            total = zlib.crc32(ctypes.string_at(mapping["address"] + index * PAGE, 128 if rights else 0), total)
        with open(mapping["lock"]["name"]) as file:
            second_lock = outcome(fcntl.flock, file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        return total, second_lock, next(rights for start, end, rights in areas if start <= mapping["address"] < end)

    def describe(self):
        with open("/proc/self/maps") as lines:
            areas = [(*(int(bound, 16) for bound in line.split()[0].split("-")), line.split()[1]) for line in lines]
        with open(f"/proc/{os.getpid()}/comm") as name:
            ids = [self.name_of(os.getpid()), self.name_of(os.getppid()), self.name_of(int(os.readlink("/proc/self"))), name.read()]
        os.umask(mask := os.umask(0))
        settings = [mask, os.nice(0), os.sched_getscheduler(os.getpid()), resource.getrlimit(resource.RLIMIT_MSGQUEUE),
                    [call(libc.prctl, getter, 0, 0, 0, 0) for getter, _ in CONTROLS], sorted(signal.sigpending())]
        return [ids, settings, *(self.describe_descriptor(*each) for each in sorted(self.kinds.items())),
                *(self.describe_mapping(each, areas) for each in self.mappings)]


class Rank:
    """Chooses each step, and waits for its result. The rank has place 0, and a child that stays to the end has place 1."""

    def __init__(self, seed):
        self.random, self.member, self.lines = random.Random(seed), Member(0), []
        self.pids, self.parents, self.zombies = [os.getpid()] + [None] * (PLACES - 1), {}, set()
        for reader, writer in [(REPORTS, REPORTS_WRITER), *((ORDERS + each, ORDERS_WRITER + each) for each in range(PLACES))]:
            for end, number in zip(os.pipe(), (reader, writer)):
                move(end, number)
        for end, number in zip(socket.socketpair(type=socket.SOCK_DGRAM | socket.SOCK_NONBLOCK), (OUTBOX, INBOX)):
            move(end.detach(), number)
        self.fork(0)

    def order(self, place, name, *arguments):
        order = [name, self.random.random(), self.pids, time.monotonic(), *arguments]
        if place == 0:
            return self.member.obey(*order)
        send(ORDERS_WRITER + place, order)
        return receive(REPORTS)

    def note(self, place, name, *arguments):
        self.lines.append(f"{place} {name} {json.dumps(self.order(place, name, *arguments))}")

    def living(self):
        return [place for place, pid in enumerate(self.pids) if pid and place not in self.zombies]

    def fork(self, parent):
        place = self.pids.index(None)
        self.pids[place], self.parents[place] = self.order(parent, "fork", place), parent
        self.lines.append(f"{parent} forks {place}, and they agree on its pid: {self.order(place, 'start') == self.pids[place]}")

    def end(self, place):
        """Leaves a zombie, or reaps one."""
        if place in self.zombies:
            self.note(self.parents.pop(place), "wait", place, 0)
            self.pids[place] = None
        else:
            self.note(place, "exit")
            self.note(self.parents[place], "wait", place, os.WNOWAIT)
        self.zombies ^= {place}

    def step(self):
        place, chance = self.random.choice(self.living()), self.random.random()
        leaves = [each for each in self.parents if each > 1 and each not in self.parents.values()]
        if chance < 0.04 and None in self.pids:
            self.fork(place)
        elif 0.04 <= chance < 0.08 and leaves:
            self.end(self.random.choice(leaves))
        elif 0.08 <= chance < 0.09 and place != 0:
            self.lines.append(f"{place} executes, and keeps its pid: {self.order(place, 'execute') == self.pids[place]}")
        elif 0.09 <= chance < 0.13:
            self.note(place, "send_descriptor")
            self.note(self.random.choice(self.living()), "receive_descriptor")
        else:
            self.note(place, self.random.choice([name for name in dir(Member) if name.startswith("do_")] + 3 * ["do_write"]))

    def run(self, gate):
        for number in range(1, ROUNDS + 1):
            for _ in range(STEPS):
                self.step()
            if number == 2:
                self.order(1, "obstruct")
            gate(number)
            for place in self.living():
                self.lines += [f"after gate {number}, {place} has {json.dumps(each)}" for each in self.order(place, "describe")]
        while self.parents:
            self.end(next(each for each in self.parents if each not in self.parents.values()))


def main(library, seed):
    signal.pthread_sigmask(signal.SIG_BLOCK, SIGNALS)
    mpi, world, integer, own = ctypes.CDLL(library), 0x44000000, 0x4c000405, ctypes.c_int()
    mpi.MPI_Init(None, None)
    mpi.MPI_Comm_rank(world, ctypes.byref(own))

    def gate(number):
        mpi.MPI_Barrier(world)
        print("at gate", number, flush=True)
        is_open = ctypes.c_int()
        while not is_open:
            time.sleep(0.005)
            is_open.value = os.path.exists(f"../gates/{number}")
            mpi.MPI_Bcast(ctypes.byref(is_open), 1, integer, 0, world)

    os.mkdir(f"rank.{own.value}")
    os.chdir(f"rank.{own.value}")
    rank = Rank(f"{seed} {own.value}")
    rank.run(gate)
    with open(f"../transcript.{own.value}", "w") as transcript:
        transcript.write("\n".join(rank.lines))
    mpi.MPI_Finalize()


if __name__ == "__main__":
    main(*sys.argv[1:]) if len(sys.argv) == 3 else Member(*json.loads(sys.argv[1])).serve()
