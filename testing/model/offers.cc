// What must stop an offer, beyond what model.cc covers: ranges, cursors, sizes, bars, cuts, tokens and leases.
// One group has a file of two bytes. A writer gathers cursors at any time, offers one record, and is dead from then on. One rival
// asks a quorum of the members. Searches in other files advance the cursors too. Servers may restart
// with old disks, but only before the offer, whose epoch would end. Every interleaving is tried.
// An offer that k members take may be filled in, and one that k + 1 take may become complete in its own epoch.
//   O1  A write that overlaps the offer, and began after it, has heard of it, or the offer never takes effect.
//   O2  So has a search for the file's frontier.
//   O3  An offer that begins after a bar, a cut or a fencing token is complete, and ignores it, never takes effect.
//   O4  An offer that a reader with a lease did not see does not become complete under that lease.
// Usage: offers [rule=value ...]
#include <algorithm>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <string>
#include <unordered_set>
#include <vector>
using u8 = unsigned char;

enum { WRITE, FRONTIER, FACT, LEASE };
struct Rules {
  int k = 3, m = 2, rival = WRITE, restarts = 1, strangers = 2;  // strangers: searches for other files' frontiers
  int needsVacancy = 1;   // a member takes an offer only in a vacant range
  int notesFrontier = 1;  // even in a vacant range, an offer needs a cursor from after the last search for the frontier
  int namesRun = 1;       // ... and one from another run of the server is none
  int heeds = 1;          // a member that has the bar, cut, token or lease takes no offer
  int needsCaughtUp = 1;  // nor does one that has yet to catch up
} R;

constexpr int MEMBERS = 7;
enum { IDLE, ASKING, DONE };
struct Member {
  u8 joining, run, count;
  u8 occupied, hasFact, frontier;        // frontier: the count just after that search
  u8 hasCursor, cursorRun, cursor;       // what the writer has had from it
  u8 took, answered;
};
struct State {
  Member s[MEMBERS];
  u8 offered, rivalBytes, rival, isRivalLater, isOfferLater, hasHeard, restarts, strangers;
};
int count(const State& x, auto test) { return std::count_if(x.s, x.s + R.k + R.m, test); }

bool takes(const Member& s, int bytes) {
  if ((s.joining && R.needsCaughtUp) || (s.hasFact && R.heeds)) return false;
  bool hasCursor = s.hasCursor && (s.cursorRun == s.run || !R.namesRun) && s.cursor <= s.count;
  if (R.notesFrontier && s.frontier && !(hasCursor && s.cursor >= s.frontier)) return false;
  return !(s.occupied & bytes) || !R.needsVacancy;
}

void successors(const State& x, auto out) {
  State y = x;
  auto go = [&] { out(y), y = x; };
  for (int bytes = 1; bytes < 4; bytes++) {
    if (!x.offered) y.offered = bytes, y.isOfferLater = x.rival == DONE, go();
    if (x.rival == IDLE && (x.offered || R.rival > FRONTIER) && (R.rival == WRITE || bytes == 3)) y.rival = ASKING, y.rivalBytes = bytes, y.isRivalLater = x.offered > 0, go();
  }
  // These come to every member at once. Each decides by itself, and separate steps would take billions of states.
  auto everywhere = [&](auto step) { std::for_each(y.s, y.s + R.k + R.m, step), go(); };
  if (!x.offered && R.rival <= FRONTIER) everywhere([](auto& s) { s.hasCursor = 1, s.cursorRun = s.run, s.cursor = s.count; });
  if (x.strangers < R.strangers && R.rival <= FRONTIER) y.strangers++, everywhere([](auto& s) { s.count++; });
  int answers = count(x, [](auto& s) { return s.answered; });
  if (x.rival == ASKING && answers >= (R.rival == LEASE ? R.m : R.rival == FRONTIER ? R.m + 1 : R.k + 1)) y.rival = DONE, go();
  for (int i = 0; i < R.k + R.m; i++) {
    const Member& s = x.s[i];
    Member& t = y.s[i];
    if (x.offered && !s.took && takes(s, x.offered)) t = {.hasFact = s.hasFact, .took = 1, .answered = s.answered}, go();
    if (x.rival == ASKING && !s.answered) {
      t.answered = 1, y.hasHeard |= s.took && x.offered & x.rivalBytes;
      if (R.rival == WRITE) t.occupied = x.rivalBytes;
      else if (R.rival == FRONTIER) t.frontier = ++t.count;
      else t.hasFact = 1;
      go();
    }
    if (!x.offered && x.restarts < R.restarts) {
      t = {.joining = 1, .run = u8(s.run + 1), .occupied = s.occupied, .hasCursor = s.hasCursor, .cursorRun = s.cursorRun, .cursor = s.cursor};
      for (auto& other : y.s) other.answered = 0;
      y.restarts++, go();
    }
    if (s.joining) t.joining = 0, t.hasFact |= R.rival == FACT && x.rival == DONE, go();
  }
}

int main(int argc, char** argv) {
  for (int i = 1; i < argc; i++) {
#define RULE(name) if (!strncmp(argv[i], #name "=", sizeof #name)) { R.name = atoi(argv[i] + sizeof #name); continue; }
    RULE(k) RULE(m) RULE(rival) RULE(restarts) RULE(strangers) RULE(needsVacancy) RULE(namesRun)
    RULE(notesFrontier) RULE(heeds) RULE(needsCaughtUp)
    return printf("unknown rule %s\n", argv[i]), 2;
  }
  std::unordered_set<std::string> seen;
  std::vector<State> open;
  auto visit = [&](State y) {
    std::sort(y.s, y.s + R.k + R.m, [](auto& a, auto& b) { return memcmp(&a, &b, sizeof a) < 0; });
    if (seen.emplace((const char*)&y, sizeof y).second) open.push_back(y);
  };
  for (visit({}); !open.empty();) {
    State x = open.back();
    open.pop_back();
    int takers = count(x, [](auto& s) { return s.took; });
    bool isMissed = x.rival == DONE && !x.hasHeard && x.offered & x.rivalBytes;
    if (R.rival == WRITE && isMissed && x.isRivalLater && takers >= R.k) return puts("FAIL: O1 the offer lands over a later write"), 1;
    if (R.rival == FRONTIER && isMissed && x.isRivalLater && takers >= R.k) return puts("FAIL: O2 the offer lands beyond the frontier"), 1;
    if (R.rival == FACT && x.isOfferLater && takers >= R.k) return puts("FAIL: O3 the offer gets past a bar, a cut or a token"), 1;
    if (R.rival == LEASE && isMissed && takers > R.k) return puts("FAIL: O4 the offer becomes complete under a lease"), 1;
    successors(x, visit);
  }
  printf("ok exhaustive, %zu states\n", seen.size());
}
