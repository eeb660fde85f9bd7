#include "state.hpp"

#include <sys/mman.h>
#include <tocsin/recovery.h>

#include <csignal>
#include <fstream>

namespace history {
namespace {

std::int64_t label(std::int64_t era, std::int64_t version, int id) {
  return era << 32 | version << 12 | id;
}

// The fault injector names a signal in this file to make every checkpoint on one node fatal.
int injected_signal(const Options& options) {
  const char* node = std::getenv("TOCSIN_NODE");
  int signal = 0;
  std::ifstream(options.records + "/fatal-checkpoints-" + (node == nullptr ? "0" : node)) >> signal;
  return signal;
}

// Moves a block to memory whose last byte cannot be read, so that the signal comes in the middle of
// the copy, as it does on a node that has bad memory or none left.
void die_in_checkpoint(MPI_Comm comm, std::int64_t version, int id, int size, int signal) {
  static int chosen;
  chosen = signal;
  std::signal(SIGSEGV, [](int) {
    std::signal(chosen, SIG_DFL);
    std::raise(chosen);
  });
  constexpr int page = 4096;
  const int readable = (size / page + 1) * page;
  auto* memory = static_cast<char*>(
      mmap(nullptr, readable + page, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
  mprotect(memory, readable, PROT_READ);
  tocsin_protect(id, memory + readable + 1 - size, size);
  tocsin_checkpoint(comm, version);
  std::raise(signal);  // The call failed before the copy.
}

}  // namespace

State::State(Client& client, int era) : client_(client), era_(era) {
  // Blocks are reassigned as the eras go by, so most are restored from another node.
  const Group& all = client.groups[0];
  tocsin_unprotect_all();
  for (int id = (all.rank + era / 4) % all.size; id < client.options.blocks; id += all.size) {
    tocsin_protect(id, blocks_.emplace(id, size_of(id)).first->second.data(), size_of(id));
  }
}

int State::size_of(int id) const {
  Random random(id);
  return client_.options.block_scale * (8 + random.up_to(random.one_in(8) ? 128 << 10 : 2 << 10));
}

int State::restore() {
  client_.log.write("restore", 0);
  const int code = tocsin_restore(client_.groups[0].comm, &version_);
  if (version_ != TOCSIN_NO_VERSION) return conclude(code, version_, era_of_contents());
  for (const auto& [id, block] : blocks_) {
    if (!block.is_poisoned()) client_.log.write("touched");
  }
  return conclude(code, version_);
}

std::int64_t State::era_of_contents() const {
  const auto& [first_id, first] = *blocks_.begin();
  const std::int64_t era = first.value(size_of(first_id)) >> 32;
  for (const auto& [id, block] : blocks_) {
    if (block.value(size_of(id)) != label(era, version_, id)) return Buffer::garbled;
  }
  return era;
}

int State::save() {
  ++version_;
  for (auto& [id, block] : blocks_) block.fill(label(era_, version_, id), size_of(id));
  client_.log.write("checkpoint", 0, version_);
  if (const int signal = injected_signal(client_.options); signal != 0) {
    client_.log.write("doomed");
    const int id = blocks_.begin()->first;
    die_in_checkpoint(client_.groups[0].comm, version_, id, size_of(id), signal);
  }
  const int code = tocsin_checkpoint(client_.groups[0].comm, version_);
  for (auto& [id, block] : blocks_) block.poison();
  return conclude(code);
}

int State::wait(int level) {
  client_.log.write("wait", 0, version_, level);
  return conclude(tocsin_wait(client_.groups[0].comm, level));
}

std::int64_t State::observe() {
  tocsin_status status;
  tocsin_get_status(&status);
  const std::pair now{status.in_memory, status.on_disk};
  if (now != confirmed_) client_.log.write("confirmed", now.first, now.second);
  confirmed_ = now;
  return status.in_memory;
}

int State::conclude(int code, std::int64_t version, std::int64_t era) {
  client_.log.write("=", outcome_of(code), version, era);
  if (code == MPI_SUCCESS) return code;
  client_.saw_fault = true;
  client_.revoke(client_.groups[0]);
  return code;
}

}  // namespace history
