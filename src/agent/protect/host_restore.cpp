#include "agent/protect/host_restore.hpp"

#include <fmt/format.h>
#include <sys/mman.h>

#include <array>
#include <ranges>

#include "base/error.hpp"

namespace tocsin::agent {

using board::CheckpointMessage;
using Kind = CheckpointMessage::Kind;

void HostRestore::prepare(Handler done) {
  for (const Process& process : attempt_.local_processes().processes() | std::views::values) {
    parts_[process.id()].rank = *process.rank();
  }
  done_ = std::move(done);
  unfinished_ = 2 * parts_.size() + 1;
  for (Part& part : parts_ | std::views::values) {
    store_.fetch({version_, part.rank}, lifetime_,
                 [this, &part](ImageStore::Image image, const std::string& error) {
                   if (!error.empty()) return fail({PhaseResult::Kind::fatal, error});
                   part.image = std::move(image);
                   count_down();
                 });
  }
  count_down();
}

void HostRestore::on_held() { count_down(); }

void HostRestore::restore(Handler done) {
  done_ = std::move(done);
  unfinished_ = parts_.size() + 1;
  std::map<NodeId, Descriptor> regions;  // By logical node.
  for (auto& [id, part] : parts_) {
    Descriptor& file = regions[attempt_.placement().logical(id).node];
    if (!file) {
      file.reset(checked(::memfd_create("tocsin-regions", MFD_CLOEXEC), "make shared memory"));
    }
    channels_.send(id, {Kind::restore}, std::array{part.image.file.get(), file.get()});
    part.image = {};
  }
  count_down();
}

void HostRestore::on_report(ProcessId process, const CheckpointMessage& report) {
  if (report.kind == Kind::shared) {
    if (++shared_count_ == parts_.size()) send_to_all(Kind::renew);
  } else if (report.kind == Kind::restored) {
    if (parts_.at(process).rank == 0) rewind_input(report.number);
    count_down();
  } else {
    const std::string text =
        fmt::format("rank {} cannot be restored: {}", parts_.at(process).rank, report.text());
    fail({report.kind == Kind::unfit ? PhaseResult::Kind::unfit : PhaseResult::Kind::fatal, text});
  }
}

void HostRestore::rewind_input(std::uint64_t position) {
  if (InputFeed* input = attempt_.local_processes().input_feed()) return input->seek(position);
  if (position == 0) return;
  fail({PhaseResult::Kind::unfit,
        "rank 0 cannot be restored: it was reading standard input, which this host was not given"});
}

void HostRestore::resume() { send_to_all(Kind::resume); }

void HostRestore::send_to_all(Kind order) const {
  for (const ProcessId process : parts_ | std::views::keys) channels_.send(process, {order});
}

void HostRestore::count_down() {
  if (done_ && --unfinished_ == 0) std::exchange(done_, nullptr)({});
}

void HostRestore::fail(PhaseResult result) {
  if (done_) std::exchange(done_, nullptr)(std::move(result));
}

}  // namespace tocsin::agent
