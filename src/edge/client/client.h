// A client of the relays: it follows the chain, submits blocks and knows when it is cut off.
//
// It does no I/O and reads no clock. Its host passes in each datagram with receive(), then calls
// advance(), and calls advance() again at the instant that this returns. Pass in every waiting
// datagram before advance(), or it takes them for lost. One thread at a time may use it.
//
// It trusts no relay: it checks signatures, the header chain, work and each body itself. It does
// not check transactions, so a relay that signs for an invalid block with real work can make it a
// tip.
#pragma once

#include <memory>
#include <set>

#include "client/chain/deliveries.h"
#include "client/route.h"
#include "client/status.h"
#include "ledger/block.h"
#include "transfer/counters.h"
#include "transfer/push/pieces.h"
#include "transfer/workshop.h"
#include "wire/channel.h"
#include "wire/endpoint.h"
#include "wire/statements.h"
#include "wire/survey.h"

namespace tessera::client {

// A submitter with a path gets its block to a relay within this time.
inline constexpr Duration kWaitForOthers = 2s;

struct SubmitResult {
  enum class State : uint8_t {
    saved,      // two relays gave recent receipts
    rejected,   // `reason` says why
    timed_out,  // `reason` says how far it got
    // Only with SubmitOptions::ends_branch. It has lost a race, and external validators judge it
    // only if later blocks make its branch the best. It is neither saved nor known to be invalid.
    not_judged,
  };
  ledger::Hash block;
  State state = State::timed_out;
  std::vector<wire::RelayId> receipts;
  std::string reason;
};

struct Risk;

// Called from inside receive() and advance(). A callback must not call the client. JoinedClient and
// runner::Reporter pass each one on.
class Listener {
 public:
  virtual ~Listener() = default;
  // Once for each block, side blocks too, as soon as every byte is held and checked.
  virtual void on_block(const ledger::BlockPtr& /*block*/, const ledger::Entry& /*entry*/) {}
  // A relay has validated a block with more work than any announced or held before. Its header is
  // checked and has joined the tree; its body has not come yet. A pool can start to mine on it.
  virtual void on_tip_announced(const ledger::Entry& /*entry*/) {}
  // A relay tells a pool that it has validated this block, and is storing it: see wire/validated.h.
  // Nothing of the header is checked, and it may be old news.
  virtual void on_validated(const ledger::Header& /*header*/) {}
  // A page of a relay's forecast, by whatever way it came. All its transactions but the first are
  // public and expected soon, on that relay's word. Several pages may have the same one.
  virtual void on_page(const ledger::BlockPtr& /*page*/) {}
  // The tip moved to a held block with strictly more work. Its ancestors normally come first; when
  // they take over two seconds, the tip goes ahead.
  virtual void on_tip(const ledger::Entry& /*entry*/) {}
  virtual void on_status(Status /*status*/) {}
  // The status with its reason: just before each on_status, and when only the reason has changed.
  virtual void on_diagnosis(const Diagnosis& /*diagnosis*/) {}
  // The best way to the relays that works has changed.
  virtual void on_route(Route /*route*/) {}
  // Every validly signed announcement that differs from that relay's last, lower ones included.
  virtual void on_announcement(const wire::Announcement& /*announcement*/) {}
  // Once for each submit().
  virtual void on_submitted(const SubmitResult& /*result*/) {}
  // Nothing else worked, so this block leaves from a hidden address, which a hijacker may then
  // take.
  virtual void on_exposed(const wire::Endpoint& /*address*/, const ledger::Hash& /*block*/) {}
  // A submitted block has got out, but only a hidden address hears of it, and too little to call it
  // saved. To ask would expose that address. Once, and the block may yet end as saved.
  virtual void on_unconfirmed(const ledger::Hash& /*block*/) {}
  // A relay has the submitted block or cannot judge it yet, so the next one may be submitted.
  virtual void on_delivered(const ledger::Hash& /*block*/) {}
  // A neighbour says that it has all of the submitted block, or cannot take it yet. No relay's word
  // may ever come, so the next one should not wait for that. It may be repeated, and may be a lie.
  virtual void on_carried(const ledger::Hash& /*block*/) {}
  // This relay has the submitted block whole, and its validator has put it on a side branch. It
  // will be judged only if later blocks make that the best. Once for each relay.
  virtual void on_withheld(const ledger::Hash& /*block*/, wire::RelayId /*relay*/) {}
  // One relay has held the submitted block for longer than a second one should need. Once.
  virtual void on_held_alone(const ledger::Hash& /*block*/) {}
  // Enough relays have rejected the submitted block. Unless another saves it, that is its result
  // kWaitForOthers after the last has ceased to work on it.
  virtual void on_contested(const ledger::Hash& /*block*/) {}
  // A header joined the tree. Parents come first. A host that keeps Memory stores these.
  virtual void on_header(const ledger::Entry& /*entry*/) {}
  // The serving ports that the client knows have changed.
  virtual void on_neighbours(const std::vector<wire::Endpoint>& /*known*/) {}
  // The client has taken another signed edition of the roster. One that came from the network lists
  // no pools.
  virtual void on_roster(const wire::RosterPtr& /*roster*/) {}
  // No relay has a block that fetch() asked for.
  virtual void on_unavailable(const ledger::Entry& /*entry*/) {}
  // The blocks of these heights, both included, were due to be delivered, and no relay in reach has
  // them. Nothing waits for them. If a relay has them within a week, they are delivered then.
  virtual void on_gap(ledger::Height /*first*/, ledger::Height /*last*/) {}
  // From `start` up to `top`, each block of the best chain has been delivered or is in `gaps`. It
  // may be repeated, and after a restart it may be behind.
  virtual void on_settled(const ledger::Entry& /*top*/, ledger::Height /*start*/,
                          const transfer::RangeSet& /*gaps*/) {}
  // A new client has heard its first tip, or has come to owe blocks from below that. A host that
  // keeps Memory must have memory(), which it may call from here, on disk before any later tip.
  virtual void on_first_debt() {}
  // Only from a runner with a state, before all else: the most work that it has had as its tip.
  virtual void on_resumed(const ledger::Work& /*work*/) {}
  // Only from a runner: see client/risk.h.
  virtual void on_risk(const Risk& /*risk*/) {}
  // The header tree was replaced by one with another root: one near the tip, or an older one.
  // Earlier entries stay valid, but are not linked to later ones. `tip` is the present tip's new
  // entry, or `root` if that is not in the new tree. on_header is not called for what the tree
  // begins with.
  virtual void on_root(const ledger::Entry& /*root*/, const ledger::Entry& /*tip*/) {}
  // Only with Options::kept_heights, after each on_root: the earlier entries last for as long as
  // someone holds `old`.
  virtual void on_forgotten(const std::shared_ptr<const ledger::HeaderTree>& /*old*/) {}
};

// What a client keeps across a restart, apart from its headers.
struct Memory {
  struct Relay {
    wire::RelayId id = 0;
    std::optional<wire::Session> ticket;
    Bytes announcement;              // the one with most work
    std::vector<uint64_t> vouchers;  // for one-way paths, by local address; 0 for none
  };
  struct Neighbour {
    wire::Endpoint address{};
    bool near = false;
    wire::RelayId listed_by = 0;

