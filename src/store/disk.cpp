#include "store/disk.hpp"

#include <fmt/format.h>

#include <cerrno>
#include <cstring>
#include <memory>

#include "base/error.hpp"

namespace tocsin::store {

Disk::Disk(NodeId self, EventLoop& keeper_loop, Host& host, Commit& commit, Shelf& shelf)
    : self_(self),
      keeper_loop_(keeper_loop),
      host_(host),
      commit_(commit),
      shelf_(shelf),
      worker_(loop_, "keeper-disk", {.on_error = std::bind_front(&Host::on_failure, &host)}) {}

void Disk::use_folder(const std::string& folder, bool from_own_rank) {
  if (folder.empty()) return;
  if (from_own_rank || folder_.empty()) folder_ = resolve_folder(folder);
  commit_.merge({.folder = folder});
}

void Disk::follow_marks(std::uint32_t view) {
  const Marks& marks = commit_.marks();
  use_folder(marks.folder, false);

  if (const Drain drain = marks.draining.drain;
      drain != progress_.drain && marks.draining.view == view) {
    auto duties = shelf_.duties(drain.version);
    progress_ = {.drain = drain, .copies_written = duties.size()};
    advance_drain(DrainStage::written,
                  [drain, duties = std::move(duties), stop = worker_.stop_token()](
                      const Folder& folder) { folder.write(drain, duties, stop); });
  }
  if (const Drain drain = marks.written; drain != followed_.written && drain == progress_.drain) {
    advance_drain(DrainStage::recorded,
                  [drain](const Folder& folder) { folder.record_commit(drain); });
  }
  if (const Drain drain = marks.on_disk; drain != followed_.on_disk) {
    run([drain](const Folder& folder) { folder.remove_older_than(drain); });
  }
  // A drain that failed before it was wholly written can never be committed, and wastes space.
  if (const Drain drain = marks.undrained.drain;
      drain != followed_.undrained.drain && marks.written < drain) {
    run([drain](const Folder& folder) { folder.remove(drain); });
  }
  followed_ = marks;
}

void Disk::list(std::function<void(Answer)> done) {
  const auto drains = std::make_shared<std::vector<FoundDrain>>();
  run([drains](const Folder& folder) { *drains = folder.list(); },
      [drains, done = std::move(done)](const std::string& trouble) {
        done({.drains = std::move(*drains), .trouble = trouble});
      });
}

void Disk::load(Load load, std::function<void()> done) {
  std::erase_if(load.numbers, [&](std::uint32_t number) {
    return shelf_.find({load.drain.version, number}) != nullptr;
  });
  run(
      [this, load = std::move(load)](const Folder& folder) {
        const auto on_bad_copy = [&](std::string cause) {
          host_.log(checkpoint_event(load.drain.version, "bad_copy", std::move(cause)));
        };
        for (const std::uint32_t number : load.numbers) {
          if (PartPointer part = folder.read(load.drain, number, on_bad_copy)) {
            keeper_loop_.post([this, part = std::move(part)] { shelf_.add(part); });
          }
        }
      },
      [done = std::move(done)](const std::string&) { done(); });
}

void Disk::run(std::function<void(const Folder&)> task,
               std::function<void(const std::string&)> done) {
  loop_.post([this, folder = Folder(folder_), task = std::move(task), done = std::move(done)] {
    std::string trouble;
    try {
      task(folder);
    } catch (const Error& error) {
      trouble = fmt::format("node {}: {}", index_of(self_), error.what());
    }
    if (done) keeper_loop_.post([done, trouble] { done(trouble); });
  });
}

void Disk::advance_drain(DrainStage stage, std::function<void(const Folder&)> task) {
  run(std::move(task), [this, stage, drain = progress_.drain](const std::string& trouble) {
    if (!trouble.empty()) {
      // On a shared disk, a node that has failed removes the folder from under the others.
      const bool was_missing = trouble.find(std::strerror(ENOENT)) != std::string::npos;
      commit_.merge({.undrained = {drain, trouble, !was_missing}});
    } else if (progress_.drain == drain) {
      progress_.stage = stage;
    }
  });
}

}  // namespace tocsin::store
