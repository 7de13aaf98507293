// Checks the cache of names: see "The rules" in journal/name-cache.md.
//
// One mount caches one directory, which both it and another client change. Two of its requests can be under way, each
// delayed at will, and it can give up on its own change. The leader can change. Time is only an order: a term ends at the
// mount before it ends at the leader.
//
//   N1  Under a term, the cache gives only the committed value.
//   N2  After a confirmation, it gives nothing older than was committed when that was sent.
//
// Usage: names [rule=value ...]
#include <algorithm>
#include <cstdio>
#include <map>
#include <set>
#include <string>
#include <vector>

struct Rules {
  int requests = 3, changes = 2, elections = 1;
  int waits = 1;        // a change is committed only once its recalls are acknowledged, or their terms are over
  int holdsGrants = 1;  // nothing is granted between a change's admission and its commit
  int versions = 1;     // an update that is older than one already seen fills nothing
  int suspends = 1;     // a mount does not use what its own change is about to touch
  int serials = 1;      // its own change spares only a grant to an earlier request
  int fences = 1;       // once it gives up on a change, earlier requests fill nothing
  int awaitsTerm = 1;   // a new leader changes nothing until the mount has claimed, or its term is over
} rules;

constexpr signed char NONE = -1;
enum Stage : char { FREE, SENT, ADMITTED, COMMITTED, ANSWERED };

struct Request {
  Stage stage = FREE;
  bool isChange = false, isAbandoned = false;
  char serial = 0, leader = 0, acknowledged = 0, floor = 0, version = 0, recall = 0;
  signed char fill = NONE;
  auto operator<=>(const Request&) const = default;
};

// A value has a bit for each committed change. A patch brings only that of the mount's own.
struct State {
  Request requests[2];
  char value = 0, changes = 0, leader = 0, ownBit = 0;
  bool isOtherAdmitted = false;
  char expired = 0;  // the terms of requests up to this serial are over
  // The leader's memory. `promised` is the request with the latest term, and `due` was that at the recall.
  char granted = 0, version = 0, recall = 0, promised = 0, due = 0, inherited = 0;
  // The mount's.
  signed char cached = NONE;
  char serial = 0, follows = 0, heard = 0, term = 0, fence = 0, floor = 0;
  bool isSuspended = false;
  auto operator<=>(const State&) const = default;

  bool isChanging() const { return isOtherAdmitted || requests[0].stage == ADMITTED || requests[1].stage == ADMITTED; }
  bool mayCommit() const { return !(rules.waits && recall && due > expired) && !(rules.awaitsTerm && inherited > expired); }
  void recallHolder() { if (granted) granted = 0, recall = ++version, due = promised; }
  char commit() { char bit = value + 1; return value |= bit, bit; }
};

void step(const State& state, std::vector<State>& all) {
  auto next = [&]() -> State& { return all.emplace_back(state); };
  if (state.expired < state.serial) next().expired++;
  if (!state.isOtherAdmitted && state.changes < rules.changes) {
    State& it = next();
    it.isOtherAdmitted = true, it.changes++, it.recallHolder();
  }
  if (state.isOtherAdmitted && state.mayCommit()) {
    State& it = next();
    it.isOtherAdmitted = false, it.commit();
  }
  if (state.leader < rules.elections) {
    State& it = next();
    it.leader++, it.inherited = it.serial, it.isOtherAdmitted = false;
    it.granted = it.version = it.recall = it.promised = it.due = 0;
    for (Request& request : it.requests) if (request.stage == ADMITTED) request.stage = SENT;
  }
  if (state.follows != state.leader) {
    State& it = next();
    it.follows = it.leader, it.cached = NONE, it.heard = it.term = it.inherited = 0, it.fence = it.serial;
  }
  for (int r = 0; r < 2; r++) {
    const Request& old = state.requests[r];
    for (bool isChange : {false, true}) {
      if (old.stage != FREE || state.serial == rules.requests) break;
      if (isChange && (state.isSuspended || state.changes == rules.changes)) break;
      State& it = next();
      it.requests[r] = {SENT, isChange, false, ++it.serial, it.follows, it.heard, it.value};
      it.changes += isChange, it.isSuspended |= isChange;
    }
    if (old.stage != FREE && old.isChange && !old.isAbandoned) {
      State& it = next();
      it.requests[r].isAbandoned = true, it.isSuspended = false, it.cached = NONE;
      if (rules.fences) it.fence = it.serial;
    }
    if (old.stage == FREE || (old.stage == ADMITTED && !state.mayCommit())) continue;
    State& it = next();
    Request& request = it.requests[r];
    bool isCurrent = request.leader == it.leader;
    if (old.stage == SENT && old.isChange) {
      request.stage = ADMITTED;
      if (!isCurrent || (rules.serials && it.granted > request.serial)) it.recallHolder();
    } else if (old.stage == ADMITTED) {
      request.stage = COMMITTED;
      char bit = it.commit();
      if (!request.isAbandoned) it.ownBit = bit;
    } else if (old.stage != ANSWERED) {
      request.stage = ANSWERED, request.version = NONE;
      if (!isCurrent) continue;
      if (request.acknowledged >= it.recall) it.recall = it.due = 0;
      it.promised = std::max(it.promised, request.serial), it.version += request.isChange;
      request.version = it.version, request.recall = it.recall;
      if (!(rules.holdsGrants && it.isChanging())) request.fill = it.value, it.granted = std::max(it.granted, request.serial);
    } else {
      request = {};
      if (old.isAbandoned) continue;
      if (old.version == NONE) it.cached = NONE, it.term = 0, it.fence = it.serial;
      bool counts = old.serial > it.fence && old.version != NONE;
      if (counts && old.recall > it.heard) it.cached = NONE;
      bool fills = counts && old.fill != NONE && (old.version >= it.heard || !rules.versions);
      if (fills) it.cached = it.cached == NONE ? old.fill : it.cached | (old.isChange ? it.ownBit : 0);
      if (old.isChange) it.isSuspended = false, it.ownBit = 0, it.cached = fills ? it.cached : NONE;
      if (counts) it.heard = std::max(it.heard, old.version), it.term = std::max(it.term, old.serial), it.floor |= old.floor;
    }
  }
}

int main(int argc, char** argv) {
  std::map<std::string, int*> switches = {
      {"requests", &rules.requests}, {"changes", &rules.changes},         {"elections", &rules.elections},
      {"waits", &rules.waits},       {"holdsGrants", &rules.holdsGrants}, {"versions", &rules.versions},
      {"suspends", &rules.suspends}, {"serials", &rules.serials},         {"fences", &rules.fences},
      {"awaitsTerm", &rules.awaitsTerm}};
  for (std::string argument : std::vector<std::string>(argv + 1, argv + argc)) {
    size_t equals = argument.find('=');
    *switches.at(argument.substr(0, equals)) = std::stoi(argument.substr(equals + 1));
  }
  std::set<State> seen{State{}};
  for (std::vector<State> open{State{}}; !open.empty();) {
    State state = open.back();
    open.pop_back();
    if (state.cached != NONE && !(rules.suspends && state.isSuspended)) {
      if (state.term > state.expired && state.cached != state.value) return std::puts("FAIL with a stale answer: N1"), 1;
      if (state.floor & ~state.cached) return std::puts("FAIL with a stale answer: N2"), 1;
    }
    std::vector<State> all;
    step(state, all);
    for (const State& next : all)
      if (seen.insert(next).second) open.push_back(next);
  }
  std::printf("ok, %zu states\n", seen.size());
}