    bool operator==(const Neighbour&) const = default;
  };

  std::optional<ledger::Hash> tip;
  // It is good with any later headers, so a host may store it late, once its user has had the
  // blocks. But see on_first_debt. If it has not begun, all up to `tip` counts as delivered.
  Deliveries record;
  std::vector<Relay> relays;
  double downlink_bytes_per_s = 0;  // 0: not measured yet
  std::vector<Neighbour> neighbours;
  // What has left the serving port on one day.
  std::chrono::sys_days served_day{};
  uint64_t served_bytes = 0;
};

// On the best chain's blocks, by height.
struct Verdicts {
  transfer::RangeSet given_up;  // No holder in reach has them.
  transfer::RangeSet sought;    // They were told as a gap, and a holder may have them now.
};

// Serving other clients. The relays are asked to list the port.
struct Serving {
  uint16_t local = 0;  // The last of Options::locals. It is used for nothing else.
  double mbit = 200;   // the cap on all that leaves it
  // The port that the relays should list, where a NAT translates it.
  std::optional<uint16_t> outside_port;
  // The most that leaves it from one midnight UTC to the next. The default is under 1 TB a month.
  double gb_per_day = 30;
  Duration day_begins{};  // After midnight UTC. The lab moves it, to play any hour of a day.
};

struct Options {
  wire::RosterPtr roster;
  // The bound addresses, which wire::Path::local indexes. Only their families matter here. With
  // none, it has only the stand-ins that add_neighbour() gives it.
  std::vector<wire::Endpoint> locals;
  std::optional<wire::SecretKey> pool_key;
  wire::Seed randomness{};  // secret, and new at every start
  // False: it only submits, and fetches nothing.
  bool follow = true;
  // A client without memory fetches this many blocks below the first tip that it hears of.
  uint32_t history = 0;
  // Headers known at the start; it must hold Memory's blocks. Clients may share it.
  std::shared_ptr<const ledger::HeaderTree> headers;
  // If not 0, it forgets all but the headers of so many heights, each time that the chain has grown
  // by as many. That bounds a memory which else grows by 200 MB a year, and suits any program that
  // runs for months and handles on_root. It is off because entries then stop being valid: see
  // on_forgotten, and journal/starting-near-the-tip.md.
  ledger::Height kept_heights = 0;
  Memory memory;

