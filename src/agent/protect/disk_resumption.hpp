#pragma once

#include <functional>

#include "agent/protect/host_vote.hpp"
#include "agent/protect/image_store.hpp"
#include "agent/protect/stamps.hpp"

namespace tocsin::agent {

// Finds what a job with --checkpoint-dir begins from: the newest version on any host's disk, and a
// stamp for this run above all earlier ones. Hosts may have folders of their own, so they agree.
class DiskResumption {
 public:
  struct Outcome {
    store::Version version;  // Empty if there is none.
    std::uint64_t run = 0;
    std::string error;
    bool lacks_disks = false;
  };
  static constexpr AgreementKey key{checkpoint_group(0), AgreementSeries::library};

  DiskResumption(const AgentContext& context, ImageStore& store,
                 std::function<void(const Outcome&)> done)
      : done_(std::move(done)) {
    store.use_folder(context.settings.protect->folder);
    store.load({.search = 1, .undoes_files = true}, lifetime_, [&](const store::Response& found) {
      outcome_ = {found.version, run_after(found.status.search_result.newest_stamp),
                  found.failure_text, found.status.search_result.lacks_disks};
      vote_as_host(context, key, {.notes = {wire::encode(outcome_.run)}});
    });
  }

  void on_decided(const Decision& decision) {
    for (const Bytes& note : decision.notes) {
      outcome_.run = std::max(outcome_.run, wire::decode<std::uint64_t>(note).value_or(0));
    }
    done_(outcome_);
  }

 private:
  std::function<void(const Outcome&)> done_;
  Outcome outcome_;
  Lifetime lifetime_;
};

}  // namespace tocsin::agent
