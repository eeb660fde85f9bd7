#include "messaging/one_sided/staging_buffer.hpp"

#include <utility>
#include <vector>

#include "messaging/one_sided/command.hpp"

namespace tocsin::messaging::one_sided {
namespace {

constexpr std::size_t spares_max = 8;

bool is_reusable(std::size_t size) { return size > piece_size / 8 && size <= piece_size; }

// Each is of `piece_size`. The engine's lock guards them, and exit handlers may still need them.
std::vector<std::unique_ptr<std::byte[]>>& spares() {
  static auto& buffers = *new std::vector<std::unique_ptr<std::byte[]>>;
  return buffers;
}

}  // namespace

StagingBuffer::StagingBuffer(std::size_t size) : size_(size) {
  if (is_reusable(size) && !spares().empty()) {
    memory_ = std::move(spares().back());
    spares().pop_back();
  } else {
    memory_ = std::make_unique_for_overwrite<std::byte[]>(is_reusable(size) ? piece_size : size);
  }
}

StagingBuffer::~StagingBuffer() {
  if (is_reusable(size_) && spares().size() < spares_max) spares().push_back(std::move(memory_));
}

}  // namespace tocsin::messaging::one_sided