  std::optional<Serving> serve;  // not for a pool
  // Serving ports to use; 16 at most. A pool that names any speaks to no other client.
  std::vector<wire::Endpoint> neighbours;
  // It sends to nobody but the roster's relays and `neighbours`.
  bool relays_only = false;
  // Other clients see only one of its addresses, as they do of any pool.
  bool one_address = false;
  // It fetches the transactions that its relay expects before their block exists, into at most
  // 20 MiB. False saves those bytes that are never mined, and costs a round trip for each block.
  bool forecasts = true;
  // Clients with one key and one site speak for the same miners. 32 bytes at most.
  std::string site;
  // False: until it has been fresh, a new client begins again at a tip that is far ahead, since its
  // first may have come from a relay that lags.
  bool catch_up = true;
};

// Headers, parents first.
using BranchPtr = std::shared_ptr<const std::vector<ledger::Header>>;

struct SubmitOptions {
  std::vector<wire::RelayId> first;  // relays to try before the others
  bool only_first = false;
  Duration timeout = 60s;
  // Of the block and those that will follow it, for relays that defer it as a deep fork.
  BranchPtr branch;
  // No later block is at hand to make its branch overtake, so if it is withheld, that is its
  // result.
  bool ends_branch = false;
  // It is not known to be the pool's, so it is worth no hidden address unless that builds on it.
  bool foreign = false;
  // Relays have rejected it or an ancestor, so it is foreign even if it was once claimed.
  bool rejected = false;
  // How it counts toward the pool's mining power.
  wire::Claim claim = wire::Claim::mined;
};

// Who may be shown a transaction before it is mined.
enum class Audience : uint8_t {
  relays,    // It is private.
  everyone,  // It is public: the network knows it already.
};

// From one local address to one of a relay's.
struct PathView {
  wire::Endpoint local{};
  wire::Endpoint remote{};
  bool in_use = false;
  std::optional<Duration> answered_ago;   // in full
  Duration rtt{};                         // 0: not measured
  uint32_t unanswered = 0;                // polls in a row
  std::optional<wire::Endpoint> carrier;  // The relay answers only what goes by this neighbour.
};

struct RelayView {
  wire::RelayId id = 0;
  bool admitted = false;     // it has answered a poll in full
  bool reachable = false;    // it did so lately
  bool one_way = false;      // but only by way of a carrier
  bool advertising = false;  // and had a tip to announce
  Duration rtt{};
  Reason trouble = Reason::none;
  bool as_pool = false;                        // The client speaks to it with the pool's key.
  std::optional<ledger::Height> height;        // of its last announcement
  std::optional<ledger::Height> peers_height;  // if it says that it is behind
  std::vector<PathView> paths;
  // The best block that it says it holds, also while it is silent, and that block's work if it has
  // announced it.
  ledger::Hash held_tip;
  std::optional<ledger::Work> held_work;
};

// A relay's word that it has all blocks of its best chain from that height up to that tip.
struct KeptRun {
  ledger::Height lowest = 0;
  ledger::Hash tip;
  Instant heard;
};

// The relays' findings on who is for their blocks.
using DarkMining = wire::Conclusion;

struct NeighbourView {
  wire::Endpoint address{};
  bool answers = false;
  Duration rtt{};
  bool named = false;    // in Options::neighbours
  bool near = false;     // listed as in this client's own AS
  bool watched = false;  // It is to tell of new blocks. The others are in reserve.
  bool guide = false;    // With no relay in reach, it is the way to one.
  bool lied = false;     // It has sent wrong bytes.
};

struct ServingView {
  size_t listed_at = 0;  // relays
  size_t watchers = 0;
  uint64_t sent_bytes = 0;
  uint64_t carried_blocks = 0;             // toward the relays
  std::vector<wire::Endpoint> dependents;  // Their way to the relays is this client.
  uint64_t sent_bytes_today = 0;
  uint64_t budget_bytes = 0;  // for a day
  // Of the clients that have a relay, those that it turns away so that the budget lasts.
  uint8_t turned_away_percent = 0;
};

struct Counters : transfer::FetchCounters {
  uint64_t datagrams = 0;
  uint64_t dropped = 0;         // malformed, forged or late
  uint64_t forecast_bytes = 0;  // fetched ahead of blocks, and no part of data_bytes
};

class Client {
 public:
  // The three references must outlive it. Throws InputError if no relay has an address of a
  // family in `locals`.
  Client(Options options, wire::Outbox& outbox, transfer::Assembler& assembler, Listener& listener,
         Instant now);
  ~Client();

