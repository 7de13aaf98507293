// Checks that a truncate whose caller has died erases no later write: see crates/meta/src/cluster/truncate/cuts.rs.
//
// One file lies in one or two groups of three members (1+2). Callers truncate it, each to a length of its own, and
// may die at any step. One write
// begins at any time. There are elections, old disks, replaced members, and a restore that may go unnoticed.
// With `widths`, the file starts in its first group alone, and the writer must widen it before it writes to the second.
//
//   T1  A cut whose caller had died before the write began does not cover that write.
//   T2  A truncate that is acknowledged has a cut of its length, committed during the call and complete in every group.
//       No two cuts that members see have the same generation.
//   T3  From any state, once callers and faults stop, no member stays barred and all have the same newest cut.
//       A group may lack that cut only if no writer can reach it without knowing the cut.
//
// Usage: truncates [rule=value ...]
#include <algorithm>
#include <bit>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <map>
#include <random>
#include <string>
#include <string_view>
#include <unordered_set>
#include <vector>

struct Rules {
  // Bounds. With `walks`, that many random runs are sampled in place of the exhaustive search.
  int groups = 1, callers = 1, bars = 2, elections = 0, oldDisks = 0, replacements = 0, restores = 0, walks = 0;
  int widths = 0;
  int check = 7;  // a bit for each property
  // Rules, each of which can be taken out.
  int refuses = 1;         // a barred member takes no write
  int barComplete = 1;     // a caller gets its bar only once that is complete
  int checksCaller = 1;    // the client sends no truncate for a dead caller
  int barStands = 1;       // a truncate is applied only if its bar stands
  int lifts = 1;           // the service lifts a bar that nobody uses
  int noTimer = 1;         // a member lifts no bar by itself
  int inherits = 1;        // a member that joins inherits bars
  int namesCut = 1;        // an acknowledgement names the newest cut
  int liftsCarryCut = 1;   // a lift brings the cut before it, to a member that has only that cut's bar
  int sameLength = 1;      // callers share a cut only if they want its length
  int stamps = 1;          // bars, cuts and lifts carry the leader's stamp, and only a member's own leader is obeyed
  int anchors = 1;         // the first group is stamped before a cut is sent, and before a leader sends anything
  int inheritsStamps = 1;  // a member that catches up shows its peers' stamps to the leader
  int eraDrops = 1;        // a new era drops the step that is under way
  int endsLost = 1;        // the service ends bars that it has forgotten
  int asksAll = 1;         // it lifts one only when every member has said that it has no cut
  int awaitsFormers = 1;   // and no former can still hand one over
  int erasApart = 1;       // a lift ends no bar of an earlier era, and no bar is acknowledged beside one
  int saysForgotten = 1;   // a truncate that the service does not know to be complete fails
  int barsWidening = 1;    // a barred member refuses to widen the file
  int wideningNamesCut = 1;  // its acknowledgement of a widening names the newest cut
  int barNamesWidth = 1;   // its acknowledgement of a bar names the width, and the bar is complete only in all those groups
  int inheritsWidth = 1;   // a member that joins inherits the width
} rules;

using u8 = uint8_t;
constexpr int MEMBERS = 3, PER_ERA = 4, NUMBERS = 2 * PER_ERA;
int eraOf(int number) { return number / PER_ERA; }

enum Kind : u8 { NONE, BAR, CUT, LIFT };
enum Standing : u8 { CAUGHT_UP, JOINING, BLANK };
enum Phase : u8 { IDLE, ASKING, HAS_BAR, SENT, AWAITING, OVER };

// Of a stamp's position, only whether it is past the copy matters.
struct Stamp { u8 leadership, era, pastCopy; };
struct Message { Kind kind; u8 number; Stamp stamp; u8 earlierCut = 0, groups = 0; };

