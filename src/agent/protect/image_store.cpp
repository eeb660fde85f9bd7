#include "agent/protect/image_store.hpp"

#include <sys/mman.h>

namespace tocsin::agent {

void ImageStore::reserve(std::uint64_t /*size*/, const Lifetime& caller,
                         std::function<void(Buffer, const std::string&)> done) {
  loop_.post(caller.guard([done = std::move(done)] {
    done({Descriptor(::memfd_create("tocsin-image", MFD_CLOEXEC))}, "");
  }));
}

// Every host has published a version before any can publish the next.
void ImageStore::publish(Buffer buffer, const store::ShardKey& key, std::uint64_t /*size*/) {
  if (key.version != newest_) {
    std::erase_if(held_, [this](const auto& entry) { return entry.first.version < committed_; });
    if (newest_) committed_ = newest_;
    newest_ = key.version;
  }
  held_[key] = std::move(buffer.file);
}

void ImageStore::await(const store::Version& /*version*/, const Lifetime& caller,
                       std::function<void(const std::string&)> done) {
  loop_.post(caller.guard([done = std::move(done)] { done(""); }));
}

void ImageStore::settle(store::Stamp /*next*/, const Lifetime& caller,
                        std::function<void(const store::Version&, const std::string&)> done) {
  if (newest_) committed_ = std::exchange(newest_, {});
  loop_.post(caller.guard([done = std::move(done), this] { done(committed_, ""); }));
}

void ImageStore::fetch(const store::ShardKey& key, const Lifetime& caller,
                       std::function<void(Image, const std::string&)> done) {
  committed_ = key.version;
  loop_.post(caller.guard([key, done = std::move(done), this] {
    if (!held_.contains(key)) return done({}, "the checkpoint was lost with a node");
    done({Descriptor(::dup(held_[key].get()))}, "");
  }));
}

}  // namespace tocsin::agent
