#include "snapshot/family/exchange.hpp"

#include <cstring>

#include "snapshot/image/start.hpp"
#include "snapshot/image/system_call.hpp"

namespace tocsin::snapshot::family {

void Exchange::set_text(std::string_view words) {
  characters[words.copy(characters.data(), characters.size() - 1)] = '\0';
}

std::string_view Exchange::text() const {
  return {characters.data(), ::strnlen(characters.data(), characters.size())};
}

Exchange::Kind Exchange::ask(Kind question) {
  kind = question;
  image::system_call(SYS_write, exchange_descriptor, this, sizeof *this);
  return kind;
}

void Exchange::note_briefing() const {
  image::start.cores = briefing.endowment.cores;
  image::start.relatives.assign(briefing.pids.all().begin(), briefing.pids.all().end());
  const auto holders = briefing.lock_holders.all();
  image::start.lock_holders.assign(holders.begin(), holders.end());
  image::start.descriptors.clear();
  for (const auto& [number, inode] : briefing.endowment.descriptors.all()) {
    image::start.descriptors.push_back({number, inode});
  }
}

}  // namespace tocsin::snapshot::family
