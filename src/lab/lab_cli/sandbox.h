// The place where a run happens: network, process and mount namespaces with no way out.
//
// The run is the first process of its namespace, so when it ends, the kernel ends every relay and
// client and removes every interface. A keeper in a process group of its own outlives even a
// SIGKILL of the command for long enough to end the run and remove its files.
#pragma once

#include <filesystem>
#include <functional>

namespace tessera::lab {

// A new folder inside `parent`, removed with this unless `keep`.
class WorkFolder {
 public:
  WorkFolder(const std::filesystem::path& parent, bool keep);
  WorkFolder(const WorkFolder&) = delete;
  ~WorkFolder();
  std::filesystem::path path() const { return path_; }

 private:
  std::string path_;
  bool keep_;
};

// A run that opens no socket and starts no process needs only the keeper, and so no privilege.
enum class Namespaces : uint8_t { own, none };

// Runs `body` there, and gives it a new folder inside `parent`, which is removed afterwards unless
// `keep`. Returns its exit code, or 128 plus the signal that interrupted it. Call it before any
// thread is started. Without CAP_SYS_ADMIN it needs user namespaces, and says so if there are none.
int run_in_sandbox(const std::filesystem::path& parent, bool keep, Namespaces namespaces,
                   const std::function<int(const std::filesystem::path& scratch)>& body);

}  // namespace tessera::lab
