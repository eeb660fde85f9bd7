#include "launch/hosts.hpp"

#include <arpa/inet.h>
#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <cctype>
#include <map>
#include <regex>
#include <set>
#include <utility>

#include "base/error.hpp"
#include "launch/files.hpp"
#include "launch/flags.hpp"

namespace tocsin::launch {
namespace {

constexpr std::size_t name_size_max = 255;
constexpr std::uint32_t number_max = 999'999'999;

void check_count(std::size_t count) {
  if (count > node_count_max) throw Error(fmt::format("more than {} hosts", node_count_max));
}

bool is_quote(char letter) { return letter == '"' || letter == '\''; }

// Splits a line at commas and white space outside brackets and quoted values, and drops its
// comment.
std::vector<std::string> split_entries(std::string_view text) {
  std::vector<std::string> entries(1);
  bool in_brackets = false;
  char open_quote = 0;
  for (const char letter : text) {
    if (open_quote != 0 || (is_quote(letter) && entries.back().ends_with('='))) {
      if (open_quote == 0 || letter == open_quote) open_quote = open_quote == 0 ? letter : '\0';
      entries.back() += letter;
      continue;
    }
    if (letter == '#') break;
    const bool space = std::isspace(static_cast<unsigned char>(letter)) != 0;
    // "slots = 4" is one entry.
    if (space && entries.back().ends_with('=')) continue;
    if (letter == '=' && entries.back().empty() && entries.size() > 1) entries.pop_back();
    if (space || (letter == ',' && !in_brackets)) {
      if (!entries.back().empty()) entries.emplace_back();
    } else {
      entries.back() += letter;
      in_brackets = (in_brackets || letter == '[') && letter != ']';
    }
  }
  if (entries.back().empty()) entries.pop_back();
  return entries;
}

bool fits_in_a_name(unsigned char letter) {
  return std::isalnum(letter) != 0 || std::string_view("-_.:%").find(letter) != std::string::npos;
}

bool is_count(std::string_view entry) {
  return entry.find_first_not_of("0123456789") == entry.npos;
}

// The resolver would take 4, 4.0 and 0x4 for addresses. The others are parts of a count as well.
void check_not_a_count(const std::string& name) {
  static const std::regex part(R"([\d.:]*|\d+(\.\d*)?e\d+|0x[\da-f]+|(max[-_])?slots)",
                               std::regex::icase);
  if (std::ranges::count(name, '.') == 3 || std::ranges::count(name, ':') > 1 ||
      !std::regex_match(name, part))
    return;
  throw Error(fmt::format(
      "`{}` is not a host\n  Write a count once, after its host, as in `h0:4` or `h0 slots=4`.",
      name));
}

// So that a message can quote the entry as it is.
void check_printable(std::string_view entry) {
  const auto is_odd = [](unsigned char letter) { return letter < ' ' || letter > '~'; };
  if (std::ranges::none_of(entry, is_odd)) return;
  std::string shown;
  for (const unsigned char letter : entry.substr(0, name_size_max))
    shown += is_odd(letter) ? fmt::format("\\x{:02x}", letter)
                            : std::string(1, static_cast<char>(letter));
  throw Error(fmt::format("`{}` has a byte that is not printable ASCII\n  {}", shown,
                          entry.find('\0') != entry.npos ? "Save the file as UTF-8, not as UTF-16."
                                                         : "Type it again, in a plain editor."));
}

std::vector<std::string> expand(std::string_view pattern) {
  std::vector<std::string> names(1);
  for (std::string_view rest = pattern; !rest.empty();) {
    std::vector<std::string> endings;
    if (rest.starts_with('[') && rest.find(']') != std::string_view::npos) {
      endings = expand_numbers(rest.substr(1, rest.find(']') - 1));
      rest.remove_prefix(rest.find(']') + 1);
    } else {
      endings = {std::string(rest.substr(0, rest.find('[', 1)))};
      rest.remove_prefix(endings.front().size());
    }
    // ssh would take a name that begins with a dash for a flag.
    if (pattern.starts_with('-') || !std::ranges::all_of(endings.front(), fits_in_a_name) ||
        names.back().size() + endings.back().size() > name_size_max) {
      throw Error(fmt::format("`{}` is not a host, nor a range such as h[0-7]", pattern));
    }
    check_count(names.size() * endings.size());
    std::vector<std::string> longer;
    for (const std::string& name : names) {
      for (const std::string& ending : endings) longer.push_back(name + ending);
    }
    names = std::move(longer);
  }
  check_not_a_count(names.front());
  return names;
}

std::uint32_t parse_slots(std::string_view text, std::string_view entry) {
  try {
    return parse_number(text, 0, rank_count_max);
  } catch (const Error& error) {
    throw Error(fmt::format("in the slot count of `{}`, {}", entry, error.what()));
  }
}

void apply_attribute(std::string_view entry, HostSlots& host) {
  const std::string key = in_lower_case(entry.substr(0, entry.find('=')));
  const std::string_view value = entry.substr(key.size() + 1);
  if (key == "slots" || key == "cpu" || key == "count" || key == "np") {
    host.slots = parse_slots(value, entry);
  } else if (key == "max_slots" || key == "max-slots" || key == "slots_max" || key == "slots-max") {
    host.slots_max = parse_slots(value, entry);
  } else {
    throw Error(fmt::format(
        "`{}` is not supported in a host list, which takes slots=, max_slots= and rack=\n"
        "  For the whole job, there are --bind-to, --interface, --port and --ssh.",
        entry));
  }
}

bool names_rack(std::string_view entry) { return in_lower_case(entry).starts_with("rack="); }

HostSlots parse_host(const std::string& entry) {
  const std::size_t start = entry.rfind('@') + 1;  // Zero if it names no user.
  // An IPv6 address has several colons.
  const std::size_t mark = entry.find(std::ranges::count(entry, ':') == 1 ? ':' : '*', start + 1);
  HostSlots host{.name = entry.substr(start, mark - start),
                 .user = entry.substr(0, start > 0 ? start - 1 : 0)};
  if (host.name.empty() || start == 1)
    throw Error(fmt::format("`{}` is not a host, nor user@host", entry));
  if (mark != entry.npos) host.slots = parse_slots(entry.substr(mark + 1), entry);
  return host;
}

std::string parse_rack(std::string_view entry) {
  std::string value = checked_rack_name(entry.substr(entry.find('=') + 1));
  if (value.size() > 1 && is_quote(value.front()) &&
      value.find(value.front(), 1) == value.size() - 1)
    return checked_rack_name(value.substr(1, value.size() - 2));
  if (value.find_first_of("\"'=[]") == value.npos) return value;
  throw Error(fmt::format(
      "`{}` does not name one rack\n  Write it as in `h[0-7] rack=a`, or `rack=\"Row 7\"`.",
      entry));
}

// The names in the result may still hold ranges.
std::vector<HostSlots> parse_line(std::string_view line) {
  std::vector<HostSlots> patterns;
  bool follows_count = false;
  bool follows_rack = false;
  std::size_t racked_count = 0;  // So many of `patterns` have their rack.
  const auto misplaced = [&](std::string_view word) {
    return Error(fmt::format(
        "`{}` comes after the rack of {}, and has none of its own\n"
        "  Put rack= after all of its hosts, and a name with spaces or commas in quotes.",
        word, patterns[racked_count - 1].name));
  };
  const std::vector<std::string> entries = split_entries(line);
  for (const std::string& entry : entries) {
    if (!names_rack(entry)) check_printable(entry);
    // Grid Engine's queue is on the same host, or at least has no count of its own.
    if (follows_count && patterns.size() == 1 && entry.find('@') != entry.npos &&
        (short_name(entry.substr(entry.rfind('@') + 1)) == short_name(patterns[0].name) ||
         (entries.size() == 4 && entries[3].find_first_of("=@") == entry.npos &&
          !is_count(entries[3]))))
      break;
    follows_count = !patterns.empty() && is_count(entry);
    if (std::exchange(follows_rack, names_rack(entry)) && follows_count) throw misplaced(entry);
    if (follows_rack) {
      const std::string rack = parse_rack(entry);
      if (racked_count == patterns.size())
        throw Error(fmt::format("`{}` must follow its hosts, as in `h[0-7] rack=a`", entry));
      while (racked_count < patterns.size()) patterns[racked_count++].rack = rack;
    } else if (follows_count && !patterns.back().slots) {
      patterns.back().slots = parse_slots(entry, patterns.back().name);
    } else if (!patterns.empty() && entry.find('=') != entry.npos) {
      apply_attribute(entry, patterns.back());
    } else {
      patterns.push_back(parse_host(entry));
    }
  }
  if (racked_count > 0 && racked_count < patterns.size())
    throw misplaced(patterns[racked_count].name);
  return patterns;
}

void add_slots(const HostSlots& repeat, HostSlots& host) {
  host.slots = host.slots.value_or(1) + repeat.slots.value_or(1);
  if (host.slots > rank_count_max) throw Error(fmt::format("{} has too many slots", host.name));
  host.slots_max = std::max(host.slots_max, repeat.slots_max);
  if (host.user.empty()) host.user = repeat.user;
}

std::vector<std::string> names_of(const std::vector<HostSlots>& hosts) {
  std::vector<std::string> names(hosts.size());
  std::ranges::transform(hosts, names.begin(), &HostSlots::name);
  return names;
}

}  // namespace

std::string in_lower_case(std::string_view name) {
  std::string lower(name);
  for (char& letter : lower)
    letter = static_cast<char>(std::tolower(static_cast<unsigned char>(letter)));
  return lower;
}

std::string short_name(const std::string& name) {
  in_addr address{};
  return in_lower_case(::inet_aton(name.c_str(), &address) != 0 ? name
                                                                : name.substr(0, name.find('.')));
}

std::string checked_rack_name(std::string_view name) {
  if (name.empty()) throw Error("a rack needs a name, as in `rack=a`");
  if (name.size() > name_size_max)
    throw Error(fmt::format("a rack's name can have {} bytes at most", name_size_max));
  // In UTF-8, the control characters beyond ASCII and the no-break space are C2 80 to C2 A0.
  unsigned char previous = 0;
  for (const unsigned char letter : name) {
    if (letter < ' ' || letter == 0x7f ||
        (std::exchange(previous, letter) == 0xc2 && letter <= 0xa0))
      throw Error(fmt::format("the rack's name {:?} has an invisible character", name));
  }
  return std::string(name);
}

std::vector<std::string> expand_numbers(std::string_view list) {
  std::vector<std::string> numbers;
  for (const std::string& range : split_entries(list)) {
    const std::size_t dash = range.find('-');
    const std::string low = range.substr(0, dash);
    const std::uint32_t first = parse_number(low, 0, number_max);
    const std::uint32_t last =
        dash == std::string::npos ? first : parse_number(range.substr(dash + 1), first, number_max);
    check_count(numbers.size() + (last - first) + 1);
    for (std::uint32_t number = first; number <= last; ++number) {
      numbers.push_back(fmt::format("{:0{}}", number, low.size()));
    }
  }
  if (numbers.empty()) throw Error("the brackets hold no range, such as [0-7]");
  return numbers;
}

std::vector<HostSlots> parse_host_slots(std::string_view text, Repeats repeats) {
  constexpr std::string_view byte_order_mark = "\xEF\xBB\xBF";
  std::vector<HostSlots> hosts;
  // The keys are in lower case. A host or a rack keeps the spelling that it has first.
  std::map<std::string, std::size_t> positions;
  std::set<std::string> excluded;
  std::map<std::string, std::string> racks;
  std::map<std::string, std::string> spellings_of_racks;
  while (!text.empty()) {
    if (text.starts_with(byte_order_mark)) text.remove_prefix(byte_order_mark.size());
    const std::string_view line = text.substr(0, text.find_first_of("\r\n"));
    text.remove_prefix(std::min(line.size() + 1, text.size()));
    for (HostSlots host : parse_line(line)) {
      if (!host.slots) host.slots = host.slots_max;
      host.rack = spellings_of_racks.try_emplace(in_lower_case(host.rack), host.rack).first->second;
      for (const std::string& name : expand(host.name)) {
        const std::string key = in_lower_case(name);
        if (host.slots == 0) excluded.insert(key);
        if (!host.rack.empty() && racks.try_emplace(key, host.rack).first->second != host.rack) {
          throw Error(fmt::format("{} cannot be in both rack `{}` and rack `{}`", name, racks[key],
                                  host.rack));
        }
        host.name = name;
        const auto [position, is_new] = positions.try_emplace(key, hosts.size());
        if (is_new || repeats == Repeats::are_nodes) {
          hosts.push_back(host);
        } else {
          add_slots(host, hosts[position->second]);
        }
      }
      check_count(hosts.size());
    }
  }
  std::erase_if(hosts,
                [&](const HostSlots& host) { return excluded.contains(in_lower_case(host.name)); });
  if (hosts.empty()) throw Error("the list names no host");
  for (HostSlots& host : hosts) host.rack = racks[in_lower_case(host.name)];
  return hosts;
}

std::vector<HostSlots> HostFlags::read(Repeats repeats) const {
  // --node-index counts the entries of one list, which is the last.
  if (repeats == Repeats::are_nodes && !lists.empty())
    return parse_host_slots(lists.back(), repeats);
  if (lists.empty() && files.empty())
    return parse_host_slots(read_file(default_file), Repeats::are_slots);
  const std::string listed = fmt::format("{}", fmt::join(lists, "\n"));
  if (files.empty()) return parse_host_slots(listed, repeats);
  std::string text;
  for (auto file = files.begin(); file != files.end(); ++file) {
    if (std::find(files.begin(), file, *file) == file) text += read_file(*file) + '\n';
  }
  std::vector<HostSlots> known = parse_host_slots(text, Repeats::are_slots);
  if (lists.empty()) return known;
  std::vector<HostSlots> chosen = parse_host_slots(listed, repeats);
  for (HostSlots& host : chosen) {
    const auto found =
        std::ranges::find(known, in_lower_case(host.name),
                          [](const HostSlots& each) { return in_lower_case(each.name); });
    if (found == known.end()) continue;  // The file may have another name for it.
    if (!host.slots) host.slots = found->slots;
    if (!host.slots_max) host.slots_max = found->slots_max;
    if (host.rack.empty()) host.rack = found->rack;
    if (host.user.empty()) host.user = found->user;
  }
  return chosen;
}

std::vector<std::string> parse_hosts(std::string_view text) {
  return names_of(parse_host_slots(text, Repeats::are_nodes));
}

std::vector<std::string> read_host_file(const std::string& path) {
  return names_of(parse_host_slots(read_file(path), Repeats::are_slots));
}

}  // namespace tocsin::launch
