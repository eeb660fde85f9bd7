#include "agent/protect/node_notes.hpp"

#include <memory>

#include "base/mapping.hpp"
#include "base/shard_checksum.hpp"

namespace tocsin::agent {
namespace {

using BytesHandler = std::function<void(ByteView, const std::string&)>;

void fetch_once(ImageStore& store, const store::ShardKey& key, bool recheck, const Lifetime& caller,
                BytesHandler done) {
  store.fetch(key, recheck, caller,
              [&store, &caller, key, recheck, done = std::move(done)](
                  const ImageStore::Shard& shard, const std::string& error) {
                if (!error.empty()) return done({}, error);
                const Mapping contents = Mapping::read_only(shard.file.get(), shard.size);
                if (has_shard_checksum(contents.bytes(), shard.checksum))
                  return done(contents.bytes(), "");
                if (!recheck) return fetch_once(store, key, true, caller, done);
                done({}, "the checkpoint's list of processes or of files is damaged");
              });
}

struct NotesFetch {
  ImageStore& store;
  store::Version version;
  std::vector<std::uint32_t> shards;
  const Lifetime& caller;
  std::function<void(std::vector<NodeNotes>, const std::string&)> done;
  std::vector<NodeNotes> fetched;
};

void fetch_next(const std::shared_ptr<NotesFetch>& fetch) {
  if (fetch->fetched.size() == fetch->shards.size())
    return fetch->done(std::move(fetch->fetched), "");
  fetch_checked(fetch->store, {fetch->version, fetch->shards[fetch->fetched.size()]}, fetch->caller,
                [fetch](ByteView bytes, const std::string& error) {
                  if (!error.empty()) return fetch->done({}, error);
                  std::optional<NodeNotes> notes = wire::decode<NodeNotes>(bytes);
                  if (!notes || notes->format != NodeNotes::current_format)
                    return fetch->done({}, "the checkpoint's list of files is from another build");
                  fetch->fetched.push_back(std::move(*notes));
                  fetch_next(fetch);
                });
}

}  // namespace

void fetch_checked(ImageStore& store, const store::ShardKey& key, const Lifetime& caller,
                   BytesHandler done) {
  fetch_once(store, key, false, caller, std::move(done));
}

void fetch_notes(ImageStore& store, const store::Version& version,
                 std::vector<std::uint32_t> shards, const Lifetime& caller,
                 std::function<void(std::vector<NodeNotes>, const std::string&)> done) {
  fetch_next(std::make_shared<NotesFetch>(
      NotesFetch{store, version, std::move(shards), caller, std::move(done)}));
}

}  // namespace tocsin::agent
