#include "bridge/mempool_reader.h"

#include <spdlog/spdlog.h>

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/use_awaitable.hpp>

#include "bridge/mempool_entry.h"
#include "rpc/json.h"

// The analyser knows no coroutines.
// NOLINTBEGIN(clang-analyzer-core.CallAndMessage)
namespace tessera::bridge {
namespace {

namespace asio = boost::asio;
using ledger::Amount;
using ledger::Hash;
using nlohmann::json;

// A node that is validating a block answers late, and has not failed.
constexpr Duration kReadingTime = 10s;
// Of each kind in one round, so that a first reading does not hold back what it has got.
constexpr size_t kMostAsked = 4000;
// Some leave the mempool while they are read.
constexpr size_t kFewLacking = 100;
// An operator may change what any transaction is worth. Each is asked about again after between
// these two times, and at least so many at once. The longer leaves a third of the promised 30 s
// to the rounds.
constexpr Duration kRankLife = 5s;
constexpr Duration kLongestRankLife = 20s;
constexpr size_t kLeastRankedAgain = 50;
constexpr Duration kRetryPeriod = 1s;

struct Known {
  Amount worth = 0;
  uint64_t virtual_size = 0;
  std::optional<Amount> stated_fee;
  std::optional<Amount> fee = stated_fee;
  Instant ranked = monotonic_now();
  ledger::TxPtr transaction;
  CandidatePtr candidate;

  double rate() const { return static_cast<double>(worth) / static_cast<double>(virtual_size); }
};

std::optional<Known> read_entry(const json& entry) {
  const json& fees = member(entry, "fees");
  const std::optional<uint32_t> size = virtual_size_in(entry);
  const std::optional<Amount> fee = amount_in(member(fees, "base"));
  const std::optional<Amount> worth =
      amount_in(fees.contains("modified") ? fees["modified"] : member(entry, "fee"));
  if (!size || (!worth && !fee) || fee.value_or(0) < 0) return std::nullopt;
  return Known{worth ? *worth : *fee, *size, fee};
}

std::vector<std::string> quoted(const std::vector<Hash>& txids) {
  std::vector<std::string> params;
  params.reserve(txids.size());
  for (const Hash& txid : txids) params.push_back(fmt::format("{:?}", txid.hex()));
  return params;
}

class Mirror {
 public:
  using Handler =
      std::function<void(std::shared_ptr<const Candidates>, std::vector<ledger::TxPtr>)>;

  Mirror(const rpc::NodeAccess& node, const ledger::ChainParams& chain, Handler on_read)
      : rpc_(node.url, node.credentials),
        virtual_bytes_(MempoolReader::kBlocks * (chain.max_block_weight != 0
                                                     ? chain.max_block_weight / 4
                                                     : chain.max_block_bytes)),
        maturity_(chain.maturity),
        on_read_(std::move(on_read)) {}

  // These two run side by side, so that however long the second takes, what is new does not wait.
  // Each returns the pause before its next call.
  asio::awaitable<Duration> read_round();
  asio::awaitable<Duration> rank_again();

 private:
  asio::awaitable<void> move_to(Hash tip);
  void warn_once(std::string_view calls);
  void take_list(std::string_view list);
  asio::awaitable<void> rank_new();
  asio::awaitable<void> find_changed();
  std::vector<Hash> longest_unranked(Instant now);
  void take_new_worths();
  std::vector<Hash> choose();
  asio::awaitable<std::vector<ledger::TxPtr>> fetch(const std::vector<Hash>& chosen);
  asio::awaitable<void> work_out_fees(const std::vector<Hash>& chosen);
  std::optional<Amount> value_in_mempool(const ledger::OutPoint& coin) const;
  std::optional<Amount> value_on_chain(const json& coin, ledger::Height least_age) const;

