// Deposits one block (see wire/deposit.h) with the carriers of a client's one-way paths.
//
// A carrier only passes datagrams on, and cannot tell that a later hop takes polls and drops
// blocks. Once it holds the block it offers that itself, hears what becomes of it, and finds a way.
//
// Deposits begin when the upload stands still. Only carriers that have brought a poll to a relay
// get one, each in turn, and ever more rarely.
#pragma once

#include "client/submit/uploads.h"

namespace tessera::client {

class Depositor {
 public:
  Depositor(transfer::PreparedBlockPtr block, Uploads& uploads)
      : block_(std::move(block)), uploads_(uploads) {}

  // Call it while no relay has the block, with the carriers that are in use. It has no
  // timer, since offers are repeated more often.
  void advance(std::span<const wire::Path> carriers, Instant now);
  // In its place, while the parent is on its way: the block goes right behind each of its deposits.
  void follow(const Depositor& parent, Instant now);
  void stop();

 private:
  struct Account {
    wire::Path carrier;
    uint32_t deposits = 0;
    Instant due = kLongAgo;
  };
  struct Last {
    wire::Path carrier;
    Instant at = kLongAgo;
  };

  void deposit(const wire::Path& carrier, Instant now);

  transfer::PreparedBlockPtr block_;
  Uploads& uploads_;
  std::vector<Account> accounts_;
  uint32_t deposits_ = 0;
  Last last_;
  Instant rests_until_ = kLongAgo;
  uint64_t acknowledged_ = 0;  // bytes, by all takers
  Instant moved_ = kNever;     // when those last changed
};

}  // namespace tessera::client
