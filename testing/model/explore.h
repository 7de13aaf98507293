// The search that the smallest models share. A state is plain bytes, and begins as zeros.
#include <cstdio>
#include <cstdlib>
#include <map>
#include <string>
#include <unordered_set>
#include <vector>
using u8 = unsigned char;

// Sets the rules from arguments of the form name=value, and tries every interleaving. `fault` names a broken property, or gives null.
template <class State>
int explore(int argc, char** argv, std::map<std::string, int*> rules, auto successors, auto fault) {
  for (int i = 1; i < argc; i++) {
    std::string word = argv[i], name = word.substr(0, word.find('='));
    if (name == word || !rules.contains(name)) return printf("unknown rule %s\n", argv[i]), 2;
    *rules[name] = atoi(argv[i] + name.size() + 1);
  }
  std::unordered_set<std::string> seen;
  std::vector<State> open;
  auto visit = [&](const State& y) { if (seen.emplace((const char*)&y, sizeof y).second) open.push_back(y); };
  for (visit({}); !open.empty();) {
    State x = open.back();
    open.pop_back();
    if (const char* why = fault(x)) return printf("FAIL: %s\n", why), 1;
    successors(x, visit);
  }
  return printf("ok exhaustive, %zu states\n", seen.size()), 0;
}
