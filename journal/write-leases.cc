// Byte-range write leases, called claims here, in one group and for one byte. Every interleaving is tried, with two restarts.
// A holder claims the byte, buffers one write, and flushes it. Another node writes or reads once. The holder may be slow or
// frozen at any step, and has no clock. Records are taken to be right: one is complete on k + 1 members, and lands above those that were.
//   W1  A read that began after the buffered write had returned sees it, unless its flush never succeeds.
//   W2  The buffered write never lands over a write that began after it had returned.
// Usage: claims [rule=value ...]
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <string>
#include <unordered_set>
#include <vector>
using u8 = unsigned char;

struct Rules {
  int k = 2, m = 2, oldDisks = 2;  // the second only once every member has caught up
  int claimsAboveK = 1;   // a claim is granted once k + 1 members have it
  int onDisk = 1;         // ... and it survives a restart
  int inherits = 1;       // ... and a member that restarts inherits it, and inherits that it is broken
  int refuses = 1;        // a member that has it refuses another's write
  int readWaits = 1;      // a read waits if any answer has it, unless one says that it has ended
  int flushFirst = 1;     // the holder ends it only once its buffer is stored
  int breaksFirst = 1;    // another ends it only once k + 1 members have stored that it is broken, and its records are settled
  int brokenRefuses = 1;  // a member that knows that it is broken takes no flush under it
  int check = 3;
} R;

enum { NONE, CLAIMED, BROKEN, ENDED };
enum { IDLE, GRANTED, BUFFERED, FLUSHED };
struct State {
  struct { u8 claim, joining; } s[6];
  u8 holder, mayEnd, claimAcks, breakAcks, flushAcks, oldDisks, restarts;
  u8 other, isLater, writeAcks, hasWritten, hasMissed, hasUndone;  // other: 1 if it writes, 2 once it is done
};
int count(int set) { return __builtin_popcount(set); }

void successors(const State& x, auto out) {
  int n = R.k + R.m;
  State y = x;
  auto go = [&] { out(y), y = x; };
  auto isWitness = [&](int set) {
    int caughtUp = 0;
    for (int i = 0; i < n; i++) caughtUp += set >> i & 1 && !x.s[i].joining;
    return caughtUp >= R.m || count(set) > R.m;
  };
  auto known = [&](int set) {
    int most = NONE;
    for (int i = 0; i < n; i++) if (set >> i & 1) most = std::max<int>(most, x.s[i].claim);
    return most;
  };
  bool isWhole = true;
  for (auto& s : x.s) isWhole &= !s.joining;
  if (x.holder == IDLE && count(x.claimAcks) >= R.k + R.claimsAboveK) y.holder = GRANTED, y.claimAcks = 0, go();
  if (x.holder == GRANTED) y.holder = BUFFERED, go();
  if (x.holder == BUFFERED && count(x.flushAcks) > R.k) y.holder = FLUSHED, y.flushAcks = 0, y.hasUndone = x.hasWritten && x.isLater, go();
  if (x.holder == FLUSHED || (x.holder == BUFFERED && !R.flushFirst) || !R.breaksFirst) y.mayEnd = 1, go();
  // Settling decides what members hold of the flush, and no more of that attempt counts.
  if (count(x.breakAcks) > R.k && count(x.flushAcks) <= R.k) y.mayEnd = 1, y.flushAcks = y.breakAcks = 0, go();
  if (!x.other) y.other = 1, y.isLater = x.holder >= BUFFERED, go();
  if (x.other == 1 && count(x.writeAcks) > R.k) y.other = 2, y.writeAcks = 0, y.hasWritten = count(x.flushAcks) <= R.k && x.holder != FLUSHED, go();
  for (int i = 0; i < n; i++) {
    int bit = 1 << i, claim = x.s[i].claim;
    if (x.holder == IDLE && claim <= CLAIMED) y.s[i].claim = CLAIMED, y.claimAcks |= bit, go();
    if (x.holder == BUFFERED && (claim < BROKEN || !R.brokenRefuses)) y.flushAcks |= bit, go();
    if (!x.mayEnd) y.s[i].claim = BROKEN, y.breakAcks |= bit, go();
    if (x.mayEnd) y.s[i].claim = ENDED, go();
    if (x.other == 1 && (claim == NONE || claim == ENDED || !R.refuses)) y.writeAcks |= bit, go();
    // A restart begins an epoch, and each quorum is of one epoch.
    if (x.restarts < 2) for (int kept = x.oldDisks < R.oldDisks && (isWhole || !x.oldDisks) ? 0 : claim; kept <= claim; kept++) {
      y.s[i] = {u8(R.onDisk ? kept : NONE), 1}, y.restarts++, y.oldDisks += kept < claim;
      y.claimAcks = y.breakAcks = y.writeAcks = 0, y.flushAcks *= count(x.flushAcks) > R.k, go();
    }
  }
  for (int set = 0; set < 1 << n; set++) if (isWitness(set)) {
    for (int i = 0; i < n; i++) if (x.s[i].joining) y.s[i] = {u8(known((R.inherits ? set : 0) | 1 << i)), 0}, go();
    bool passes = known(set) == NONE || known(set) == ENDED || !R.readWaits;
    if (!x.other && count(set) > R.m && passes) y.other = 2, y.hasMissed = x.holder == BUFFERED && count(x.flushAcks) <= R.k, go();
  }
}

int main(int argc, char** argv) {
  for (int i = 1; i < argc; i++) {
#define RULE(name) if (!strncmp(argv[i], #name "=", sizeof #name)) { R.name = atoi(argv[i] + sizeof #name); continue; }
    RULE(k) RULE(m) RULE(oldDisks) RULE(claimsAboveK) RULE(onDisk) RULE(inherits) RULE(refuses) RULE(readWaits) RULE(flushFirst)
    RULE(breaksFirst) RULE(brokenRefuses) RULE(check)
    return printf("unknown rule %s\n", argv[i]), 2;
  }
  std::unordered_set<std::string> seen;
  std::vector<State> open;
  auto visit = [&](const State& y) { if (seen.emplace((const char*)&y, sizeof y).second) open.push_back(y); };
  for (visit({}); !open.empty();) {
    State x = open.back();
    open.pop_back();
    if (R.check & 1 && x.hasMissed && x.holder == FLUSHED) return puts("FAIL: W1 a read missed a write that was then synced"), 1;
    if (R.check & 2 && x.hasUndone) return puts("FAIL: W2 the buffer landed over a later write"), 1;
    successors(x, visit);
  }
  printf("ok exhaustive, %zu states\n", seen.size());
}
