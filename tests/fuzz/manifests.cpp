// The lists in a checkpoint: the roster, a rank's relatives, and the files that each host has
// written.
#include <fcntl.h>
#include <sys/mman.h>

#include <filesystem>

#include "agent/protect/node_notes.hpp"
#include "agent/protect/roster.hpp"
#include "input.hpp"
#include "snapshot/family/manifest.hpp"
#include "snapshot/files/recording/outputs.hpp"

using namespace tocsin;
using namespace tocsin::snapshot;

namespace {

void read_relatives(fuzz::Input& input) {
  const Descriptor shard(::memfd_create("shard", 0));
  static_cast<void>(input.draw<family::Manifest>().write(shard.get(), image::page_size));
  const auto damage = input.draw<Bytes>();
  files::write_at(shard.get(), input.below(2) * image::page_size + input.below(32), damage, "it");
  const family::Manifest manifest = family::Manifest::read(shard.get());
  // The restorer uses these as indices.
  const std::size_t count = manifest.members.size();
  TOCSIN_ASSERT(manifest.rank < count);
  for (const auto& member : manifest.members) TOCSIN_ASSERT(member.parent.value_or(0) < count);
  for (const auto& descriptor : manifest.shared) TOCSIN_ASSERT(descriptor.member < count);
}

// The paths are kept within `folder`.
void read_outputs(fuzz::Input& input, const std::string& folder) {
  const std::array paths{folder, folder + "/journal", folder + "/file", folder + "/missing"};
  files::write_at(files::open_file(paths[2], O_WRONLY | O_CREAT).get(), 0, fuzz::secret, "it");
  const files::Settings settings{.journal = paths[1], .durable = true};
  files::Journals journals(settings, [](const files::NewJournal&) {});
  const std::string writer = files::writer_name(settings.job, settings.host);

  auto states = input.draw<std::vector<files::OutputState>>();
  std::vector<std::array<std::string, 3>> manifest;  // The writer, the journal and a file.
  for (files::OutputState& state : states) {
    state.path = paths[state.path.size() % paths.size()];
    state.journal = paths[state.journal.size() % paths.size()];
    if (state.writer.empty()) state.writer = writer;
    manifest.push_back({state.writer, state.journal, input.draw<std::string>()});
  }
  files::OutputPages packed;
  packed.add(states);
  std::vector<files::OutputPages::Page> shared;
  packed.append_to(shared);
  std::vector<Bytes> pages;
  for (const files::OutputPages::Page& page : shared) pages.push_back(*page);
  if (input.draw<bool>()) pages.push_back(input.draw<Bytes>());
  files::OutputStates outputs(journals, settings);
  outputs.expect(pages, {NodeId{}}, input.draw<bool>());
  for (const files::OutputState& state : outputs.find_touched()) outputs.learn(state);
  static_cast<void>(outputs.restore({}));
  static_cast<void>(outputs.save({}, {}, 1));
  files::take_over(wire::encode(manifest), journals);
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  const ByteView bytes = std::as_bytes(std::span(data, size));
  fuzz::check_decoder<agent::Roster>(bytes);
  fuzz::check_decoder<agent::NodeNotes>(bytes);
  fuzz::check_decoder<std::vector<files::OutputState>>(bytes);

  fuzz::Input input(data, size);
  std::string folder = std::filesystem::temp_directory_path() / "tocsin-fuzz-XXXXXX";
  TOCSIN_ASSERT(::mkdtemp(folder.data()) != nullptr);
  try {
    input.draw<bool>() ? read_relatives(input) : read_outputs(input, folder);
  } catch (const Error&) {
    // A refusal is a right answer.
  }
  std::filesystem::remove_all(folder);
  return 0;
}
