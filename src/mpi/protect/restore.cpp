#include "mpi/protect/restore.hpp"

#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstdlib>
#include <filesystem>
#include <iterator>
#include <sstream>
#include <vector>

#include "base/checksum.hpp"
#include "base/error.hpp"
#include "board/channel.hpp"
#include "board/channel_broker.hpp"
#include "board/checkpoint_channel.hpp"
#include "board/messages.hpp"
#include "snapshot/image/host.hpp"
#include "snapshot/image/image.hpp"

namespace tocsin::mpi {
namespace {

using board::CheckpointMessage;
using Kind = CheckpointMessage::Kind;

// A wrapper script may first run other programs that are linked with this library.
bool is_one_of(const char* executables) {
  std::istringstream lines(executables);
  std::error_code ignored;
  for (std::string path; std::getline(lines, path);) {
    if (std::filesystem::equivalent(path, "/proc/self/exe", ignored)) return true;
  }
  return false;
}

// In pieces, since `ulimit -v` may leave no room for the image beside the program's own arrays.
bool is_intact(const board::CheckpointChannel::Received& order) {
  Bytes piece(256 << 10);
  RunningChecksum sum;
  for (std::uint64_t offset = 0; offset < order.message.number;) {
    const ssize_t size =
        ::pread(order.descriptors[0].get(), piece.data(),
                std::min(piece.size(), order.message.number - offset), static_cast<off_t>(offset));
    if (size <= 0) return false;
    sum.add(ByteView(piece).first(size));
    offset += size;
  }
  return sum.finish() == order.message.checksum;
}

std::vector<ino_t> streams_of_agent() {
  const char* variable = std::getenv(board::streams_variable);
  std::istringstream numbers(variable != nullptr ? variable : "");
  return {std::istream_iterator<ino_t>(numbers), {}};
}

[[noreturn]] void become_image(const char* locator) {
  // The agent's first reply stays in the channel, for the restored process to read.
  board::Channel channel(board::claim_channel(locator));
  auto [own_end, agent_end] = board::Channel::make_pair();
  const board::CheckpointChannel orders(std::move(own_end));
  const board::AgentRequest request = board::OpenCheckpointChannel{::getpid(), true};
  channel.send(wire::encode(request), std::array{agent_end.get()});
  agent_end.reset();
  while (channel.has_backlog()) channel.flush();

  // The agent kills a process that has failed. An exit would count as one more fault.
  while (const auto order = orders.receive()) {
    if (!is_intact(*order)) {
      orders.send(CheckpointMessage::with_text(Kind::damaged, "its image arrives here damaged"));
      continue;
    }
    std::array<int, passed_count> passed{};
    passed[passed_channel] = channel.descriptor();
    passed[passed_checkpoint_channel] = orders.descriptor();
    passed[passed_regions] = order->descriptors[1].get();
    try {
      image::restore(order->descriptors[0].get(), 0, passed);
    } catch (const image::HostMismatch& error) {
      orders.send(CheckpointMessage::with_text(Kind::unfit, error.what()));
    } catch (const Error& error) {
      orders.send(CheckpointMessage::with_text(Kind::refused, error.what()));
    }
  }
  ::_exit(EXIT_FAILURE);
}

[[gnu::constructor]] void on_library_loaded() {
  if (std::getenv(board::protect_variable) == nullptr) return;
  image::note_start(streams_of_agent());
  const char* executables = std::getenv(board::restore_variable);
  if (executables != nullptr && is_one_of(executables)) restore_if_asked();
}

}  // namespace

void restore_if_asked() {
  const char* locator = std::getenv(board::channel_variable);
  if (locator != nullptr && std::getenv(board::restore_variable) != nullptr) become_image(locator);
}

}  // namespace tocsin::mpi
