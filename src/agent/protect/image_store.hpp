#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>

#include "agent/checkpoint_server_host.hpp"
#include "base/lifetime.hpp"

namespace tocsin::agent {

// Keeps the images of this host's processes in its own memory, each as one shard. A handler
// is called later, on the agent's thread, unless its `caller` is gone. Its error is empty on
// success.
class ImageStore {
 public:
  struct Buffer {
    Descriptor file;
  };
  struct Image {
    Descriptor file;
    std::uint64_t size = 0;
    std::uint64_t checksum = 0;
  };

  ImageStore(EventLoop& loop, CheckpointServerHost&) : loop_(loop) {}

  void reserve(std::uint64_t size, const Lifetime& caller,
               std::function<void(Buffer, const std::string& error)> done);
  void publish(Buffer buffer, const store::ShardKey& key, std::uint64_t size);
  void await(const store::Version& version, const Lifetime& caller,
             std::function<void(const std::string& error)> done);
  // Abandons what is not committed, on every host, and gives the newest version that is.
  void settle(store::Stamp next, const Lifetime& caller,
              std::function<void(const store::Version&, const std::string& error)> done);
  void fetch(const store::ShardKey& key, const Lifetime& caller,
             std::function<void(Image, const std::string& error)> done);

 private:
  EventLoop& loop_;
  std::map<store::ShardKey, Descriptor> held_;
  store::Version committed_;
  store::Version newest_;
};

}  // namespace tocsin::agent