struct Member {
  u8 slot[2];  // by era: twice the number of its latest bar, plus one if that is lifted
  u8 cut;
  Stamp stamp;
  Standing standing;
  bool bars(int era) const { return slot[era] && slot[era] % 2 == 0; }
  bool isBarred() const { return bars(0) || bars(1); }
  void note(Kind kind, int number) {
    if (kind == CUT) cut = std::max<int>(cut, number);
    else if (kind != NONE) slot[eraOf(number)] = std::max(+slot[eraOf(number)], 2 * number + (kind == LIFT));
    if (!rules.erasApart && slot[1]) slot[0] = 0;
    for (u8& it : slot) if (it / 2 <= cut) it = 0;
  }
  void learn(const Member& peer, bool withBars = true) {
    note(CUT, peer.cut);
    for (u8 it : peer.slot) if (it && withBars) note(it % 2 ? LIFT : BAR, it / 2);
  }
};

// What is replicated, and so what a copy holds.
struct Tables {
  Kind step;
  u8 number, length, raisedBy, era, issued, lifted, used, usedLength, complete, isWide;
};

// What a leader forgets with its leadership. Sets of members are bit masks.
struct Memory { u8 acks[2], anchorAcks, isAnchored, mayCut, asked[2], lostBar; Kind verdict; u8 verdictNumber, newestCut, heardWide; };

struct Caller { Phase phase; u8 isDead, number, leadership, cutsBefore; };

struct State {
  Member members[2][MEMBERS];
  Tables tables, copy;
  Memory memory;
  Caller callers[2];
  Message late;  // of an earlier step or leader, and still in the network
  u8 leadership, hasCopy, pastCopy, restoredAt, formerCut;
  u8 bars, elections, oldDisks, replacements;
  // The write goes to the last group.
  u8 writePhase, writeAcks, writeGeneration, deadBeforeWrite;
  // The members of the first group that know the file to be wide, and the writer's widening.
  u8 wide, widenAcks, hasWidened, knownCut, wideBars;
  // For the properties only: by generation, who committed each cut; and which cuts members have seen.
  u8 owner[NUMBERS], committed, seen, isReused, isWronglyAcked;

  Stamp stamp() const { return {leadership, tables.era, pastCopy}; }
  bool covers(Stamp it) const {
    return it.era == tables.era && !(restoredAt && it.leadership < restoredAt && it.pastCopy);
  }
  bool hasWitnesses(int group, int set) const {
    int count[3] = {};
    for (int seat = 0; seat < MEMBERS; seat++) count[members[group][seat].standing] += set >> seat & 1;
    return count[CAUGHT_UP] >= 2 || count[CAUGHT_UP] + count[JOINING] + std::min(count[BLANK], 1) > 2;
  }
  int groupsOfStep() const { return rules.widths && !tables.isWide ? 1 : rules.groups; }
  bool wasSent(int group, int bar) const { return !rules.widths || group == 0 || bar == 0 || wideBars >> bar & 1; }
  bool mustWiden() const { return memory.heardWide && !tables.isWide; }
  bool mayLack(int group, int cut) const { return rules.widths && group > 0 && (!hasWidened || knownCut >= cut); }
  bool areComplete(const u8* acks) const {
    for (int group = 0; group < groupsOfStep(); group++) if (!hasWitnesses(group, acks[group])) return false;
    return true;
  }
  bool maySend() const { return !rules.anchors || (tables.step == CUT ? memory.mayCut : memory.isAnchored); }
  Message message() const {
    return {tables.step, tables.number, stamp(), u8(tables.step == LIFT && eraOf(tables.used) == tables.era ? tables.used : 0), u8(groupsOfStep())};
  }
  void learnWidth(int group, int seat, int peers) { if (group == 0 && wide & peers && rules.inheritsWidth) wide |= 1 << seat; }
  void commit() { pastCopy = hasCopy && !restoredAt; }
  void leaveInNetwork() { if (tables.step != NONE && maySend()) late = message(); }
  void setStep(Kind step) {
    leaveInNetwork();
    tables.step = step;
    memory.acks[0] = memory.acks[1] = memory.anchorAcks = memory.mayCut = memory.heardWide = 0;
    if (step == NONE) tables.isWide = 0;
    commit();
  }
  void elect() { leaveInNetwork(); leadership++; memory = {}; commit(); }
  void beginEra() {
    elect();
    tables.era = 1;
    if (rules.eraDrops) tables.step = NONE;
  }
  void forgetAnswers(int group, int set) {
    memory.acks[group] &= ~set, memory.asked[group] &= ~set;
    if (group == 0) memory.anchorAcks &= ~set, widenAcks &= ~set;
    if (group == rules.groups - 1) writeAcks &= ~set;
  }
  // Only answers of one epoch count together.
  void newEpoch(int group) { forgetAnswers(group, 7); }
  // A member joins in an epoch that the service commits. A leader that does not know that epoch counts no answer from
  // it, which comes to the same as the member having the stamp of that commit.
  void join(int group, Member& member) {
    commit(), newEpoch(group);
    member.stamp = stamp();
  }
  // Returns whether the member acknowledges the message.
  bool receive(Member& member, Message message) {
    if (rules.stamps) {
      if (member.stamp.leadership != message.stamp.leadership) return false;
      member.stamp.pastCopy |= message.stamp.pastCopy;
    }
    int era = eraOf(message.number);
    bool hasEnded = member.cut >= message.number || member.slot[era] > 2 * message.number;
    if (message.kind == BAR && rules.stamps && (hasEnded || (rules.erasApart && era && member.bars(0)))) return false;
    if (message.kind == CUT) seen |= 1 << message.number;
    if (rules.liftsCarryCut) member.note(CUT, message.earlierCut);
    member.note(message.kind, message.number);
    return true;
  }
};

