#pragma once

#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/descriptor.hpp"
#include "base/error.hpp"
#include "base/mapping.hpp"
#include "base/wire.hpp"

namespace tocsin {

[[nodiscard]] inline ByteView bytes_of(std::string_view text) {
  return std::as_bytes(std::span(text));
}

// What a file held when it was mapped.
class MappedText {
 public:
  MappedText() = default;
  explicit MappedText(int file);  // Throws Error.
  [[nodiscard]] std::string_view text() const {
    return {reinterpret_cast<const char*>(mapping_.bytes().data()), mapping_.bytes().size()};
  }

 private:
  Mapping mapping_;
};

// Throws Error, which names `what`.
void write_whole(int file, std::string_view text, const std::string& what);

// A folder of this user's, whose files are reached by `open_own_entry`. Members throw Error.
class OwnFolder {
 public:
  // Empty unless it is there, is this user's, and nobody else can write to it.
  [[nodiscard]] static std::optional<OwnFolder> open(const std::string& path);

  [[nodiscard]] int get() const { return handle_.get(); }
  [[nodiscard]] const std::string& name() const { return name_; }  // For messages.
  [[nodiscard]] std::string route() const;                         // A path through the descriptor.
  [[nodiscard]] std::vector<std::string> names(std::string_view prefix) const;
  [[nodiscard]] bool has(const std::string& file) const;
  // Empty if there is no such file.
  [[nodiscard]] std::optional<MappedText> read(const std::string& file) const;
  // A reader finds the old contents or all that `write` has written, also after a loss of power.
  void replace(const std::string& file, const std::function<void(int)>& write) const;
  void remove(const std::string& file) const;

  // For a struct of wire.hpp, after its `magic`.
  template <typename Record>
  [[nodiscard]] std::optional<Record> load(const std::string& file) const {
    const std::optional<MappedText> stored = read(file);
    if (!stored) return std::nullopt;
    if (stored->text().starts_with(Record::magic)) {
      if (auto record = wire::decode<Record>(bytes_of(stored->text().substr(Record::magic.size()))))
        return record;
    }
    throw Error(name_ + '/' + file + " is damaged, or is from a later release");
  }
  template <typename Record>
  void store(const std::string& file, const Record& record) const {
    const Bytes bytes = wire::encode(record);
    std::string text(Record::magic);
    text.append(reinterpret_cast<const char*>(bytes.data()), bytes.size());
    replace(file, [&](int draft) { write_whole(draft, text, name_); });
  }

 private:
  OwnFolder(std::string name, Descriptor handle)
      : name_(std::move(name)), handle_(std::move(handle)) {}

  std::string name_;
  Descriptor handle_;
};

}  // namespace tocsin
