#include "snapshot/image/socket_pairs.hpp"

#include <array>

#include "snapshot/image/other_holders.hpp"
#include "snapshot/image/remote.hpp"

namespace tocsin::image {

void SocketPairs::on_made(pid_t thread, const user_regs_struct& call) {
  const auto ends = read_remote<std::array<int, 2>>(thread, call.r10);
  if (call.rax != 0 || !ends) return;
  const Inode first = inode_behind(thread, ends->front());
  const Inode second = inode_behind(thread, ends->back());
  if (first == Inode{} || second == Inode{}) return;
  peers_[first] = second;
  peers_[second] = first;
}

void SocketPairs::answer(pid_t thread, std::uint64_t address) const {
  std::optional<PeerQuery> query = read_remote<PeerQuery>(thread, address);
  if (!query) return;
  query->peer = peer_of(query->socket);
  write_remote(thread, address, &*query, sizeof *query);
}

Inode SocketPairs::peer_of(Inode socket) const {
  const auto found = peers_.find(socket);
  return found != peers_.end() ? found->second : Inode{};
}

void SocketPairs::forget_closed(const std::function<std::set<Inode>()>& list_open) {
  constexpr std::size_t growth_min = 1024;
  if (peers_.size() < 2 * kept_count_ + growth_min) return;
  const std::set<Inode> open = list_open();
  std::erase_if(peers_, [&](const auto& pair) {
    return !open.contains(pair.first) && !open.contains(pair.second);
  });
  kept_count_ = peers_.size();
}

}  // namespace tocsin::image