// Calls `to(what, state)` for each step. `progress` leaves out callers, the write, faults and late messages.
template <class Visit>
void steps(const State& s, bool progress, Visit to) {
  auto step = [&](const char* what, auto change) {
    State next = s;
    change(next);
    if (std::memcmp(&next, &s, sizeof s)) to(what, next);
  };
  const Tables& t = s.tables;
  const bool isOwnBar = t.step == BAR && t.raisedBy == s.leadership;

  for (int g = 0; g < rules.groups; g++) for (int seat = 0; seat < MEMBERS; seat++) {
    const Member& m = s.members[g][seat];
    auto me = [=](State& n) -> Member& { return n.members[g][seat]; };
    if (m.stamp.leadership != s.leadership) step("a heartbeat", [&](State& n) {
      if (!s.covers(m.stamp) && t.era == 0) n.beginEra();
      else me(n).stamp = s.stamp();
    });
    for (int peer = 0; peer < MEMBERS; peer++)
      if (m.standing == CAUGHT_UP) step("a member follows a peer", [&](State& n) {
        me(n).learn(s.members[g][peer], rules.inherits), n.learnWidth(g, seat, 1 << peer);
      });
    if (m.standing != CAUGHT_UP) for (int set : {3, 5, 6, 7}) if (s.hasWitnesses(g, set)) step("a member catches up", [&](State& n) {
      for (int peer = 0; peer < MEMBERS; peer++) if (set >> peer & 1) me(n).learn(s.members[g][peer], rules.inherits);
      me(n).standing = CAUGHT_UP, n.learnWidth(g, seat, set);
      // It obeys no leader until that has checked its peers' stamps too.
      for (int peer = 0; peer < MEMBERS; peer++) {
        Stamp heard = s.members[g][peer].stamp;
        if (rules.inheritsStamps && set >> peer & 1 && heard.era == t.era && !s.covers(heard)) me(n).stamp = heard;
      }
      // An answer counts with the standing that it was given in, so the member is asked again.
      n.forgetAnswers(g, 1 << seat);
    });
    if (t.step != NONE && !s.maySend() && g == 0) step("the anchor is stamped", [&](State& n) {
      if (n.receive(me(n), {NONE, 0, s.stamp()})) n.memory.anchorAcks |= 1 << seat;
      if (n.hasWitnesses(0, n.memory.anchorAcks)) n.memory.isAnchored = 1, n.memory.mayCut = t.step == CUT, n.memory.anchorAcks = 0;
    });
    if (t.step != NONE && s.maySend() && g < s.groupsOfStep() && (t.step != BAR || isOwnBar)) step("a step is delivered to a member", [&](State& n) {
      if (!n.receive(me(n), s.message())) return;
      n.memory.acks[g] |= 1 << seat;
      n.memory.heardWide |= rules.barNamesWidth && t.step == BAR && !t.isWide && s.wide >> seat & 1;
    });

    // Bars that the service has no step for. Those of its own era are left to the members' peers here.
    if (rules.endsLost && t.era && m.bars(0) && m.stamp.leadership == s.leadership && !s.memory.lostBar)
      step("a member reports a forgotten bar", [&](State& n) { n.memory.lostBar = m.slot[0] / 2; });
    if (s.memory.lostBar && !s.memory.verdict) step("a member is asked for its cut", [&](State& n) {
      if (!n.receive(me(n), {NONE, 0, s.stamp()})) return;
      if (!(s.formerCut && rules.awaitsFormers && g == 0)) n.memory.asked[g] |= 1 << seat;
      n.memory.newestCut = std::max(n.memory.newestCut, m.cut);
      bool haveAll = rules.asksAll ? n.memory.asked[0] == 7 && n.memory.asked[rules.groups - 1] == 7 : n.areComplete(n.memory.asked);
      if (m.cut >= s.memory.lostBar) n.memory.verdict = CUT, n.memory.verdictNumber = m.cut;
      else if (haveAll) n.memory.verdict = LIFT, n.memory.verdictNumber = s.memory.lostBar;
      if (n.memory.verdict) n.memory.asked[0] = n.memory.asked[1] = 0;
    });
    if (s.memory.verdict) step("a forgotten bar is ended on a member", [&](State& n) {
      n.receive(me(n), {s.memory.verdict, s.memory.verdictNumber, s.stamp(), s.memory.newestCut});
    });
    if (g == 0 && seat == 0 && s.formerCut) {
      step("a former hands over its cut", [&](State& n) { me(n).note(CUT, s.formerCut), n.formerCut = 0, n.newEpoch(0); });
    }
    if (progress) continue;

    if (g < s.late.groups) step("a late message arrives", [&](State& n) { n.receive(me(n), s.late); });
    if (!rules.noTimer && m.bars(0)) step("a member lifts a bar by itself", [&](State& n) { me(n).note(LIFT, m.slot[0] / 2); });
    if (rules.widths && !s.hasWidened && g == 0 && m.standing != BLANK && !(rules.barsWidening && m.isBarred()))
      step("a member takes the widening", [&](State& n) {
        n.wide |= 1 << seat, n.widenAcks |= 1 << seat;
        if (rules.wideningNamesCut) n.knownCut = std::max(n.knownCut, m.cut);
        if (n.hasWitnesses(0, n.widenAcks)) n.hasWidened = 1, n.widenAcks = 0;
      });
    if (s.writePhase == 1 && s.hasWidened == rules.widths && g == rules.groups - 1 && m.standing != BLANK && !(rules.refuses && m.isBarred()))
      step("a member takes the write", [&](State& n) {
        n.writeAcks |= 1 << seat, me(n).note(CUT, s.knownCut);
        if (rules.namesCut) n.writeGeneration = std::max(n.writeGeneration, me(n).cut);
        if (n.hasWitnesses(g, n.writeAcks)) n.writePhase = 2, n.writeAcks = 0;
      });
    // A group has one loss at a time.
    bool isWhole = std::all_of(s.members[g], s.members[g] + MEMBERS, [](auto& it) { return it.standing == CAUGHT_UP; });
    if (isWhole && s.oldDisks < rules.oldDisks) for (int bar : {0, +m.cut, m.slot[0] / 2}) if (s.wasSent(g, bar)) step("a disk goes back", [&](State& n) {
      me(n) = {};
      me(n).note(BAR, bar);
      me(n).standing = JOINING;
      n.wide &= ~((g == 0) << seat), n.oldDisks++, n.join(g, me(n));
    });
    if (isWhole && s.replacements < rules.replacements && (g > 0 || seat == 0)) step("a member is replaced", [&](State& n) {
      if (g == 0) n.formerCut = m.cut;
      me(n) = {};
      me(n).standing = BLANK;
      n.wide &= ~((g == 0) << seat), n.replacements++, n.join(g, me(n));
    });
  }

  if (isOwnBar && s.mustWiden()) step("the bar is widened", [&](State& n) { n.setStep(BAR), n.tables.isWide = 1, n.wideBars |= 1 << t.number; });
  if (t.step == BAR && rules.lifts) step("the bar is lifted", [&](State& n) { n.setStep(LIFT), n.tables.lifted = t.number; });
  if ((t.step == CUT || t.step == LIFT) && s.areComplete(s.memory.acks)) step("the step is complete", [&](State& n) {
    if (t.step == CUT) n.tables.complete = t.number;
    n.setStep(NONE);
  });
  if (s.memory.verdict) {
    bool hasEnded = true;
    for (int g = 0; g < rules.groups; g++) for (auto& m : s.members[g])
      hasEnded &= m.cut >= s.memory.verdictNumber || (s.memory.verdict == LIFT && (m.slot[0] > 2 * s.memory.verdictNumber || !rules.erasApart));
    if (hasEnded) step("the forgotten bar is over", [&](State& n) { n.memory.lostBar = n.memory.verdictNumber = n.memory.newestCut = 0, n.memory.verdict = NONE; });
  }
  if (progress) return;

  if (s.elections < rules.elections) step("an election", [&](State& n) { n.elections++, n.elect(); });
  if (rules.restores && !s.hasCopy) step("the tables are copied", [&](State& n) { n.hasCopy = 1, n.copy = t; });
  if (s.hasCopy && !s.restoredAt) for (bool isNoticed : {false, true}) step(isNoticed ? "recover" : "copies are put back", [&](State& n) {
    n.elect();
    n.tables = s.copy, n.copy = {}, n.restoredAt = n.leadership, n.pastCopy = 0;
    if (isNoticed) n.beginEra();
  });
  if (s.writePhase == 0) step("the write begins", [&](State& n) {
    n.writePhase = 1;
    for (int c = 0; c < rules.callers; c++) n.deadBeforeWrite |= s.callers[c].isDead << c;
    if (!n.deadBeforeWrite) n = s;
  });

  for (int c = 0; c < rules.callers; c++) {
    const int length = c;
    const Caller& caller = s.callers[c];
    auto me = [=](State& n) -> Caller& { return n.callers[c]; };
    if (caller.phase == IDLE) step("a call begins", [&](State& n) { me(n).phase = ASKING, me(n).cutsBefore = s.committed; });
    else if (caller.phase != OVER) step("a caller dies", [&](State& n) { me(n).isDead = 1; });
    int next = std::max<int>(t.issued, t.era * PER_ERA) + 1;
    if (caller.phase == ASKING && t.step == NONE && s.bars < rules.bars && eraOf(next) == t.era) step("a bar is raised", [&](State& n) {
      n.setStep(BAR), n.bars++;
      n.tables.number = n.tables.issued = next, n.tables.length = length, n.tables.raisedBy = s.leadership;
    });
    if (caller.phase == ASKING && isOwnBar && !s.mustWiden() && (t.length == length || !rules.sameLength) && (s.areComplete(s.memory.acks) || !rules.barComplete))
      step("a caller gets the bar", [&](State& n) { me(n).phase = HAS_BAR, me(n).number = t.number, me(n).leadership = s.leadership; });
    if (caller.phase == HAS_BAR) step("the client checks its caller", [&](State& n) { me(n).phase = caller.isDead && rules.checksCaller ? OVER : SENT; });
    if (caller.phase == SENT) step("a truncate is applied", [&](State& n) {
      bool stands = isOwnBar && t.number == caller.number && caller.leadership == s.leadership;
      if (eraOf(caller.number) != t.era) {
        me(n).phase = OVER;
      } else if (t.used >= caller.number && (t.usedLength == length || !rules.sameLength)) {
        me(n).phase = AWAITING, me(n).number = t.used;
      } else if (stands || (!rules.barStands && t.step == NONE && eraOf(next) == t.era)) {
        int number = stands ? t.number : next;
        n.setStep(CUT);
        n.tables.number = n.tables.issued = n.tables.used = me(n).number = number, n.tables.usedLength = length;
        n.isReused |= s.seen >> number & 1;
        n.owner[number] = c, n.committed |= 1 << number, me(n).phase = AWAITING;
      } else {
        me(n).phase = ASKING;
      }
    });
    if (caller.phase == AWAITING && !caller.isDead && !(t.step == CUT && t.number == caller.number)) step("a call returns", [&](State& n) {
      int cut = caller.number;
      me(n).phase = OVER;
      bool wasFollowed = eraOf(cut) == t.era && t.complete > cut && t.lifted != cut;
      if (t.complete != cut && !wasFollowed && rules.saysForgotten) return;
      n.isWronglyAcked = s.owner[cut] != c || caller.cutsBefore >> cut & 1 || !(s.seen >> cut & 1);
      for (int g = 0; g < rules.groups; g++) for (int set : {3, 5, 6, 7}) {
        bool knows = false;
        for (int seat = 0; seat < MEMBERS; seat++) knows |= set >> seat & 1 && s.members[g][seat].cut >= cut;
        n.isWronglyAcked |= s.hasWitnesses(g, set) && !knows && !s.mayLack(g, cut);
      }
    });
  }
}