  NodeRpc rpc_;
  const uint64_t virtual_bytes_;
  const ledger::Height maturity_;
  const Handler on_read_;
  Hash tip_;
  std::string list_;
  Txids listed_;
  boost::unordered_flat_map<Hash, Known, std::hash<Hash>> known_;
  std::vector<std::pair<Hash, Amount>> new_worths_;  // for the next round
  Instant ranked_again_ = monotonic_now();
  Instant asked_for_changed_ = kLongAgo;
  // Those whose worth the node says is changed. Nothing if it does not say, so that any may be.
  std::optional<Txids> changed_;
  bool has_learnt_ = false;  // in the last round
  bool is_whole_ = false;    // Nothing is left to learn of this list.
  bool has_warned_ = false;
};

asio::awaitable<void> Mirror::move_to(Hash tip) {
  const Hash before = std::exchange(tip_, tip);
  if (before == tip) co_return;
  const rpc::Answer header =
      co_await rpc_.look_up("getblockheader", fmt::format("{:?}", tip.hex()), kReadingTime);
  if (member(header.result, "previousblockhash") == before.hex()) co_return;
  for (auto& [txid, known] : known_) known.fee = known.stated_fee;
}

void Mirror::warn_once(std::string_view calls) {
  if (std::exchange(has_warned_, true)) return;
  spdlog::warn("instant templates lack transactions: the node at {} does not answer {}",
               rpc_.name(), calls);
}

void Mirror::take_list(std::string_view list) {
  listed_.clear();
  for (const std::string_view part : rpc::parts_of(list)) {
    if (const std::optional<Hash> txid = Hash::from_hex(rpc::unquoted(part))) listed_.insert(*txid);
  }
  erase_if(known_, [&](const auto& each) { return !listed_.contains(each.first); });
}

asio::awaitable<void> Mirror::rank_new() {
  std::vector<Hash> txids;
  for (const Hash& txid : listed_) {
    if (!known_.contains(txid) && txids.size() < kMostAsked) txids.push_back(txid);
  }
  const std::vector<json> entries =
      co_await rpc_.look_up_each("getmempoolentry", quoted(txids), kReadingTime);
  for (size_t i = 0; i < txids.size(); ++i) {
    if (std::optional<Known> known = read_entry(entries[i])) {
      known_[txids[i]] = std::move(*known);
      has_learnt_ = true;
    }
  }
}

// Bitcoin Core lists them from version 26, which spares it 15,000 calls a second at a full mempool.
asio::awaitable<void> Mirror::find_changed() {
  if (monotonic_now() < asked_for_changed_ + kRankLife) co_return;
  asked_for_changed_ = monotonic_now();
  const rpc::Answer answer = co_await rpc_.look_up("getprioritisedtransactions", "", kReadingTime);
  if (!answer.result.is_object()) co_return changed_.reset();
  changed_.emplace();
  for (const auto& each : answer.result.items()) {
    if (const std::optional<Hash> txid = Hash::from_hex(each.key())) changed_->insert(*txid);
  }
}

std::vector<Hash> Mirror::longest_unranked(Instant now) {
  std::vector<std::pair<Instant, Hash>> old;
  size_t doubtful = 0;
  for (const auto& [txid, known] : known_) {
    // One that has left that list has been changed back.
    if (changed_ && !changed_->contains(txid) && known.worth == known.stated_fee) continue;
    ++doubtful;
    if (now - known.ranked >= kRankLife) old.emplace_back(known.ranked, txid);
  }
  const auto passed_ms = static_cast<size_t>((now - std::exchange(ranked_again_, now)) / 1ms);
  const size_t due = kLeastRankedAgain + doubtful * passed_ms / (kLongestRankLife / 1ms);
  std::vector<Hash> txids(std::min({old.size(), due, kMostAsked}));
  std::ranges::nth_element(old, old.begin() + std::ssize(txids));
  for (size_t i = 0; i < txids.size(); ++i) txids[i] = old[i].second;
  return txids;
}

asio::awaitable<Duration> Mirror::rank_again() {
  co_await find_changed();
  const Instant now = monotonic_now();
  const std::vector<Hash> txids = longest_unranked(now);
  const std::vector<json> entries =
      co_await rpc_.look_up_each("getmempoolentry", quoted(txids), kReadingTime);
  for (size_t i = 0; i < txids.size(); ++i) {
    const auto known = known_.find(txids[i]);
    if (known == known_.end()) continue;
    known->second.ranked = now;
    if (const std::optional<Known> anew = read_entry(entries[i]))
      new_worths_.emplace_back(txids[i], anew->worth);
  }
  co_return txids.empty() ? kRetryPeriod : MempoolReader::kPeriod;
}

void Mirror::take_new_worths() {
  for (const auto& [txid, worth] : std::exchange(new_worths_, {})) {
    const auto known = known_.find(txid);
    if (known == known_.end() || known->second.worth == worth) continue;
    known->second.worth = worth;
    known->second.candidate = nullptr;
    is_whole_ = false;
  }
}

// The best first. It lets go of the others' bytes.
std::vector<Hash> Mirror::choose() {
  std::vector<std::pair<double, Hash>> ranked;
  for (const auto& [txid, known] : known_) {
    if (known.worth > 0) ranked.emplace_back(known.rate(), txid);
  }
  std::ranges::sort(ranked, std::greater{});
  std::vector<Hash> chosen;
  Txids is_chosen;
  uint64_t size = 0;
  const auto add = [&](const Hash& txid) {
    const auto known = known_.find(txid);
    // An operator keeps a transaction out of blocks by making it worth less than nothing.
    if (known == known_.end() || known->second.worth < 0 || !is_chosen.insert(txid).second) return;
    chosen.push_back(txid);
    size += known->second.virtual_size;
  };
  for (size_t best = 0, next = 0; best < ranked.size() && size < virtual_bytes_; ++best) {
    for (add(ranked[best].second); next < chosen.size(); ++next) {
      const ledger::TxPtr& transaction = known_.at(chosen[next]).transaction;
      if (!transaction) continue;
      for (const ledger::TxInput& input : ledger::fields_of(transaction->bytes()).inputs)
        add(input.spends.txid);
    }
  }
  for (auto& [txid, known] : known_) {
    if (!is_chosen.contains(txid))
      known = {.worth = known.worth,
               .virtual_size = known.virtual_size,
               .stated_fee = known.stated_fee,
               .ranked = known.ranked};
  }
  return chosen;
}

asio::awaitable<std::vector<ledger::TxPtr>> Mirror::fetch(const std::vector<Hash>& chosen) {
  std::vector<Hash> txids;
  for (const Hash& txid : chosen) {
    if (!known_.at(txid).transaction && txids.size() < kMostAsked) txids.push_back(txid);
  }
  const std::vector<json> texts =
      co_await rpc_.look_up_each("getrawtransaction", quoted(txids), kReadingTime);
  std::vector<ledger::TxPtr> fetched;
  for (size_t i = 0; i < txids.size(); ++i) {
    ledger::TxPtr transaction = transaction_in(texts[i]);
    if (!transaction || transaction->txid() != txids[i]) continue;
    known_.at(txids[i]).transaction = fetched.emplace_back(std::move(transaction));
    has_learnt_ = true;
  }
  co_return fetched;
}

std::optional<Amount> Mirror::value_in_mempool(const ledger::OutPoint& coin) const {
  const auto parent = known_.find(coin.txid);
  if (parent == known_.end() || !parent->second.transaction) return std::nullopt;
  const ledger::TxFields fields = ledger::fields_of(parent->second.transaction->bytes());
  if (coin.index >= fields.outputs.size()) return std::nullopt;
  return fields.outputs[coin.index].value;
}

// `coin` is the answer to `gettxout`. Its confirmations are its age in the next block.
std::optional<Amount> Mirror::value_on_chain(const json& coin, ledger::Height least_age) const {
  if (member(coin, "coinbase") == true) least_age = std::max(least_age, maturity_);
  if (least_age > 0 && member(coin, "confirmations") < least_age) return std::nullopt;
  return amount_in(member(coin, "value"));
}

asio::awaitable<void> Mirror::work_out_fees(const std::vector<Hash>& chosen) {
  std::vector<std::pair<Known*, ledger::TxFields>> lacking;
  std::vector<std::string> params;
  for (const Hash& txid : chosen) {
    Known& known = known_.at(txid);
    if (!known.transaction || known.fee || params.size() >= kMostAsked) continue;
    lacking.emplace_back(&known, ledger::fields_of(known.transaction->bytes()));
    for (const ledger::TxInput& input : lacking.back().second.inputs) {
      const auto& [parent, index] = input.spends;
      if (!listed_.contains(parent))
        params.push_back(fmt::format("{:?},{},false", parent.hex(), index));
    }
  }
  const std::vector<json> answers = co_await rpc_.look_up_each("gettxout", params, kReadingTime);
  auto answer = answers.begin();
  for (const auto& [known, fields] : lacking) {
    std::vector<ledger::Coin> coins;
    for (const ledger::TxInput& input : fields.inputs) {
      const std::optional<Amount> value =
          listed_.contains(input.spends.txid)
              ? value_in_mempool(input.spends)
              : value_on_chain(*answer++, ledger::least_age(fields, input));
      coins.push_back({.value = value.value_or(-1)});
    }
    if (ledger::check_amounts(fields, coins) != ledger::Violation::none) continue;
    known->fee = ledger::fee_of(fields, coins);
    has_learnt_ = true;
  }
}

asio::awaitable<Duration> Mirror::read_round() {
  take_new_worths();
  const std::optional<Hash> tip = co_await rpc_.best_block(kReadingTime);
  if (!tip) co_return kRetryPeriod;
  const std::string answer = co_await rpc_.answer_to("getrawmempool", "", kReadingTime);
  const std::string_view list = rpc::value_of(rpc::parts_of(answer), "result");
  const std::optional<Hash> tip_after = co_await rpc_.best_block(kReadingTime);
  if (tip_after != tip) co_return MempoolReader::kPeriod;
  if (!list.starts_with('[')) {
    warn_once("getrawmempool");
    co_return kRetryPeriod;
  }
  const auto rest = [&] { return MempoolReader::kRestPerTransaction * std::ssize(listed_); };
  if (is_whole_ && tip == tip_ && list == list_) co_return std::max(rest(), MempoolReader::kPeriod);
  co_await move_to(*tip);
  take_list(list_ = list);
  has_learnt_ = false;
  co_await rank_new();
  const std::vector<Hash> chosen = choose();
  std::vector<ledger::TxPtr> fetched = co_await fetch(chosen);
  co_await work_out_fees(chosen);

  std::vector<CandidatePtr> candidates;
  for (const Hash& txid : chosen) {
    Known& known = known_.at(txid);
    if (!known.transaction || !known.fee) continue;
    if (!known.candidate)
      known.candidate = std::make_shared<Candidate>(known.transaction, *known.fee, known.worth);
    candidates.push_back(known.candidate);
  }
  const size_t lacking = listed_.size() - known_.size() + chosen.size() - candidates.size();
  is_whole_ = lacking == 0 && !has_learnt_;
  on_read_(std::make_shared<Candidates>(tip_, listed_, std::move(candidates)), std::move(fetched));
  if (lacking < kFewLacking) co_return std::max(rest(), MempoolReader::kPeriod);
  if (has_learnt_) co_return rest();
  warn_once("getmempoolentry, getrawtransaction or gettxout");
  co_return std::max(rest(), kRetryPeriod);
}

asio::awaitable<void> repeat(std::shared_ptr<Mirror> mirror,
                             asio::awaitable<Duration> (Mirror::*step)()) {
  asio::steady_timer timer(co_await asio::this_coro::executor);
  for (;;) {
    const Duration pause = co_await std::invoke(step, *mirror);
    timer.expires_after(pause);
    co_await timer.async_wait(asio::use_awaitable);
  }
}

}  // namespace

MempoolReader::MempoolReader(const std::vector<rpc::NodeAccess>& nodes,
                             const ledger::ChainParams& chain, const Handler& on_read) {
  for (size_t i = 0; i < nodes.size(); ++i) {
    const auto mirror = std::make_shared<Mirror>(nodes[i], chain, std::bind_front(on_read, i));
    for (const auto step : {&Mirror::read_round, &Mirror::rank_again}) {
      co_spawn(io_, repeat(mirror, step),
               [](const std::exception_ptr& bug) { std::rethrow_exception(bug); });
    }
  }
  thread_ = std::thread([this] { io_.run(); });
}

MempoolReader::~MempoolReader() {
  io_.stop();
  thread_.join();
}

}  // namespace tessera::bridge
// NOLINTEND(clang-analyzer-core.CallAndMessage)
