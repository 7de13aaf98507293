// The search that the models of claims share: breadth first, so that a counter-example is a shortest one, and with liveness.
//
// A model is a State of plain bytes, which begins as zeros, and a function that lists the steps from a state. Each step names
// the actor that takes it. A Goal is a liveness property: from every reachable state, some steps of the goal's actors alone must
// lead to a state that meets it. Leaving an actor out of a goal says that nobody waits for that actor.
#pragma once
#include <algorithm>
#include <bit>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <functional>
#include <map>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

using u8 = uint8_t;

constexpr u8 bit(int index) { return 1 << index; }
constexpr bool has(unsigned set, int index) { return set >> index & 1; }
// The set {from, ..., to - 1}.
constexpr u8 span(int from, int to) { return from < to ? (1 << to) - (1 << from) : 0; }
// One more than the highest element, or 0.
constexpr int endOf(unsigned set) { return std::bit_width(set); }

// With only=3, the search goes on past failures of any safety property but C3.
inline int only = 0;

// Sets variables from arguments of the form name=value.
inline void configure(int argc, char** argv, std::map<std::string, int*> settings) {
  settings["only"] = &only;
  for (int i = 1; i < argc; i++) {
    std::string word = argv[i], name = word.substr(0, word.find('='));
    if (name == word || !settings.contains(name)) printf("unknown setting %s\n", argv[i]), exit(2);
    *settings[name] = atoi(argv[i] + name.size() + 1);
  }
}
#define SETTING(name) {#name, &name}

template <class State> class Search {
 public:
  struct Goal {
    const char* failure;
    unsigned actors;  // A set.
    std::function<bool(const State&)> isMet;
  };
  // Lists the steps from `now`, by calling step().
  std::function<void(Search&, const State& now)> steps;
  // Names a safety property that the state breaks, or returns null.
  std::function<const char*(const State&)> broken;
  // Some state must be like this, or the run has proved nothing.
  std::function<bool(const State&)> isInteresting;
  // Maps equivalent states to one.
  std::function<void(State&)> normalize = [](State&) {};
  std::vector<Goal> goals;

  // `what` is a printf format for the counter-example, with up to two numbers.
  void step(int actor, const char* what, int first, int second, auto change) {
    State next = nodes[current].state;
    change(next);
    normalize(next);
    uint32_t index = add({next, current, what, u8(first), u8(second)});
    if (!goals.empty() && index != current) edges.push_back({current, index, u8(actor)});
  }
  void step(int actor, const char* what, int number, auto change) { step(actor, what, number, 0, change); }
  void step(int actor, const char* what, auto change) { step(actor, what, 0, 0, change); }

  // Prints the verdict, and a counter-example on standard error. Returns the exit status.
  int run() {
    size_t interesting = 0;
    for (add({}); current < nodes.size(); current++) {
      const State now = nodes[current].state;
      if (const char* failure = broken(now); failure && (!only || failure[1] == '0' + only)) return fail(failure, current);
      interesting += isInteresting(now);
      steps(*this, now);
    }
    for (const Goal& goal : goals)
      if (size_t stuck = firstStuck(goal); stuck < nodes.size()) return fail(goal.failure, stuck);
    printf("%s exhaustive, %zu states\n", interesting ? "ok" : "VACUOUS", nodes.size());
    return !interesting;
  }

 private:
  struct Node { State state; uint32_t parent; const char* what; u8 first, second; };
  struct Edge { uint32_t from, to; u8 actor; };
  std::vector<Node> nodes;
  std::vector<Edge> edges;
  std::vector<uint32_t> table = std::vector<uint32_t>(1024);  // Open addressing. A slot holds an index plus one.
  uint32_t current = 0;

  uint32_t& slot(const State& state) {
    size_t at = std::hash<std::string_view>()({reinterpret_cast<const char*>(&state), sizeof state});
    for (;; at++) {
      uint32_t& it = table[at & (table.size() - 1)];
      if (!it || !memcmp(&nodes[it - 1].state, &state, sizeof state)) return it;
    }
  }

  uint32_t add(const Node& node) {
    if (nodes.size() * 2 > table.size()) {
      table.assign(table.size() * 2, 0);
      for (uint32_t i = 0; i < nodes.size(); i++) slot(nodes[i].state) = i + 1;
    }
    uint32_t& it = slot(node.state);
    if (!it) nodes.push_back(node), it = nodes.size();
    return it - 1;
  }

  // Works backwards from the states that meet the goal. Most edges lead to a later state, so a few passes are enough.
  size_t firstStuck(const Goal& goal) const {
    std::vector<bool> canMeet;
    for (const Node& node : nodes) canMeet.push_back(goal.isMet(node.state));
    for (bool hasGrown = true; hasGrown;) {
      hasGrown = false;
      for (auto edge = edges.rbegin(); edge != edges.rend(); ++edge)
        if (has(goal.actors, edge->actor) && canMeet[edge->to] && !canMeet[edge->from]) canMeet[edge->from] = hasGrown = true;
    }
    return std::find(canMeet.begin(), canMeet.end(), false) - canMeet.begin();
  }

  int fail(const char* failure, uint32_t last) const {
    std::vector<const Node*> path;
    for (uint32_t at = last; at; at = nodes[at].parent) path.push_back(&nodes[at]);
    for (auto it = path.rbegin(); it != path.rend(); ++it)
      fputs("        ", stderr), fprintf(stderr, (*it)->what, (*it)->first, (*it)->second), fputc('\n', stderr);
    return printf("FAIL: %s\n", failure), 1;
  }
};
