#include "store/disk/folder_lock.hpp"

#include <gmock/gmock.h>

#include "base/error.hpp"
#include "store/disk/lock_files.hpp"

namespace tocsin::store {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr JobId own_job{1};
constexpr JobId other_job{2};

// A node holds its folder, which is then renamed. Another job takes the path, and has saved nothing
// yet when the node finds its lock gone.
class RenamedFolder : public testing::Test {
 protected:
  RenamedFolder() {
    std::ignore = open_(FolderUse::write, [] {});
    fs::rename(path_, scratch_ / "aside");
    others_lock_ = lock_for(other_job, node_at(0));
  }
  ~RenamedFolder() override {
    lock_.reset();
    fs::remove_all(scratch_);
  }

  [[nodiscard]] Descriptor lock_for(JobId job, NodeId node) const {
    return make_lock(open_folder(path_, FolderUse::write).handle.get(), lock_name(job, node), 1,
                     "");
  }

  void add_checkpoint_of(JobId job) const {
    Flush flush{{.stamp = 1000, .label = 1, .shard_count = 1}, 2000};
    flush.version.job = job;
    fs::create_directory(path_ / name_of(flush));
  }

  // The other job ends once the node has decided to lock the folder again, and before it can.
  void write_while_other_job_ends(const std::function<void()>& last_act) {
    std::ignore = open_(FolderUse::write, [&] {
      if (!others_lock_) return;
      last_act();
      fs::remove(path_ / lock_name(other_job, node_at(0)));
      others_lock_.reset();
    });
  }

  const fs::path scratch_ = ::mkdtemp((testing::TempDir() + "tocsin-XXXXXX").data());
  const fs::path path_ = scratch_ / "saved";
  std::optional<FolderLock> lock_{std::in_place, path_, FolderUser{.job = own_job}, node_at(0), 2};
  const FolderLock::Opener open_ = lock_->opener();
  Descriptor others_lock_;
};

TEST_F(RenamedFolder, ItsPathIsNotUsedOnceAnotherJobHasSavedThere) {
  const auto is_refused = ThrowsMessage<Error>(HasSubstr("has been replaced"));
  EXPECT_THAT([&] { write_while_other_job_ends([&] { add_checkpoint_of(other_job); }); },
              is_refused);
  EXPECT_FALSE(fs::exists(path_ / lock_name(own_job, node_at(0))));

  // Another node of the job has made its lock, and is yet to find the same.
  const Descriptor peers_lock = lock_for(own_job, node_at(1));
  for (const FolderUse use : {FolderUse::read, FolderUse::write, FolderUse::remove})
    EXPECT_THAT([&] { std::ignore = open_(use, [] {}); }, is_refused);
}

TEST_F(RenamedFolder, ItsPathIsUsedIfOnlyAnotherNodeOfTheJobHasSavedThere) {
  write_while_other_job_ends([&] { add_checkpoint_of(own_job); });
  EXPECT_TRUE(fs::exists(path_ / lock_name(own_job, node_at(0))));
}

}  // namespace
}  // namespace tocsin::store
