#include "snapshot/files/journal/log.hpp"

#include <fcntl.h>
#include <gmock/gmock.h>

#include "base/error.hpp"

namespace tocsin::snapshot::files {
namespace {

using testing::ElementsAre;

class UndoLog : public testing::Test {
 protected:
  ~UndoLog() override { ::unlink(path_.c_str()); }

  // Returns the log's size after it.
  std::uint64_t append(const std::string& name) {
    writer_.append(1, 0, Created{name});
    return status_of(path_)->stamp.size;
  }

  void spoil_byte(std::uint64_t offset) const {
    const Descriptor file = open_file(path_, O_RDWR);
    const std::array spoilt{~read_at(file.get(), offset, 1, path_).at(0)};
    write_at(file.get(), offset, spoilt, path_);
  }

  [[nodiscard]] std::vector<std::string> names() const {
    std::vector<std::string> found;
    LogReader(path_).for_each([&](const Record& record, std::uint64_t) {
      found.push_back(std::get<Created>(record.entry).path);
    });
    return found;
  }

  std::string path_ = testing::TempDir() + "undo-log-" + std::to_string(::getpid());
  LogWriter writer_{path_, false};
};

TEST_F(UndoLog, ALogThatIsCutShortAnywhereGivesItsWholeRecords) {
  const std::uint64_t first_end = append("first");
  for (std::uint64_t size = append("second"); size-- > first_end;) {
    ASSERT_EQ(::truncate(path_.c_str(), size), 0);
    EXPECT_THAT(names(), ElementsAre("first"));
  }
}

TEST_F(UndoLog, ALongRecordIsNotTakenForATornOne) {
  append(std::string(5 * old_bytes_max, 'x'));
  append("second");
  EXPECT_EQ(names().size(), 2);
}

TEST_F(UndoLog, RecordsThatWereNeverCommittedMayBeTornInAnyOrder) {
  append("first");
  writer_.commit();
  const std::uint64_t second_end = append("second");
  append("third");
  spoil_byte(second_end - 1);
  EXPECT_THAT(names(), ElementsAre("first"));
}

TEST_F(UndoLog, DamageToACommittedRecordIsAnError) {
  const std::uint64_t first_end = append("first");
  writer_.commit();
  append("second");
  spoil_byte(first_end - 1);
  EXPECT_THROW(std::ignore = names(), Error);
}

TEST_F(UndoLog, DamageToAnyByteOfACommittedHeaderIsAnError) {
  const std::uint64_t first_end = append("first");
  writer_.commit();
  append("second");
  for (std::uint64_t offset = 0; offset < first_end; ++offset) {
    spoil_byte(offset);
    EXPECT_THROW(std::ignore = names(), Error) << offset;
    spoil_byte(offset);
  }
}

TEST_F(UndoLog, ARecordOfAnotherFormatIsRefusedByName) {
  constexpr std::uint64_t format_offset = 12;
  append("first");
  // The release before formats had numbers has zeros there.
  write_at(open_file(path_, O_WRONLY).get(), format_offset, Bytes(sizeof record_format), path_);
  EXPECT_THAT([this] { std::ignore = names(); },
              testing::ThrowsMessage<Error>(testing::HasSubstr(path_ + " has format 0")));
}

TEST_F(UndoLog, ARetractedCommitLeavesNothing) {
  append("first");
  writer_.commit();
  append("second");
  append("third");
  writer_.commit();
  writer_.retract();
  EXPECT_THAT(names(), ElementsAre("first"));
}

}  // namespace
}  // namespace tocsin::snapshot::files
