// A model of the serving lease, while server 0 is forced out and other servers join.
//
//   - Server 0 gets a lease from a leader whose latest list names it, or from more than half of the list that it holds.
//   - A peer vouches unless it holds a later list, which server 0 then adopts.
//   - Force commits a list without server 0, waits until half of each earlier list hold the latest, and waits out a lease.
//   - After a restore the old leader runs on with the first list. It grants a lease only if half of the servers have
//     shown, since it was asked, that they follow it. The restored side forces only once most servers follow that side.
//
//   S1  Once the removal is committed, server 0 has no lease.
//
// Every interleaving is checked. Time is only an order: a lease that was asked for before the wait began ends with it.
// `Rules::waits` makes it outlast the wait. Clocks that are frozen are outside this model.
//
// Usage: serving [RULE=VALUE]...

#include <bit>
#include <cstdio>
#include <map>
#include <set>
#include <string>
#include <vector>

struct Rules {
  int founders = 3;
  int servers = 5;       // How many there may come to be.
  int restored = 0;      // The service was restored, and the old leader runs on.
  int everyList = 1;     // Force counts its half in each earlier list. Otherwise only in the last that named server 0.
  int refusesOlder = 1;  // A peer does not vouch for a list that is older than its own.
  int majority = 1;      // A lease takes more than half of the list. Otherwise half.
  int waits = 1;         // Force waits out a lease.
  int backing = 1;       // A leader's grant needs half of the servers.
  int turnout = 1;       // A restored service forces only with more than half. Otherwise with half.
} rules;

enum Phase : char { Idle, Excluded, Waiting, Forced };

struct State {
  std::vector<unsigned> lists;  // Sets of servers, oldest first.
  std::vector<int> held;        // By server: an index into `lists`, or -1.
  unsigned withOld = 0;         // The servers that follow the old leader.
  unsigned vouchers = 0, backers = 0;  // Who has answered server 0's present attempt, to it and to the old leader.
  bool askedLate = false;       // The attempt began after the wait did.
  bool hasLease = false;        // One that outlasts the wait.
  Phase phase = Idle;
  auto operator<=>(const State&) const = default;

  int latest() const { return lists.size() - 1; }

  bool hasLapsed(unsigned list) const {
    int count = 0;
    for (size_t i = 1; i < held.size(); i++) count += (list >> i & 1) && held[i] == latest();
    return 2 * count >= std::popcount(list);
  }

  void grant() { hasLease |= askedLate || !rules.waits; }
};

std::vector<State> successors(const State& state) {
  std::vector<State> all;
  auto next = [&]() -> State& { return all.emplace_back(state); };
  int size = state.held.size(), own = state.held[0];
  if (size < rules.servers) {
    State& grown = next();
    grown.lists.push_back(state.lists.back() | 1u << size);
    grown.held.push_back(-1);
  }
  for (int i = 0; i < size; i++) {
    // A list of the restored service is later than any of the old leader's.
    if (i > 0 || state.phase == Idle) {
      State& told = next();
      told.held[i] = state.latest();
      told.withOld &= ~(1u << i);
      if (i == 0) told.vouchers = 0;
    }
    if (state.withOld >> i & 1) next().backers |= 1u << i;
    if (i == 0 || state.held[i] < 0 || !(state.lists[own] >> i & 1)) continue;
    State& asked = next();
    if (state.held[i] > own && rules.refusesOlder) {
      asked.held[0] = state.held[i];
      asked.vouchers = 0;
    } else {
      asked.vouchers |= 1u << i;
    }
  }

  State& attempt = next();
  attempt.vouchers = attempt.backers = 0;
  attempt.askedLate = state.phase >= Waiting;
  int vouchers = std::popcount(state.vouchers) + 1, members = std::popcount(state.lists[own]);
  if ((state.lists[own] & 1) && 2 * vouchers >= members + rules.majority) next().grant();
  if (state.lists.back() & 1) next().grant();
  if (rules.restored && (state.withOld & 1) && (!rules.backing || 2 * std::popcount(state.backers) >= rules.founders))
    next().grant();

  int followers = rules.founders - std::popcount(state.withOld | 1);
  if (state.phase == Idle && (!rules.restored || 2 * followers >= rules.founders + rules.turnout)) {
    State& excluded = next();
    excluded.lists.push_back(state.lists.back() & ~1u);
    excluded.phase = Excluded;
  }
  bool mayWait = state.phase == Excluded;
  for (int i = 0; i < state.latest(); i++) {
    bool isLastWithLeaver = (state.lists[i] & 1) && !(state.lists[i + 1] & 1);
    if (rules.everyList || isLastWithLeaver) mayWait &= state.hasLapsed(state.lists[i]);
  }
  if (mayWait) next().phase = Waiting;
  if (state.phase == Waiting) next().phase = Forced;
  return all;
}

int main(int argc, char** argv) {
  std::map<std::string, int*> switches = {
      {"founders", &rules.founders},   {"servers", &rules.servers},           {"restored", &rules.restored},
      {"everyList", &rules.everyList}, {"refusesOlder", &rules.refusesOlder}, {"majority", &rules.majority},
      {"waits", &rules.waits},         {"backing", &rules.backing},           {"turnout", &rules.turnout}};
  for (std::string argument : std::vector<std::string>(argv + 1, argv + argc)) {
    size_t equals = argument.find('=');
    *switches.at(argument.substr(0, equals)) = std::stoi(argument.substr(equals + 1));
  }
  unsigned founders = (1u << rules.founders) - 1;
  State first{{founders}, std::vector<int>(rules.founders, 0)};
  if (rules.restored) {
    first.lists.push_back(founders);
    first.withOld = founders;
  }
  std::set<State> seen{first};
  bool canForce = false;
  for (std::vector<State> open{first}; !open.empty();) {
    State state = open.back();
    open.pop_back();
    canForce |= state.phase == Forced;
    if (state.phase == Forced && state.hasLease) {
      std::printf("FAIL with %zu servers: S1\n", state.held.size());
      return 1;
    }
    for (const State& next : successors(state))
      if (seen.insert(next).second) open.push_back(next);
  }
  std::printf("%s, %zu states\n", canForce ? "ok" : "never forced", seen.size());
}
