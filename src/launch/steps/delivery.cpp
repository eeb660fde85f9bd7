#include "launch/steps/delivery.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <sys/stat.h>

#include <csignal>
#include <filesystem>
#include <sstream>

#include "agent/children/async_exec.hpp"
#include "agent/output/unprinted_lines.hpp"
#include "base/mark_file.hpp"
#include "base/own_entry.hpp"
#include "launch/checkpoint_folder.hpp"
#include "launch/messages.hpp"
#include "launch/steps/callers.hpp"
#include "launch/steps/mending.hpp"
#include "store/disk/folder.hpp"

namespace tocsin::launch {
namespace {

namespace fs = std::filesystem;

constexpr const char* part_prefix = ".tocsin-printed-at.";
constexpr const char* old_part_prefix = ".tocsin-printed-from.";
constexpr const char* copy_prefix = ".tocsin-printed-to.";
constexpr const char* gap_mark = ".tocsin-printed-with-gap";
constexpr const char* scratch_name = ".tocsin-printed-anew.";
// bash gives `{name}>file` a number from 10 on. Higher ones may be what a daemon has leaked.
constexpr int redirected_max = 19;
constexpr Transcripts::Sources of_output = 1 << STDOUT_FILENO;
constexpr Transcripts::Sources of_errors = 1 << STDERR_FILENO;

struct stat status_of(int descriptor) {
  struct stat status {};
  ::fstat(descriptor, &status);
  return status;
}

bool is_same_file(int first, int second) {
  const struct stat one = status_of(first);
  const struct stat other = status_of(second);
  return one.st_dev == other.st_dev && one.st_ino == other.st_ino;
}

std::int64_t modified_ns(const struct stat& status) {
  return status.st_mtim.tv_sec * 1'000'000'000 + status.st_mtim.tv_nsec;
}

off_t offset_of(int descriptor) { return ::lseek(descriptor, 0, SEEK_CUR); }

bool is_output_file(int descriptor) {
  return (::fcntl(descriptor, F_GETFL) & O_ACCMODE) != O_RDONLY &&
         (descriptor <= redirected_max || status_of(descriptor).st_uid == ::geteuid());
}

// As after `3<>file`, unless the script has emptied that. To print there would overwrite something.
bool is_updated_in_place(int descriptor) {
  return (::fcntl(descriptor, F_GETFL) & (O_ACCMODE | O_APPEND)) == O_RDWR &&
         offset_of(descriptor) != status_of(descriptor).st_size;
}

std::string link_of(int descriptor) { return fmt::format("/proc/self/fd/{}", descriptor); }

Digest digest_of(std::string_view text) { return {text.size(), checksum(bytes_of(text))}; }

bool begins_with(std::string_view text, Digest start) {
  return text.size() >= start.size &&
         digest_of(text.substr(0, start.size)).checksum == start.checksum;
}

// Whether `text` has the same output as the transcripts, in any order. The processes on its way may
// have ended other lines than the transcripts do, so the letters are counted, and not the lines.
bool has_same_output(std::string_view text, const Transcripts& transcripts,
                     Transcripts::Sources sources) {
  std::array<std::int64_t, 256> surplus{};
  for (const unsigned char letter : text) ++surplus[letter];
  transcripts.print(sources, [&](std::string_view piece) {
    for (const unsigned char letter : piece) --surplus[letter];
  });
  const bool has_line_ends = std::exchange(surplus['\n'], 0) >= (text.ends_with('\n') ? 0 : -1);
  return has_line_ends && std::ranges::count(surplus, 0) == std::ssize(surplus);
}

bool has_reader(int pipe) {
  pollfd state{.fd = pipe};
  return ::poll(&state, 1, 0) <= 0;
}

}  // namespace

std::uint64_t Delivery::Stream::position() const {
  if (path.empty()) return 0;
  return appends ? status_of(number).st_size : offset_of(number);
}

// Somebody else's shell may have opened a file that this user cannot read. It then seems empty.
MappedText Delivery::Stream::contents() const {
  const Descriptor file(path.empty() ? -1 : ::open(link_of(number).c_str(), O_RDONLY | O_CLOEXEC));
  return file ? MappedText(file.get()) : MappedText();
}

// The next run of the script opens the path, where the ranks may have put another file, as by
// `sed -i`. Another file in the place of a log is rather that of a rotation.
Descriptor Delivery::Stream::replacement() const {
  Descriptor file(::open(path.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
  const bool is_other = S_ISREG(status_of(file.get()).st_mode) && !is_same_file(file.get(), number);
  return is_other && (sources == 0 || !is_log) ? std::move(file) : Descriptor();
}

std::string Delivery::Stream::describe() const {
  return !path.empty() ? path : number == STDOUT_FILENO ? "standard output" : "standard error";
}

Delivery::Delivery(const RunOptions& options, OtherUses uses)
    : options_(options), uses_(std::move(uses)) {
  if (options.joins) return;
  const bool is_merged = is_same_file(STDOUT_FILENO, STDERR_FILENO);
  add_stream(STDOUT_FILENO, is_merged ? of_output | of_errors : of_output);
  if (!is_merged) add_stream(STDERR_FILENO, of_errors);
  for (const int number : agent::inheritable_descriptors()) {
    const auto is_known = [&](const Stream& other) { return is_same_file(number, other.number); };
    if (!S_ISREG(status_of(number).st_mode) || std::ranges::any_of(streams_, is_known)) continue;
    if (!options.is_step && !is_output_file(number)) continue;
    files_[number] = {.from = offset_of(number), .growth = -status_of(number).st_size};
    if (is_output_file(number)) add_stream(number, 0);
  }
  if (streams_.empty() && files_.empty()) return;
  const std::string& name = options.job.protect->folder;
  try {
    make_checkpoint_folder(name);
  } catch (const Error&) {
    if (options.is_step) throw;
  }
  // The launcher of a run that is no step need not have the hosts' folder.
  folder_ = OwnFolder::open(name + "/.");
  if (!folder_) streams_.clear();
  is_new_launcher_ =
      folder_ && folder_->names(part_prefix).empty() && folder_->names(old_part_prefix).empty();
  for (Stream& stream : streams_) {
    stream.part = folder_->load<Part>(part_prefix + stream.key);
    if (!stream.part && !stream.path.empty()) stream.part = read_old_part(stream);
  }
  std::erase_if(streams_, [this](const Stream& stream) {
    if (stream.sources != 0 || !is_updated_in_place(stream.number)) return false;
    // A job that goes on there would leave the copy behind.
    if (stream.part && stream.part->state != Part::State::complete)
      folder_->remove(copy_prefix + stream.key);
    return true;
  });
}

void Delivery::add_stream(int number, Transcripts::Sources sources) {
  const struct stat status = status_of(number);
  const bool is_file = S_ISREG(status.st_mode);
  const bool is_pipe = S_ISFIFO(status.st_mode) || S_ISSOCK(status.st_mode);
  if (!is_file && !(is_pipe && options_.is_step)) return;
  std::error_code ignored;
  Stream stream{number, sources, is_file ? fs::read_symlink(link_of(number), ignored) : ""};
  stream.appends = (::fcntl(number, F_GETFL) & O_APPEND) != 0;
  stream.is_scripts = is_scripts_stream(number);
  const bool has_errors = (sources & of_errors) != 0;
  stream.is_log = !options_.is_step || sources == 0 ||
                  (is_file ? stream.is_scripts && has_errors : stream.is_scripts || has_errors);
  // The working folder may be renamed, with its files.
  const std::string place =
      is_file ? fs::path(stream.path).lexically_relative(fs::current_path(ignored)).string()
              : fmt::format("| {} {}", sources, stream.is_log);
  stream.key =
      name_of_note("", fmt::format("{} {} {}", options_.host_index.value_or(0), number, place));
  streams_.push_back(std::move(stream));
}

// Release 0.4.0-rc noted only where the run began in the file.
std::optional<Delivery::Part> Delivery::read_old_part(const Stream& stream) const {
  const auto note = folder_->read(
      name_of_note(old_part_prefix, fmt::format("{} {}", stream.number, stream.path)));
  Part part;
  if (note &&
      std::istringstream(std::string(note->text())) >> part.before.size >> part.before.checksum)
    return part;
  return std::nullopt;
}

MappedText Delivery::copy_of(const Stream& stream) const {
  return folder_->read(copy_prefix + stream.key).value_or(MappedText());
}

// The output may be larger than the launcher's memory.
MappedText Delivery::print_out(const Stream& stream, const Transcripts& transcripts) const {
  const std::string name = scratch_name + stream.key;
  const Descriptor file = open_own_entry(folder_->get(), name, O_RDWR | O_CREAT | O_TRUNC);
  checked(file.get(), "write to " + folder_->name());
  ::unlinkat(folder_->get(), name.c_str(), 0);
  std::string block;
  transcripts.print(stream.sources, [&](std::string_view piece) {
    if (block.append(piece).size() > 1 << 20)
      write_whole(file.get(), std::exchange(block, {}), folder_->name());
  });
  write_whole(file.get(), block, folder_->name());
  return MappedText(file.get());
}

MappedText Delivery::earlier_output(const Stream& stream, const Transcripts& transcripts) const {
  const bool has_copy = folder_->has(copy_prefix + stream.key);
  const bool is_complete = stream.part && stream.part->state == Part::State::complete;
  const bool was_cut_off = stream.part && stream.part->state == Part::State::in_job;
  const bool is_transcribed =
      stream.sources != 0 && (options_.is_step || !has_copy || (options_.requeues && was_cut_off));
  if (!is_transcribed || (is_complete && has_copy)) return copy_of(stream);
  if (transcripts.are_whole()) return print_out(stream, transcripts);
  // If the hosts have ended the last job without its launcher, that has missed their last output.
  const bool has_outlived = folder_->has(agent::finished_mark) || folder_->has(agent::stopped_mark);
  const bool is_known = has_copy && stream.part && !(was_cut_off && has_outlived);
  // Release 0.4.0-rc kept no copy, and had a file that is appended to go on as it was.
  const bool is_old = stream.part && !has_copy && stream.appends;
  if (options_.requeues && !is_known && !is_old && (stream.part || has_saved_anything(options_)))
    std::ignore = leave_mark(folder_->route(), gap_mark);
  return has_copy ? copy_of(stream) : print_out(stream, transcripts);
}

// With a folder on each host, the launcher of the earlier jobs may have been on another.
bool Delivery::is_due(const Stream& stream, const Transcripts& transcripts) const {
  if (stream.part || options_.is_step) return true;
  const bool is_requeued = options_.requeues && std::getenv("SLURM_RESTART_COUNT") != nullptr;
  return is_requeued && !transcripts.are_whole() && is_new_launcher_ && !stream.is_scripts &&
         !stream.appends;
}

void Delivery::check_no_gap(Stream& stream) const {
  const bool is_data = options_.is_step ? !stream.is_log : !stream.is_scripts;
  if (!is_data || stream.number != STDOUT_FILENO || !folder_->has(gap_mark)) return;
  save(stream, Part::State::stopped);
  throw Error(fmt::format(
      "the run has finished, but {0} may lack some of its output, which cannot be printed again\n"
      "  Copy `{1}*` from the other hosts' {2} to this one, or else remove {2}/{3} to do without. "
      "Then give this command again.",
      stream.describe(), agent::transcript_prefix, folder_->name(), gap_mark));
}

// A file that the script does not empty keeps what a later step has made of it.
bool Delivery::is_left_to_later_step(const Stream& stream, std::string_view wanted) const {
  const auto [first, last] = uses_.changed_to.equal_range(stream.path);
  if (first == last || !stream.appends || !stream.part) return false;
  const MappedText contents = stream.contents();
  const std::string_view held = contents.text();
  const Digest before = stream.part->before;
  if (begins_with(held, before) && (wanted.starts_with(held.substr(before.size)) ||
                                    held.substr(before.size).starts_with(wanted)))
    return false;
  const auto is_start = [&](auto& use) {
    return use.second.size == 0 || begins_with(held, use.second);
  };
  if (std::any_of(first, last, is_start) || options_.skips_if_finished.value_or(false)) return true;
  throw Error(fmt::format(
      "{} is neither as the step in {} has left it, nor as the later step that changed it has\n"
      "  If a command in the script writes it, make a step of that. To go on with the file as it "
      "is, add `--if-finished skip`.",
      stream.path, folder_->name()));
}

std::string Delivery::name_of_use(int number) const {
  return fmt::format("{}{}.{}", FileUse::prefix, options_.host_index.value_or(0), number);
}

// For a file that the run has rewritten, or has written only by name. No lines are added to those.
bool Delivery::settle_without_mending(Stream& stream, std::string_view wanted) {
  const FileUse use = folder_->load<FileUse>(name_of_use(stream.number)).value_or(FileUse{});
  // Whoever waits in `flock 200` has emptied the file of `200>lock`.
  const bool is_by_name =
      stream.sources == 0 && use.from == use.to && (stream.appends || wanted.empty());
  if ((!is_by_name && use.rewritten.empty()) || !stream.part ||
      !folder_->has(copy_prefix + stream.key))
    return false;
  const MappedText contents = stream.contents();
  const std::string_view held = contents.text();
  const Digest before = stream.part->before;
  const bool has_start = begins_with(held, before);
  if (use.rewritten.empty())
    return stream.appends && !(has_start && wanted.starts_with(held.substr(before.size)));
  if (has_start && held.size() == before.size) {
    checked(::ftruncate(stream.number, 0), "write to " + stream.path);
    ::lseek(stream.number, 0, SEEK_SET);
    print(stream, wanted);
    return stream.is_refilled = true;
  }
  if (is_by_name || options_.skips_if_finished.value_or(false) ||
      (stream.appends && (held.starts_with(wanted) || uses_.changed_to.contains(stream.path))))
    return true;
  throw Error(fmt::format(
      "{} is neither as the run in {} has rewritten it, nor as it had found it\n  To run it again, "
      "remove its folder. To go on with the file as it is, add `--if-finished skip`.",
      stream.path, folder_->name()));
}

// Another run may have printed the very same bytes in its place.
void Delivery::forget_lost_part(Stream& stream) const {
  if (!stream.part || stream.path.empty()) return;
  Part& part = *stream.part;
  const auto written = uses_.written_from.find(stream.path);
  const bool is_overwritten =
      written != uses_.written_from.end() && written->second <= part.before.size;
  // Without `>>`, only a second try within one redirection finds its own output.
  const bool is_new_file = !stream.appends && part.state != Part::State::in_job &&
                           part.left_ns != modified_ns(status_of(stream.number));
  if ((is_overwritten || is_new_file) && stream.position() != part.before.size)
    part.before = {UINT64_MAX};
}

void Delivery::print(const Stream& stream, std::string_view text) {
  if (text.empty()) return;
  if (!stream.path.empty()) writes_.push_back({stream.path, stream.position()});
  const sighandler_t earlier = std::signal(SIGPIPE, SIG_IGN);
  try {
    write_whole(stream.number, text, stream.describe());
  } catch (const Error&) {
    if (!stream.path.empty() || has_reader(stream.number)) throw;
    has_lost_reader_ = true;
  }
  std::signal(SIGPIPE, earlier);
  if (!stream.path.empty() && ::fdatasync(stream.number) != 0 && errno != EINVAL)
    throw_system_error("write to " + stream.path);
}

void Delivery::add_to_copy(const Stream& stream, std::string_view lines) const {
  const Descriptor copy =
      open_own_entry(folder_->get(), copy_prefix + stream.key, O_WRONLY | O_CREAT | O_APPEND);
  write_whole(copy.get(), lines, folder_->name());
}

// At each moment, the file holds no more than the stored part says that the run has written.
void Delivery::mend(Stream& stream, std::string_view wanted) {
  using enum Mending::Kind;
  const MappedText contents = stream.contents();
  const MappedText copy = copy_of(stream);
  const std::uint64_t position = stream.position();
  const std::string_view held = contents.text().substr(0, position);
  const bool is_readable = held.size() == position;
  Mending plan{begin_anew};
  if (stream.part && !is_readable && position > stream.part->before.size) plan = {add_lines};
  if (stream.part && !stream.path.empty() && is_readable &&
      begins_with(held, stream.part->before)) {
    plan = plan_mending({held.substr(stream.part->before.size), copy.text(),
                         stream.part->state == Part::State::complete,
                         !stream.is_log && contents.text().size() == position},
                        wanted);
  }
  stream.is_exact = plan.kind != add_lines;
  if (plan.kind == add_lines) {
    if (!copy.text().starts_with(wanted)) add_to_copy(stream, plan.lines);
    return print(stream, plan.lines);
  }
  if (plan.kind == cut_back) {
    // Somebody may have appended while this compared.
    if (std::cmp_not_equal(status_of(stream.number).st_size, position)) return mend(stream, wanted);
    const auto start = static_cast<off_t>(stream.part->before.size);
    checked(::ftruncate(stream.number, start), "write to " + stream.path);
    ::lseek(stream.number, start, SEEK_SET);
  }
  if (copy.text() != wanted) {
    folder_->replace(copy_prefix + stream.key,
                     [&](int file) { write_whole(file, wanted, folder_->name()); });
  }
  if (plan.kind == begin_anew) {
    if (!stream.part) stream.part = Part{};
    const Digest before{position, digest_of(held).checksum};
    const Digest earlier = std::exchange(stream.part->before, before);
    if (earlier.size != before.size || earlier.checksum != before.checksum)
      stream.part->left_size = 0;
    save(stream, stream.part->state);
  }
  const std::string_view text = plan.kind == go_on ? plan.rest : wanted;
  stream.is_refilled = !text.empty() && stream.part->state == Part::State::complete;
  print(stream, text);
}

void Delivery::save(Stream& stream, Part::State state) const try {
  stream.part->state = state;
  folder_->store(part_prefix + stream.key, *stream.part);
} catch (const Error&) {
  // A run that is no step goes on while its folder is full.
  if (options_.is_step) throw;
}

// A refilled file gets its old time back, as a backup's restoration and `make` expect.
void Delivery::leave(Stream& stream, Part::State state) const {
  Part& part = stream.part.value();
  if (stream.is_refilled && std::cmp_equal(status_of(stream.number).st_size, part.left_size)) {
    const timespec times[] = {{.tv_nsec = UTIME_OMIT},
                              {part.left_ns / 1'000'000'000, part.left_ns % 1'000'000'000}};
    ::futimens(stream.number, times);
  }
  const struct stat status = status_of(stream.number);
  part.left_size = status.st_size;
  part.left_ns = modified_ns(status);
  save(stream, state);
}

void Delivery::copy_part(const Stream& stream) {
  const Descriptor other = stream.replacement();
  const MappedText contents = other ? MappedText(other.get()) : stream.contents();
  const std::string_view text = contents.text();
  std::size_t start = std::min(text.size(), stream.part.value().before.size);
  if (!begins_with(text, stream.part->before) &&
      ::access(link_of(stream.number).c_str(), R_OK) == 0) {
    files_[stream.number].rewritten = stream.path;
    folder_->store(name_of_use(stream.number), files_[stream.number]);
    start = 0;
  }
  folder_->replace(copy_prefix + stream.key,
                   [&](int file) { write_whole(file, text.substr(start), folder_->name()); });
}

void Delivery::give_back(Stream& stream, const Transcripts& transcripts) {
  const std::string name = copy_prefix + stream.key;
  const MappedText earlier =
      is_due(stream, transcripts) ? earlier_output(stream, transcripts) : MappedText();
  // How the last job has ended is no news to the next.
  const bool is_over = stream.part && stream.part->state == Part::State::complete;
  const std::string_view output = is_over || (stream.sources & of_errors) == 0
                                      ? earlier.text()
                                      : without_last_messages(earlier.text());
  const bool is_short =
      (status_of(open_own_entry(folder_->get(), name, O_PATH).get()).st_mode & S_ISVTX) != 0;
  for (const int number : {STDOUT_FILENO, STDERR_FILENO}) {
    if (options_.is_step && (stream.sources >> number & 1) != 0)
      agent::forget_unprinted_lines(folder_->route(), number);
  }
  if (settle_without_mending(stream, output)) return;
  forget_lost_part(stream);
  if (is_left_to_later_step(stream, output)) return;
  mend(stream, output);
  if (!is_short || !stream.is_exact || (options_.requeues && transcripts.are_whole())) return;
  ::fchmodat(folder_->get(), name.c_str(), S_IRUSR | S_IWUSR, 0);
  throw Error(fmt::format(
      "{} has been emptied, and some of the run's earlier output cannot be printed again, since {} "
      "was full then\n  To go on without that, give the same command again.",
      stream.describe(), folder_->name()));
}

int Delivery::repeat() {
  if (!folder_) return EXIT_SUCCESS;
  const Transcripts transcripts(*folder_, options_, std::nullopt);
  for (Stream& stream : streams_) {
    if (stream.sources == 0 && !folder_->has(copy_prefix + stream.key)) {
      const auto use = folder_->load<FileUse>(name_of_use(stream.number));
      // Release 0.4.0-rc has no part for a high descriptor, which is usually a lock's.
      const bool is_unused = use ? use->from == use->to && use->growth == 0
                                 : stream.number > redirected_max && !stream.part;
      if (!options_.is_step || stream.appends || stream.is_scripts || is_unused ||
          options_.skips_if_finished.value_or(false))
        continue;
      throw Error(fmt::format(
          "the step in {} has finished, but has no copy of what it wrote to {}\n  To run it again, "
          "remove its folder. If it wrote nothing there, add `--if-finished skip`.",
          folder_->name(), stream.path));
    }
    if (!is_due(stream, transcripts)) continue;
    const bool was_complete = stream.part && stream.part->state == Part::State::complete;
    give_back(stream, transcripts);
    if (!was_complete && !transcripts.are_whole()) check_no_gap(stream);
    if (!was_complete && !stream.is_exact && !stream.is_log) replace_copy(stream, transcripts);
    if (!was_complete || stream.is_refilled) leave(stream, Part::State::complete);
  }
  // The script's next command goes on from where the run had left each offset.
  for (const auto& [number, now] : files_) {
    const auto use = folder_->load<FileUse>(name_of_use(number));
    if (use && use->from == now.from && use->to <= status_of(number).st_size)
      ::lseek(number, use->to, SEEK_SET);
  }
  return has_lost_reader_ ? 128 + SIGPIPE : EXIT_SUCCESS;
}

void Delivery::begin(RunOptions& options) {
  if (streams_.empty()) return;
  // That run is another case's, and the job is about to be refused.
  if (folder_->has(agent::finished_mark)) return void(repeat());
  if (std::ranges::any_of(streams_, [](const Stream& stream) { return stream.part.has_value(); }))
    await_vacant_folder(folder_->get(), folder_->name());
  const std::uint64_t stamp = newest_checkpoint_in(folder_->route());
  Transcripts transcripts(*folder_, options_, std::nullopt);
  if (transcripts.are_whole()) transcripts = Transcripts(*folder_, options_, stamp);
  // The nodes may refuse a checkpoint that is not whole, and the user may then mend it.
  const bool has_no_checkpoint = store::flushes_in(folder_->get()).empty();
  if (transcripts.are_whole() && has_no_checkpoint) folder_->remove(gap_mark);

  for (Stream& stream : streams_) {
    const std::string copy = copy_prefix + stream.key;
    const bool was_complete = stream.part && stream.part->state == Part::State::complete;
    if (was_complete) stream.part->state = Part::State::stopped;
    // Only the hosts may have the run's checkpoints.
    const bool begins_afresh =
        has_record_of_run(folder_->route()) ? has_no_checkpoint : was_complete;
    if (was_complete) folder_->remove(name_of_use(stream.number));
    if (begins_afresh && (!options_.is_step || stream.sources == 0)) {
      folder_->remove(copy);
      if (stream.sources != 0) stream.part.reset();
    }
    give_back(stream, transcripts);
    folder_->remove(name_of_use(stream.number));
    save(stream, Part::State::in_job);
    if (!stream.path.empty()) writes_.push_back({stream.path, stream.position()});
    if (stream.sources == 0) {
      folder_->remove(copy);  // The job may undo some of it.
    } else if (const Descriptor file =
                   open_own_entry(folder_->get(), copy, O_WRONLY | O_CREAT | O_APPEND)) {
      agent::StreamCopy::keep(stream.number, file, !stream.is_log);
    }
    if (options_.is_step && stream.number == STDOUT_FILENO && stream.is_exact &&
        transcripts.are_whole())
      options.inherited.replayed_until = stamp;
  }
  if (transcripts.are_whole() && has_no_checkpoint && !options_.host_index)
    Transcripts::remove_all(*folder_);
}

void Delivery::replace_copy(const Stream& stream, const Transcripts& transcripts) const {
  if (!transcripts.are_whole()) return;
  const MappedText output = print_out(stream, transcripts);
  folder_->replace(copy_prefix + stream.key,
                   [&](int file) { write_whole(file, output.text(), folder_->name()); });
}

// Returns false if a pipe has got what cannot be taken back.
bool Delivery::complete(Stream& stream, const Transcripts& transcripts) {
  const MappedText copy = copy_of(stream);
  // The copy has the order in which a reader has seen the lines.
  const bool is_right =
      !transcripts.are_whole() || has_same_output(copy.text(), transcripts, stream.sources);
  const MappedText output = is_right ? MappedText() : print_out(stream, transcripts);
  const std::string_view wanted = is_right ? copy.text() : output.text();
  if (stream.replacement()) {
    copy_part(stream);
  } else if (!stream.path.empty()) {
    mend(stream, wanted);
    const std::size_t size = stream.contents().text().size();
    const bool has_other_bytes = !stream.is_exact || size != stream.position();
    // Only the ranks can have added to a file that was opened for this command, as after `3>&1`.
    if (has_other_bytes && !stream.is_scripts && !stream.appends && size >= stream.position()) {
      copy_part(stream);
    } else if (has_other_bytes && !stream.is_log) {
      replace_copy(stream, transcripts);
    }
  } else if (!is_right && stream.is_log) {
    const Mending plan = plan_mending({copy.text()}, wanted);
    const std::string_view lines = plan.kind == Mending::Kind::go_on ? plan.rest : plan.lines;
    add_to_copy(stream, lines);
    print(stream, lines);
  } else if (!is_right) {
    replace_copy(stream, transcripts);
    has_lost_reader_ = !has_reader(stream.number);
    return has_lost_reader_;
  }
  return true;
}

int Delivery::end(int status, bool has_ended) {
  const bool has_succeeded = status == EXIT_SUCCESS;
  // After a failure, the folder's disk may have stalled.
  if (!folder_ ||
      !(has_succeeded || status == agent::saved_status || (has_ended && options_.is_step)))
    return status;
  std::optional<Transcripts> transcripts;
  if (has_ended && options_.requeues) transcripts.emplace(*folder_, options_, std::nullopt);
  for (auto& [number, use] : files_) {
    use.to = offset_of(number);
    use.growth += status_of(number).st_size;
    folder_->store(name_of_use(number), use);
  }
  bool is_delivered = true;
  for (Stream& stream : streams_) {
    if (transcripts && !transcripts->are_whole()) check_no_gap(stream);
    if (stream.sources == 0) {
      copy_part(stream);
    } else if (transcripts && options_.is_step &&
               (has_succeeded || (stream.sources & of_errors) == 0)) {
      is_delivered &= complete(stream, *transcripts);
    }
    leave(stream, has_ended ? Part::State::complete : Part::State::stopped);
  }
  if (!has_succeeded) return status;
  if (is_delivered) return has_lost_reader_ ? 128 + SIGPIPE : status;
  say("the step has finished, but a fault has repeated or lost lines in its pipe\n"
      "  Run the script again. The step is then skipped, and prints each line once.");
  return agent::saved_status;
}

bool Delivery::may_print_notice() const {
  return std::ranges::none_of(streams_, [](const Stream& stream) {
    const bool is_exact_again = stream.is_refilled && !stream.path.empty();
    return (stream.sources & of_errors) != 0 && (!stream.is_scripts || is_exact_again);
  });
}

std::vector<StepRecord::Captured> Delivery::captured() const {
  std::vector<StepRecord::Captured> files;
  for (const Stream& stream : streams_) {
    const bool is_own_log = stream.is_scripts && stream.is_log;
    if (!stream.path.empty()) {
      files.push_back({stream.path, !stream.appends && !is_own_log});
    } else if (!is_own_log) {
      for (std::string& path : files_fed_by(stream.number))
        files.push_back({std::move(path), true});
    }
  }
  return files;
}

void note_gap_in_output(const RunOptions& options) {
  if (options.is_step && !leave_mark(options.job.protect->folder, gap_mark))
    throw_system_error("write to " + options.job.protect->folder);
}

}  // namespace tocsin::launch
