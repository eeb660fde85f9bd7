#include "agent/protect/full_disks.hpp"

#include <fmt/format.h>

#include <utility>

namespace tocsin::agent {
namespace {

// A disk may have room for the tracer's small probe and never for the program's output.
constexpr int losses_max = 20;
// The logs of a job that has overwritten and removed nothing take less than this.
constexpr std::uint64_t held_bytes_min = 64 << 10;

std::string describe_timeout(const snapshot::files::OutOfRoom& news) {
  if (news.is_stale)
    return fmt::format("the file server has not offered {} again within --outage-timeout",
                       news.path);
  std::string text = fmt::format(
      "there has been no room on the disk of {} within --outage-timeout\n"
      "  It is full, or a quota is used up.",
      news.path);
  if (news.held_bytes < held_bytes_min) return text;
  return text + fmt::format(
                    " Undo records hold {} KiB of it for a rollback.\n"
                    "  Leave room for what the job removes or overwrites between checkpoints.",
                    news.held_bytes >> 10);
}

}  // namespace

std::optional<FullDisks::Verdict> FullDisks::on_news(const snapshot::files::OutOfRoom& news,
                                                     std::uint64_t version) {
  using enum snapshot::files::OutOfRoom::Event;
  switch (news.event) {
    case wait_began:
      wait_ = context_.waits.add(
          WaitKind::disk, news.is_stale
                              ? fmt::format("the file server to offer {} again", news.path)
                              : fmt::format("room on the disk of {}, which is full", news.path));
      break;
    case wait_ended:
      wait_.reset();
      break;
    case lost_writes:
      return on_lost_writes(news, version);
    case gave_up:
      return Verdict{true, describe_timeout(news)};
  }
  return std::nullopt;
}

FullDisks::Verdict FullDisks::on_lost_writes(const snapshot::files::OutOfRoom& news,
                                             std::uint64_t version) {
  if (std::exchange(retried_version_, version) != version) loss_count_ = 0;
  const char* const cause = news.is_stale ? "the file server" : "a full disk";
  if (++loss_count_ <= losses_max)
    return {false, fmt::format("{} lost writes to {}", cause, news.path)};
  return {true, fmt::format("{} has lost writes to {} again and again\n  {}", cause, news.path,
                            news.is_stale ? "It keeps answering with a stale file handle."
                                          : "Make more room on that disk, or raise the quota.")};
}

}  // namespace tocsin::agent
