#include "board/checkpoint_channel.hpp"

#include <sys/socket.h>
#include <sys/syscall.h>

#include <cerrno>
#include <cstring>

#include "base/error.hpp"

namespace tocsin::board {
namespace {

struct alignas(cmsghdr) DescriptorSpace {
  std::array<char, CMSG_SPACE(CheckpointChannel::descriptor_count_max * sizeof(int))> bytes{};
};

}  // namespace

CheckpointMessage CheckpointMessage::with_text(Kind kind, std::string_view text) {
  CheckpointMessage message{.kind = kind};
  text.copy(message.characters.data(), message.characters.size());
  return message;
}

std::string_view CheckpointMessage::text() const {
  return {characters.data(), ::strnlen(characters.data(), characters.size())};
}

// This and `receive` bypass the C library, whose functions may be interposed and take a lock.
bool CheckpointChannel::send(const CheckpointMessage& message,
                             std::span<const int> descriptors) const {
  iovec data{const_cast<CheckpointMessage*>(&message), sizeof message};
  msghdr header{.msg_iov = &data, .msg_iovlen = 1};
  DescriptorSpace space;
  if (!descriptors.empty()) {
    header.msg_control = space.bytes.data();
    header.msg_controllen = CMSG_SPACE(descriptors.size_bytes());
    TOCSIN_ASSERT(header.msg_controllen <= space.bytes.size());
    cmsghdr* control = CMSG_FIRSTHDR(&header);
    *control = {.cmsg_len = CMSG_LEN(descriptors.size_bytes()),
                .cmsg_level = SOL_SOCKET,
                .cmsg_type = SCM_RIGHTS};
    std::memcpy(CMSG_DATA(control), descriptors.data(), descriptors.size_bytes());
  }
  if (::syscall(SYS_sendmsg, socket_.get(), &header, MSG_DONTWAIT | MSG_NOSIGNAL) >= 0) return true;
  if (errno == ETOOMANYREFS) return false;
  if (errno != EPIPE && errno != ECONNRESET) throw_system_error("coordinate a checkpoint");
  return true;
}

std::optional<CheckpointChannel::Received> CheckpointChannel::receive() const {
  Received received;
  iovec data{&received.message, sizeof received.message};
  DescriptorSpace space;
  msghdr header{.msg_iov = &data,
                .msg_iovlen = 1,
                .msg_control = space.bytes.data(),
                .msg_controllen = space.bytes.size()};
  const ssize_t size =
      TEMP_FAILURE_RETRY(::syscall(SYS_recvmsg, socket_.get(), &header, MSG_CMSG_CLOEXEC));
  if (size != sizeof received.message) return std::nullopt;
  if (const cmsghdr* control = CMSG_FIRSTHDR(&header)) {
    for (std::size_t index = 0; CMSG_LEN(index * sizeof(int)) < control->cmsg_len; ++index) {
      int number = -1;
      std::memcpy(&number, CMSG_DATA(control) + index * sizeof(int), sizeof number);
      received.descriptors[index].reset(number);
    }
  }
  return received;
}

}  // namespace tocsin::board
