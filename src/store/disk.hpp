#pragma once

#include <functional>
#include <string>
#include <vector>

#include "base/worker.hpp"
#include "store/commit.hpp"
#include "store/folder.hpp"
#include "store/host.hpp"
#include "store/shelf.hpp"

namespace tocsin::store {

// Does a keeper's work on disk, in order, on a thread of its own, so that a slow disk holds up no
// copy and no restore from memory. It is called, and it calls back, on the keeper's thread.
class Disk {
 public:
  Disk(NodeId self, EventLoop& keeper_loop, Host& host, Commit& commit, Shelf& shelf);

  // A node's own ranks know best where its folder is; it takes the word of others if it has none.
  void use_folder(const std::string& folder, bool from_own_rank);

  // Does this node's share of what the marks call for. Call it before the shelf drops a version.
  void follow_marks(std::uint32_t view);
  // With only the fields that concern the drain.
  [[nodiscard]] const Progress& progress() const { return progress_; }

  void list(std::function<void(Answer)> done);
  // Puts what it reads on the shelf.
  void load(Load load, std::function<void()> done);

 private:
  // `done` is given the text of the Error that `task` threw, if any.
  void run(std::function<void(const Folder&)> task,
           std::function<void(const std::string& trouble)> done = {});
  void advance_drain(DrainStage stage, std::function<void(const Folder&)> task);

  NodeId self_;
  EventLoop& keeper_loop_;
  Host& host_;
  Commit& commit_;
  Shelf& shelf_;
  std::string folder_;
  Marks followed_;
  Progress progress_;

  EventLoop loop_;
  Worker worker_;
};

}  // namespace tocsin::store
