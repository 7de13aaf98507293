// The grant of a claim and its recall, member by member: one group, one byte, one claim and one rival. The rival is a write, wide or
// narrow, or a truncate's bar. One member may restart, perhaps on an old disk, which begins a second epoch.
//
// The holder never answers a recall, because an answer only ends its buffering. Each of its watch sessions may end at any time. Its
// own clock shows that first, as leases.cc checks.
//
//   C1  A claim never takes effect above a complete write.
//   C2  Once the holder may buffer, no reader or settler can rule the claim out.
//   C3  The holder may not buffer once a higher rival has finished its first round, since that rival can then land at any time.
//
// Usage: quorums [setting=value ...]
#include "search.h"

// The code is k+m, with this many spare seats. The core is the first 2m + 1 seats if `hasCore`, or else all of them.
int k = 2, m = 2, spares = 0, hasCore = 0;
enum RivalKind { WIDE_WRITE, NARROW_WRITE, BAR, WIDE_OFFER };
int rival = WIDE_WRITE;
int isClaimWide = 0;  // With spare seats, a claim is wide while too much of the core is down.
int restarts = 1;

// Rules. Each is in force unless it is set to 0.
int stagesAtSmallK = 1;      // A claim is offered only where writes are, which is k > m > 1. Elsewhere it is staged.
int needsWriteQuorum = 1;    // With 0, m + 1 grants are enough.
int confirms = 1;            // An offered claim needs k + 2 takers, or a second round.
int seesRecords = 1;         // A member grants no claim over a record.
int seesIntents = 1;         // Nor over an intent.
int reservesFirst = 1;       // A round before the record's finds the byte vacant and notes the watch. With 0 the record brings the watch.
int checksAgain = 1;         // The record's own first round finds the byte vacant too, because an offer may have come between.
int needsReadQuorum = 1;     // The holder buffers only while it has sessions with a read quorum of granters. With 0, one fewer will do.
int countsCoreOnly = 1;      // Those must be in the core.
int waitsAfterStart = 1;     // A restarted member acknowledges no first round or bar for a session's term.
int needsCoreMajority = 1;   // A wide quorum includes a majority of the core. Only with spare seats does that not follow.

constexpr int SEATS_MAX = 8;
enum Trace : u8 { NOTHING, INTENT, TENTATIVE, FIRM, INHERITED };
enum Ack : u8 { NO_ACK, ACK, ACK_WHILE_JOINING };
enum Phase : u8 { IDLE, RESERVING, FIRST_ROUND, SECOND_ROUND, COMPLETE };

struct Member {
  u8 epoch, isJoining;
  u8 claim, rival;        // Traces.
  u8 claimAck, rivalAck;  // In the present round.
  u8 hasSession;          // The holder counts on this member's watch.
  u8 hasWatch;            // The member remembers it, or is waiting after its start.
  auto operator<=>(const Member&) const = default;
};
struct State {
  Member member[SEATS_MAX];
  u8 claimPhase, claimEpoch, rivalPhase, rivalEpoch, isRivalHigher, hasRestarted;
};
using Model = Search<State>;

int seats() { return k + m + spares; }
int coreSeats() { return hasCore ? 2 * m + 1 : seats(); }
int seatsOf(bool isWide) { return isWide ? seats() : coreSeats(); }
int kOf(bool isWide) { return isWide ? k : coreSeats() - m; }
bool isRivalWide() { return rival != NARROW_WRITE; }
bool isClaimOffered() { return !stagesAtSmallK || (kOf(isClaimWide) > m && m > 1); }
bool knows(u8 trace) { return trace > INTENT; }

// Some members, counted as the quorum rules count them.
struct Tally {
  int all = 0, core = 0, caughtUp = 0, coreCaughtUp = 0;