bool comesToRest(State s) {
  for (int count = 0; count < 1000; count++) {
    State next = s;
    bool hasMoved = false;
    steps(s, true, [&](const char*, const State& it) { if (!hasMoved) next = it, hasMoved = true; });
    if (!hasMoved) {
      const int newest = s.members[0][0].cut;
      for (int g = 0; g < rules.groups; g++) for (auto& m : s.members[g])
        if (m.isBarred() || (s.mayLack(g, newest) ? m.cut > newest : m.cut != newest)) return false;
      return s.tables.step == NONE;
    }
    s = next;
  }
  return false;
}

const char* broken(const State& s, bool looksAhead) {
  // A cut that only one member had is gone if that disk goes back.
  int newest = 0;
  for (auto& group : s.members) for (auto& member : group) newest = std::max<int>(newest, member.cut);
  for (int cut = s.writeGeneration + 1; rules.check & 1 && s.writePhase == 2 && cut <= newest; cut++)
    if (s.seen >> cut & 1 && s.deadBeforeWrite >> s.owner[cut] & 1) return "T1 a dead caller's cut covers a later write";
  if (rules.check & 2 && s.isReused) return "T2 two cuts have one generation";
  if (rules.check & 2 && s.isWronglyAcked) return "T2 a truncate that has not happened is acknowledged";
  if (rules.check & 4 && looksAhead && !comesToRest(s)) return "T3 the file stays barred, or its groups disagree";
  return nullptr;
}

