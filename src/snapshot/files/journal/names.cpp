#include "snapshot/files/journal/names.hpp"

#include <fmt/format.h>
#include <sodium.h>

#include <array>

#include "snapshot/files/file_system.hpp"

namespace tocsin::snapshot::files {
namespace {

using Digest = std::array<std::uint64_t, 2>;

Digest keyed_digest(Bytes material, ByteView key) {
  material.insert(material.end(), key.begin(), key.end());
  Digest digest{};
  crypto_generichash(reinterpret_cast<unsigned char*>(digest.data()), sizeof digest,
                     reinterpret_cast<const unsigned char*>(material.data()), material.size(),
                     nullptr, 0);
  sodium_memzero(material.data(), material.size());
  return digest;
}

}  // namespace

std::string job_name(JobId job) { return fmt::format("{:016x}", static_cast<std::uint64_t>(job)); }

std::string writer_name(JobId job, NodeId host) {
  return fmt::format("{}-{}", job_name(job), index_of(host));
}

std::vector<std::string> places_of_home(const std::string& working_folder,
                                        const std::string& checkpoint_folder,
                                        const std::string& name) {
  std::vector<std::string> places;
  for (std::string folder = working_folder; folder.starts_with('/'); folder = parent_of(folder)) {
    places.push_back(join(folder, name));
    if (folder == "/") break;
  }
  places.push_back(join(checkpoint_folder, name));
  return places;
}

Bytes naming_key(ByteView job_key) {
  const Digest digest = keyed_digest(wire::encode(std::string("tocsin journals")), job_key);
  const ByteView bytes = std::as_bytes(std::span(digest));
  return {bytes.begin(), bytes.end()};
}

std::string journal_in(const std::string& folder, JobId job, ByteView naming_key,
                       std::uint32_t attempt) {
  const std::string place = fmt::format("{} {} {}", job_name(job), attempt, folder);
  const std::uint64_t tag = keyed_digest(wire::encode(place), naming_key).front();
  return join(folder, fmt::format("{}{}-{:016x}", journal_prefix, job_name(job), tag));
}

}  // namespace tocsin::snapshot::files
