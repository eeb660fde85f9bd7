// Host lists, as people and schedulers write them. All of these throw Error.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace tocsin::launch {

inline constexpr std::size_t node_count_max = 65535;
inline constexpr std::uint32_t rank_count_max = 1U << 24;

struct HostSlots {
  std::string name;
  std::optional<std::uint32_t> slots;      // How many ranks it is meant for, if the list says.
  std::optional<std::uint32_t> slots_max;  // It may not be oversubscribed beyond this.
  std::string rack;                        // Empty unless the list names one.
  std::string user;                        // For ssh, as in user@host. Likewise.
};

// What a host that is named more than once stands for.
enum class Repeats { are_slots, are_nodes };

// Expands "login,h[001-003,7],rack[0-1]n[0-9],10.0.0.[1-4]". Commas and white space separate hosts,
// and `#` begins a comment. These all give h four slots:
//
//   h slots=4 max_slots=8      Open MPI
//   h:4                        MPICH and Intel MPI
//   h np=4                     Torque
//   h*4                        Slurm
//   h 4 all.q@h UNDEFINED      Grid Engine; LSF's LSB_MCPU_HOSTS has the first two words
//   h h h h                    PBS and LSF, on four lines
//
// A host that is anywhere given no slots is left out. `rack=NAME` goes for the hosts before it on
// its line, and `rack="Row 7"` may have spaces. Letter case makes no difference.
[[nodiscard]] std::vector<HostSlots> parse_host_slots(std::string_view text, Repeats repeats);

// What the flags before one program say of its hosts. Several lists add up, and so do several
// files. Lists beside files choose among the files' hosts, as in Open MPI.
struct HostFlags {
  std::vector<std::string> lists;
  std::vector<std::string> files;
  std::string default_file;  // For when there are none of those.

  explicit operator bool() const {
    return !lists.empty() || !files.empty() || !default_file.empty();
  }
  // Only the launcher may have the files.
  [[nodiscard]] std::vector<HostSlots> read(Repeats repeats) const;
};

[[nodiscard]] std::string in_lower_case(std::string_view name);
// "H0.site.example" is "h0". An address stays whole.
[[nodiscard]] std::string short_name(const std::string& name);

// Returns `name`, if it is fit to be a rack's and to be shown on a terminal.
[[nodiscard]] std::string checked_rack_name(std::string_view name);

// "08-10,3" is 08, 09, 10 and 3.
[[nodiscard]] std::vector<std::string> expand_numbers(std::string_view list);

// The names alone, repeats included.
[[nodiscard]] std::vector<std::string> parse_hosts(std::string_view text);
// Each name once.
[[nodiscard]] std::vector<std::string> read_host_file(const std::string& path);

}  // namespace tocsin::launch