int fail(const std::vector<const char*>& path, const char* why) {
  for (const char* what : path) std::fprintf(stderr, "  %s\n", what);
  std::printf("FAIL after %zu steps: %s\n", path.size(), why);
  return 1;
}

// States are stored as 64-bit fingerprints, up to the order of the members that are never replaced.
uint64_t fingerprint(State s) {
  for (int g = 0; g < rules.groups; g++) {
    u8* sets[] = {&s.memory.acks[g], &s.memory.asked[g], g == 0 ? &s.memory.anchorAcks : nullptr, g == rules.groups - 1 ? &s.writeAcks : nullptr};
    uint64_t keys[MEMBERS] = {};
    for (int seat = 0; seat < MEMBERS; seat++) {
      static_assert(sizeof(Member) == 7);
      std::memcpy(&keys[seat], &s.members[g][seat], sizeof(Member));
      for (int nth = 0; nth < 4; nth++) if (sets[nth]) keys[seat] |= uint64_t(*sets[nth] >> seat & 1) << (56 + nth);
    }
    std::sort(keys + (rules.replacements > 0), keys + MEMBERS);
    for (u8* set : sets) if (set) *set = 0;
    for (int seat = 0; seat < MEMBERS; seat++) {
      std::memcpy(&s.members[g][seat], &keys[seat], sizeof(Member));
      for (int nth = 0; nth < 4; nth++) if (sets[nth]) *sets[nth] |= (keys[seat] >> (56 + nth) & 1) << seat;
    }
  }
  return std::hash<std::string_view>{}({reinterpret_cast<const char*>(&s), sizeof s});
}

