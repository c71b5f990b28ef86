#include "client_cli/output.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/stat.h>

#include <condition_variable>
#include <csignal>
#include <fstream>
#include <mutex>
#include <system_error>
#include <thread>
#include <tuple>
#include <utility>

#include "base/files.h"

namespace tessera::client_cli {
namespace {

// From the end of a file, or the next run would append its first line to half of one.
void take_back(int descriptor, off_t bytes) {
  const off_t end = bytes > 0 ? lseek(descriptor, -bytes, SEEK_CUR) : -1;
  if (end >= 0) std::ignore = ftruncate(descriptor, end);
}

// A line at a time, since a pipe never cuts one write of a line's length. Returns errno, or 0.
int write_line(int descriptor, std::string_view line) {
  const size_t written = write_whole(descriptor, bytes_of_text(line));
  if (written == line.size()) return 0;
  const int error = errno;
  take_back(descriptor, static_cast<off_t>(written));
  return error;
}

}  // namespace

bool is_file(int descriptor) {
  struct stat facts{};
  return fstat(descriptor, &facts) == 0 && S_ISREG(facts.st_mode);
}

// EINVAL is from a file system that has nothing to sync.
void sync_if_file(int descriptor) {
  if (is_file(descriptor) && fdatasync(descriptor) != 0 && errno != EINVAL)
    throw std::system_error(errno, std::generic_category(), "cannot write to standard output");
}

void mend_end_of_file(int descriptor) {
  constexpr std::string_view kOwnLine = R"({"event")";
  constexpr std::streamoff kStep = 65'536;
  if (!is_file(descriptor) || (fcntl(descriptor, F_GETFL) & O_APPEND) == 0) return;
  std::ifstream file("/proc/self/fd/" + std::to_string(descriptor), std::ios::ate);
  std::streamoff begin = file.tellg();
  std::string rest;  // what follows the last line feed, as far as one step holds it
  for (size_t feed = std::string::npos; begin > 0 && feed == std::string::npos;) {
    std::string step(std::min(begin, kStep), '\0');
    begin -= std::ssize(step);
    if (!file.seekg(begin).read(step.data(), std::ssize(step))) return;
    feed = step.rfind('\n');
    const size_t kept = feed == std::string::npos ? 0 : feed + 1;
    begin += static_cast<std::streamoff>(kept);
    if (kept < step.size()) rest = step.substr(kept);
  }
  if (rest.empty()) return;
  const bool is_own =
      kOwnLine.starts_with(rest.substr(0, std::min(rest.find('\0'), kOwnLine.size())));
  std::ignore = is_own ? ftruncate(descriptor, begin) : write_line(descriptor, "\n");
}

struct Output::Shared {
  std::function<void()> on_failure;
  std::function<void(std::string_view)> on_written;
  std::mutex mutex;
  std::condition_variable changed;
  std::string waiting;
  Instant busy_since = kNever;  // kNever while all is written
  int error = 0;
  bool abandoned = false;
  bool closed = false;

  int write_lines(int descriptor, std::string_view text) {
    while (!text.empty()) {
      const size_t length = text.find('\n');
      if (const int result = write_line(descriptor, text.substr(0, length + 1))) return result;
      if (const std::scoped_lock lock(mutex); on_written && !closed)
        on_written(text.substr(0, length));
      text.remove_prefix(length + 1);
    }
    return 0;
  }

  void work(int descriptor) {
    sigset_t all;  // With SIGPIPE blocked, a closed pipe is an error like any other.
    sigfillset(&all);
    pthread_sigmask(SIG_SETMASK, &all, nullptr);
    std::unique_lock lock(mutex);
    while (error == 0) {
      changed.wait(lock, [&] { return closed || !waiting.empty(); });
      if (closed) return;
      const std::string text = std::exchange(waiting, {});
      changed.notify_all();
      lock.unlock();
      const int result = write_lines(descriptor, text);
      lock.lock();
      error = result;
      busy_since = waiting.empty() ? kNever : monotonic_now();
      changed.notify_all();
    }
    if (on_failure && !closed) on_failure();
  }
};

Output::Output(std::function<void()> on_failure, int descriptor,
               std::function<void(std::string_view)> on_written)
    : descriptor_(descriptor), shared_(std::make_shared<Shared>()) {
  shared_->on_failure = std::move(on_failure);
  shared_->on_written = std::move(on_written);
  // Detached, since it may be stuck in a write when the program ends.
  std::thread([shared = shared_, descriptor] { shared->work(descriptor); }).detach();
}

Output::~Output() {
  const std::scoped_lock lock(shared_->mutex);
  shared_->closed = true;
  shared_->changed.notify_all();
}

void Output::print(std::string_view line, const std::function<bool()>& gives_up) {
  // A signal's handler cannot notify.
  constexpr Duration kLookPeriod = 100ms;
  Shared& shared = *shared_;
  std::unique_lock lock(shared.mutex);
  while (shared.waiting.size() >= kMostWaitingBytes && shared.error == 0 && !shared.abandoned) {
    shared.changed.wait_for(lock, kLookPeriod);
    shared.abandoned = gives_up && gives_up();
  }
  if (shared.error != 0 || shared.abandoned) return;
  shared.waiting.append(line).push_back('\n');
  shared.busy_since = std::min(shared.busy_since, monotonic_now());
  shared.changed.notify_all();
}

bool Output::is_written(Duration patience) const {
  Shared& shared = *shared_;
  std::unique_lock lock(shared.mutex);
  const auto ended = [&] { return shared.busy_since == kNever || shared.error != 0; };
  return (ended() || shared.changed.wait_until(lock, shared.busy_since + patience, ended)) &&
         shared.error == 0 && !shared.abandoned;
}

bool Output::has_lost_reader() const {
  pollfd end{descriptor_, 0};
  return poll(&end, 1, 0) > 0;
}

// Nothing signals that a pipe has become empty.
bool Output::is_taken(Duration patience) const {
  constexpr Duration kLookPeriod = 5ms;
  const auto has_unread = [&] {
    int bytes = 0;
    // The first is for a socket or a terminal, the second for a pipe.
    if (ioctl(descriptor_, TIOCOUTQ, &bytes) != 0 && !is_file(descriptor_))
      ioctl(descriptor_, FIONREAD, &bytes);
    return bytes > 0;
  };
  const Instant end = monotonic_now() + patience;
  while (has_unread() && !has_lost_reader() && monotonic_now() < end)
    std::this_thread::sleep_for(kLookPeriod);
  return !has_unread();
}

void Output::throw_if_failed() const {
  const std::scoped_lock lock(shared_->mutex);
  if (shared_->error == 0) return;
  throw std::system_error(shared_->error, std::generic_category(),
                          "cannot write to standard output");
}

}  // namespace tessera::client_cli
