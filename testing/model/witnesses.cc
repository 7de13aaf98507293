// A model of which history serves names, when the old voters run on beside a restored service and cannot reach it.
//
//   - The old side answers while half of its servers follow it, and under a lease that it got then. If it may be frozen, the
//     lease lasts for ever, and it answers under the lease only while a few servers follow it.
//   - It admits a server only once half of them have stored a testament that lists the newcomer.
//   - A server that goes over to the restored side shows its testament. That side begins once it has heard from two more
//     than half of the servers that it knows of and too few are silent, or from all. Then it waits out a lease.
//
//   W1  Once the restored side has begun, the old side cannot answer.
//
// Every interleaving is checked. Each server has a seat from when it is admitted, and none is removed. An old disk follows
// the old side, and has the testament of the restored copy.
//
// Usage: witnesses [RULE=VALUE]...

#include <algorithm>
#include <cstdio>
#include <map>
#include <set>
#include <string>
#include <vector>

struct Rules {
  int founders = 4;    // How many servers the restored copy lists.
  int servers = 8;     // How many the old side may come to have.
  int margin = 2;      // How many more than half the restored side waits for.
  int testament = 1;   // The restored side learns of servers from testaments. Otherwise only by hearing from them.
  int introduces = 1;  // A newcomer waits for its testament to be stored.
  int oldDisks = 1;    // How many disks go back. The same disk may go back any number of times.
  int few = 7;         // How many servers a leader polls if it may be frozen.
  int frozen = 0;      // The old leader may be frozen with its clock.
  int polls = 1;       // It then polls a few.
  int waits = 1;       // The restored side waits out a lease.
  int fewMargin = 2;   // It lets so many less than a few be silent.
} rules;

struct Server {
  char lists;  // Servers are admitted in order, so a testament is a count.
  bool hasAcknowledged = false, isWithRestored = false, wasHeard = false, hasGoneBack = false;
  auto operator<=>(const Server&) const = default;
};

struct State {
  std::vector<Server> servers;  // Those that the old side has admitted.
  int listed;                   // How many the restored side has seen listed.
  bool isWaiting = false, hasBegun = false;
  bool hasLease = false;  // The old side has one that outlasts the wait.
  auto operator<=>(const State&) const = default;

  int size() const { return servers.size(); }
  int count(bool Server::* flag) const { return std::ranges::count(servers, true, flag); }
  bool isHalf(int some) const { return 2 * some >= size(); }
  int followers() const { return size() - count(&Server::isWithRestored); }
  bool oldSideAnswers() const {
    return isHalf(followers()) || (hasLease && (!rules.frozen || !rules.polls || followers() >= rules.few));
  }
};

std::vector<State> successors(const State& state) {
  std::vector<State> all;
  auto next = [&]() -> State& { return all.emplace_back(state); };
  int known = state.listed;
  for (int i = 0; i < state.size(); i++) {
    const Server& server = state.servers[i];
    known += i >= state.listed && server.wasHeard;
    if (!server.isWithRestored && state.size() < rules.servers) {
      Server& stores = next().servers[i];
      stores.lists = state.size() + 1;
      stores.hasAcknowledged = true;
    }
    if (!server.isWithRestored) {
      State& moved = next();
      if (rules.testament) moved.listed = std::max<int>(moved.listed, server.lists);
      moved.servers[i].isWithRestored = moved.servers[i].wasHeard = true;
      moved.servers[i].lists = 0;
    }
    if (server.hasGoneBack || state.count(&Server::hasGoneBack) < rules.oldDisks) {
      Server& old = next().servers[i];
      old.lists = rules.founders;
      old.isWithRestored = false;
      old.hasGoneBack = true;
    }
  }
  if (state.size() < rules.servers && (!rules.introduces || state.isHalf(state.count(&Server::hasAcknowledged)))) {
    State& grown = next();
    for (Server& server : grown.servers) server.hasAcknowledged = false;
    grown.servers.push_back({char(state.size() + 1)});
  }
  int needed = std::min(known, std::max(known / 2 + rules.margin, known - rules.few + rules.fewMargin));
  if (state.count(&Server::wasHeard) >= needed) next().isWaiting = true;
  if (state.isWaiting) next().hasBegun = true;
  if (state.isHalf(state.followers()) && state.isWaiting) next().hasLease = true;
  // The founders are alike.
  for (State& each : all) std::sort(each.servers.begin(), each.servers.begin() + rules.founders);
  return all;
}

int main(int argc, char** argv) {
  std::map<std::string, int*> switches = {{"founders", &rules.founders},     {"servers", &rules.servers},
                                          {"margin", &rules.margin},         {"testament", &rules.testament},
                                          {"introduces", &rules.introduces}, {"oldDisks", &rules.oldDisks},
                                          {"few", &rules.few},               {"frozen", &rules.frozen},
                                          {"polls", &rules.polls},           {"waits", &rules.waits},
                                          {"fewMargin", &rules.fewMargin}};
  for (std::string argument : std::vector<std::string>(argv + 1, argv + argc)) {
    size_t equals = argument.find('=');
    *switches.at(argument.substr(0, equals)) = std::stoi(argument.substr(equals + 1));
  }
  State first{std::vector<Server>(rules.founders, {char(rules.founders)}), rules.founders};
  first.hasLease = rules.frozen || !rules.waits;
  std::set<State> seen{first};
  for (std::vector<State> open{first}; !open.empty();) {
    State state = open.back();
    open.pop_back();
    if (state.hasBegun && state.oldSideAnswers()) {
      std::printf("FAIL with %d servers, %d of them heard: W1\n", state.size(), state.count(&Server::wasHeard));
      return 1;
    }
    for (const State& next : successors(state))
      if (seen.insert(next).second) open.push_back(next);
  }
  std::printf("ok, %zu states\n", seen.size());
}
