// Each rank contributes one number to a collective and logs one number from the result.
// checker/collectives.py defines the expected value.

#include <string_view>

#include "client.hpp"

namespace history {
namespace {

struct Arguments {
  void *in, *out;
  int count, root;
  MPI_Comm comm;
};

struct Collective {
  const char* name;
  bool sends_blocks, receives_blocks, only_root_receives;
  int (*call)(const Arguments&);
};

constexpr MPI_Datatype word = MPI_UINT64_T;

int wait(int code, MPI_Request& request) {
  return code == MPI_SUCCESS ? MPI_Wait(&request, MPI_STATUS_IGNORE) : code;
}

constexpr Collective collectives[] = {
    {"bcast", false, false, false,
     [](const Arguments& a) {
       std::memcpy(a.out, a.in, a.count * sizeof(std::uint64_t));
       return MPI_Bcast(a.out, a.count, word, a.root, a.comm);
     }},
    {"reduce", false, false, true,
     [](const Arguments& a) {
       return MPI_Reduce(a.in, a.out, a.count, word, MPI_SUM, a.root, a.comm);
     }},
    {"allreduce", false, false, false,
     [](const Arguments& a) { return MPI_Allreduce(a.in, a.out, a.count, word, MPI_SUM, a.comm); }},
    {"iallreduce", false, false, false,
     [](const Arguments& a) {
       MPI_Request request;
       return wait(MPI_Iallreduce(a.in, a.out, a.count, word, MPI_SUM, a.comm, &request), request);
     }},
    {"scan", false, false, false,
     [](const Arguments& a) { return MPI_Scan(a.in, a.out, a.count, word, MPI_SUM, a.comm); }},
    {"gather", false, true, true,
     [](const Arguments& a) {
       return MPI_Gather(a.in, a.count, word, a.out, a.count, word, a.root, a.comm);
     }},
    {"scatter", true, false, false,
     [](const Arguments& a) {
       return MPI_Scatter(a.in, a.count, word, a.out, a.count, word, a.root, a.comm);
     }},
    {"allgather", false, true, false,
     [](const Arguments& a) {
       return MPI_Allgather(a.in, a.count, word, a.out, a.count, word, a.comm);
     }},
    {"reduce_scatter", true, false, false,
     [](const Arguments& a) {
       return MPI_Reduce_scatter_block(a.in, a.out, a.count, word, MPI_SUM, a.comm);
     }},
    {"alltoall", true, true, false,
     [](const Arguments& a) {
       return MPI_Alltoall(a.in, a.count, word, a.out, a.count, word, a.comm);
     }},
};

// Weights each block by its position, so that swapped blocks change the sum.
std::int64_t weigh(const Buffer& buffer, int blocks, int count) {
  std::int64_t sum = 0;
  for (int block = 0; block < blocks; ++block) {
    const std::int64_t value = buffer.value(8 * count, block * count);
    if (value == Buffer::garbled) return value;
    sum += (block + 1) * value;
  }
  return sum;
}

const Collective& collective_named(std::string_view name) {
  return *std::ranges::find(collectives, name, &Collective::name);
}

// `count` is the number of words in a block.
void call_and_record(const Collective& collective, Client& client, const Group& group, int count,
                     int root, int value) {
  const bool has_result = !collective.only_root_receives || group.rank == root;
  const int blocks_in = collective.sends_blocks ? group.size : 1;
  const int blocks_out = collective.receives_blocks && has_result ? group.size : 1;
  Buffer in(8 * count * blocks_in), out(8 * count * blocks_out);
  for (int block = 0; block < blocks_in; ++block) {
    in.fill(value * (block + 1), 8 * count, block * count);
  }
  client.log.write(collective.name, group.slot, value, root);
  const Outcome outcome =
      outcome_of(collective.call({in.data(), out.data(), count, root, group.comm}));
  client.log.write("=", outcome,
                   outcome == success && has_result ? weigh(out, blocks_out, count) : 0);
  client.retire(std::move(in), outcome);
  client.retire(std::move(out), outcome);
  client.note(group, outcome);
}

void run(const Collective& collective, Client& client, const Group& group, int largest,
         Random random) {
  const int blocks = collective.sends_blocks || collective.receives_blocks ? group.size : 1;
  const int bytes = std::min(largest, random.one_in(6) ? 512 << 10 : 4 << 10);
  const int count = 1 + random.up_to(bytes / 8 / blocks);
  const int root = random.below(group.size);
  call_and_record(collective, client, group, count, root, random.fork(group.rank).value());
}

}  // namespace

void run_collective(Client& client, const Group& group, Random random) {
  // The collectives that connect every pair of ranks come last, and run only on small groups.
  const int choice = random.below(std::ssize(collectives) - (group.size > 64 ? 2 : 0));
  run(collectives[choice], client, group, client.options.largest, random);
}

void run_short_sums(Client& client, const Group& group, Random random) {
  const Collective& allreduce = collective_named("allreduce");
  for (int sum = 0; sum < 24; ++sum) run(allreduce, client, group, 256, random.fork(sum));
}

// The root is always rank 0, as when a model collects its output.
void run_bulk_collective(Client& client, const Group& group, Random random) {
  call_and_record(collective_named(client.options.bulk_collective), client, group,
                  client.options.bulk_bytes / 8, 0, random.fork(group.rank).value());
}

void run_barrier(Client& client, const Group& group) {
  client.log.write("barrier", group.slot);
  const Outcome outcome = outcome_of(MPI_Barrier(group.comm));
  client.log.write("=", outcome);
  client.note(group, outcome);
}

int agree(Client& client, const Group& group, int vote_flags, Random random) {
  // A few ranks each set an extra bit, so that a lost vote changes the result.
  Random own = random.fork(group.rank);
  if (own.below(group.size) < 8) vote_flags |= 4 << own.below(16);
  client.log.write("agree", group.slot, vote_flags);
  int flags = ~vote_flags;
  MPI_Request request;
  const Outcome outcome =
      outcome_of(random.one_in(4) ? wait(MPIX_Comm_iagree(group.comm, &flags, &request), request)
                                  : MPIX_Comm_agree(group.comm, &flags));
  client.log.write("=", outcome, ~flags);
  client.note(group, outcome);
  return outcome == success ? ~flags : ~0;
}

}  // namespace history
