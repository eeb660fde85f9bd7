#include "launch/flags.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <iterator>
#include <map>
#include <numeric>
#include <sstream>

#include "base/error.hpp"

namespace tocsin::launch {
namespace {

std::string_view without_dashes(std::string_view name) {
  return name.substr(std::min(name.find_first_not_of('-'), name.size()));
}

std::size_t edit_distance(std::string_view from, std::string_view to) {
  std::vector<std::size_t> row(to.size() + 1);
  std::iota(row.begin(), row.end(), 0);
  for (const char letter : from) {
    std::size_t diagonal = row[0]++;
    for (std::size_t column = 1; column < row.size(); ++column) {
      const std::size_t replaced = diagonal + (letter == to[column - 1] ? 0 : 1);
      diagonal = row[column];
      row[column] = std::min({replaced, row[column] + 1, row[column - 1] + 1});
    }
  }
  return row.back();
}

const Flag* look_up(std::span<const Flag> flags, std::string_view given) {
  const auto found = std::ranges::find_if(flags, [&](const Flag& flag) {
    return std::ranges::count(flag.names, without_dashes(given), without_dashes) > 0;
  });
  return found != flags.end() ? &*found : nullptr;
}

const Flag& find_flag(std::span<const Flag> flags, std::string_view given) {
  if (const Flag* flag = look_up(flags, given)) return *flag;
  std::vector<std::string_view> known;
  for (const Flag& flag : flags) std::ranges::copy(flag.names, std::back_inserter(known));
  throw Error(fmt::format("there is no flag {}.{}\n  --help lists the flags.", given,
                          suggestion(given, known)));
}

// As after `--output-dir $LOGS`, if that variable is not set. A flag's second value is the value of
// a variable or a parameter, and may be any text.
bool lacks_value(std::span<const Flag> flags, Words rest, bool is_first) {
  return rest.empty() ||
         (is_first && rest.front().starts_with('-') &&
          look_up(flags, rest.front().substr(0, rest.front().find('='))) != nullptr);
}

// A flag that takes NAME VALUE also takes NAME=VALUE.
void split_assignment(const Flag& flag, std::vector<std::string>& values) {
  if (flag.values.size() != 2 || values.size() != 1) return;
  const std::size_t equals = values.front().find('=');
  if (equals != std::string::npos)
    values = {values.front().substr(0, equals), values.front().substr(equals + 1)};
}

}  // namespace

Words parse_flags(std::span<const Flag> flags, Words words) {
  while (!words.empty() && words.front().starts_with('-')) {
    const std::string& word = words.front();
    words = words.subspan(1);
    if (word == "--") break;

    const std::size_t equals = word.find('=');
    const std::string name = word.substr(0, equals);
    const Flag& flag = find_flag(flags, name);
    std::vector<std::string> values;
    if (equals != std::string::npos && !flag.is_refused) values.push_back(word.substr(equals + 1));
    split_assignment(flag, values);
    if (values.size() > flag.values.size()) throw Error(name + " takes no value");
    for (; values.size() < flag.values.size(); words = words.subspan(1)) {
      if (lacks_value(flags, words, values.empty())) {
        throw Error(fmt::format("{0} needs a value: {0} {1}", name, fmt::join(flag.values, " ")));
      }
      values.push_back(words.front());
      split_assignment(flag, values);
    }
    // As from a variable that is not set. Taken for a path, it would mean every file, or none.
    if (flag.apply && !values.empty() && values.front().empty()) {
      throw Error(
          fmt::format("{0} was given an empty value: {0} {1}", name, fmt::join(flag.values, " ")));
    }
    try {
      if (flag.apply) flag.apply(values);
    } catch (const Error& error) {
      throw Error(fmt::format("{}: {}", name, error.what()));
    }
  }
  return words;
}

std::string describe_flags(std::span<const Flag> flags) {
  std::string text;
  for (const Flag& flag : flags) {
    if (flag.help.empty()) continue;
    const std::string usage = fmt::format("{} {}", flag.names.front(), fmt::join(flag.values, " "));
    text += fmt::format("  {:<22}  {}\n", usage, flag.help);
  }
  return text;
}

std::string suggestion(std::string_view word, std::span<const std::string_view> names) {
  word = without_dashes(word);
  const auto distance = [word](std::string_view name) {
    name = without_dashes(name);
    return word.size() >= 4 && name.starts_with(word) ? 1 : edit_distance(word, name);
  };
  const auto nearest = std::ranges::min_element(names, {}, distance);
  if (nearest == names.end() || distance(*nearest) > (word.size() + 1) / 3) return {};
  return fmt::format(" Did you mean {}?", *nearest);
}

std::uint32_t parse_number(std::string_view text, std::uint32_t least, std::uint32_t most) {
  std::uint32_t number = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
  if (error != std::errc{} || end != text.end() || number < least || number > most) {
    throw Error(fmt::format("`{}` is not a whole number from {} to {}", text, least, most));
  }
  return number;
}

std::vector<std::string> split_command(const std::string& text) {
  std::istringstream stream(text);
  std::vector<std::string> words(std::istream_iterator<std::string>(stream), {});
  if (words.empty()) throw Error("the command is empty");
  return words;
}

Duration parse_duration(std::string_view text) {
  static const std::map<std::string_view, Duration> units{{"ms", 1ms}, {"s", 1s},     {"", 1s},
                                                          {"m", 1min}, {"min", 1min}, {"h", 1h}};
  constexpr Duration longest = 24h * 365;
  double amount = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), amount);
  const auto unit = units.find(std::string_view(end, text.end()));
  if (error == std::errc{} && unit != units.end()) {
    const auto duration = amount * unit->second;
    if (amount > 0 && duration >= 1ms && duration <= longest) {
      return std::chrono::duration_cast<Duration>(duration);
    }
  }
  throw Error(fmt::format("`{}` is not a duration, such as 500ms, 3s, 2m or 1h", text));
}

std::uint64_t parse_size(std::string_view text) {
  constexpr std::string_view prefixes = "KMGT";
  double amount = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), amount);
  std::string_view unit(end, text.end());
  const std::size_t prefix =
      unit.empty() ? prefixes.npos : prefixes.find(static_cast<char>(std::toupper(unit[0])));
  if (prefix != prefixes.npos) {
    amount *= static_cast<double>(std::uint64_t{1024} << 10 * prefix);
    unit.remove_prefix(1);
  }
  const bool is_unit_known =
      unit.empty() || unit == "B" || (unit == "iB" && prefix != prefixes.npos);
  if (error == std::errc{} && is_unit_known && amount >= 0 && amount < 0x1p60) {
    return static_cast<std::uint64_t>(amount);
  }
  throw Error(fmt::format("`{}` is not a size, such as 512M or 1.5G", text));
}

}  // namespace tocsin::launch
