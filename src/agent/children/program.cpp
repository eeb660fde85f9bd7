#include "agent/children/program.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <filesystem>
#include <string_view>
#include <system_error>

#include "base/error.hpp"
#include "board/priority.hpp"

namespace tocsin::agent {
namespace {

void set_variables(std::vector<std::string>& environment, std::span<const std::string> additions) {
  for (const std::string& addition : additions) {
    const std::string prefix = addition.substr(0, addition.find('=')) + '=';
    std::erase_if(environment, [&](const std::string& old) { return old.starts_with(prefix); });
    environment.push_back(addition);
  }
}

std::vector<std::string> own_environment_with(std::span<const std::string> additions) {
  std::vector<std::string> environment;
  for (char** variable = environ; *variable != nullptr; ++variable) {
    environment.emplace_back(*variable);
  }
  set_variables(environment, additions);
  return environment;
}

std::string value_of(std::string_view prefix, std::span<const std::string> environment) {
  for (const std::string& variable : environment) {
    if (variable.starts_with(prefix)) return variable.substr(prefix.size());
  }
  return {};
}

// What has gone through a pipe or a socket cannot be rolled back. Most are only left open by
// whatever started mpiexec, such as make, and must not keep the ranks from being saved.
std::vector<int> streams_among(std::vector<int> numbers) {
  std::erase_if(numbers, [](int number) {
    struct stat status {};
    return ::fstat(number, &status) < 0 || !(S_ISFIFO(status.st_mode) || S_ISSOCK(status.st_mode));
  });
  return numbers;
}

// It acts as a closed descriptor does: it cannot be read, written, or opened again by /dev/fd. But
// it keeps its number from being given to another file, where the program's writes would land.
Descriptor make_placeholder() {
  constexpr std::string_view action = "withhold a pipe from the ranks";
  const Descriptor socket(checked(::socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0), action));
  const std::string path = fmt::format("/proc/self/fd/{}", socket.get());
  return Descriptor(checked(::open(path.c_str(), O_PATH | O_CLOEXEC), action));
}

std::vector<AppContext> contexts_of(const AgentSettings& settings) {
  if (!settings.app_contexts.empty()) return settings.app_contexts;
  return {{settings.rank_count, settings.command}};
}

// The command as the agent can find its files, since a script among the arguments is named from the
// program's own folder.
std::vector<std::string> seen_from_agent(const AppContext& context) {
  std::vector<std::string> words = context.command;
  for (std::string& word : std::span(words).subspan(1))
    word = std::filesystem::path(context.folder) / word;
  return words;
}

}  // namespace

Program::Program(const AgentContext& context, std::shared_ptr<const InheritedFiles> inherited_files)
    : started_(context.started),
      contexts_(contexts_of(context.settings)),
      environment_(own_environment_with(context.settings.environment)),
      inherited_(inheritable_descriptors()),
      inherited_files_(std::move(inherited_files)),
      withheld_(context.settings.protect ? streams_among(inherited_) : std::vector<int>()),
      placeholder_(withheld_.empty() ? Descriptor() : make_placeholder()),
      files_(std::make_shared<PinnedFiles>(value_of("LD_AUDIT=", environment_),
                                           value_of("GLIBC_TUNABLES=", environment_))),
      thread_(context.loop, "program"),
      keeper_(context),
      code_(context, std::bind_front(&Program::on_code_added, this)),
      scripts_(context, thread_, files_),
      wrappers_(context, thread_),
      refused_writes_(context) {
  for (const AppContext& each : contexts_)
    wrappers_.add({each.folder, value_of("PATH=", environment_), each.command});
  thread_.submit("find the program",
                 [files = files_, contexts = contexts_, given = context.settings.environment,
                  audit_library = context.settings.audit_library](const TaskContext&) {
                   board::raise_priority();  // Starting a replacement waits for this thread.
                   for (const AppContext& each : contexts)
                     files->add_command(seen_from_agent(each),
                                        each.environment.empty() ? given : each.environment,
                                        audit_library);
                 });
}

// Even closing a file may block, so the thread gets the last reference.
Program::~Program() {
  thread_.submit("close the files", [files = std::move(files_)](const TaskContext&) {});
}

const std::vector<std::string>& Program::command(std::uint32_t appnum) const {
  if (appnum >= contexts_.size()) throw Error(fmt::format("the job has no program {}", appnum));
  return contexts_[appnum].command;
}

