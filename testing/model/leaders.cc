// A model of a metadata leader's read lease.
//
//   - The old leader notes its clock and polls the voters. The poll passes only if no other leader was elected when it began.
//     The leader then reads without asking until its clock has advanced by a lease.
//   - A new leader is elected at any moment, as by a hand-over that the old one does not see. It waits by its own clock, and begins.
//
//   L1  Once the new leader has begun, the old one has no lease.
//
// Every interleaving is checked. In each tick, each clock advances by any amount between two rates.
//
// Usage: leaders [RULE=VALUE]...

#include <algorithm>
#include <cstdio>
#include <map>
#include <set>
#include <string>
#include <vector>

struct Rules {
  int lease = 50;
  int wait = 65;
  int slowest = 5, fastest = 6;  // A clock that may be frozen has a slowest rate of 0.
  int fromQuestion = 1;          // The lease counts from when the poll began. Otherwise from when it ended.
} rules;

struct State {
  int pollAge = -1, leaseLeft = 0;  // By the old leader's clock. There is no poll at -1.
  int waited = -1;                  // By the new leader's. It has not been elected at -1.
  auto operator<=>(const State&) const = default;
};

std::vector<State> successors(const State& state) {
  std::vector<State> all;
  auto next = [&]() -> State& { return all.emplace_back(state); };
  if (state.waited < 0) {
    next().pollAge = 0;
    next().waited = 0;
  }
  if (state.pollAge >= 0) next() = {-1, rules.lease - state.pollAge * rules.fromQuestion, state.waited};
  for (int oldRate = rules.slowest; oldRate <= rules.fastest; oldRate++)
    for (int newRate = rules.slowest; newRate <= rules.fastest; newRate++) {
      State& later = next();
      if (state.pollAge >= 0) later.pollAge = std::min(rules.lease, state.pollAge + oldRate);
      later.leaseLeft = std::max(0, state.leaseLeft - oldRate);
      if (state.waited >= 0) later.waited = std::min(rules.wait, state.waited + newRate);
    }
  return all;
}

int main(int argc, char** argv) {
  std::map<std::string, int*> switches = {
      {"wait", &rules.wait}, {"slowest", &rules.slowest}, {"fromQuestion", &rules.fromQuestion}};
  for (std::string argument : std::vector<std::string>(argv + 1, argv + argc)) {
    size_t equals = argument.find('=');
    *switches.at(argument.substr(0, equals)) = std::stoi(argument.substr(equals + 1));
  }
  std::set<State> seen{State{}};
  for (std::vector<State> open{State{}}; !open.empty();) {
    State state = open.back();
    open.pop_back();
    if (state.waited == rules.wait && state.leaseLeft > 0) {
      std::printf("FAIL with %d of the lease left: L1\n", state.leaseLeft);
      return 1;
    }
    for (const State& next : successors(state))
      if (seen.insert(next).second) open.push_back(next);
  }
  std::printf("ok, %zu states\n", seen.size());
}