  void add(int seat, bool isCaughtUp) {
    all++, caughtUp += isCaughtUp;
    if (seat < coreSeats()) core++, coreCaughtUp += isCaughtUp;
  }
  // Whether one of them must know of each complete narrow record. Without spare seats that goes for wide records too.
  bool witnessesNarrow() const { return coreCaughtUp >= m || core > m; }
  bool witnessesAll() const {
    bool meetsEveryMajority = coreCaughtUp > m || core > m + 1;
    bool meetsEveryWideQuorum = caughtUp >= m + spares || all > m + spares;
    return witnessesNarrow() && (!spares || meetsEveryMajority || meetsEveryWideQuorum);
  }
  // Whether they number `least`, and are spread as a write quorum must be.
  bool isQuorum(int least) const { return all >= least && (!spares || !needsCoreMajority || core > m); }
};

Tally acks(const State& s, u8 Member::*ack) {
  Tally tally;
  for (int i = 0; i < seats(); i++) if (s.member[i].*ack) tally.add(i, s.member[i].*ack == ACK);
  return tally;
}

Ack ackOf(const Member& member) { return member.isJoining ? ACK_WHILE_JOINING : ACK; }

bool mayBuffer(const State& s) {
  int sessions = 0;
  for (int i = 0; i < (countsCoreOnly ? coreSeats() : seats()); i++) sessions += s.member[i].hasSession;
  return s.claimPhase == COMPLETE && sessions >= std::min(m + 1, seats() - 1) - !needsReadQuorum;
}

// A settler can fill in an offer that k members took, and a staged record that any member has.
bool mayClaimTakeEffect(const State& s) {
  Tally takers;
  for (int i = 0; i < seats(); i++) if (s.member[i].claim == TENTATIVE) takers.add(i, true);
  return s.claimPhase >= SECOND_ROUND || (takers.all >= kOf(isClaimWide) && (!isClaimWide || takers.core > m));
}

// An inherited header counts as a restarted member that lacks the record. So does one tentative holder, for the settler.
bool canClaimBeRuledOut(const State& s) {
  Tally lackers;
  bool mayOutvote = !isClaimWide;
  for (int i = 0; i < seatsOf(isClaimWide); i++) {
    const Member& it = s.member[i];
    if (!knows(it.claim)) lackers.add(i, !it.isJoining);
    else if (it.claim == INHERITED || (it.claim == TENTATIVE && std::exchange(mayOutvote, false))) lackers.add(i, false);
  }
  return isClaimWide ? lackers.witnessesAll() : lackers.witnessesNarrow();
}

const char* broken(const State& s) {
  bool isRivalAbove = rival == BAR || s.isRivalHigher;
  if (s.rivalPhase == COMPLETE && !isRivalAbove && mayClaimTakeEffect(s)) return "C1 a claim can take effect above a complete write";
  if (mayBuffer(s) && canClaimBeRuledOut(s)) return "C2 a reader or a settler can rule out a claim that is in use";
  if (mayBuffer(s) && isRivalAbove && s.rivalPhase >= SECOND_ROUND) return "C3 the holder may buffer beneath a rival that can land";
  return nullptr;
}

void enterRound(State& s, u8 State::*phase, Phase next, u8 Member::*ack) {
  s.*phase = next;
  for (Member& it : s.member) it.*ack = NO_ACK;
}

