#pragma once

#include <fmt/format.h>

#include <functional>

#include "agent/protect/accounts.hpp"
#include "agent/protect/host_vote.hpp"
#include "agent/protect/image_store.hpp"
#include "agent/protect/journal_verdict.hpp"
#include "agent/protect/stamps.hpp"

namespace tocsin::agent {

// Finds what a job with --checkpoint-dir begins from: the newest version on any host's disk, and a
// stamp for this run above all earlier ones. Hosts may have folders of their own, so they agree.
// They also agree on whether the files can go back to that version.
class DiskResumption {
 public:
  struct Outcome {
    store::Version version;  // Empty if there is none.
    std::uint64_t run = 0;
    std::string error;
    bool drops_records = false;  // See JournalVerdict.
    bool abandons_run = false;
    Bytes accounts;  // The newest that any host has.
  };
  static constexpr AgreementKey key{checkpoint_group(0), AgreementSeries::library};

  DiskResumption(const AgentContext& context, ImageStore& store,
                 std::function<void(const Outcome&)> done)
      : settings_(*context.settings.protect), store_(store), done_(std::move(done)) {
    store.use_folder(context.settings.protect->folder);
    store.load({.search = 1, .undoes_files = true}, lifetime_, [&](const store::Response& found) {
      outcome_ = {found.version, run_after(found.status.search_result.newest_stamp),
                  found.failure_text};
      const checkpoints::SearchResult& result = found.status.search_result;
      is_damaged_ =
          result.lost && result.failure.empty() && result.parts_written == 0 && !result.given_up;
      const Note note{outcome_.run,
                      JournalFinding::of(settings_, found.version.stamp,
                                         context.name_of(context.settings.self)),
                      settings_.accounts};
      vote_as_host(context, first_seats(context.settings.founder_count()), key,
                   {.notes = {wire::encode(note)}});
    });
  }

  void on_decided(const Decision& decision) {
    JournalFinding all_hosts;
    for (const Bytes& encoded : decision.notes) {
      const Note note = wire::decode<Note>(encoded).value_or(Note{});
      outcome_.run = std::max(outcome_.run, note.run);
      all_hosts.add(note.journal);
      outcome_.accounts =
          std::ranges::max(outcome_.accounts, note.accounts, {}, Accounts::place_of);
    }
    const JournalVerdict verdict = judge_journals(all_hosts, outcome_.version.stamp, settings_);
    if (outcome_.error.empty()) outcome_.error = verdict.refusal;
    outcome_.drops_records = outcome_.error.empty() && verdict.drops_records;
    outcome_.abandons_run = outcome_.error.empty() && verdict.abandons_run;
    is_damaged_ ? name_whole_version() : done_(outcome_);
  }

 private:
  // Every host has had the first search's result by now, so none takes this one's for it. The disks
  // stay as they are, since the job never consents to go back (protocol/checkpoints/history.hpp).
  void name_whole_version() {
    store_.load({.search = 2, .accepts_older = true, .undoes_files = true}, lifetime_,
                [this](const store::Response& older) {
                  if (older.version) {
                    outcome_.error += fmt::format(
                        "\nCheckpoint {0} is whole. To go on from there, run `tocsin rewind {1}` "
                        "until it names {0}, and then the same command again.",
                        older.version.label, settings_.folder);
                  }
                  done_(outcome_);
                });
  }

  struct Note {
    std::uint64_t run = 0;
    JournalFinding journal;
    Bytes accounts;
    static auto fields(auto& self) { return std::tie(self.run, self.journal, self.accounts); }
  };

  const ProtectSettings& settings_;
  ImageStore& store_;
  std::function<void(const Outcome&)> done_;
  Outcome outcome_;
  bool is_damaged_ = false;  // The newest version has enough parts, but they do not make it whole.
  Lifetime lifetime_;
};

}  // namespace tocsin::agent