  // `arrived` should be when the datagram came off the link: the spacing of arrivals is how the
  // client measures its link. It may lie before the `now` of an earlier call.
  void receive(const wire::Path& path, ByteView datagram, Instant arrived);
  // Its first step for data, which a host may take for a whole run of datagrams. False unless they
  // are of a stripe: the host must then give them one by one.
  bool receive(const wire::Path& path, const transfer::Pieces& pieces);
  // Does what is due, and returns when it next must be called.
  Instant advance(Instant now, WallTime wall);

  // Tells the relays that it stops on purpose, so that their operators take it for no victim.
  void leave(Instant now);

  // Offers a block until it is saved, rejected or timed out. Several may be under way. A following
  // client also takes it as its own once a relay has validated it.
  void submit(ledger::BlockPtr block, SubmitOptions options, Instant now);
  // For one that was submitted as Claim::unknown, also if that has just ended.
  void count_as_mined(const ledger::Hash& block, Instant now);
  // The block that the pool's miners build on, or zero while that is unknown. Until the first call,
  // a pool's client signs its own tip as that block.
  void mine_on(const ledger::Hash& block);
  // Its submissions of this block time out now.
  void withdraw(const ledger::Hash& block);
  // While a submitted block is known to be out, it is not pushed blindly.
  void set_seen(const ledger::Hash& block, bool seen, Instant now);
  // Sends transactions ahead, encrypted, so that a block that holds them is small. Relays take them
  // only with a pool's key. This does not add them to the assembler's mempool.
  void send_ahead(std::span<const ledger::TxPtr> transactions, Instant now,
                  Audience audience = Audience::relays);

  // Takes this in place of Options::roster, with the later editions that the client holds and that
  // follow from it. Returns warnings for the operator. Throws InputError, and changes nothing, if
  // the client could not start with it, or it has another chain.
  std::vector<std::string> set_roster(const wire::RosterPtr& roster, Instant now);
  // The one in force.
  const wire::RosterPtr& roster() const;
  // The other was given the same file, and has since taken a later edition.
  void take_roster_of(const Client& other, Instant now);

