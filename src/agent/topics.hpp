#pragma once

#include <endian.h>

#include <bit>
#include <cstdint>

#include "base/ids.hpp"
#include "protocol/announcement.hpp"

namespace tocsin::agent {

// What agents announce to each other (protocol/announcement.hpp).
enum class Topic : std::uint8_t {
  // Reports on how an attempt ended (job/failure_attribution.hpp).
  stop,
  abort,
  interruption,
  handles_errors,
  first_death,
  bad_exit,
  blamed_death,
  lost_output,
  input,
  sigterm_grace,

  told_of_death,       // job/death_ledger.hpp
  residents,           // job/death_ledger.hpp
  departure,           // job/early_exits.hpp
  unconfirmed_output,  // output/flusher.hpp
  stopped_alone,       // job/shutdown_handshake.hpp
  notice,              // job/hand_over.hpp
  exclusion,           // job/host_health.hpp
  late_death,          // job/host_health.hpp
  wait_line,           // waits/wait_arbiter.hpp
  loaded_code,         // code/code_registry.hpp
  rank_programs,       // code/rank_programs.hpp
  rank_builds,         // code/rank_builds.hpp
  files_visible,       // code/spare_check.hpp
  demand,              // protect/demands.hpp
  journal,             // protect/journal_exchange.hpp
  held_lock,           // checkpoint_server_host.hpp
  script,              // code/script_record.hpp
  reread,              // protect/rereads.hpp
  caught_signal,       // protect/fallback_choice.hpp
};

// Among announcements with one key, the payload that is least in byte order wins. A number that
// decides the winner is therefore encoded with its most significant byte first.
using BigEndian = std::array<std::byte, 8>;

[[nodiscard]] inline BigEndian big_endian(std::uint64_t number) {
  return std::bit_cast<BigEndian>(htobe64(number));
}

[[nodiscard]] inline protocol::AnnouncementKey key_for(Topic topic, ProcessId subject) {
  return {static_cast<std::uint8_t>(topic),
          index_of(subject.node) << 48 | std::uint64_t{subject.attempt} << 32 | subject.serial};
}

[[nodiscard]] inline Topic topic_of(const protocol::Announcement& announcement) {
  return static_cast<Topic>(announcement.key.topic);
}

}  // namespace tocsin::agent
