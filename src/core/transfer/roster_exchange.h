// Giving and fetching the editions of a signed roster.
//
// Nobody is believed, and anyone may withhold. So the owner asks several holders, again and again,
// and each holder has a transfer of its own, which can hold up no other. A transfer takes at most
// the size of one edition and one pool list. What is lost comes when that holder is next asked.
#pragma once

#include "transfer/tracking/holder.h"
#include "wire/roster_choice.h"
#include "wire/roster_messages.h"

namespace tessera::transfer {

// Returns the number of datagrams.
uint32_t send_roster(wire::Channel& channel, const wire::Roster& roster,
                     const wire::AskRoster& ask);

class RosterFetch {
 public:
  // A relay `needs_pools`. They come as a pool list, and wire::choose_roster() admits them.
  RosterFetch(wire::RosterPtr held, bool needs_pools);

  // Asks for the next edition. It costs one small datagram unless there is one.
  void ask(HolderId holder, wire::Channel& channel);
  // What a client's ask() would send to this relay, unless a part of the edition has come from it.
  std::optional<wire::AskNextRoster> first_question(HolderId relay);
  // True if the holder has no more to give, and take() has something.
  bool on_piece(HolderId holder, wire::Channel& channel, const wire::RosterPiece& piece);
  // The newest roster that is whole, once. Otherwise null.
  wire::RosterPtr take() { return std::exchange(untaken_, nullptr); }

 private:
  using Part = wire::RosterPart;

  uint32_t serial_of(Part part) const;
  void ask_for(Part part, HolderId holder, wire::Channel& channel);
  bool is_vouched_for(HolderId holder, ByteView edition);
  bool accept(HolderId holder, Part part, ByteView bytes);
  void hold(wire::RosterPtr roster);

  wire::RosterPtr newest_;
  wire::RosterPtr untaken_;
  uint64_t newest_id_ = 0;
  bool needs_pools_;
  bool lacks_pools_ = false;  // of newest_
  // What has come so far, from those who were asked.
  std::map<std::pair<HolderId, Part>, Bytes> transfers_;
  // The hash of the last edition that each of a relay's peers has given whole.
  std::map<HolderId, ledger::Hash> given_;
};

}  // namespace tessera::transfer