void claimSteps(Model& model, const State& now) {
  int claimK = kOf(isClaimWide);
  for (int i = 0; i < seatsOf(isClaimWide); i++) {
    const Member& it = now.member[i];
    if (it.claimAck || it.epoch != now.claimEpoch || (rival == BAR && knows(it.rival))) continue;
    bool isVacant = !(seesRecords && knows(it.rival)) && !(seesIntents && it.rival == INTENT);
    if (now.claimPhase == RESERVING && isVacant) model.step(0, "a member reserves the byte (in the core: %d)", i < coreSeats(), [&](State& s) {
      s.member[i].hasSession = s.member[i].hasWatch = 1, s.member[i].claimAck = ackOf(it);
    });
    if (now.claimPhase == FIRST_ROUND && (isVacant || !checksAgain) && !(isClaimOffered() && it.isJoining))
      model.step(0, "a member grants the claim (in the core: %d)", i < coreSeats(), [&](State& s) {
        s.member[i].claim = isClaimOffered() ? TENTATIVE : INTENT, s.member[i].claimAck = ackOf(it);
        if (!reservesFirst && isClaimOffered()) s.member[i].hasSession = s.member[i].hasWatch = 1;
      });
    if (now.claimPhase == SECOND_ROUND) model.step(0, "a member takes the claim's second round", [&](State& s) {
      s.member[i].claim = FIRM, s.member[i].claimAck = ackOf(it);
      if (!reservesFirst && !isClaimOffered()) s.member[i].hasSession = s.member[i].hasWatch = 1;
    });
  }
  Tally tally = acks(now, &Member::claimAck);
  if (!tally.isQuorum(needsWriteQuorum ? claimK + 1 : m + 1) || !tally.witnessesAll()) return;
  bool isAtOnce = isClaimOffered() && (tally.all > claimK + 1 || !confirms);
  Phase next = now.claimPhase == FIRST_ROUND && isAtOnce ? COMPLETE : Phase(now.claimPhase + 1);
  model.step(0, next == COMPLETE ? "the claim is complete" : "the claim begins its next round", [&](State& s) {
    enterRound(s, &State::claimPhase, next, &Member::claimAck);
  });
}

// An offer waits for no watch, since it takes only vacant bytes. A rival that hears of a higher version starts again above it,
// which the model takes as another rival.
void rivalSteps(Model& model, const State& now) {
  for (int i = 0; i < seatsOf(isRivalWide()); i++) {
    const Member& it = now.member[i];
    if (it.rivalAck || it.epoch != now.rivalEpoch) continue;
    bool mustBeVacant = rival == WIDE_OFFER || (rival != BAR && !now.isRivalHigher);
    bool isDeclined = (mustBeVacant && it.claim != NOTHING) || (rival == WIDE_OFFER && it.isJoining);
    if (now.rivalPhase == FIRST_ROUND && (!it.hasWatch || rival == WIDE_OFFER) && !isDeclined)
      model.step(0, "a member acknowledges the rival's first round (in the core: %d)", i < coreSeats(), [&](State& s) {
        s.member[i].rival = rival == BAR || rival == WIDE_OFFER ? FIRM : INTENT, s.member[i].rivalAck = ackOf(it);
      });
    if (now.rivalPhase == SECOND_ROUND && rival != BAR && !now.isRivalHigher)
      model.step(0, "a member stores the rival's record", [&](State& s) { s.member[i].rival = FIRM, s.member[i].rivalAck = ackOf(it); });
  }
  Tally tally = acks(now, &Member::rivalAck);
  if (tally.isQuorum(kOf(isRivalWide()) + 1) && tally.witnessesAll()) model.step(0, "the rival's round has a quorum", [&](State& s) {
    enterRound(s, &State::rivalPhase, Phase(now.rivalPhase + 1), &Member::rivalAck);
  });
}

// Versions rise with epochs. Within one, either may be the higher. An offer needs an epoch that a quorum has entered.
void beginningSteps(Model& model, const State& now) {
  Tally entered;
  for (int i = 0; i < seats(); i++) if (now.member[i].epoch) entered.add(i, true);
  for (int epoch = 0; epoch <= now.hasRestarted; epoch++) {
    bool isProven = !epoch || entered.isQuorum(k + 1);
    auto begin = [&](const char* what, u8 State::*phase, u8 State::*ownEpoch) {
      for (int isHigher : {0, 1}) {
        State next = now;
        next.*phase = phase == &State::claimPhase && reservesFirst ? RESERVING : FIRST_ROUND, next.*ownEpoch = epoch;
        if (!now.claimPhase && !now.rivalPhase) next.isRivalHigher = isHigher && rival != BAR;
        bool fitsEpochs = next.claimEpoch == next.rivalEpoch || next.isRivalHigher == (next.rivalEpoch > next.claimEpoch);
        if (!next.claimPhase || !next.rivalPhase || rival == BAR || fitsEpochs)
          model.step(0, what, epoch, next.isRivalHigher, [&](State& s) { s = next; });
      }
    };
    if (!now.claimPhase && (isProven || !isClaimOffered()))
      begin("the claim begins in epoch %d (the rival is higher: %d)", &State::claimPhase, &State::claimEpoch);
    if (!now.rivalPhase && (isProven || rival != WIDE_OFFER))
      begin("the rival begins in epoch %d (it is higher: %d)", &State::rivalPhase, &State::rivalEpoch);
  }
}

