#pragma once

#include <cstddef>
#include <set>
#include <span>
#include <vector>

namespace tocsin::transport {

// The network devices that libfabric keeps open, and mapped, after its endpoint has been closed.
// For example, fi_getinfo makes librdmacm open /dev/infiniband/uverbs0, and nothing ever closes it.
//
// A checkpoint leaves these out of the image. The running process keeps them, while a restored one
// loads libfabric afresh, which then opens the devices of its own host. A device that the program
// has opened by itself is not listed here, so the checkpoint still refuses that program.
class ProviderDevices {
 public:
  // Takes the network devices that are opened during its life for libfabric's.
  class Opening {
   public:
    explicit Opening(ProviderDevices& devices);
    Opening(const Opening&) = delete;
    ~Opening();

   private:
    ProviderDevices& devices_;
    std::set<int> open_before_;
  };

  // Call it when the endpoint has been closed, and before the functions below.
  void forget_closed();

  [[nodiscard]] const std::set<int>& descriptors() const { return descriptors_; }
  // Such as a card's doorbell page.
  [[nodiscard]] std::vector<std::span<const std::byte>> mappings() const;

  // In a restored process: unloads libfabric, which still describes the old host's devices, and
  // closes the placeholders that the restore has put in place of `descriptors`.
  void discard_with_library();

 private:
  std::set<int> descriptors_;
};

}  // namespace tocsin::transport
