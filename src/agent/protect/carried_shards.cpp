#include "agent/protect/carried_shards.hpp"

#include <fcntl.h>

#include <algorithm>

namespace tocsin::agent {

namespace files = snapshot::files;
using Action = files::Carry::Action;

void CarriedShards::cut(const files::Cut& cut, std::uint64_t image_bytes, AnswerHandler done) {
  done_ = std::move(done);
  services_.files.cut(
      cut, lifetime_, [this, image_bytes, stamp = cut.version](const files::Answer& answer) {
        answer_ = answer;
        std::uint64_t bytes = 0;
        for (const files::CarriedSize& shard : answer.carried) bytes += shard.bytes;
        services_.files.set_carried_bytes(bytes);
        const CarryLimit::Candidate candidate{.stamp = stamp,
                                              .carried_bytes = bytes,
                                              .image_bytes = image_bytes,
                                              .is_only_host = services_.attempt.hosts().size() == 1,
                                              .precedes_stop = services_.demands.is_stopping()};
        services_.carry_limit.admits(candidate) ? fill_next() : cancel();
      });
}

void CarriedShards::fill_next() {
  if (filled_.size() == answer_.carried.size()) return done_(answer_);
  const NodeId node = answer_.carried[filled_.size()].node;
  const std::uint64_t size = std::max<std::uint64_t>(answer_.carried[filled_.size()].bytes, 1);
  const auto on_reserved = [=, this](ImageStore::Buffer buffer, const std::string& error) {
    if (!error.empty()) return cancel();
    auto shard = std::make_shared<Descriptor>(::fcntl(buffer.file.get(), F_DUPFD_CLOEXEC, 0));
    filled_[node] = {std::move(buffer), size};
    services_.files.carry(
        {Action::fill, node, std::move(shard)}, lifetime_,
        [this](const files::Answer& answer) { answer.error.empty() ? fill_next() : cancel(); });
  };
  services_.store.reserve({.size = size, .may_overflow = true}, lifetime_, on_reserved);
}

// The checkpoint still serves for every fault but the loss of this host.
void CarriedShards::cancel() {
  filled_.clear();
  services_.files.set_carried_bytes(0);
  services_.files.carry({Action::cancel}, lifetime_, [this](const files::Answer& answer) {
    answer_.error = answer.error;
    answer_.manifest = answer.manifest;
    done_(answer_);
  });
}

void CarriedShards::publish(NodeId node, const store::ShardKey& key, ImageStore::Handler done) {
  Filled& filled = filled_.at(node);
  services_.store.publish(std::move(filled.buffer), key, filled.size, lifetime_, std::move(done));
}

// A damaged copy is fetched once more.
void CarriedShards::fetch(std::vector<files::CarriedSize> needs, const store::Version& version,
                          const Roster& roster, const ImageStore::Handler& done, bool recheck) {
  if (needs.empty()) return done("");
  const NodeId node = needs.back().node;
  const auto on_taken = [=, this](const files::Answer& answer) {
    if (answer.error.empty()) return fetch({needs.begin(), needs.end() - 1}, version, roster, done);
    recheck ? done(answer.error) : fetch(needs, version, roster, done, true);
  };
  services_.store.fetch(
      {version, roster.carried_shard_of(node)}, recheck, lifetime_,
      [=, this](ImageStore::Shard shard, const std::string& error) {
        if (!error.empty()) return done(error);
        services_.files.carry(
            {Action::take, node, std::make_shared<Descriptor>(std::move(shard.file))}, lifetime_,
            on_taken);
      });
}

}  // namespace tocsin::agent
