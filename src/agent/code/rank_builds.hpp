#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <string>

#include "agent/code/build_set.hpp"
#include "agent/context.hpp"

namespace tocsin::agent {

// Versions aside: libwind.so.1 and libwind.so.2 have one name.
[[nodiscard]] std::string name_of_library(const board::CodeFile& file);

// Which build of a library each rank has had, so that this is still known once its host is lost.
// Hosts tell that only for a name of which the job has loaded several builds, which is rare.
class RankBuilds {
 public:
  explicit RankBuilds(const AgentContext& context) : context_(context) {}

  // Some process of the job has loaded the file. It must outlive this.
  void on_loaded(const board::CodeFile& file);
  // A rank on this host has. Call `on_loaded` first.
  void on_loaded_by(std::uint32_t rank, const board::CodeFile& file);
  void on_announced(const protocol::Announcement& announcement);

  // False if the rank is known to have had only other builds of that name.
  [[nodiscard]] bool may_have_had(std::uint32_t rank, const board::CodeFile& file) const;

 private:
  struct Library {
    BuildSet builds;
    std::size_t build_count = 0;
    std::map<const board::CodeFile*, std::set<std::uint32_t>> untold;  // This host's ranks.
    std::map<std::uint32_t, BuildSet> told;                            // By rank.
  };

  void announce();

  const AgentContext& context_;
  std::map<std::string, Library> libraries_;  // By name.
  Timer timer_{context_.loop, [this] { announce(); }};
};

}  // namespace tocsin::agent