// Intents are in memory, and end with their epoch.
void enterSecondEpoch(Member& it) {
  it.epoch = 1;
  if (it.claim == INTENT) it.claim = NOTHING;
  if (it.rival == INTENT) it.rival = NOTHING;
}

// A member catches up from any witness set in the new epoch, and so inherits only what every such set knows.
void catchUpSteps(Model& model, const State& now, int i) {
  for (int takesClaim : {0, 1})
    for (int takesRival : {0, 1}) {
      Tally heard;
      bool isClaimKnown = false, isRivalKnown = false;
      for (int j = 0; j < seats(); j++) {
        const Member& peer = now.member[j];
        if (!peer.epoch || (knows(peer.claim) && !takesClaim) || (knows(peer.rival) && !takesRival)) continue;
        heard.add(j, !peer.isJoining), isClaimKnown |= knows(peer.claim), isRivalKnown |= knows(peer.rival);
      }
      if (heard.witnessesAll()) model.step(0, "the restarted member catches up", [&](State& s) {
        Member& it = s.member[i];
        it.isJoining = 0;
        if (isClaimKnown && !knows(it.claim) && i < seatsOf(isClaimWide)) it.claim = INHERITED;
        if (isRivalKnown && !knows(it.rival) && i < seatsOf(isRivalWide())) it.rival = INHERITED;
      });
    }
}

void memberSteps(Model& model, const State& now, int i) {
  const Member& it = now.member[i];
  if (it.hasSession) model.step(0, "a session ends", [&](State& s) { s.member[i].hasSession = s.member[i].hasWatch = 0; });
  if (now.hasRestarted && !it.epoch) model.step(0, "a member enters the new epoch", [&](State& s) { enterSecondEpoch(s.member[i]); });
  if (it.isJoining) catchUpSteps(model, now, i);
  for (int lost = 0; lost < 4 && restarts && !now.hasRestarted; lost++)
    model.step(0, "a member restarts (without the claim: %d, without the rival: %d)", lost & 1, lost >> 1, [&](State& s) {
      Member& it = s.member[i];
      s.hasRestarted = it.isJoining = 1, enterSecondEpoch(it);
      if (lost & 1) it.claim = NOTHING;
      if (lost & 2) it.rival = NOTHING;
      if (!waitsAfterStart) it.hasWatch = 0;
    });
}

int main(int argc, char** argv) {
  configure(argc, argv, {SETTING(k), SETTING(m), SETTING(spares), SETTING(hasCore), SETTING(rival), SETTING(isClaimWide),
      SETTING(restarts), SETTING(stagesAtSmallK), SETTING(needsWriteQuorum), SETTING(confirms), SETTING(seesRecords),
      SETTING(seesIntents), SETTING(reservesFirst), SETTING(checksAgain), SETTING(needsReadQuorum), SETTING(countsCoreOnly),
      SETTING(waitsAfterStart), SETTING(needsCoreMajority)});
  if (seats() > SEATS_MAX || coreSeats() > seats() || (spares && !hasCore) || (isClaimWide && !spares)) return puts("no such shape"), 2;

  Model model;
  model.steps = [](Model& model, const State& now) {
    beginningSteps(model, now), claimSteps(model, now), rivalSteps(model, now);
    for (int i = 0; i < seats(); i++) memberSteps(model, now, i);
  };
  model.broken = broken, model.isInteresting = mayBuffer;
  // The members of the core are alike, and so are the others.
  model.normalize = [](State& s) {
    std::sort(s.member, s.member + coreSeats()), std::sort(s.member + coreSeats(), s.member + seats());
  };
  return model.run();
}
