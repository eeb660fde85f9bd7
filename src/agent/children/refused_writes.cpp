#include "agent/children/refused_writes.hpp"

#include <fmt/format.h>

#include "base/refusal_report.hpp"
#include "protocol/checkpoints/lack_of_room.hpp"

namespace tocsin::agent {
namespace {

// A program that does check its writes gets this long to say what has failed.
constexpr Duration grace = 5s;

// A flush that has gone round a slow disk, or has given up on one, may still be writing there.
bool may_be_writing(const store::Watermarks& status) {
  const store::Flush& last = status.flushing.flush;
  if (last == status.flush_failure.flush)
    return last && !checkpoints::is_lack_of_room(status.flush_failure.reason);
  return last > status.on_disk || (last && last == status.degraded.flush);
}

}  // namespace

RefusedWrites::RefusedWrites(const AgentContext& context) : loop_(context.loop) {
  if (!context.settings.protect)
    socket_.emplace(loop_, 1, [this](std::string_view) { on_refusal(); });
}

std::string RefusedWrites::variable() const {
  return fmt::format("{}={}", refusal_socket_variable, socket_ ? socket_->name() : "");
}

bool RefusedWrites::lets_job_succeed() {
  if (socket_) socket_->receive();
  if (grace_.running()) stop_job();
  return unjudged_count_ == 0 && !suspect_;
}

void RefusedWrites::stop_job() {
  grace_.stop();
  server_->on_disk_filled(*suspect_, "a write of the program was refused");
}

void RefusedWrites::on_refusal() {
  const auto answer = socket_->answer();
  if (server_ == nullptr || !server_->confirmed().has_folder || suspect_) return answer();
  ++unjudged_count_;
  const auto judge = lifetime_.guard([this, answer](const store::Watermarks& status) {
    --unjudged_count_;
    if (!suspect_ && may_be_writing(status)) {
      // A job that resumed from a later checkpoint would never repeat that write.
      server_->stop_committing();
      suspect_ = status.flushing.flush.version;
      grace_.start(grace);
    }
    answer();
  });
  server_->server().submit(store::GetStatus{}, [&loop = loop_, judge](store::Reply reply) {
    loop.post([judge, status = std::move(reply.response.status)] { judge(status); });
  });
}

}  // namespace tocsin::agent
