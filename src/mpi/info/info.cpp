#include "mpi/info/info.hpp"

#include <algorithm>
#include <bit>
#include <charconv>
#include <memory>

#include "mpi/calls/info.hpp"
#include "mpi/entry/arguments.hpp"
#include "mpi/entry/handle_table.hpp"
#include "mpi/entry/text.hpp"

namespace tocsin::mpi {
namespace {

constinit HandleTable<std::unique_ptr<Info>> infos(MPI_INFO_NULL, MPI_ERR_INFO, "an info object");
Info environment;
const Info no_hints;

std::string_view checked_key(std::string_view key) {
  if (key.empty() || key.size() > MPI_MAX_INFO_KEY) {
    reject(MPI_ERR_INFO_KEY, "key has {} characters, but must have 1 to {}", key.size(),
           MPI_MAX_INFO_KEY);
  }
  return key;
}

}  // namespace

std::optional<std::string_view> Info::get(std::string_view key) const {
  const auto found = std::ranges::find(entries_, key, &Entry::first);
  if (found == entries_.end()) return std::nullopt;
  return found->second;
}

void Info::set(std::string_view key, std::string_view value) {
  const auto found = std::ranges::find(entries_, key, &Entry::first);
  if (found == entries_.end()) {
    entries_.emplace_back(key, value);
  } else {
    found->second = value;
  }
}

bool Info::erase(std::string_view key) {
  return std::erase_if(entries_, [&](const Entry& entry) { return entry.first == key; }) > 0;
}

Info& to_info(MPI_Info handle, const char* argument) {
  return handle == MPI_INFO_ENV ? environment : *infos.at(handle, argument);
}

const Info& to_hints(MPI_Info handle, const char* argument) {
  return handle == MPI_INFO_NULL ? no_hints : to_info(handle, argument);
}

std::size_t alignment_for(const Info& info, std::size_t usual) {
  const std::string_view text = info.get("mpi_minimum_memory_alignment").value_or("1");
  std::size_t wanted = 0;
  if (std::from_chars(text.begin(), text.end(), wanted).ptr != text.end() ||
      !std::has_single_bit(wanted)) {
    return usual;  // MPI has a hint ignored if it makes no sense.
  }
  return std::max(usual, wanted);
}

MPI_Info add_info(Info info) { return infos.add(std::make_unique<Info>(std::move(info))); }

void info_create(MPI_Info& info) { info = add_info({}); }

void info_create_env(int /*argc*/, char** /*argv*/, MPI_Info& info) {
  info = add_info(environment);
}

void info_dup(Info& info, MPI_Info& newinfo) { newinfo = add_info(info); }

void info_free(MPI_Info& info) { infos.remove(info, "info"); }

void info_set(Info& info, std::string_view key, std::string_view value) {
  if (value.size() > MPI_MAX_INFO_VAL) {
    reject(MPI_ERR_INFO_VALUE, "value has {} characters, but may have {} at most", value.size(),
           MPI_MAX_INFO_VAL);
  }
  info.set(checked_key(key), value);
}

void info_delete(Info& info, std::string_view key) {
  if (!info.erase(checked_key(key))) reject(MPI_ERR_INFO_NOKEY, "key \"{}\" is not set", key);
}

void info_get(Info& info, std::string_view key, int valuelen, char* value, int& flag) {
  const auto found = info.get(checked_key(key));
  flag = found.has_value();
  if (found) copy_text(*found, value, static_cast<std::size_t>(valuelen) + 1);
}

void info_get_string(Info& info, std::string_view key, int& buflen, char* value, int& flag) {
  const auto found = info.get(checked_key(key));
  flag = found.has_value();
  if (!found) return;
  if (checked_natural(buflen, "buflen") > 0) copy_text(*found, not_null(value, "value"), buflen);
  buflen = static_cast<int>(found->size()) + 1;
}

void info_get_valuelen(Info& info, std::string_view key, int& valuelen, int& flag) {
  const auto found = info.get(checked_key(key));
  flag = found.has_value();
  if (found) valuelen = static_cast<int>(found->size());
}

void info_get_nkeys(Info& info, int& nkeys) { nkeys = static_cast<int>(info.entries().size()); }

void info_get_nthkey(Info& info, int n, char* key) {
  if (n >= std::ssize(info.entries())) {
    reject(MPI_ERR_ARG, "n is {}, but there are only {} keys", n, info.entries().size());
  }
  copy_text(info.entries()[n].first, key, MPI_MAX_INFO_KEY + 1);
}

}  // namespace tocsin::mpi