int search() {
  struct Origin { uint32_t parent; const char* what; };
  std::vector<Origin> origins{{0, nullptr}};
  std::vector<std::pair<uint32_t, State>> level{{0, State{}}}, below;
  std::unordered_set<uint64_t> known{fingerprint({})};
  for (; !level.empty(); level.swap(below), below.clear()) for (auto& [id, state] : level) {
    if (const char* why = broken(state, true)) {
      std::vector<const char*> path;
      for (uint32_t at = id; at; at = origins[at].parent) path.insert(path.begin(), origins[at].what);
      return fail(path, why);
    }
    steps(state, false, [&](const char* what, const State& next) {
      if (!known.insert(fingerprint(next)).second) return;
      below.push_back({uint32_t(origins.size()), next});
      origins.push_back({id, what});
    });
  }
  std::printf("ok: %zu states\n", known.size());
  return 0;
}

// Each walk gives each kind of step a weight of its own, so that some kinds lag far behind the others.
int walk() {
  std::mt19937_64 random(1);
  for (int count = 0; count < rules.walks; count++) {
    State state{};
    std::vector<const char*> path;
    std::map<const char*, double> weights;
    for (bool hasMoved = true; hasMoved && path.size() < 120;) {
      State next = state;
      const char* chosen = nullptr;
      double total = 0;
      steps(state, false, [&](const char* what, const State& it) {
        auto [weight, isNew] = weights.try_emplace(what, 0);
        if (isNew) weight->second = 1 << random() % 3 * 3;
        total += weight->second;
        if (double(random() >> 11) / (uint64_t(1) << 53) * total < weight->second) next = it, chosen = what;
      });
      if ((hasMoved = chosen)) path.push_back(chosen);
      state = next;
      if (const char* why = broken(state, path.size() % 8 == 0)) return fail(path, why);
    }
  }
  std::printf("ok: %d walks\n", rules.walks);
  return 0;
}