  // Uses this serving port too, if fewer than 16 are named. A stand-in (wire/by_stream.h) is not
  // counted, and takes the place of its tunnel's last.
  void add_neighbour(const wire::Endpoint& address, Instant now);
  void end_stand_in(const wire::Endpoint& address);
  // Whether a pool may speak to clients that it has not named from this one of Options::locals.
  bool may_show(uint16_t local) const;
  // One of those has accepted its address of this family, so it shows them no other.
  void keep_family(bool ipv4);

  // Fetches a block whose header is known, whether or not it was delivered before, and calls
  // on_block for it. The tip goes first.
  void fetch(const ledger::Hash& block);
  // It owes the best chain from this height up, besides what it owed, and is not fresh without it.
  // Blocks that it has delivered may come again.
  void owe_from(ledger::Height height, Instant now);
  // Reads all the headers below the root that the relays have. on_root follows, if they have any.
  void reach_back();
  // Its root is the genesis block, or every relay has said that it has no older headers.
  bool has_oldest_headers() const;
  // The lowest height from which a relay says that it has every block. The first call starts
  // asking.
  std::optional<ledger::Height> lowest_block();
  // See KeptRuns.
  std::optional<KeptRun> kept_by(wire::RelayId relay) const;

  // Its entries never change, and last as long as the client, unless Options::kept_heights is set.
  const ledger::HeaderTree& headers() const;
  const ledger::Entry& tip() const;
  // It lacks no block of a chain with this much work, but for gaps that it does not seek and a
  // first start's history.
  ledger::Work complete_work() const;
  // It owes the best chain from this height up. Nothing before it has heard of a tip.
  std::optional<ledger::Height> start() const;
  const Verdicts& verdicts() const;
  // Nothing in the first seconds, until it is known.
  std::optional<Status> status() const;
  std::optional<Diagnosis> diagnosis() const;
  // What it proves for a user who lacks no block of a chain with this much work, unless that is
  // `stale`. It changes nothing that the client sends. Call it after each advance().
  std::optional<Diagnosis> proven_with(const ledger::Work& complete, Instant now);
  // See chain/unsurpassed.h.
  Instant unsurpassed_as_of(const ledger::Work& work) const;
  std::optional<Route> route() const;
  // The neighbour that is its way to the relays, if none is in reach.
  std::optional<wire::Endpoint> guide() const;
  std::vector<RelayView> relays(Instant now) const;
  // Of the best tip of those that it hears, directly or through neighbours. Else of its own.
  ledger::Work relays_work() const;
  // Those in reach that need no more of this submitted block: they have it, or cannot take it.
  std::set<wire::RelayId> sated_relays(const ledger::Hash& block, Instant now) const;
  // That relay is in reach, and has answered an offer of this submitted block.
  bool is_answered_by(const ledger::Hash& block, wire::RelayId relay, Instant now) const;
  // By then the network tells of this submitted block, if blind pushes have got it out. kNever
  // until they begin.
  Instant word_due(const ledger::Hash& block) const;
  // What relays and neighbours have acknowledged of this submitted block, all together.
  size_t bytes_taken(const ledger::Hash& block) const;
  // Nothing while too few relays have lately signed one.
  std::optional<DarkMining> dark_mining(Instant now) const;
  std::vector<NeighbourView> neighbours() const;
  // Nothing unless it serves.
  std::optional<ServingView> serving(Instant now) const;
  // The serving clients between it and a relay: 0 if it reaches one, 1 on a one-way path, and
  // nothing if it has no way.
  std::optional<uint32_t> hops(Instant now) const;
  // An attestation or a block is overdue, or a submitted block is not getting to any relay.
  bool is_in_want(Instant now) const;
  // Transactions given to send_ahead() that no relay has confirmed yet.
  size_t unsent_transactions() const;
  Counters counters() const;
  Memory memory() const;
  // Asserts its invariants.
  void check() const;

 private:
  class Impl;
  // For each call that may give advance() something to do.
  Impl& change();

  std::unique_ptr<Impl> impl_;
};

}  // namespace tessera::client