void Program::on_code_added(const board::CodeFile& file) {
  if (!time_to_init_) time_to_init_ = Clock::now() - started_;
  wrappers_.stop();
  keeper_.on_loaded(file);
  thread_.submit("open a file", [files = files_, file](const TaskContext&) { files->add(file); });
}

void Program::plan_start(std::function<void(const StartPlan&)> on_plan) {
  thread_.submit("check the files",
                 [files = files_, on_plan = std::move(on_plan)](const TaskContext& task) {
                   task.post(std::bind_front(on_plan, files->plan_start()));
                 });
}

void Program::find_foreign_file(std::function<void(const std::string&)> on_result) {
  thread_.submit("compare the files",
                 [files = files_, on_result = std::move(on_result)](const TaskContext& task) {
                   task.post(std::bind_front(on_result, files->find_foreign_file()));
                 });
}

void Program::probe_files(std::function<void()> on_answer) {
  thread_.submit("probe the files",
                 [files = files_, on_answer = std::move(on_answer)](const TaskContext& task) {
                   files->probe();
                   task.post(on_answer);
                 });
}

void Program::rewind_inherited_files(Generation generation, Undone undone,
                                     std::function<void(const std::string&)> on_done) {
  if (inherited_files_->is_empty()) return on_done("");
  thread_.submit("rewind the inherited files",
                 [files = inherited_files_, generation, undone = std::move(undone),
                  on_done = std::move(on_done)](const TaskContext& task) {
                   try {
                     files->rewind(generation, undone);
                     task.post(std::bind_front(on_done, ""));
                   } catch (const Error& error) {
                     task.post(std::bind_front(on_done, std::string(error.what())));
                   }
                 });
}

void Program::note_restored_offsets(std::function<void()> on_done) {
  if (inherited_files_->is_empty()) return on_done();
  thread_.submit("note the inherited offsets",
                 [files = inherited_files_, on_done = std::move(on_done)](const TaskContext& task) {
                   files->note_restored();
                   task.post(on_done);
                 });
}

void Program::renew_inherited_files(Generation generation) {
  if (!inherited_files_) return;
  submit("open the inherited files again",
         [files = inherited_files_, generation](const TaskContext&) { files->renew(generation); });
}

void Program::share_description(SharedDescriptions::Name name, Descriptor offered,
                                std::function<void(int)> on_shared) {
  submit("share an inherited file", [files = inherited_files_, name = std::move(name),
                                     file = std::make_shared<Descriptor>(std::move(offered)),
                                     on_shared = std::move(on_shared)](const TaskContext& task) {
    *file = files->share(name, std::move(*file));
    if (*file) task.post([file, on_shared] { on_shared(file->get()); });
  });
}

void Program::submit(std::string purpose, store::DiskThread::Task task) {
  thread_.submit(std::move(purpose), [task = std::move(task)](const TaskContext& context) {
    try {
      task(context);
    } catch (const Error& error) {
      context.post([error] { throw Error(error); });
    }
  });
}

AsyncExec::Request Program::make_request(const StartPlan& plan, std::uint32_t appnum,
                                         std::vector<std::string> command,
                                         std::span<const std::string> variables) const {
  AsyncExec::Request request{.executable = plan.executables.at(appnum),
                             .folder = contexts_[appnum].folder,
                             .arguments = std::move(command),
                             .environment = environment_,
                             .inherited = inherited_,
                             .withheld = withheld_,
                             .placeholder = placeholder_.get()};
  set_variables(request.environment, contexts_[appnum].environment);
  set_variables(request.environment, plan.variables);
  set_variables(request.environment, variables);
  return request;
}

std::string Program::explain(std::uint32_t appnum, int error) const {
  if (error == snapshot::files::Enlistment::error) {
    return "--protect cannot watch the program's files, since ptrace or seccomp is not allowed\n"
           "  `tocsin doctor --protect` says more. A debugger that follows mpiexec has this "
           "effect.";
  }
  const char* advice = "";
  if (error == EACCES) advice = "\n  It must be a file that you may execute: see `chmod +x`.";
  if (error == ENOENT) {
    advice = "\n  Check its path, and its #! line if it has one. It must be present on every node.";
  }
  return fmt::format("cannot run '{}': {}{}", command(appnum).front(),
                     std::generic_category().message(error), advice);
}

}  // namespace tocsin::agent
