// A real relay, alone on its roster, on a data directory that exists.
#pragma once

#include "deployment/deployment.h"

namespace tessera {

class LoneRelay {
 public:
  // Its other files go beside `data`.
  LoneRelay(const std::filesystem::path& data, const ledger::ChainParams& chain);
  ~LoneRelay();

  // Returns once `tessera-relay status` says that it advertises, or false after a minute.
  bool start();
  void kill();

 private:
  pid_t spawn(const std::string& verb) const;

  deployment::Deployment files_;
  pid_t pid_ = 0;
};

}  // namespace tessera
