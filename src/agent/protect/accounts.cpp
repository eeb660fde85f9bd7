#include "agent/protect/accounts.hpp"

#include <fcntl.h>

#include "agent/job/wording.hpp"
#include "agent/messages.hpp"
#include "base/checksum.hpp"
#include "base/undelegated.hpp"

namespace tocsin::agent {
namespace {

constexpr Duration tick_interval = 1s;
constexpr Duration news_min = 20ms;
constexpr Duration turn_length = 5s;  // A power cut takes this much from the totals.
constexpr std::size_t marks_max = 16;
// A shorter run that has had no rollback and no other job says nothing, as scripts expect.
constexpr Duration quiet_run_max = 10min;

struct Sealed {
  Bytes body;
  std::uint64_t checksum = 0;
  static auto fields(auto& self) { return std::tie(self.body, self.checksum); }
};

}  // namespace

// The file is overwritten in place, so the end of a longer record may follow.
Accounts::Record Accounts::decode(ByteView stored) {
  Sealed sealed;
  if (!wire::Reader(stored).get(sealed) || checksum(sealed.body) != sealed.checksum) return {};
  return wire::decode<Record>(sealed.body).value_or(Record());
}

Bytes Accounts::encode() const {
  const Bytes body = wire::encode(Record{record_.run, record_.generation, totals(), record_.marks});
  return wire::encode(Sealed{body, checksum(body)});
}

std::tuple<std::uint64_t, Generation, std::int64_t> Accounts::place_of(ByteView stored) {
  const Record record = decode(stored);
  return {record.run, record.generation, record.totals.elapsed};
}

void Accounts::carry_on(ByteView stored, bool is_resume) {
  record_ = decode(stored);
  const Instant since = is_resume ? context_.started : Clock::now();
  began_ = since - record_.totals.elapsed * 1us;
  has_run_ = !is_resume;
  if (!is_resume) return;
  stopped_at_ = since;
  record_.generation = 0;
  ++record_.totals.resumes;
}

status::TimeLost Accounts::totals() const {
  const Instant now = Clock::now();
  status::TimeLost totals = record_.totals;
  totals.merge(heard_);
  totals.elapsed = (now - began_) / 1us;
  totals.restoring += (now - stopped_at_.value_or(now)) / 1us;
  return totals;
}

void Accounts::on_checkpoint(std::uint64_t stamp, Instant taken, Duration cost) {
  record_.marks.push_back({stamp, totals().useful() - (Clock::now() - taken) / 1us});
  if (record_.marks.size() > marks_max) record_.marks.erase(record_.marks.begin());
  record_.totals.checkpoints += cost / 1us;
}

void Accounts::on_running(std::uint64_t run, std::uint64_t stamp, bool repeats_work) {
  status::TimeLost& lost = record_.totals = totals();
  // A checkpoint that is older than every mark counts as the oldest, and a newer one as no loss.
  const auto mark = std::ranges::lower_bound(record_.marks, stamp, {}, &Mark::stamp);
  const std::int64_t kept = stamp == 0                    ? 0
                            : mark != record_.marks.end() ? mark->useful
                                                          : lost.useful();
  if (std::exchange(stopped_at_, std::nullopt))
    (repeats_work ? lost.redone : lost.restoring) += std::max(lost.useful() - kept, 0L);
  record_.marks.erase(mark, record_.marks.end());
  record_.marks.push_back({stamp, kept});
  record_.run = run;
  has_run_ = true;
  slow_share_ = 0;
  timer_.start(tick_interval);
  save();
}

// The stops of a restore are counted as restoring.
void Accounts::on_watched(const snapshot::files::Watched& watched) {
  if (stopped_at_) return;
  record_.totals.watching += watched.microseconds;
  watched_ += watched.microseconds * 1us;
  heard_.merge({.watched_folder = {watched.folder_microseconds, watched.folder}});
}

// A rank that its tracer holds looks busy, but that time has been counted. The share goes on being
// added tick by tick, since a lump would count twice if another host were as slow.
void Accounts::on_slowness(double share, Duration period) {
  slow_share_ = std::max(0.0, share - 1.0 * std::exchange(watched_, {}) / period);
}

void Accounts::tick() {
  timer_.start(tick_interval);
  status::TimeLost& lost = record_.totals;
  if (!stopped_at_) lost.slow_host += static_cast<std::int64_t>(slow_share_ * tick_interval / 1us);
  lost.merge(heard_);
  if (lost.watching + lost.slow_host - told_ >= news_min / 1us) {
    told_ = lost.watching + lost.slow_host;
    for (const NodeId node : context_.node.neighbors())
      context_.node.send(node, wire::encode(AgentMessage{lost}));
  }
  const std::int64_t turn = context_.job_age(Clock::now()) / turn_length;
  if (std::exchange(turn_, turn) != turn &&
      context_.first_live_node(node_at(turn % context_.settings.nodes.size())) ==
          context_.settings.self)
    save();
}

// Nothing depends on the totals, so a write that fails is left to the next.
void Accounts::save() try {
  const std::string& folder = context_.settings.protect->checked_folder;
  if (folder.empty()) return;
  if (!writer_) writer_.emplace(context_.loop, "accounts");
  writer_->cancel(write_);
  write_ = writer_->submit("", [path = folder + '/' + accounts_record, bytes = encode()](auto&) {
    store::use_private_file_table();
    const Descriptor file =
        open_undelegated_in(AT_FDCWD, path.c_str(), O_WRONLY | O_CREAT | O_NOFOLLOW | O_NONBLOCK);
    if (::write(file.get(), bytes.data(), bytes.size()) > 0) ::fdatasync(file.get());
  });
} catch (const std::system_error&) {
  // The user is at `ulimit -u`.
}

void Accounts::close(bool tells) {
  timer_.stop();
  if (!std::exchange(has_run_, false)) return;
  save();
  if (!tells) return;
  const status::TimeLost lost = totals();
  const std::string text =
      fmt::format("the run has taken {}, with {} rollback{} and {} resume{}: goodput {}",
                  in_words(lost.elapsed * 1us), lost.rollbacks, lost.rollbacks == 1 ? "" : "s",
                  lost.resumes, lost.resumes == 1 ? "" : "s", lost.in_words());
  context_.log.record(
      {"accounts", text, {{"microseconds", lost.elapsed}, {"useful_us", lost.useful()}}});
  if (lost.rollbacks + lost.resumes > 0 || lost.elapsed * 1us > quiet_run_max) context_.print(text);
}

}  // namespace tocsin::agent
