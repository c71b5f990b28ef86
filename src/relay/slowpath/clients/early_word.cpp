#include "slowpath/clients/early_word.h"

#include "wire/validated.h"

namespace tessera::slowpath {

void EarlyWord::on_subscribe(const wire::Channel& site, Instant now) {
  std::vector<Site>& sites = sites_[site.session.credential.id];
  std::erase_if(sites, [&](const Site& each) {
    return each.expires <= now || each.channel.path.remote == site.path.remote;
  });
  if (sites.size() == kMostSites) sites.erase(sites.begin());
  sites.push_back({site, now + wire::kSubscriptionLife});
}

void EarlyWord::tell(const ledger::Header& header, Instant now) {
  std::erase_if(sites_, [&](const auto& pool) { return pool.second.back().expires <= now; });
  if (sites_.empty()) return;
  const Bytes word = wire::sign(wire::Validation{context_.identity.id, header},
                                context_.roster().chain, context_.signing_key());
  for (auto& [pool, sites] : sites_) {
    for (Site& site : sites) {
      if (now < site.expires) site.channel.send(wire::Validated{word});
    }
  }
  context_.count("early_words");
}

}  // namespace tessera::slowpath