int main(int count, char** arguments) {
#define RULE(name) {#name, &rules.name}
  std::map<std::string, int*> names = {
      RULE(groups), RULE(callers), RULE(bars), RULE(elections), RULE(oldDisks), RULE(replacements), RULE(restores),
      RULE(walks), RULE(check), RULE(refuses), RULE(barComplete), RULE(checksCaller), RULE(barStands), RULE(lifts),
      RULE(noTimer), RULE(inherits), RULE(namesCut), RULE(liftsCarryCut),
      RULE(sameLength), RULE(stamps), RULE(anchors), RULE(inheritsStamps),
      RULE(eraDrops), RULE(widths), RULE(barsWidening), RULE(wideningNamesCut), RULE(barNamesWidth), RULE(inheritsWidth),
      RULE(endsLost), RULE(asksAll), RULE(awaitsFormers), RULE(erasApart), RULE(saysForgotten)};
  for (int nth = 1; nth < count; nth++) {
    std::string argument = arguments[nth];
    auto rule = names.find(argument.substr(0, argument.find('=')));
    if (rule == names.end()) return std::fprintf(stderr, "no such rule: %s\n", arguments[nth]), 2;
    *rule->second = std::atoi(argument.c_str() + argument.find('=') + 1);
  }
  return rules.walks ? walk() : search();
}
