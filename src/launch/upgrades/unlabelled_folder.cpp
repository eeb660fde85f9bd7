#include "launch/upgrades/unlabelled_folder.hpp"

#include <lz4.h>

#include <algorithm>
#include <array>
#include <fstream>

#include "base/error.hpp"

namespace tocsin::launch {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t block_size = 4 << 20;
constexpr std::size_t string_size_max = 128 << 10;  // The kernel's limit for one variable.

// Calls `test` with each C string in `text` that begins with `start`, until it returns true.
bool any_string_in_text(std::string_view text, std::string_view start, const auto& test) {
  for (std::size_t at = 0; (at = text.find(start, at)) != text.npos; ++at) {
    const std::size_t end = text.find('\0', at);
    if (end != text.npos && test(text.substr(at, end - at))) return true;
  }
  return false;
}

// The same for the compressed shards at the front of a part. That has 8 bytes of format, the size
// of its index, 8 of checksum, the index, and then LZ4 blocks, each after its length.
bool any_compressed_string_in(const fs::path& path, std::string_view start, const auto& test) {
  constexpr int chunk_size = 256 << 10;
  std::ifstream file(path, std::ios::binary);
  std::array<std::int64_t, 3> header{};
  file.read(reinterpret_cast<char*>(header.data()), sizeof header).seekg(header[1], std::ios::cur);
  std::string block(LZ4_COMPRESSBOUND(chunk_size), '\0');
  std::string text;
  for (std::uint32_t length = 0; file.read(reinterpret_cast<char*>(&length), sizeof length) &&
                                 length <= block.size() && file.read(block.data(), length);) {
    const std::size_t kept = std::min(text.size(), string_size_max);
    text.erase(0, text.size() - kept).resize(kept + chunk_size);
    if (::LZ4_decompress_safe(block.data(), &text[kept], static_cast<int>(length), chunk_size) <= 0)
      break;
    if (any_string_in_text(text, start, test)) return true;
  }
  return false;
}

// The same for a file.
bool any_string_in(const fs::path& path, std::string_view start, const auto& test) {
  std::ifstream file(path, std::ios::binary);
  std::string block(block_size + string_size_max, '\0');
  for (std::streamoff offset = 0; file; offset += block_size) {
    file.seekg(offset).read(block.data(), std::ssize(block));
    if (any_string_in_text({block.data(), static_cast<std::size_t>(file.gcount())}, start, test))
      return true;
  }
  return false;
}

// An image holds its process's environment, in which mpiexec has put its own library last in
// LD_PRELOAD. If the path has a blank it stands only in LD_LIBRARY_PATH, as the first.
fs::path installation_named_in(const fs::path& part) {
  fs::path library_folder;
  const auto names_preload = [&](std::string_view setting) {
    const fs::path last = setting.substr(setting.find_last_of("=:") + 1);
    if (last.is_absolute() && last.filename() == "libtocsin-preload.so")
      library_folder = last.parent_path();
    return !library_folder.empty();
  };
  const auto take_first = [&](std::string_view setting) {
    setting.remove_prefix(setting.find('/'));
    library_folder = setting.substr(0, setting.find(':'));
    return true;
  };
  if (!any_compressed_string_in(part, "LD_PRELOAD=", names_preload) &&
      !any_compressed_string_in(part, "LD_LIBRARY_PATH=/", take_first) &&
      !any_string_in(part, "LD_PRELOAD=", names_preload))
    any_string_in(part, "LD_LIBRARY_PATH=/", take_first);
  return library_folder.parent_path();
}

}  // namespace

fs::path installation_named_by_images(const fs::path& folder) {
  std::error_code error;
  for (fs::recursive_directory_iterator entry(folder, error), end; !error && entry != end;
       entry.increment(error)) {
    const std::string name = entry->path().filename();
    if (entry.depth() > 0 || !name.starts_with("version-")) entry.disable_recursion_pending();
    if (entry.depth() == 0 || !name.starts_with("part-")) continue;
    if (fs::path found = installation_named_in(entry->path()); !found.empty()) return found;
  }
  return {};
}

// Its version cannot tell, since the builds that lead up to the next release have the same. But
// they, and all later ones, have the first words of a label in their code.
bool writes_unlabelled_folders(const fs::path& installation) {
  const auto has = [&](std::string_view text) {
    return any_string_in(installation / "bin/tocsin", text, [](std::string_view) { return true; });
  };
  return has(".tocsin-job") && !has("Tocsin checkpoint folder, format ");
}

std::vector<std::string> without_newer_flags(Words words, std::size_t program_size) {
  constexpr auto newer =
      std::to_array<std::string_view>({"run-id", "compare-variables", "if-finished"});
  std::vector<std::string> kept;
  for (std::size_t index = 0; index < words.size(); ++index) {
    const std::string& word = words[index];
    const std::string name = word.substr(0, word.find('='));
    const std::size_t dashes = std::min(name.find_first_not_of('-'), name.size());
    const bool is_flag = index + program_size < words.size() && dashes > 0;
    if (!is_flag || std::ranges::count(newer, name.substr(dashes)) == 0) {
      kept.push_back(word);
      continue;
    }
    const std::string value = name == word ? words[++index] : word.substr(name.size() + 1);
    if (name.ends_with("compare-variables") && value == "all") {
      throw Error(
          "this run was begun by Tocsin 0.2.0, which did not note all variables\n  To go on with "
          "it, leave out `--compare-variables all`.");
    }
  }
  return kept;
}

}  // namespace tocsin::launch
